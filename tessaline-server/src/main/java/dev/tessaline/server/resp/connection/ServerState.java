package dev.tessaline.server.resp.connection;

import dev.tessaline.core.proxy.ProxyService;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.diagnostics.KeyRates;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.SpillFile;
import dev.tessaline.server.resp.session.Authenticator;
import dev.tessaline.server.resp.session.ClientSession;
import dev.tessaline.server.resp.session.RespSettings;
import dev.tessaline.server.resp.slots.SlotHints;
import dev.tessaline.server.transport.EventLoops;
import dev.tessaline.server.transport.NettyEventLoop;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the connections of one server share. Thread-safe. */
public final class ServerState {
    /** The version of Redis whose replies this server follows. Clients choose features by it. */
    public static final String REDIS_VERSION = "7.0.0";

    /** Each costs time on the control loop, which also sends the heartbeats. */
    private static final int MAX_CONCURRENT_ADMIN_COMMANDS = 16;

    private static final Duration REFUSAL_REPORT_DURATION = Duration.ofSeconds(10);

    private final EventLoops loops;
    private final Clock clock;
    private final ClusterClock clusterClock;
    private final Authenticator authenticator;
    private final BufferBudget budget;
    private final SpillFile spillFile;
    private final List<DataLoop> dataLoops;
    private final Duration requestTimeout;
    private final boolean proxy;
    private final Semaphore adminCommands = new Semaphore(MAX_CONCURRENT_ADMIN_COMMANDS);
    private final Semaphore openBlockBytes;
    private final SlowLogRecorder slowLog;
    private final ClientMetrics metrics;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicLong lastSessionId = new AtomicLong();
    private volatile @Nullable Backend backend;
    private volatile long refusalReportEndNanos;
    private volatile @Nullable ProxyService proxies;

    public ServerState(
            RespSettings settings, EventLoops loops, Clock clock, ClusterClock clusterClock, Metrics metrics) {
        this.loops = loops;
        this.clock = clock;
        this.clusterClock = clusterClock;
        this.authenticator = new Authenticator(settings);
        this.budget = new BufferBudget(settings.maxBufferedBytes(), settings.maxConnections());
        this.spillFile = new SpillFile(settings.spillDirectory(), settings.maxBufferedBytes());
        metrics.registerGauge(
                "client_spilled_bytes",
                "Incomplete requests and unread replies of slow clients in the temporary file.",
                spillFile::getReservedBytes);
        List<NettyEventLoop> eventLoops = loops.getDataLoops();
        this.dataLoops = IntStream.range(0, eventLoops.size())
                .mapToObj(index ->
                        DataLoop.create(index, eventLoops.size(), eventLoops.get(index), clock, clusterClock, settings))
                .toList();
        this.requestTimeout = settings.requestTimeout();
        this.proxy = settings.proxy();
        this.openBlockBytes = new Semaphore(TransactionCommands.computeOpenBlockLimit(settings.maxBufferedBytes()));
        this.refusalReportEndNanos = clock.getTimeNanos();
        this.slowLog = new SlowLogRecorder(clock, clusterClock);
        this.metrics = new ClientMetrics(metrics, connectionCount, dataLoops);
    }

    /** The parts of a node that exist only once it belongs to a cluster. {@code services} is indexed by data loop. A proxy has no {@code slotHints}. */
    public record Backend(
            List<? extends KeyValueService> services,
            @Nullable SlotHints slotHints) {}

    public boolean isProxy() {
        return proxy;
    }

    /** Returns the mode that {@code INFO} and {@code HELLO} report. */
    public String getRedisMode() {
        return proxy ? "standalone" : "cluster";
    }

    public boolean isServing() {
        return backend != null;
    }

    public void setBackend(Backend newBackend) {
        backend = newBackend;
    }

