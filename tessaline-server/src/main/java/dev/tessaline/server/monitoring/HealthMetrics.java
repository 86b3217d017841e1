package dev.tessaline.server.monitoring;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.node.admin.HealthMonitor;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.HealingSummary;
import dev.tessaline.core.node.status.MoveProgress;
import dev.tessaline.core.ring.RangeSet;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Exports what a {@link HealthMonitor} has already found. A scrape therefore sends no message to any peer. */
public final class HealthMetrics {
    private HealthMetrics() {}

    public static void registerGauges(PrometheusMetrics metrics, HealthMonitor monitor, LocalHealth health) {
        metrics.registerGauge(
                "release",
                "Always 1; the label is the release that the node runs.",
                () -> 1,
                "version",
                LocalHealth.RELEASE);
        metrics.registerGauge(
                "estimated_keys", "Estimated live keys of which this node is a voting replica.", monitor::getKeyCount);
        metrics.registerGauge(
                "cluster_estimated_keys",
                "Estimated live keys of the cluster, each counted once.",
                monitor::getClusterKeyCount);
        registerKeyShare(metrics, monitor, "cluster_unavailable_ratio", "two", ClusterStatus::unavailableRanges);
        registerKeyShare(
                metrics, monitor, "cluster_under_replicated_ratio", "three", ClusterStatus::underReplicatedRanges);
        registerHealingGauges(metrics, monitor);
        metrics.registerGaugeFamily(
                "problem",
                "1 for each problem that status lists; absent when there is none.",
                List.of("kind", "severity", "node"),
                series -> monitor.getProblems().stream()
                        .map(HealthMetrics::getLabelValues)
                        .distinct()
                        .forEach(labels -> series.call(1, labels.toArray(String[]::new))));
        metrics.registerGaugeFamily(
                "peer_round_trip_seconds",
                "Median of the last five round trips over TCP, to at most two peers in each rack.",
                List.of("peer"),
                series -> monitor.getRoundTripsByPeerName()
                        .forEach((name, roundTrip) -> series.call(Unit.nanosToSeconds(roundTrip.toNanos()), name)));
        metrics.registerGaugeFamily(
                "move_progress_ratio",
                "Completed share of this node's join, leave or catch-up; absent when it has none.",
                List.of(),
                series -> Optional.ofNullable(MoveProgress.of(health.createReport()))
                        .ifPresent(progress -> series.call(progress.fraction())));
    }

    private static void registerHealingGauges(PrometheusMetrics metrics, HealthMonitor monitor) {
        Supplier<Optional<HealingSummary>> healing = () -> monitor.getClusterStatus()
                .map(ClusterStatus::cluster)
                .flatMap(cluster ->
                        monitor.getHealingStatus().map(status -> HealingSummary.of(status, cluster.rackNames())));
        metrics.registerGaugeFamily(
                "spares",
                "Spares that are UP; only reporters export the series on healing.",
                List.of("rack"),
                series -> healing.get()
                        .ifPresent(state -> state.spareCounts().forEach((rack, count) -> series.call(count, rack))));
        metrics.registerGaugeFamily(
                "healing_paused",
                "1 while an operator has paused healing.",
                List.of(),
                series -> healing.get().ifPresent(state -> series.call(state.paused() ? 1 : 0)));
        metrics.registerGaugeFamily(
                "healing_remaining_exclusions",
                "Further nodes that --heal-daily-limit allows healing to replace now.",
                List.of(),
                series -> healing.get()
                        .ifPresent(state -> series.call(Math.max(0, state.dailyLimit() - state.startedLastDay()))));
        metrics.registerGaugeFamily(
                "healing_remaining_delay_seconds",
                "The countdown of each DOWN member, with the reason why healing waits.",
                List.of("node", "reason"),
                series -> healing.get()
                        .ifPresent(state -> state.outages().stream()
                                .collect(Collectors.toMap(
                                        HealingSummary.OutageRow::node, outage -> outage, (first, _) -> first))
                                .values()
                                .forEach(outage -> series.call(
                                        (double) outage.remainingDelaySeconds(), outage.node(), outage.reason()))));
        metrics.registerGaugeFamily(
                "healing_progress_ratio",
                "Completed share of the rebuild of each spare that is replacing a member.",
                List.of("node"),
                series -> monitor.getClusterStatus()
                        .ifPresent(status -> status.nodes().stream()
                                .filter(node -> node.member().isSuccessor())
                                .forEach(node -> series.call(
                                        node.getHealth().getMeasureOrZero(Measure.MOVED_MILLIONTHS) / 1e6,
                                        node.member().name()))));
    }

    private static void registerKeyShare(
            PrometheusMetrics metrics,
            HealthMonitor monitor,
            String name,
            String replicaCount,
            Function<ClusterStatus, RangeSet> ranges) {
        metrics.registerGaugeFamily(
                name,
                "Share of all keys with fewer than %s working replicas; only reporters export it."
                        .formatted(replicaCount),
                List.of(),
                series -> monitor.getClusterStatus()
                        .map(ranges)
                        .ifPresent(found -> series.call(found.getRingFraction())));
    }

    private static List<String> getLabelValues(Problem problem) {
        return List.of(
                problem.kind().name(),
                problem.getSeverity().name().toLowerCase(Locale.ROOT),
                Objects.requireNonNullElse(problem.node(), ""));
    }
}
