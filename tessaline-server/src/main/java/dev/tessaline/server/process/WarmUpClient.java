package dev.tessaline.server.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tessaline.core.ring.NodeAddress;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends pipelines of typical commands to a {@link ScratchCluster}. They are encoded in advance and their replies are
 * not parsed, so that the compiler spends its time on the server's code. Confined to the warm-up thread.
 */
final class WarmUpClient implements Closeable {
    private static final int PIPELINE_COUNT = 500;
    private static final int MAX_COMMANDS_PER_PIPELINE = 32;

    /** Enough to fill the flow control windows and the socket buffers. */
    private static final int COMMANDS_PER_BURST = 1500;

    /** One for each data loop of a scratch node. */
    private static final int CONNECTIONS_PER_NODE = 2;

    private static final int KEY_COUNT = 10_000;
    private static final int MAX_VALUE_BYTES = 1200;
    private static final int REPLY_TIMEOUT_MILLIS = 5000;
    private static final byte[] LAST_REPLY = "+PONG\r\n".getBytes(US_ASCII);

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> pipelines = Stream.generate(
                    () -> createPipeline(1 + random.nextInt(1 + random.nextInt(MAX_COMMANDS_PER_PIPELINE))))
            .limit(PIPELINE_COUNT)
            .toList();
    private final byte[] burst = createPipeline(COMMANDS_PER_BURST);
    private final byte[] replyBuffer = new byte[2 * COMMANDS_PER_BURST * MAX_VALUE_BYTES];
    private final List<NodeAddress> addresses;
    private final String password;
    private final List<Socket> sockets = new ArrayList<>();

    WarmUpClient(List<NodeAddress> addresses, String password) {
        this.addresses = addresses;
        this.password = password;
    }

    /** Replaces all connections, and sends a burst over one of the new ones. */
    void reconnect() throws IOException {
        close();
        for (int index = 0; index < CONNECTIONS_PER_NODE * addresses.size(); index++) {
            NodeAddress address = addresses.get(index % addresses.size());
            Socket socket = new Socket(InetAddress.ofLiteral(address.host()), address.port());
            sockets.add(socket);
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(REPLY_TIMEOUT_MILLIS);
            String redirectMode = encodeCommand("CLIENT", "NO-REDIRECT", random.nextBoolean() ? "ON" : "OFF");
            socket.getOutputStream().write((encodeCommand("AUTH", password) + redirectMode).getBytes(US_ASCII));
        }
        Socket socket = sockets.get(random.nextInt(sockets.size()));
        socket.getOutputStream().write(burst);
        skipReplies(socket);
    }

    /** Sends one pipeline over each connection, and waits for all replies. */
    void runPipelines() throws IOException {
        for (Socket socket : sockets) {
            socket.getOutputStream().write(pipelines.get(random.nextInt(PIPELINE_COUNT)));
        }
        for (Socket socket : sockets) {
            skipReplies(socket);
        }
    }

    @Override
    public void close() throws IOException {
        while (!sockets.isEmpty()) {
            sockets.removeLast().close();
        }
    }

    private void skipReplies(Socket socket) throws IOException {
        int length = 0;
        while (!Arrays.equals(
                replyBuffer, Math.max(0, length - LAST_REPLY.length), length, LAST_REPLY, 0, LAST_REPLY.length)) {
            int byteCount = socket.getInputStream().read(replyBuffer, length, replyBuffer.length - length);
            if (byteCount <= 0) {
                throw new EOFException("a scratch node closed its connection");
            }
            length += byteCount;
        }
    }

    private byte[] createPipeline(int commandCount) {
        return Stream.generate(this::createCommand)
                .limit(commandCount)
                .collect(Collectors.joining("", "", encodeCommand("PING")))
                .getBytes(US_ASCII);
    }

    private String createCommand() {
        String key = createKey();
        String value = "v".repeat(random.nextInt(MAX_VALUE_BYTES));
        return switch (random.nextInt(40)) {
            case 0 -> encodeCommand("DEL", key);
            case 1 -> encodeCommand("MGET", key, createKey());
            case 2 -> encodeCommand("SET", key, value, "EX", "60");
            case 3, 4 -> encodeCommand("SETNEWER", key, Long.toString(System.currentTimeMillis()), value);
            default -> random.nextInt(3) == 0 ? encodeCommand("SET", key, value) : encodeCommand("GET", key);
        };
    }

    /** A few keys are frequent, so that requests contend for them. */
    private String createKey() {
        return "warm-up:" + (int) Math.pow(KEY_COUNT, random.nextDouble());
    }

    private static String encodeCommand(String... arguments) {
        return Stream.of(arguments)
                .map(argument -> "$" + argument.length() + "\r\n" + argument + "\r\n")
                .collect(Collectors.joining("", "*" + arguments.length + "\r\n", ""));
    }
}
