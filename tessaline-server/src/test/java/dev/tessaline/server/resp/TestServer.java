package dev.tessaline.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.TestClusterView;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.Passwords;
import dev.tessaline.server.resp.session.RespSettings;
import dev.tessaline.server.resp.slots.AdvertisedPorts;
import dev.tessaline.server.resp.slots.SlotHints;
import dev.tessaline.server.transport.EventLoops;
import dev.tessaline.server.transport.PeerNetwork;
import dev.tessaline.server.transport.PeerReachability;
import io.netty.handler.ssl.SslContext;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@link RespServer} with one data loop on a free loopback port, over a {@link MemoryService}. */
public final class TestServer implements AutoCloseable, Clock, PeerReachability {
    static final long NOW_MILLIS = 1_700_000_000_000L;

    private final AtomicReference<Throwable> fatalError = new AtomicReference<>();
    private final EventLoops loops = new EventLoops(1, fatalError::set);
    private final List<Client> clients = new ArrayList<>();
    final MemoryService service = new MemoryService(loops.getDataLoops().getFirst());
    private final AtomicLong clockOffsetNanos = new AtomicLong();
    private volatile OptionalLong stopTimeNanos = OptionalLong.empty();

    /** How far cluster time has stepped ahead. */
    volatile long clusterTimeStepMicros;

    volatile boolean clusterTimeUnknown;

    final RespServer server;
    final InetSocketAddress address;
    private final InetSocketAddress clusterAddress;
    /** If set, new connections use TLS. */
    volatile SslContext sslContext;

    volatile Set<NodeAddress> disconnectedPeers = Set.of();

    volatile AdvertisedPorts ports = AdvertisedPorts.CLUSTER_PORT;

    TestServer(RespSettings settings) throws IOException {
        AdminHandler echoSubcommand =
                arguments -> CompletableFuture.supplyAsync(() -> Reply.ofBytes(arguments.getFirst()));
        server = new RespServer(
                settings,
                loops,
                this,
                () -> clusterTimeUnknown
                        ? TimeBounds.UNKNOWN
                        : TimeBounds.ofExact(NOW_MILLIS * 1000 + clusterTimeStepMicros),
                Metrics.NONE,
                echoSubcommand,
                new NodeStatistics(() -> 300, () -> 1000, () -> 7, () -> 1),
                () -> sslContext);
        address = server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        clusterAddress = server.bindClusterPort(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    void startServing(TestClusterView cluster) {
        var endpoint = new PeerNetwork.Endpoint((_, _, _) -> {}, new MessageDispatcher(new LocalProcess(1, () -> 0)));
        var inputs = new SlotHints.Inputs(
                cluster,
                cluster,
                this,
                endpoint,
                cluster.getMembers().getFirst().id(),
                () -> ports);
        runOnControlLoop(() -> server.startServing(inputs, List.of(service)));
    }

    /** Makes the server's clock move only by {@link #advanceClock}. */
    void stopClock() {
        stopTimeNanos = OptionalLong.of(System.nanoTime());
    }

    void advanceClock(Duration duration) {
        clockOffsetNanos.addAndGet(duration.toNanos());
    }

    static RespSettings createSettings(int maxConnections, long maxBufferedBytes) {
        return new RespSettings(
                () -> Passwords.NONE, maxConnections, maxBufferedBytes, RespSettings.DEFAULT.requestTimeout());
    }

    void runOnControlLoop(Runnable task) {
        CompletableFuture.runAsync(task, loops.getControlLoop()).join();
    }

    /** Keeps the data loop from running until the result is completed. */
    CompletableFuture<Void> pauseDataLoop() {
        return pauseDataLoop(() -> {});
    }

    /** {@code onResume} runs on the loop before it polls its sockets again. */
    CompletableFuture<Void> pauseDataLoop(Runnable onResume) {
        var paused = new CompletableFuture<Void>();
        var resumed = new CompletableFuture<Void>();
        loops.getDataLoops().getFirst().execute(() -> {
            paused.complete(null);
            resumed.join();
            onResume.run();
        });
        paused.join();
        return resumed;
    }

    Client connect() throws IOException {
        return connect(address);
    }

    Client connectToClusterPort() throws IOException {
        return connect(clusterAddress);
    }

    private Client connect(InetSocketAddress port) throws IOException {
        clients.add(new Client(new Socket(port.getAddress(), port.getPort())));
        return clients.getLast();
    }

    @Override
    public Set<NodeAddress> getDisconnectedPeers() {
        return disconnectedPeers;
    }

    @Override
    public void recordReachable(NodeAddress peer) {
        disconnectedPeers = Set.copyOf(
                disconnectedPeers.stream().filter(other -> !other.equals(peer)).toList());
    }

    @Override
    public void probePeers(List<NodeAddress> peers, Consumer<Set<NodeAddress>> onDone) {
        onDone.accept(Set.of());
    }

    @Override
    public long getTimeNanos() {
        return stopTimeNanos.orElseGet(System::nanoTime) + clockOffsetNanos.get();
    }

    @Override
    public long getWallTimeMicros() {
        throw new AssertionError("commands must use cluster time, not the wall clock");
    }

    @Override
    public void close() throws IOException {
        for (Client client : clients) {
            client.socket.close();
        }
        server.close();
        loops.close();
        assertThat(fatalError).hasNullValue();
    }

    public static String encodeCommand(String... arguments) {
        return Stream.of(arguments)
                .map(argument -> "$" + argument.length() + "\r\n" + argument + "\r\n")
                .collect(Collectors.joining("", "*" + arguments.length + "\r\n", ""));
    }

    /** Exchanges bytes, one per character. */
    static final class Client {
        final Socket socket;
        private final InputStream input;

        Client(Socket socket) throws IOException {
            this.socket = socket;
            this.input = new BufferedInputStream(socket.getInputStream());
            socket.setSoTimeout(30_000);
        }

        void send(String bytes) throws IOException {
            socket.getOutputStream().write(bytes.getBytes(StandardCharsets.ISO_8859_1));
        }

        String runInline(String command) throws IOException {
            send(command + "\r\n");
            return readReply();
        }

        boolean hasReply() throws IOException {
            return input.available() > 0;
        }

        boolean isClosedByServer() throws IOException {
            return input.read() < 0;
        }

        /** Returns a bulk string's contents, an aggregate as {@code type[elements]}, and any other reply's line. */
        String readReply() throws IOException {
            String line = readLine();
            char type = line.charAt(0);
            if ("$=*%~>".indexOf(type) < 0 || line.equals("$-1")) {
                return line;
            }
            int count = Integer.parseInt(line.substring(1));
            if (type == '$' || type == '=') {
                return new String(input.readNBytes(count), StandardCharsets.ISO_8859_1) + readLine();
            }
            List<String> elements = new ArrayList<>();
            while (elements.size() < (type == '%' ? 2 * count : count)) {
                elements.add(readReply());
            }
            return type + elements.toString();
        }

        private String readLine() throws IOException {
            StringBuilder line = new StringBuilder();
            for (int next = input.read(); next != '\n'; next = input.read()) {
                if (next < 0) {
                    throw new IOException("the server closed the connection");
                }
                line.append((char) next);
            }
            return line.substring(0, line.length() - 1);
        }
    }
}
