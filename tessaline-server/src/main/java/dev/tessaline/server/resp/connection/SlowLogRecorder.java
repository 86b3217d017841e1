package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.diagnostics.SlowLog;
import dev.tessaline.server.resp.session.ClientSession;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Fills the node's {@link SlowLog}. Thread-safe. */
public final class SlowLogRecorder {
    private static final long THRESHOLD_NANOS = SlowLog.THRESHOLD.toNanos();
    private static final long NANOS_PER_ENTRY = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_CREDIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SlowLog log = new SlowLog();
    private final Clock clock;
    private final ClusterClock clusterClock;
    private volatile long creditStartNanos;

    SlowLogRecorder(Clock clock, ClusterClock clusterClock) {
        this.clock = clock;
        this.clusterClock = clusterClock;
        this.creditStartNanos = clock.getTimeNanos();
    }

    public SlowLog getLog() {
        return log;
    }

    /**
     * Returns whether to record a command. The rate is limited, because on an overloaded node every command is slow. A race between loops
     * merely admits an additional entry.
     */
    boolean tryAcquireEntry(long durationNanos, long nowNanos) {
        if (durationNanos < THRESHOLD_NANOS) {
            return false;
        }
        long creditNanos = Math.min(nowNanos - creditStartNanos, MAX_CREDIT_NANOS);
        if (creditNanos < 0) {
            return false;
        }
        creditStartNanos = nowNanos - creditNanos + NANOS_PER_ENTRY;
        return true;
    }

    /** Records a command of which only the key is left. The log redacts the other arguments anyway. */
    void recordKeyCommand(ClientSession session, Command command, Key key, int argumentCount, long durationNanos) {
        List<byte[]> arguments = new ArrayList<>(Collections.nCopies(argumentCount, key.getBytes()));
        arguments.set(0, command.name().toUpperCase(Locale.ROOT).getBytes(StandardCharsets.US_ASCII));
        recordCommand(session, command, arguments, durationNanos);
    }

    void recordCommand(ClientSession session, Command command, List<byte[]> arguments, long durationNanos) {
        TimeBounds now = clusterClock.getTime();
        long nowMicros = now.isExact() ? now.earliestMicros() : clock.getWallTimeMicros();
        log.addCommand(
                new SlowLog.Timing(
                        TimeUnit.MICROSECONDS.toSeconds(nowMicros), TimeUnit.NANOSECONDS.toMicros(durationNanos)),
                arguments,
                command.keys()::isKeyIndex,
                session.remoteAddress,
                Objects.requireNonNullElse(session.name, ""));
    }
}
