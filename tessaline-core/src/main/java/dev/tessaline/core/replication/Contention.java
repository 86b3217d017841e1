package dev.tessaline.core.replication;

import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Version;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one batch prepares, and with which ballot, while other coordinators use its key. It affects only speed.
 *
 * <p>A batch that finds an open promise polls until that is closed, and outbids it only if it lasts far longer than a
 * proposal takes. Those that find the key free at the same moment all prepare. The one that has waited longest then has
 * the highest ballot, so none starves.
 */
final class Contention {
    private static final long MIN_POLL_DELAY_NANOS = 200_000;
    private static final int PREPARES_PER_OPEN_PROMISE = 4;
    private static final int MAX_BACKOFF_EXPONENT = 4;

    /** One open promise may take this part of the remaining time. */
    private static final int MAX_YIELD_DIVISOR = 4;

    /** A ballot is ahead of cluster time by this part of its batch's age, which exceeds the spread of one race. */
    private static final int TIME_LEAD_DIVISOR = 16;

    /** Above a ballot that is ahead, the lead is smaller, so that ballots cannot run away from cluster time. */
    private static final int BALLOT_LEAD_DIVISOR = 1024;

    /** A batch with a stored attempt counts as this much older. It ends UNCERTAIN if eight changes pass it. */
    private static final long STORED_ATTEMPT_AGE_MICROS = 200_000;

    private static final long MAX_OVERTAKING_LEAD_MICROS = 500_000;

    /** What the batches of one coordinator share. */
    static final class Statistics {
        private static final int SMOOTHING_DIVISOR = 8;

        private final RandomGenerator random;
        private final Metrics.Counter proposals;
        private final Metrics.Counter conflicts;
        private long meanPrepareNanos;

        Statistics(Environment environment) {
            random = environment.random();
            proposals = environment
                    .metrics()
                    .registerCounter(
                            "coordinator_proposals", "Prepares of conditional writes, and of requests that met one.");
            conflicts = environment
                    .metrics()
                    .registerCounter(
                            "coordinator_conflicts", "Prepares and stores that another proposal of their key outbid.");
        }
    }

    private final Statistics statistics;
    private final long startNanos;
    private Version awaitedPromise = Version.NONE;
    private long yieldEndNanos;
    private long prepareStartNanos;
    private long overtakingLeadMicros;
    private int lossCount;

    Contention(Statistics statistics, long nowNanos) {
        this.statistics = statistics;
        this.startNanos = nowNanos;
    }

    /** Returns how long to wait before the next query, or null to outbid the open {@code promise} of another batch. */
    @Nullable
    Duration getYieldDelay(Version promise, RoundTable rounds, long deadlineNanos) {
        long nowNanos = rounds.getTimeNanos();
        if (!promise.equals(awaitedPromise)) {
            awaitedPromise = promise;
            long proposalNanos =
                    Math.max(2 * rounds.getHedgeDelayNanos(), PREPARES_PER_OPEN_PROMISE * statistics.meanPrepareNanos);
            long maxNanos = Math.min(
                    proposalNanos << (1 + Math.min(lossCount, MAX_BACKOFF_EXPONENT)),
                    (deadlineNanos - nowNanos) / MAX_YIELD_DIVISOR);
            yieldEndNanos = nowNanos + drawNanos(maxNanos);
        }
        long remainingNanos = yieldEndNanos - nowNanos;
        return remainingNanos <= 0
                ? null
                : Duration.ofNanos(Math.min(
                        remainingNanos, drawNanos(Math.max(MIN_POLL_DELAY_NANOS, statistics.meanPrepareNanos))));
    }

    /**
     * Returns the timestamp of a ballot whose prepare starts now.
     *
     * @param timeMicros cluster time, or {@link Long#MIN_VALUE} if the ballot ignores it
     */
    long startPrepare(long aboveMicros, long timeMicros, long nowNanos, boolean stored) {
        statistics.proposals.increment();
        prepareStartNanos = nowNanos;
        long ageMicros = awaitedPromise.isNone() && lossCount == 0
                ? 0
                : (nowNanos - startNanos) / 1000 + (stored ? STORED_ATTEMPT_AGE_MICROS : 0);
        return overtakingLeadMicros
                + Math.max(
                        aboveMicros + Versions.WRITE_STEP_MICROS + ageMicros / BALLOT_LEAD_DIVISOR,
                        timeMicros + ageMicros / TIME_LEAD_DIVISOR);
    }

    void finishPrepare(long nowNanos) {
        statistics.meanPrepareNanos +=
                (nowNanos - prepareStartNanos - statistics.meanPrepareNanos) / Statistics.SMOOTHING_DIVISOR;
    }

    /** Notes that a blind write has exceeded the ballot during its prepare. The next one leads by twice as long. */
    void recordOvertakenBallot(long nowNanos) {
        overtakingLeadMicros = Math.min(
                MAX_OVERTAKING_LEAD_MICROS, 2 * Math.max(overtakingLeadMicros, (nowNanos - prepareStartNanos) / 1000));
    }

    void recordLoss() {
        statistics.conflicts.increment();
        lossCount++;
    }

    /** Returns a random time from half of {@code maxNanos} to all of it. */
    private long drawNanos(long maxNanos) {
        return maxNanos <= 0 ? 0 : maxNanos - statistics.random.nextLong(maxNanos / 2 + 1);
    }
}
