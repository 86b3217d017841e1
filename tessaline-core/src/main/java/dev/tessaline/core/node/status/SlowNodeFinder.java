package dev.tessaline.core.node.status;

import dev.tessaline.core.health.Measure;
import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.node.status.ClusterStatus.MemberStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Finds the nodes that are much slower than the others. Load slows all nodes alike, so a busy cluster has no such outlier.
 * Request latency is no symptom: quorums hide a slow replica, and a slow request may be another node's fault.
 */
final class SlowNodeFinder {
    private static final int OUTLIER_FACTOR = 5;

    /** A node gets its first symptom only, because pauses also lengthen its syncs and round trips. */
    private static final List<Symptom> SYMPTOMS = List.of(
            new Symptom(
                    ProblemKind.PROCESS_PAUSED,
                    Measure.PAUSED_PERMILLE,
                    250,
                    600,
                    permille -> OperatorText.formatShare(permille / 1e3),
                    "%s is slow: its process was paused for %s of the last seconds",
                    "check its host for CPU limits, steal time and swapping, and its garbage collection time"),
            new Symptom(
                    ProblemKind.DISK_SLOW,
                    Measure.SYNC_MICROS,
                    50_000,
                    1_000_000,
                    SlowNodeFinder::formatMicros,
                    "%s is slow: its disk takes %s to sync",
                    "check the disk and its I/O limits, or replace the node"),
            new Symptom(
                    ProblemKind.NETWORK_SLOW,
                    Measure.ROUND_TRIP_MICROS,
                    50_000,
                    Long.MAX_VALUE,
                    SlowNodeFinder::formatMicros,
                    "%s is slow: a round trip to its nearest peer takes %s",
                    "check its network link for loss and saturation"));

    /** A value from {@code outlierThreshold} is slow if it is an outlier, and one from {@code absoluteThreshold} always. */
    private record Symptom(
            ProblemKind kind,
            Measure measure,
            long outlierThreshold,
            long absoluteThreshold,
            LongFunction<String> formatter,
            String causeTemplate,
            String advice) {

        boolean isSlow(MemberStatus node, long typicalValue) {
            long value = node.getHealth().getMeasureOrZero(measure);
            // A node that streams has more load than the others.
            boolean streaming = node.getHealth().getMeasureOrZero(Measure.MOVED_BYTES) > 0;
            long threshold = streaming ? OUTLIER_FACTOR * outlierThreshold : outlierThreshold;
            return value >= absoluteThreshold || (value >= threshold && value / OUTLIER_FACTOR >= typicalValue);
        }

        Problem createProblem(MemberStatus node, long typicalValue) {
            String name = node.member().name();
            String cause = causeTemplate.formatted(
                    name, formatter.apply(node.getHealth().getMeasureOrZero(measure)));
            return new Problem(
                    kind, name, "%s (typical node: %s)".formatted(cause, formatter.apply(typicalValue)), advice);
        }
    }

    private SlowNodeFinder() {}

    static Stream<Problem> findSlowNodes(ClusterStatus status) {
        Map<String, Problem> problemsByName = new LinkedHashMap<>();
        for (Symptom symptom : SYMPTOMS) {
            long typicalValue = findTypicalValue(status, symptom.measure);
            for (MemberStatus node : status.nodes()) {
                if (symptom.isSlow(node, typicalValue)) {
                    problemsByName.putIfAbsent(node.member().name(), symptom.createProblem(node, typicalValue));
                }
            }
        }
        return problemsByName.values().stream();
    }

    /** Returns the lower median of the values other than the highest, so that two slow nodes of three are both outliers. */
    private static long findTypicalValue(ClusterStatus status, Measure measure) {
        List<Long> values = status.nodes().stream()
                .map(node -> node.getHealth().findMeasure(measure))
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        return values.isEmpty() ? 0 : values.get(Math.max(0, values.size() - 2) / 2);
    }

    private static String formatMicros(long micros) {
        return OperatorText.formatMillis(micros / 1e3);
    }
}
