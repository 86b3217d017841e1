package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import java.time.Duration;

/** Notices that a data loop has not run for a while, so that the input that it reads next may be that old. Confined to that loop. */
public final class PauseDetector {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(500);
    private static final long MIN_PAUSE_NANOS = 2 * TICK_INTERVAL.toNanos();

    /** The loop has accepted and read the waiting connections by then. */
    private static final long CATCH_UP_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long MIN_TIME_STEP_MICROS = 500_000;

    private final ClusterClock clusterClock;
    private long lastRunNanos;
    private long pauseStartNanos;
    private long catchUpEndNanos;

    /** Cluster time minus the monotonic clock, when cluster time was last known. */
    private long offsetMicros = Long.MAX_VALUE;

    private int timeStepCount;
    private long timeStepNanos;

    PauseDetector(EventLoop loop, Clock clock, ClusterClock clusterClock) {
        this.clusterClock = clusterClock;
        lastRunNanos = clock.getTimeNanos();
        pauseStartNanos = lastRunNanos;
        catchUpEndNanos = lastRunNanos;
        Runnable tick = () -> {
            long nowNanos = clock.getTimeNanos();
            recordRun(nowNanos);
            checkClusterTime(nowNanos);
        };
        loop.execute(() -> {
            tick.run();
            loop.scheduleRepeatedly(TICK_INTERVAL, tick);
        });
    }

    /** A pause that stops all clocks of the machine shows only as a step of cluster time, once a peer has answered. */
    void checkClusterTime(long nowNanos) {
        TimeBounds time = clusterClock.getTime();
        if (time.isKnown()) {
            long newOffsetMicros = time.latestMicros() - nowNanos / 1000;
            if (newOffsetMicros - MIN_TIME_STEP_MICROS > offsetMicros) {
                timeStepCount++;
                timeStepNanos = nowNanos;
            }
            offsetMicros = newOffsetMicros;
        }
    }

    int getTimeStepCount() {
        return timeStepCount;
    }

    /** Returns whether input that is dated at {@code sendNanos} may be older, by the last step of cluster time. */
    boolean mayPrecedeTimeStep(long sendNanos) {
        return timeStepCount > 0 && sendNanos - timeStepNanos < CATCH_UP_NANOS;
    }

    void recordRun(long nowNanos) {
        if (nowNanos - lastRunNanos >= MIN_PAUSE_NANOS) {
            if (lastRunNanos - catchUpEndNanos >= 0) {
                pauseStartNanos = lastRunNanos;
            }
            catchUpEndNanos = nowNanos + CATCH_UP_NANOS;
        }
        lastRunNanos = nowNanos;
    }

    /** Returns the earliest time at which input that was read at {@code readNanos} may have reached the socket. */
    long getEarliestArrivalNanos(long readNanos) {
        return readNanos - catchUpEndNanos < 0 && pauseStartNanos - readNanos < 0 ? pauseStartNanos : readNanos;
    }
}
