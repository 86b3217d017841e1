package dev.tessaline.server.transport;

import java.time.Duration;

/**
 * Keeps a busy event loop from sending a packet for every few requests while its peers are slow to answer. Confined to that loop.
 *
 * <p>Above a request rate that a client without pipelining cannot cause, each turn lasts a fraction of the round trip, during which
 * input accumulates. That adds little latency, and saves the packets or the CPU time whose lack makes the round trip long.
 *
 * <p>Clients that wait for each reply are the exception. Their packets outnumber those of the peers and cannot be merged, and each wait
 * lowers their rate.
 */
public final class TurnPacer {
    /** Shorter waits double the median latency on a fast network, and save only CPU time that is idle anyway. */
    private static final long MIN_TURN_NANOS = 400_000;

    private static final long MAX_TURN_NANOS = Duration.ofMillis(2).toNanos();
    private static final int TURNS_PER_ROUND_TRIP = 4;
    private static final int SUFFICIENT_REQUESTS_PER_TURN = 48;
    private static final long SAMPLE_NANOS = Duration.ofMillis(5).toNanos();
    private static final int MIN_REQUESTS_PER_SAMPLE = 75;
    private static final int MIN_REQUESTS_PER_ROUND_TRIP = 24;
    private static final int MIN_REQUESTS_PER_UNPIPELINED_INPUT = 4;

    private long sampleStartNanos;
    private long turnStartNanos;
    private long roundTripNanos;
    private long turnNanos;
    private int requestCount;
    private long unpipelinedInputCount;

    TurnPacer(long nowNanos) {
        sampleStartNanos = nowNanos;
        turnStartNanos = nowNanos;
    }

    /** Records input from a client that had no unanswered command. */
    public void recordUnpipelinedInput() {
        unpipelinedInputCount++;
    }

    void recordLoad(int sentCount, long newRoundTripNanos) {
        requestCount += sentCount;
        roundTripNanos = newRoundTripNanos;
    }

    /** Returns the rest of the minimum turn, for which the caller sleeps. */
    long finishTurn(long nowNanos) {
        long elapsedNanos = nowNanos - sampleStartNanos;
        if (elapsedNanos >= Math.max(SAMPLE_NANOS, roundTripNanos)) {
            boolean busy = requestCount * SAMPLE_NANOS / elapsedNanos >= MIN_REQUESTS_PER_SAMPLE
                    || requestCount * roundTripNanos / elapsedNanos >= MIN_REQUESTS_PER_ROUND_TRIP;
            boolean pipelined = requestCount >= MIN_REQUESTS_PER_UNPIPELINED_INPUT * unpipelinedInputCount;
            turnNanos = busy && pipelined ? computeTurnNanos(elapsedNanos / requestCount) : 0;
            requestCount = 0;
            unpipelinedInputCount = 0;
            sampleStartNanos = nowNanos;
        }
        long remainingNanos = Math.max(0, turnStartNanos + turnNanos - nowNanos);
        turnStartNanos = nowNanos + remainingNanos;
        return remainingNanos;
    }

    /** Near saturation the round trip is long for lack of CPU, and the batches are large without any wait. */
    private long computeTurnNanos(long requestIntervalNanos) {
        long nanos =
                Math.min(roundTripNanos / TURNS_PER_ROUND_TRIP, SUFFICIENT_REQUESTS_PER_TURN * requestIntervalNanos);
        return nanos < MIN_TURN_NANOS ? 0 : Math.min(nanos, MAX_TURN_NANOS);
    }
}
