package dev.tessaline.server.transport;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a busy event loop from spending all its time on system calls for a few messages each. Confined to that loop.
 *
 * <p>A loop that polls again at once uses a whole core at any sizable load, which starves the storage threads beside it.
 * Above a message rate that a client without pipelining cannot cause, each turn therefore lasts a minimum time, during
 * which input accumulates.
 */
final class TurnPacer {
    private static final long MIN_TURN_NANOS = 250_000;
    private static final long SAMPLE_NANOS = Duration.ofMillis(5).toNanos();
    private static final int MIN_REQUESTS_PER_SAMPLE = 75;

    private long sampleStartNanos = System.nanoTime();
    private long turnStartNanos = sampleStartNanos;
    private int requestCount;
    private boolean busy;

    void countRequests(int count) {
        requestCount += count;
    }

    /** Sleeps for the rest of the minimum turn if the loop is busy. */
    void finishTurn() {
        long nowNanos = System.nanoTime();
        if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
            busy = requestCount * SAMPLE_NANOS / (nowNanos - sampleStartNanos) >= MIN_REQUESTS_PER_SAMPLE;
            requestCount = 0;
            sampleStartNanos = nowNanos;
        }
        long remainingNanos = busy ? Math.max(0, turnStartNanos + MIN_TURN_NANOS - nowNanos) : 0;
        LockSupport.parkNanos(remainingNanos);
        turnStartNanos = nowNanos + remainingNanos;
    }
}
