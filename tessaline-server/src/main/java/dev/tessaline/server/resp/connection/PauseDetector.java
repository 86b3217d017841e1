package dev.tessaline.server.resp.connection;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;

/** Notices that a data loop has not run for a while, so that the input that it reads next may be that old. Confined to that loop. */
public final class PauseDetector {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(500);
    private static final long MIN_PAUSE_NANOS = 2 * TICK_INTERVAL.toNanos();

    /** The loop has accepted and read the waiting connections by then. */
    private static final long CATCH_UP_NANOS = Duration.ofSeconds(1).toNanos();

    private long lastRunNanos;
    private long pauseStartNanos;
    private long catchUpEndNanos;

    PauseDetector(EventLoop loop, Clock clock) {
        lastRunNanos = clock.getTimeNanos();
        pauseStartNanos = lastRunNanos;
        catchUpEndNanos = lastRunNanos;
        loop.execute(() -> loop.scheduleRepeatedly(TICK_INTERVAL, () -> recordRun(clock.getTimeNanos())));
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
