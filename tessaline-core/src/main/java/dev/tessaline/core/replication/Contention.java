package dev.tessaline.core.replication;

import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Version;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one batch prepares, and with which ballot, while other coordinators use its key. Safety does not depend on it.
 *
 * <p>A batch that finds an open promise polls until that is closed, and outbids it only if it lasts far longer than a
 * proposal takes. Those that find the key free at the same moment all prepare. The one that has waited longest then has
 * the highest ballot, so none starves.
 *
 * <p>A blind write erases the {@link ChangeHistory}, without which an outbid accept ends UNCERTAIN. So the ballot of a
 * conditional write is ahead of cluster time, and the SETs around it are proposals too. It advances in steps, within
 * which age decides a race. Other ballots have no such lead, or a busy key would never return to blind writes.
 */
final class Contention {
    private static final long MIN_POLL_DELAY_NANOS = 200_000;
    private static final int PREPARES_PER_OPEN_PROMISE = 8;
    private static final int MAX_BACKOFF_EXPONENT = 4;

    /** One open promise may take this part of the remaining time. */
    private static final int MAX_YIELD_DIVISOR = 4;

    /** The ballot of a conditional write is one to two steps ahead, which are at least this part of the request timeout. */
    private static final int LEAD_STEP_DIVISOR = 64;

    private static final int MAX_LEAD_STEP_FACTOR = 8;

    /** A ballot gains this part of its batch's age. That is too little for ballots to run away from cluster time. */
    private static final int AGE_DIVISOR = 1024;

    private static final long MAX_OVERTAKING_LEAD_MICROS = 500_000;

    /** What the batches of one coordinator share. */
    static final class Statistics {
        private static final int SMOOTHING_DIVISOR = 8;

        private final RandomGenerator random;
        private final Metrics.Counter proposals;
        private final Metrics.Counter conflicts;
        private final long minLeadStepMicros;
        private long meanPrepareNanos;

        Statistics(Environment environment, ReplicationSettings settings) {
            minLeadStepMicros = Math.max(1, settings.requestTimeout().toNanos() / 1000 / LEAD_STEP_DIVISOR);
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

        /** A step doubles while prepares are slow. Coordinators mostly agree on it, and their steps end together. */
        private long getLeadStepMicros() {
            int factor = 1;
            while (factor < MAX_LEAD_STEP_FACTOR
                    && factor * minLeadStepMicros < PREPARES_PER_OPEN_PROMISE * meanPrepareNanos / 1000) {
                factor *= 2;
            }
            return factor * minLeadStepMicros;
        }
    }

    private final Statistics statistics;
    private final long startNanos;
    private Version awaitedPromise = Version.NONE;
    private long yieldEndNanos;
    private long prepareStartNanos;
    private long overtakingLeadMicros;
    private int lossCount;

    Contention(Statistics statistics, long startNanos) {
        this.statistics = statistics;
        this.startNanos = startNanos;
    }

    /**
     * Returns how long to wait before the next query, or null to outbid the {@code promise} of another coordinator.
     *
     * @param open false if one of two replicas has the accept already, which may also mean that the other one lags
     */
    @Nullable
    Duration getYieldDelay(Version promise, boolean open, RoundTable rounds, long deadlineNanos) {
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
        if (!open && yieldEndNanos - nowNanos > 2 * statistics.meanPrepareNanos) {
            yieldEndNanos = nowNanos + 2 * statistics.meanPrepareNanos;
        }
        long remainingNanos = yieldEndNanos - nowNanos;
        return remainingNanos <= 0
                ? null
                : Duration.ofNanos(Math.min(
                        remainingNanos, drawNanos(Math.max(MIN_POLL_DELAY_NANOS, statistics.meanPrepareNanos / 2))));
    }

    /**
     * Returns the timestamp of a ballot whose prepare starts now.
     *
     * @param timeMicros cluster time, or {@link Long#MIN_VALUE} if the ballot ignores it
     * @param conditional whether the result depends on the base
     */
    long startPrepare(long aboveMicros, long timeMicros, long nowNanos, boolean conditional) {
        statistics.proposals.increment();
        prepareStartNanos = nowNanos;
        long stepMicros = statistics.getLeadStepMicros();
        long minMicros = conditional ? (Math.floorDiv(timeMicros, stepMicros) + 2) * stepMicros : timeMicros;
        return Math.max(aboveMicros + Versions.WRITE_STEP_MICROS, minMicros)
                + (nowNanos - startNanos) / 1000 / AGE_DIVISOR
                + overtakingLeadMicros;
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

    /** Returns the longest time by which a ballot leads cluster time at present, unless the key's floor is ahead. */
    long getUsualLeadMicros() {
        return 2 * statistics.getLeadStepMicros();
    }

    /** Like {@link #getUsualLeadMicros}, however slow the prepares of any coordinator are. */
    long getMaxLeadMicros() {
        return 2 * MAX_LEAD_STEP_FACTOR * statistics.minLeadStepMicros;
    }

    boolean hasLost() {
        return lossCount > 0;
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
