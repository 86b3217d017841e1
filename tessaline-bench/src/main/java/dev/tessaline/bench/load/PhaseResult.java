package dev.tessaline.bench.load;

import java.util.Map;

/**
 * The requests that completed during one named part of a run. Each key of an MGET counts as one request.
 *
 * @param startSeconds measured from the creation of the generator
 * @param requestsPerSecond successful requests only
 * @param failures counts by error category and node
 * @param maxFailureMillis the longest time that a request took to fail
 * @param serverCpuMicrosPerRequest 0 unless {@link LoadGenerator#measureServerCpu} was called
 * @param stealPercent the share of the CPU time that this machine needed, and that its hypervisor withheld
 */
public record PhaseResult(
        String name,
        double startSeconds,
        double durationSeconds,
        double requestsPerSecond,
        LatencySummary all,
        LatencySummary reads,
        LatencySummary writes,
        long failureCount,
        Map<String, Long> failures,
        double maxFailureMillis,
        double serverCpuMicrosPerRequest,
        double clientCpuMicrosPerRequest,
        double stealPercent) {

    public boolean isP99Within(double limitMillis) {
        return reads.p99Millis() <= limitMillis && writes.p99Millis() <= limitMillis;
    }

    public String formatLine() {
        String serverCpu = serverCpuMicrosPerRequest > 0 ? "server %.2f, ".formatted(serverCpuMicrosPerRequest) : "";
        return "%-26s %6.1f s %,9.0f/s".formatted(name, durationSeconds, requestsPerSecond)
                + " | ms: p50 %s, read p99 %s, write p99 %s, p99.9 %s, max %.0f"
                        .formatted(
                                LatencySummary.formatPercentile("%.2f", all.p50Millis()),
                                LatencySummary.formatPercentile("%.2f", reads.p99Millis()),
                                LatencySummary.formatPercentile("%.2f", writes.p99Millis()),
                                LatencySummary.formatPercentile("%.2f", all.p999Millis()),
                                all.maxMillis())
                + " | CPU us/request: %sclient %.2f | steal %.1f%%"
                        .formatted(serverCpu, clientCpuMicrosPerRequest, stealPercent)
                + " | failed %d%s".formatted(failureCount, failures.isEmpty() ? "" : " " + failures);
    }
}
