package dev.tessaline.core.node.status;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.health.LatencyHistogram;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.proxy.ProxyReport;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node or the cluster holds, and the client requests that it coordinated in the last seconds. It is part of the
 * status document, so outside scripts depend on the field names.
 *
 * @param storedBytes the size of the log and the tables, overwritten records included; for the cluster, of all replicas
 * @param p99Millis interpolated from a histogram; null without requests
 */
public record Load(
        long estimatedKeys,
        long storedBytes,
        double readsPerSecond,
        double writesPerSecond,
        double failuresPerSecond,
        @Nullable Double p99Millis) {

    /** Returns the load of one node, or null if it reports none. */
    public static @Nullable Load ofNode(HealthReport report) {
        return hasLoad(report) ? sumReports(List.of(report), report.getMeasureOrZero(Measure.KEY_COUNT)) : null;
    }

    public static Load ofProxy(ProxyReport proxy) {
        return sumReports(List.of(proxy.health()), 0);
    }

    /** Returns the load of the proxies and of the nodes that report one, or null if no node does. Each key counts once. */
    public static @Nullable Load ofCluster(ClusterStatus status) {
        List<HealthReport> reports = status.nodes().stream()
                .map(ClusterStatus.MemberStatus::getHealth)
                .filter(Load::hasLoad)
                .toList();
        double replicaCount = sumMeasure(reports, Measure.COUNTED_RING_BILLIONTHS) / 1e9;
        long keyCount = replicaCount > 0 ? Math.round(sumMeasure(reports, Measure.KEY_COUNT) / replicaCount) : 0;
        return reports.isEmpty()
                ? null
                : sumReports(
                        Stream.concat(
                                        reports.stream(),
                                        status.proxies().stream().map(ProxyReport::health))
                                .toList(),
                        keyCount);
    }

    public double getRequestsPerSecond() {
        return readsPerSecond + writesPerSecond;
    }

    private static boolean hasLoad(HealthReport report) {
        return report.findMeasure(Measure.KEY_COUNT) != null;
    }

    private static Load sumReports(List<HealthReport> reports, long keyCount) {
        OptionalDouble p99Seconds = reports.stream()
                .map(HealthReport::requestLatencies)
                .reduce(LatencyHistogram.EMPTY, LatencyHistogram::add)
                .estimateQuantileSeconds(0.99);
        return new Load(
                keyCount,
                sumMeasure(reports, Measure.STORED_BYTES),
                sumRate(reports, Measure.READ_COUNT),
                sumRate(reports, Measure.WRITE_COUNT),
                sumRate(reports, Measure.QUORUM_FAILURE_COUNT) + sumRate(reports, Measure.OVERLOAD_REFUSAL_COUNT),
                p99Seconds.isPresent() ? p99Seconds.getAsDouble() * 1e3 : null);
    }

    private static long sumMeasure(List<HealthReport> reports, Measure measure) {
        return reports.stream()
                .mapToLong(report -> report.getMeasureOrZero(measure))
                .sum();
    }

    private static double sumRate(List<HealthReport> reports, Measure count) {
        return reports.stream()
                .mapToDouble(report -> report.getRatePerSecond(count))
                .sum();
    }
}
