package dev.tessaline.core.replication.round;

import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.runtime.Metrics;

/** Counts the events of one loop's rounds. It publishes the frequent ones once per batch of replies. Confined to that loop. */
final class RoundStatistics {
    private final RequestHealth health;
    private final Metrics.Counter hedges;
    private final Metrics.Counter resends;
    private int quorumCount;
    private long quorumSumNanos;

    RoundStatistics(Metrics metrics, RequestHealth health) {
        this.health = health;
        hedges = metrics.registerCounter(
                "coordinator_hedges", "Queries that had no quorum in time and asked further replicas.");
        resends = metrics.registerCounter(
                "coordinator_resends", "Requests that were repeated after a loss, a refusal or an outdated reply.");
    }

    void countHedge() {
        hedges.increment();
    }

    void countResend() {
        resends.increment();
    }

    void recordQuorum(long durationNanos) {
        quorumCount++;
        quorumSumNanos += durationNanos;
    }

    void publish() {
        if (quorumCount > 0) {
            health.addEvents(RequestHealth.Stage.ROUND, quorumCount, quorumSumNanos);
            quorumCount = 0;
            quorumSumNanos = 0;
        }
    }
}
