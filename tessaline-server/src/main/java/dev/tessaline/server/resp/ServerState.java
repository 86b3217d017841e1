package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.server.resp.limits.LargeValueAdmission;
import dev.tessaline.server.resp.protocol.BufferBudget;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.slots.SlotHints;
import dev.tessaline.server.transport.EventLoops;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the connections of one server share. Thread-safe. */
final class ServerState {
    /** The version of Redis whose replies this server follows. Clients choose features by it. */
    static final String REDIS_VERSION = "7.0.0";

    /** A value is sent to up to three peers, and the transport's budget for large frames is at least a quarter of the clients'. */
    private static final int LARGE_VALUE_DIVISOR = 12;

    private final EventLoops loops;
    private final Clock clock;
    private final Authenticator authenticator;
    private final BufferBudget budget;
    private final LargeValueAdmission largeValueAdmission;
    private final ClientMetrics metrics;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicLong lastSessionId = new AtomicLong();
    private volatile @Nullable Backend backend;

    ServerState(RespSettings settings, EventLoops loops, Clock clock, Metrics metrics) {
        this.loops = loops;
        this.clock = clock;
        this.authenticator = new Authenticator(settings);
        this.budget = new BufferBudget(settings.maxBufferedBytes());
        this.largeValueAdmission =
                new LargeValueAdmission(Math.ceilDiv(settings.maxBufferedBytes(), LARGE_VALUE_DIVISOR));
        this.metrics = new ClientMetrics(metrics, connectionCount);
    }

    /** The parts of a node that exist only once it belongs to a cluster. {@code services} is indexed by data loop. */
    record Backend(List<? extends KeyValueService> services, SlotHints slotHints) {}

    void setBackend(Backend newBackend) {
        backend = newBackend;
    }

    /** Returns the backend, or refuses the current command if the node is not a member yet. */
    Backend getBackend() {
        Backend current = backend;
        if (current == null) {
            throw new CommandException("NOTREADY this node is starting or does not belong to a cluster yet;"
                    + " 'tessaline status' shows whether it needs 'tessaline init' or the --seeds of a cluster");
        }
        return current;
    }

    ClientSession createSession() {
        return new ClientSession(lastSessionId.incrementAndGet(), authenticator.getInitialAccess());
    }

    EventLoop getControlLoop() {
        return loops.getControlLoop();
    }

    EventLoop getDataLoop(int loopIndex) {
        return loops.getDataLoops().get(loopIndex);
    }

    Clock getClock() {
        return clock;
    }

    long getWallTimeMillis() {
        return TimeUnit.MICROSECONDS.toMillis(clock.getWallTimeMicros());
    }

    Authenticator getAuthenticator() {
        return authenticator;
    }

    BufferBudget getBudget() {
        return budget;
    }

    LargeValueAdmission getLargeValueAdmission() {
        return largeValueAdmission;
    }

    ClientMetrics getMetrics() {
        return metrics;
    }

    AtomicInteger getConnectionCount() {
        return connectionCount;
    }
}