    /** Returns the backend, or refuses the current command if the node is not a member yet. */
    public Backend getBackend() {
        Backend current = backend;
        if (current == null) {
            RequestException.Kind kind = RequestException.Kind.NOTREADY;
            throw new CommandException(kind + " " + kind.getDescription());
        }
        return current;
    }

    /** Blocks while cluster clients move to other nodes, and with {@code awaitIdleClients} while any is connected. */
    public void redirectClusterClients(boolean awaitIdleClients) throws InterruptedException {
        Backend current = backend;
        SlotHints hints = current == null ? null : current.slotHints();
        if (hints != null) {
            hints.getDrain()
                    .run(
                            () -> CompletableFuture.runAsync(hints::excludeLocalNode, getControlLoop())
                                    .join(),
                            () -> awaitIdleClients && hasClusterClients());
        }
    }

    private boolean hasClusterClients() {
        return dataLoops.stream()
                .anyMatch(loop -> CompletableFuture.supplyAsync(loop::hasClusterClients, loop.eventLoop())
                        .join());
    }

    /** Refuses the current command if the node is not a member yet. */
    public void checkMember() {
        var _ = getBackend();
    }

    public void setProxyService(ProxyService service) {
        proxies = service;
    }

    /** Counts the requests of this server's clients per key, for the next {@code duration}. */
    public CompletableFuture<KeyRates> measureKeyRates(Duration duration) {
        return dataLoops.stream()
                .map(loop -> loop.hotKeys().measureRates(duration))
                .reduce((first, second) ->
                        first.thenCombine(second, (some, others) -> KeyRates.sumRates(List.of(some, others))))
                .orElseThrow();
    }

    /** Like {@link #measureKeyRates}, for the clients of the proxies that follow this node. */
    public CompletableFuture<KeyRates> measureProxyKeyRates(Duration duration) {
        ProxyService service = proxies;
        CompletableFuture<List<KeyRates>> result = new CompletableFuture<>();
        List<KeyRates> parts = new ArrayList<>();
        if (service == null) {
            result.complete(parts);
        } else {
            getControlLoop()
                    .execute(() -> service.measureKeyRates(
                            duration,
                            reader -> parts.add(reader.read(KeyRates::decode)),
                            () -> result.complete(parts)));
        }
        return result.thenApply(KeyRates::sumRates);
    }

    public long getSessionCount() {
        return lastSessionId.get();
    }

    ClientSession createSession(Channel channel) {
        return new ClientSession(
                lastSessionId.incrementAndGet(), authenticator.getInitialAccess(), channel, clock.getTimeNanos());
    }

    public EventLoop getControlLoop() {
        return loops.getControlLoop();
    }

    public DataLoop getDataLoop(int loopIndex) {
        return dataLoops.get(loopIndex);
    }

    public List<DataLoop> getDataLoops() {
        return dataLoops;
    }

    public Clock getClock() {
        return clock;
    }

    /** See {@link ClusterClock#getRecentlyCheckedTime}. */
    public TimeBounds getRecentlyCheckedTime() {
        return clusterClock.getRecentlyCheckedTime();
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    SpillFile getSpillFile() {
        return spillFile;
    }

    public BufferBudget getBudget() {
        return budget;
    }

    Semaphore getOpenBlockBytes() {
        return openBlockBytes;
    }

    public Semaphore getAdminCommands() {
        return adminCommands;
    }

    public Duration getRequestTimeout() {
        return requestTimeout;
    }

    public void recordRefusedConnection() {
        metrics.countRefusedConnection();
        refusalReportEndNanos = clock.getTimeNanos() + REFUSAL_REPORT_DURATION.toNanos();
    }

    public boolean hasRefusedConnectionRecently() {
        return clock.getTimeNanos() - refusalReportEndNanos < 0;
    }

    public SlowLogRecorder getSlowLog() {
        return slowLog;
    }

    public ClientMetrics getMetrics() {
        return metrics;
    }

    public AtomicInteger getConnectionCount() {
        return connectionCount;
    }
}
