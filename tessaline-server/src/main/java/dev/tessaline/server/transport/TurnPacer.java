package dev.tessaline.server.transport;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a busy event loop from spending all its time on system calls for a few messages each. Confined to that loop.
 *
 * <p>A loop that polls again at once uses a whole core at any sizable load, which starves the storage threads beside it.
 * Above a message rate that a client without pipelining cannot cause, each turn therefore lasts a minimum time, during
 * which input accumulates. That time grows with the round trip to peers: on a slow network it adds little latency, and saves
 * the packets that such a network is usually short of.
 */
final class TurnPacer {
    private static final long MIN_TURN_NANOS = 250_000;
    private static final long MAX_TURN_NANOS = Duration.ofMillis(2).toNanos();
    private static final int TURNS_PER_ROUND_TRIP = 4;
    private static final int SUFFICIENT_REQUESTS_PER_TURN = 48;
    private static final long SAMPLE_NANOS = Duration.ofMillis(5).toNanos();
    private static final int MIN_REQUESTS_PER_SAMPLE = 75;
    private static final int MIN_REQUESTS_PER_ROUND_TRIP = 24;

    private long sampleStartNanos = System.nanoTime();
    private long turnStartNanos = sampleStartNanos;
    private long roundTripNanos;
    private long turnNanos;
    private int requestCount;

    void recordLoad(int sentCount, long newRoundTripNanos) {
        requestCount += sentCount;
        roundTripNanos = newRoundTripNanos;
    }

    /** Sleeps for the rest of the minimum turn if the loop is busy. */
    void finishTurn() {
        long nowNanos = System.nanoTime();
        long elapsedNanos = nowNanos - sampleStartNanos;
        if (elapsedNanos >= Math.max(SAMPLE_NANOS, roundTripNanos)) {
            boolean busy = requestCount * SAMPLE_NANOS / elapsedNanos >= MIN_REQUESTS_PER_SAMPLE
                    || requestCount * roundTripNanos / elapsedNanos >= MIN_REQUESTS_PER_ROUND_TRIP;
            turnNanos = busy ? computeTurnNanos(elapsedNanos / requestCount) : 0;
            requestCount = 0;
            sampleStartNanos = nowNanos;
        }
        long remainingNanos = Math.max(0, turnStartNanos + turnNanos - nowNanos);
        LockSupport.parkNanos(remainingNanos);
        turnStartNanos = nowNanos + remainingNanos;
    }

    /** Near saturation the round trip is long for lack of CPU, and the batches are large without any wait. */
    private long computeTurnNanos(long requestIntervalNanos) {
        return Math.clamp(
                Math.min(roundTripNanos / TURNS_PER_ROUND_TRIP, SUFFICIENT_REQUESTS_PER_TURN * requestIntervalNanos),
                MIN_TURN_NANOS,
                MAX_TURN_NANOS);
    }
}
