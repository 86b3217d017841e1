package dev.tessaline.bench.load;

import dev.tessaline.checker.Violation;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Everything that one {@link LoadGenerator} measured and checked. {@code violations} holds the first 100. */
public record LoadReport(
        Workload workload,
        double startUnixSeconds,
        long requestCount,
        long failureCount,
        long violationCount,
        List<Violation> violations,
        List<PhaseResult> phases,
        List<TimelinePoint> timeline) {

    /** Returns the phases other than preload, warm-up and read-back. */
    public List<PhaseResult> getWorkloadPhases() {
        Set<String> auxiliaryNames =
                Set.of(LoadGenerator.WARM_UP_PHASE, LoadGenerator.PRELOAD_PHASE, LoadGenerator.READ_BACK_PHASE);
        return phases.stream()
                .filter(phase -> !auxiliaryNames.contains(phase.name()))
                .toList();
    }

    public String formatSummary() {
        return violations.stream().map(violation -> violation + "\n").collect(Collectors.joining())
                + "Checked %,d requests: %,d failed, %,d violations."
                        .formatted(requestCount, failureCount, violationCount);
    }
}
