package dev.tessaline.server.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends pipelines of typical commands to a {@link WarmUp.Target}. They are encoded in advance and their replies are
 * not parsed, so that the compiler spends its time on the server's code. Confined to the warm-up thread.
 */
final class WarmUpClient implements Closeable {
    private static final int PIPELINE_COUNT = 200;
    private static final int MAX_COMMANDS_PER_PIPELINE = 32;

    /** Enough to fill the flow control windows. */
    private static final int COMMANDS_PER_BURST = 4000;

    /** A plain client and a cluster client, and so one for each data loop of a scratch node. */
    private static final int CONNECTIONS_PER_NODE = 2;

    private static final int NODE_KEY_COUNT = 10_000;

    /** All three copies of each value are on the proxy's heap. */
    private static final int PROXY_KEY_COUNT = 500;

    private static final int MAX_KEYS_PER_MGET = 40;
    private static final int MAX_VALUE_BYTES = 1200;
    private static final int LARGE_VALUE_BYTES = 300_000;
    private static final int LARGE_READS_PER_BURST = 20;
    private static final int REPLY_TIMEOUT_MILLIS = 5000;
    private static final Duration BURST_READ_DELAY = Duration.ofMillis(50);
    private static final Pattern SLOT_RUN = Pattern.compile(" (\\d+)-(\\d+)");
    private static final String LAST_COMMAND = encodeCommand("PING");
    private static final byte[] LAST_REPLY = "+PONG\r\n".getBytes(US_ASCII);

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> plainPipelines;
    /** For each node, the pipelines of a cluster client. The joiner then outdates its map. */
    private final List<List<byte[]>> clusterPipelines = new ArrayList<>();

    private final byte[] burst;
    private final int keyCount;
    private final byte[] replyBuffer = new byte[256 << 10];
    private final List<NodeAddress> addresses;
    private final String password;
    private final List<Socket> sockets = new ArrayList<>();

    private WarmUpClient(List<NodeAddress> addresses, String password, int keyCount) {
        this.addresses = addresses;
        this.password = password;
        this.keyCount = keyCount;
        this.plainPipelines = createPipelines(_ -> true);
        this.burst = createBurst();
    }

    static WarmUpClient createForNodes(List<NodeAddress> addresses, String password) throws IOException {
        var client = new WarmUpClient(addresses, password, NODE_KEY_COUNT);
        for (NodeAddress address : addresses) {
            client.clusterPipelines.add(client.createPipelines(client.fetchSlots(address)::get));
        }
        return client;
    }

    static WarmUpClient createForProxy(NodeAddress address, String password) {
        return new WarmUpClient(List.of(address, address), password, PROXY_KEY_COUNT);
    }

    /** Replaces all connections, and sends a burst over one of the new ones. */
    void reconnect() throws IOException, InterruptedException {
        close();
        for (int index = 0; index < CONNECTIONS_PER_NODE * addresses.size(); index++) {
            NodeAddress address = addresses.get(index % addresses.size());
            connect(address.host(), index < clusterPipelines.size() ? address.getClusterPort() : address.port());
        }
        Socket socket = sockets.get(random.nextInt(sockets.size()));
        socket.getOutputStream().write(burst);
        // The replies pile up meanwhile.
        Thread.sleep(BURST_READ_DELAY);
        readReplies(socket);
        fetchPage(addresses.getFirst(), random.nextBoolean() ? "/ready" : "/metrics");
    }

    /** Sends one pipeline over each connection, and waits for all replies. */
    void runPipelines() throws IOException {
        for (int index = 0; index < sockets.size(); index++) {
            List<byte[]> pipelines = index < clusterPipelines.size() ? clusterPipelines.get(index) : plainPipelines;
            byte[] pipeline = pipelines.get(random.nextInt(PIPELINE_COUNT));
            // The input of real clients also ends with a data command, or within one.
            int length =
                    random.nextBoolean() ? pipeline.length - LAST_COMMAND.length() : random.nextInt(pipeline.length);
            sockets.get(index).getOutputStream().write(pipeline, 0, length);
            sockets.get(index).getOutputStream().write(pipeline, length, pipeline.length - length);
        }
        for (Socket socket : sockets) {
            readReplies(socket);
        }
    }

    @Override
    public void close() throws IOException {
        while (!sockets.isEmpty()) {
            sockets.removeLast().close();
        }
    }

    private Socket connect(String host, int port) throws IOException {
        Socket socket = new Socket(InetAddress.ofLiteral(host), port);
        sockets.add(socket);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(REPLY_TIMEOUT_MILLIS);
        socket.getOutputStream().write(encodeCommand("AUTH", password).getBytes(US_ASCII));
        return socket;
    }

