package dev.tessaline.bench.operations;

import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.proxy.Proxy;
import dev.tessaline.core.proxy.ProxySettings;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.process.SystemClock;
import dev.tessaline.server.transport.EventLoops;
import dev.tessaline.server.transport.NettyEventLoop;
import dev.tessaline.server.transport.PeerNetwork;
import dev.tessaline.server.transport.PeerNetworkSettings;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Many proxies in this JVM, each with its own identity and connections. From the moment that it serves, each writes a
 * key and reads it back at a fixed interval.
 */
final class ProxyFleet implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = ReplicationSettings.DEFAULT.requestTimeout();
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);
    private static final int LOOP_GROUP_COUNT = 2;

    private final Clock clock = new SystemClock();

    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final List<EventLoops> loopGroups = new ArrayList<>();
    private final List<Runnable> startActions = new ArrayList<>();
    private final List<AtomicInteger> roundCounts = new ArrayList<>();

    ProxyFleet(int proxyCount, List<NodeAddress> seeds, SslContext tlsContext) {
        var tls = tlsContext == null ? null : new PeerNetworkSettings.Tls(null, tlsContext, null);
        while (loopGroups.size() < LOOP_GROUP_COUNT) {
            loopGroups.add(new EventLoops(1, error -> failures.add(error.toString())));
        }
        var settings = new PeerNetworkSettings(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List::of,
                List::of,
                () -> tls,
                16 << 20,
                48 << 20);
        for (int index = 0; index < proxyCount; index++) {
            addProxy(index, loopGroups.get(index % LOOP_GROUP_COUNT), settings, seeds);
        }
    }

    void start() {
        startActions.forEach(Runnable::run);
    }

    /** Waits until every proxy has finished {@code roundCount} further writes and reads. */
    void awaitRounds(int roundCount) throws IOException, InterruptedException {
        List<Integer> startCounts = roundCounts.stream().map(AtomicInteger::get).toList();
        Polling.waitUntil(
                "every proxy finishes its requests",
                ProgramResult.TIMEOUT,
                () -> IntStream.range(0, startCounts.size())
                        .allMatch(index -> roundCounts.get(index).get() >= startCounts.get(index) + roundCount));
    }

    List<String> getFailures() {
        return List.copyOf(failures);
    }

    @Override
    public void close() {
        loopGroups.forEach(EventLoops::close);
    }

    private void addProxy(int index, EventLoops loops, PeerNetworkSettings settings, List<NodeAddress> seeds) {
        var random = new SplittableRandom(index);
        var process = new LocalProcess(random.nextLong(), () -> 0);
        var network = new PeerNetwork(settings, loops, process, Metrics.NONE);
        NettyEventLoop dataLoop = loops.getDataLoops().getFirst();
        roundCounts.add(new AtomicInteger());
        var proxy = new Proxy(
                new ProxySettings("p" + index, null, null, () -> seeds, List::of, REQUEST_TIMEOUT),
                process,
                createLoop(loops.getControlLoop(), network.getControlEndpoint(), random),
                List.of(createLoop(dataLoop, network.getDataEndpoint(0), random)),
                new Client(index, dataLoop, roundCounts.getLast()));
        proxy.getClusterView().addListener(network::resetReconnectDelays);
        startActions.add(() -> loops.getControlLoop().execute(proxy::start));
    }

    private Proxy.Loop createLoop(NettyEventLoop loop, PeerNetwork.Endpoint endpoint, SplittableRandom random) {
        return new Proxy.Loop(
                new Environment(loop, clock, random.split(), EventLog.SILENT, Metrics.NONE),
                endpoint.transport(),
                endpoint.dispatcher());
    }

    private final class Client implements Proxy.Listener {
        private final Key key;
        private final NettyEventLoop loop;
        private final AtomicInteger roundCount;

        Client(int index, NettyEventLoop loop, AtomicInteger roundCount) {
            this.key = Key.of("key-" + index);
            this.loop = loop;
            this.roundCount = roundCount;
        }

        @Override
        public void onStart(List<Coordinator> coordinators) {
            loop.execute(() -> runRound(coordinators.getFirst()));
        }

        @Override
        public void onClusterReplaced(String message) {
            throw new AssertionError(message);
        }

        @Override
        public void onRejection(String message) {
            failures.add(message);
        }

        @Override
        public void measureKeyRates(Duration duration, Consumer<byte[]> onRates) {
            failures.add("unexpected measurement");
        }

        private void runRound(Coordinator coordinator) {
            byte[] value = Integer.toString(roundCount.get()).getBytes(StandardCharsets.UTF_8);
            Runnable finishRound = () -> {
                roundCount.incrementAndGet();
                loop.schedule(WRITE_INTERVAL, () -> runRound(coordinator));
            };
            Consumer<VersionedValue> checkValue = found -> {
                if (found == null || !Arrays.equals(found.value(), value)) {
                    failures.add("%s has the wrong value %s".formatted(key, found));
                }
                finishRound.run();
            };
            coordinator.set(
                    key,
                    value,
                    Expiry.NONE,
                    new Call<>(_ -> coordinator.get(key, new Call<>(checkValue, finishRound)), finishRound));
        }
    }

    private final class Call<T> implements ClientCall<T> {
        private final long startNanos = clock.getTimeNanos();
        private final Consumer<T> onResult;
        private final Runnable onError;

        Call(Consumer<T> onResult, Runnable onError) {
            this.onResult = onResult;
            this.onError = onError;
        }

        @Override
        public long getDeadlineNanos() {
            return startNanos + REQUEST_TIMEOUT.toNanos();
        }

        @Override
        public int getMaxReadBytes() {
            return VersionedValue.MAX_VALUE_BYTES;
        }

        @Override
        public void reserveReadBytes(int valueBytes, Completion completion) {
            throw new IllegalStateException("every value is within the limit, got %d bytes".formatted(valueBytes));
        }

        @Override
        public void onSuccess(T result) {

            onResult.accept(result);
        }

        @Override
        public void onFailure(Exception cause) {
            failures.add(cause.getMessage());
            onError.run();
        }
    }
}
