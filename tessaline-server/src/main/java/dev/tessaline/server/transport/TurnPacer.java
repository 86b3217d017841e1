package dev.tessaline.server.transport;

import java.time.Duration;

/**
 * Gives the turns of an event loop a minimum duration, during which input accumulates. Confined to that loop. It does so in two cases:
 *
 * <ul>
 *   <li>Many clients send independently of their replies. Each request would otherwise wake several threads, which costs more CPU
 *       time than the request itself. See journal/light-load.md.
 *   <li>Peers are slow to answer, above a request rate that a client without pipelining cannot cause. A turn then lasts a fraction
 *       of the round trip. That adds little latency, and saves the packets or the CPU time whose lack makes the round trip long.
 * </ul>
 *
 * <p>Clients that send a command upon each reply are never paced, since each wait lowers their rate.
 */
public final class TurnPacer {
    /** The minimum turn under an independent load. A read then takes one to two turns. The kernel extends each sleep by up to 50 us. */
    static final Duration DEFAULT_INDEPENDENT_TURN = Duration.ofNanos(400_000);

    /** A node's only loop receives all of its requests, so longer turns add much latency and save little CPU time. */
    private static final Duration SINGLE_LOOP_INDEPENDENT_TURN = Duration.ofNanos(100_000);

    /** Shorter waits double the median latency on a fast network, and save only CPU time that is idle anyway. */
    private static final long MIN_TURN_NANOS = 400_000;

    private static final long MAX_TURN_NANOS = Duration.ofMillis(2).toNanos();
    private static final int TURNS_PER_ROUND_TRIP = 4;
    private static final int SUFFICIENT_REQUESTS_PER_TURN = 48;
    private static final long SAMPLE_NANOS = Duration.ofMillis(5).toNanos();
    private static final int MIN_REQUESTS_PER_SAMPLE = 75;
    private static final int MIN_REQUESTS_PER_ROUND_TRIP = 24;
    private static final int MIN_REQUESTS_PER_UNPIPELINED_INPUT = 4;

    private final IndependentLoadDetector detector;
    private final long independentTurnNanos;
    private volatile boolean independentLoad;
    private long sampleStartNanos;
    private long turnStartNanos;
    private long roundTripNanos;
    private long turnNanos;
    private int requestCount;
    private long unpipelinedInputCount;

    TurnPacer(Duration independentTurn, long nowNanos) {
        independentTurnNanos = independentTurn.toNanos();
        detector = new IndependentLoadDetector(nowNanos);
        sampleStartNanos = nowNanos;
        turnStartNanos = nowNanos;
    }

    /** Returns the minimum turn under an independent load, for a node with {@code dataLoopCount} loops. */
    public static Duration chooseIndependentTurn(int dataLoopCount) {
        return dataLoopCount == 1 ? SINGLE_LOOP_INDEPENDENT_TURN : DEFAULT_INDEPENDENT_TURN;
    }

    /**
     * Records input from a client.
     *
     * @param pipelined whether the client had an unanswered command
     * @param thinkNanos the time since the last output to it
     */
    public void recordInput(boolean pipelined, long thinkNanos) {
        unpipelinedInputCount += pipelined ? 0 : 1;
        detector.recordInput(pipelined ? 0 : thinkNanos);
    }

    /** Any thread may call this method. */
    boolean hasIndependentLoad() {
        return independentLoad;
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
        if (detector.checkLoad(nowNanos) != independentLoad) {
            independentLoad = !independentLoad;
        }
        long minTurnNanos = Math.max(turnNanos, independentLoad ? independentTurnNanos : 0);
        long remainingNanos = Math.max(0, turnStartNanos + minTurnNanos - nowNanos);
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
