package dev.tessaline.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.ring.NodeAddress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** A client port on a free loopback port, which answers commands whose arguments are lines of text. */
public final class FakeNode implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    /** Returns the text of the reply. One that starts with a minus sign is an error. */
    @FunctionalInterface
    public interface CommandHandler {
        String handleCommand(List<String> command) throws InterruptedException;
    }

    public FakeNode(CommandHandler handler) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket socket = listener.accept();
                    Thread.startVirtualThread(() -> serveConnection(socket, handler));
                }
            } catch (IOException _) {
                // The test has closed the listener.
            }
        });
    }

    public NodeAddress getAddress() {
        return NodeAddress.parse("127.0.0.1:" + listener.getLocalPort());
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private static void serveConnection(Socket socket, CommandHandler handler) {
        try (socket) {
            var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            for (String header = reader.readLine(); header != null; header = reader.readLine()) {
                List<String> command = new ArrayList<>();
                for (int count = Integer.parseInt(header.substring(1)); count > 0; count--) {
                    reader.readLine();
                    command.add(reader.readLine());
                }
                String reply = handler.handleCommand(command);
                String prefix = reply.startsWith("-") ? "" : "$" + reply.length() + "\r\n";
                socket.getOutputStream().write((prefix + reply + "\r\n").getBytes(UTF_8));
            }
        } catch (IOException | InterruptedException _) {
            // The client has closed the connection.
        }
    }
}