    /** HTTP shares the code of Netty's pipelines, which would be compiled again at the first health check. */
    private static void fetchPage(NodeAddress address, String path) throws IOException {
        try (Socket socket = new Socket(InetAddress.ofLiteral(address.host()), address.getHttpPort())) {
            socket.setSoTimeout(REPLY_TIMEOUT_MILLIS);
            socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(US_ASCII));
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
    }

    private BitSet fetchSlots(NodeAddress address) throws IOException {
        Socket socket = connect(address.host(), address.port());
        socket.getOutputStream().write(encodePipeline(encodeCommand("CLUSTER", "NODES")));
        String nodes = new String(replyBuffer, 0, readReplies(socket), US_ASCII);
        BitSet slots = new BitSet();
        nodes.lines()
                .filter(line -> line.contains("myself"))
                .flatMap(line -> SLOT_RUN.matcher(line).results())
                .forEach(run -> slots.set(Integer.parseInt(run.group(1)), Integer.parseInt(run.group(2)) + 1));
        if (slots.isEmpty()) {
            throw new IOException("scratch node %s has no slots".formatted(address));
        }
        return slots;
    }

    /** Reads the replies of one pipeline and returns the length of their end, which is in {@link #replyBuffer}. */
    private int readReplies(Socket socket) throws IOException {
        int length = 0;
        while (!Arrays.equals(
                replyBuffer, Math.max(0, length - LAST_REPLY.length), length, LAST_REPLY, 0, LAST_REPLY.length)) {
            if (length == replyBuffer.length) {
                System.arraycopy(replyBuffer, length - LAST_REPLY.length, replyBuffer, 0, LAST_REPLY.length);
                length = LAST_REPLY.length;
            }
            int byteCount = socket.getInputStream().read(replyBuffer, length, replyBuffer.length - length);
            if (byteCount <= 0) {
                throw new EOFException("a scratch node closed its connection");
            }
            length += byteCount;
        }
        return length;
    }

    /** Ends with reads of a large value, which fill the socket buffers. */
    private byte[] createBurst() {
        String largeCommands = encodeCommand("SET", "large", "v".repeat(LARGE_VALUE_BYTES))
                + encodeCommand("GET", "large").repeat(LARGE_READS_PER_BURST);
        return encodePipeline(createCommands(COMMANDS_PER_BURST, _ -> true) + largeCommands);
    }

    private List<byte[]> createPipelines(IntPredicate slotFilter) {
        return IntStream.generate(() -> 1 + random.nextInt(1 + random.nextInt(MAX_COMMANDS_PER_PIPELINE)))
                .limit(PIPELINE_COUNT)
                .mapToObj(commandCount -> encodePipeline(createCommands(commandCount, slotFilter)))
                .toList();
    }

    private static byte[] encodePipeline(String commands) {
        return (commands + LAST_COMMAND).getBytes(US_ASCII);
    }

    private String createCommands(int commandCount, IntPredicate slotFilter) {
        return Stream.generate(() -> createCommand(slotFilter))
                .limit(commandCount)
                .collect(Collectors.joining());
    }

    private String createCommand(IntPredicate slotFilter) {
        String key = createKey(slotFilter);
        String value = "v".repeat(random.nextInt(MAX_VALUE_BYTES));
        return switch (random.nextInt(40)) {
            case 0 -> encodeCommand("DEL", key);
            case 1 ->
                encodeCommand(Stream.concat(
                                Stream.of("MGET", key),
                                Stream.generate(() -> createKey(slotFilter)).limit(random.nextInt(MAX_KEYS_PER_MGET)))
                        .toArray(String[]::new));
            case 2 -> encodeCommand("SET", key, value, "EX", "60");
            case 3, 4 -> encodeCommand("SETNEWER", key, Long.toString(System.currentTimeMillis()), value);
            default -> random.nextInt(3) == 0 ? encodeCommand("SET", key, value) : encodeCommand("GET", key);
        };
    }

    /** A few keys are frequent, so that requests contend for them. */
    private String createKey(IntPredicate slotFilter) {
        String key;
        do {
            key = "warm-up:" + (int) Math.pow(keyCount, random.nextDouble());
        } while (!slotFilter.test(KeyTokens.computeSlot(key.getBytes(US_ASCII))));
        return key;
    }

    private static String encodeCommand(String... arguments) {
        return Stream.of(arguments)
                .map(argument -> "$" + argument.length() + "\r\n" + argument + "\r\n")
                .collect(Collectors.joining("", "*" + arguments.length + "\r\n", ""));
    }
}
