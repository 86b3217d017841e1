package dev.tessaline.bench.stress;

import dev.tessaline.core.ring.NodeAddress;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** A RESP2 connection that reads while it sends, and keeps nothing of a reply but its errors. Confined to one thread. */
final class StressConnection implements Closeable {
    /** Thousands of clients can wait this long for their turn. */
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private static final byte[] TERMINATOR = {'\r', '\n'};

    private final Socket socket = new Socket();
    private final DataInputStream input;
    private final OutputStream output;
    private final Consumer<String> errorListener;

    StressConnection(NodeAddress address, Consumer<String> errorListener) throws IOException {
        this.errorListener = errorListener;
        socket.connect(new InetSocketAddress(address.host(), address.port()), (int) TIMEOUT.toMillis());
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        output = new BufferedOutputStream(socket.getOutputStream());
    }

    /** Returns once every command has its reply. */
    void runPipeline(List<List<?>> commands) throws IOException, InterruptedException {
        var sender = new FutureTask<>(() -> {
            for (List<?> command : commands) {
                writeCommand(command);
            }
            output.flush();
            return null;
        });
        if (commands.size() == 1) {
            sender.run();
        } else {
            Thread.ofVirtual().start(sender);
        }
        for (int count = 0; count < commands.size(); count++) {
            skipReply();
        }
        try {
            sender.get();
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void writeCommand(List<?> command) throws IOException {
        writeHeader('*', command.size());
        for (Object argument : command) {
            byte[] bytes =
                    argument instanceof byte[] raw ? raw : argument.toString().getBytes(StandardCharsets.UTF_8);
            writeHeader('$', bytes.length);
            output.write(bytes);
            output.write(TERMINATOR);
        }
    }

    private void writeHeader(char type, int number) throws IOException {
        output.write((type + Integer.toString(number) + "\r\n").getBytes(StandardCharsets.US_ASCII));
    }

    private void skipReply() throws IOException {
        char type = (char) input.readUnsignedByte();
        var line = new StringBuilder();
        for (int next = input.readUnsignedByte(); next != '\r'; next = input.readUnsignedByte()) {
            line.append((char) next);
        }
        input.skipNBytes(1);
        switch (type) {
            case '+', ':' -> {}
            case '-' -> errorListener.accept(line.toString());
            case '$' -> {
                int length = Integer.parseInt(line.toString());
                input.skipNBytes(length < 0 ? 0 : (long) length + TERMINATOR.length);
            }
            case '*' -> {
                for (int count = Integer.parseInt(line.toString()); count > 0; count--) {
                    skipReply();
                }
            }
            default -> throw new IOException("expected a RESP2 reply, got " + type + line);
        }
    }
}
