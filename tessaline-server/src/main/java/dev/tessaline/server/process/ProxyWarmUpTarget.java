package dev.tessaline.server.process;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.proxy.Proxy;
import dev.tessaline.core.proxy.ScratchReplica;
import dev.tessaline.core.proxy.ScratchReplica.Condition;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.config.ProxyOptions;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.transport.EventLoops;
import dev.tessaline.server.transport.NettyEventLoop;
import dev.tessaline.server.transport.PeerNetwork;
import dev.tessaline.server.transport.PeerNetworkSettings;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A second proxy within this process, and a {@link ScratchReplica} for each rack, which slow down, stall and die in turn. All listen on
 * loopback under random secrets, so neither clients nor real nodes can talk to them.
 *
 * <p>It ends before the optimizing compiler is done, which takes over 10 s of CPU time. The request path then has its first
 * compiled form, and profiles that include the faults. The warm-up thread owns this object, and lends the replicas to the fault thread.
 */
final class ProxyWarmUpTarget implements WarmUp.Target {
    private static final long QUEUE_LIMIT_BYTES = 4 << 20;

    /** The JVM profiles only methods that have run some hundred times. */
    private static final int FIRST_FAULT_STEP = 2;

    private static final int MIN_REQUESTS_PER_CONDITION = 500;

    /** Exceeds the hedge delay. */
    private static final Duration STALL_DURATION = Duration.ofMillis(30);

    /** Exceeds the time for which a round awaits a silent replica, and for which stores are kept for it. */
    private static final Duration SILENCE_DURATION = Duration.ofMillis(300);

    /** Exceeds the interval of the proxy's polls, and its first delay between connection attempts. */
    private static final Duration STATE_DURATION = Duration.ofMillis(70);

    /** Exceeds the age at which the round trips of a replica are forgotten. */
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(1);

    private final String secret = UUID.randomUUID().toString();
    private final Clock clock = new SystemClock();
    private final SplittableRandom random = new SplittableRandom();
    private final List<ReplicaProcess> processes = new ArrayList<>();
    private @Nullable Thread faultThread;
    private volatile boolean faultsEnded;
    private volatile boolean stopping;

