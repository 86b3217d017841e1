package dev.tessaline.bench.scenarios;

import dev.tessaline.bench.load.PhaseResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The failed requests of a run, by phase and by the node to which they were last sent. */
final class FailureTable {
    private final List<String> rows = new ArrayList<>();

    /** Adds the rows of {@code phase}. {@code affectedTargets} has the addresses of the nodes that the scenario broke. */
    void addPhase(PhaseResult phase, Set<String> affectedTargets) {
        Map<String, Map<String, Long>> countsByTarget = new TreeMap<>();
        phase.failures()
                .forEach((failure, count) -> countsByTarget
                        .computeIfAbsent(getTarget(failure), _ -> new TreeMap<>())
                        .put(failure.substring(0, failure.indexOf(' ')), count));
        if (countsByTarget.isEmpty()) {
            rows.add("FAILURES %s: 0".formatted(phase.name()));
        }
        countsByTarget.forEach((target, counts) -> rows.add("FAILURES %s: %d at %s (%s) %s"
                .formatted(
                        phase.name(),
                        counts.values().stream().mapToLong(Long::longValue).sum(),
                        target,
                        affectedTargets.contains(target) ? "affected" : "not affected",
                        counts)));
    }

    List<String> getRows() {
        return List.copyOf(rows);
    }

    /** Returns the node's address, or "client", from a key of {@link PhaseResult#failures}. */
    static String getTarget(String failure) {
        return failure.substring(failure.lastIndexOf(' ') + 1);
    }
}