    @Override
    public WarmUpClient start(ResourceScope resources, Consumer<Throwable> failureHandler) throws IOException {
        // What the warm-up has promoted would otherwise cause a full collection under real load.
        resources.add(System::gc);
        long clusterId = random.nextLong() | 1;
        List<ScratchReplica> replicas = new CopyOnWriteArrayList<>();
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            replicas.add(new ScratchReplica(clusterId, rack, ScratchCluster.chooseAddress(), () -> replicas));
            processes.add(resources.add(new ReplicaProcess(replicas.getLast(), failureHandler)));
            processes.getLast().start();
        }
        NodeAddress address = ScratchCluster.chooseAddress();
        String password = UUID.randomUUID().toString();
        ProxyOptions options = ProxyOptions.parseArguments(
                "--name=scratch",
                "--rack=scratch-0",
                "--port=" + address.port(),
                "--seeds=" + replicas.getFirst().getAddress(),
                "--max-warm-up-ms=0",
                "--proxy-secret=" + secret,
                "--password=" + password);
        new ProxyRuntime(options, EventLog.SILENT, resources, _ -> {}, failureHandler).start();
        WarmUpClient client = resources.add(WarmUpClient.createForProxy(address, password));
        Thread thread = Thread.ofPlatform().name("warm-up-faults").unstarted(() -> injectFaults(failureHandler));
        faultThread = thread;
        resources.add(() -> stopFaults(thread));
        return client;
    }

    @Override
    public void beginStep(int step) {
        if (step == FIRST_FAULT_STEP) {
            // The step begins with a burst, which then fills the window, so that the proxy reads ahead.
            processes.forEach(process -> process.pause(SILENCE_DURATION));
            Objects.requireNonNull(faultThread).start();
        }
    }

    @Override
    public boolean endStep() {
        return faultsEnded;
    }

    /** The proxy's queries prefer the first two racks. */
    private void injectFaults(Consumer<Throwable> failureHandler) {
        try {
            waitFor(SILENCE_DURATION.plus(STATE_DURATION));
            holdCondition(processes.get(0), Condition.SLOW_DISK, STATE_DURATION.multipliedBy(2));

            processes.get(1).pause(SILENCE_DURATION);
            waitFor(SILENCE_DURATION.minus(STATE_DURATION));
            holdCondition(processes.get(1), Condition.DOWN, STATE_DURATION);
            waitFor(STATE_DURATION);

            ReplicaProcess killed = processes.get(0);
            killed.pause(STALL_DURATION);
            killed.close();
            waitFor(STATE_DURATION);
            holdCondition(killed, Condition.DOWN, OUTAGE_DURATION);
            killed.replica.setCondition(Condition.CATCHING_UP);
            killed.start();
            // The proxy's delay between connection attempts has grown during the outage.
            waitForRequests(killed);
            killed.replica.setCondition(Condition.HEALTHY);
            waitForRequests(killed);
            faultsEnded = true;
        } catch (IOException failure) {
            failureHandler.accept(failure);
        }
    }

    private void holdCondition(ReplicaProcess process, Condition condition, Duration duration) {
        process.replica.setCondition(condition);
        waitFor(duration);
        process.replica.setCondition(Condition.HEALTHY);
    }

    private void waitForRequests(ReplicaProcess process) {
        long endCount = process.replica.getRequestCount() + MIN_REQUESTS_PER_CONDITION;
        do {
            waitFor(STATE_DURATION);
        } while (!stopping && process.replica.getRequestCount() < endCount);
    }

    private void waitFor(Duration duration) {
        if (!stopping) {
            LockSupport.parkNanos(duration.toNanos());
        }
    }

    private void stopFaults(Thread faults) throws InterruptedIOException {
        stopping = true;
        faultThread = null;
        LockSupport.unpark(faults);
        try {
            faults.join();
            // They hold the records of the warm-up.
            processes.clear();
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while stopping the faults of the warm-up");
        }
    }

    /** The threads and sockets of one replica, across its restarts. */
    private final class ReplicaProcess implements Closeable {
        private final ScratchReplica replica;
        private final Consumer<Throwable> failureHandler;
        private final ResourceScope resources = new ResourceScope();
        private List<NettyEventLoop> loops = List.of();

        ReplicaProcess(ScratchReplica replica, Consumer<Throwable> failureHandler) {
            this.replica = replica;
            this.failureHandler = failureHandler;
        }

        void start() throws IOException {
            var eventLoops = new EventLoops(1, failureHandler);
            resources.add(eventLoops::close);
            loops = List.of(
                    eventLoops.getControlLoop(), eventLoops.getDataLoops().getFirst());
            var process = new LocalProcess(random.nextLong(), () -> 0);
            var settings = new PeerNetworkSettings(
                    new InetSocketAddress(
                            InetAddress.ofLiteral(NodeOptions.LOOPBACK_HOST),
                            replica.getAddress().getPeerPort()),
                    () -> List.of(secret),
                    () -> List.of(secret),
                    () -> null,
                    QUEUE_LIMIT_BYTES,
                    QUEUE_LIMIT_BYTES);
            var network = new PeerNetwork(settings, eventLoops, process, Metrics.NONE);
            replica.start(
                    process,
                    createLoop(loops.getFirst(), network.getControlEndpoint()),
                    createLoop(loops.getLast(), network.getDataEndpoint(0)));
            resources.add(network.bind());
        }

        void pause(Duration duration) {
            loops.forEach(loop -> loop.execute(() -> LockSupport.parkNanos(duration.toNanos())));
        }

        @Override
        public void close() throws IOException {
            resources.close();
        }

        private Proxy.Loop createLoop(NettyEventLoop loop, PeerNetwork.Endpoint endpoint) {
            return new Proxy.Loop(
                    new Environment(loop, clock, random.split(), EventLog.SILENT, Metrics.NONE),
                    endpoint.transport(),
                    endpoint.dispatcher());
        }
    }
}
