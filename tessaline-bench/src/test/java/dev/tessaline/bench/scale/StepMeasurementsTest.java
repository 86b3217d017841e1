package dev.tessaline.bench.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.bench.scale.HostReport.NodeMetrics;
import dev.tessaline.bench.scale.HostReport.Occurrences;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StepMeasurementsTest {
    private static final String JOIN = "member n9 is JOINING in generation 1";
    private static final Map<String, Long> HEALED = Map.of(HostReport.HEALED, 30_000L, HostReport.READY, 34_000L);

    @Test
    void agreementEndsWhenTheLastHostLearnsAChangeFromDuringThePartition() {
        Map<String, Double> measurements = StepMeasurements.compute(
                List.of(
                        createReport("rack_partition:30", "n0", "a", HEALED, Map.of(JOIN, 12_000L)),
                        createReport("rack_partition:30", "n1", "a", HEALED, Map.of(JOIN, 31_500L))),
                0);

        assertThat(measurements)
                .containsEntry("agreement_seconds", 1.5)
                .containsEntry("ready_seconds", 4.0)
                .containsEntry("final_token_maps", 1.0)
                .containsEntry("final_outdated_views", 0.0);
    }

    @Test
    void nodeThatNeverLearnsAChangeOrBecomesReadyIsReported() {
        Map<String, Double> measurements = StepMeasurements.compute(
                List.of(
                        createReport("rack_partition:30", "n0", "a", HEALED, Map.of(JOIN, 12_000L)),
                        createReport("rack_partition:30", "n1", "b", Map.of(HostReport.HEALED, 30_000L), Map.of())),
                0);

        assertThat(measurements)
                .containsEntry("ready_seconds", Double.NaN)
                .containsEntry("final_token_maps", 2.0)
                .containsEntry("final_outdated_views", 1.0);
    }

    @Test
    void missingAndFalseVerdictsAreCounted() {
        Map<String, Double> measurements = StepMeasurements.compute(
                List.of(
                        createReport(
                                "crash:10",
                                "n0",
                                "a",
                                Map.of(HostReport.KILLED, 100L),
                                Map.of("member n9 is DOWN", 5100L, "member n1 is DOWN", 200L)),
                        createReport("crash:10", "n1", "a", Map.of(), Map.of("member n9 is DOWN", 4900L))),
                0);

        assertThat(measurements)
                .containsEntry("detection_seconds", 5.0)
                .containsEntry("healthy_nodes_marked_down", 1.0)
                .containsEntry("missing_verdicts", 1.0);
    }

    @Test
    void stepWithoutADurationIsRejected() {
        assertThatThrownBy(() -> Step.parse("crash"))
                .hasMessageContaining("KIND:SECONDS")
                .hasMessageEndingWith("got 'crash'");
    }

    /** Returns the report of a host with one node, after a round trip through its file format. */
    private static HostReport createReport(
            String step, String name, String digest, Map<String, Long> marks, Map<String, Long> eventTimes) {
        Map<String, Occurrences> events = new HashMap<>();
        eventTimes.forEach((text, timeMillis) -> events.put(text, new Occurrences(timeMillis, timeMillis, 1)));
        NodeMetrics node = new NodeMetrics(name, true, digest, 1, Map.of(Metric.READY, 1.0), Map.of());
        HostReport report = new HostReport(step, 0, 2, marks, events, List.of(node), 0);
        return HostReport.GSON.fromJson(HostReport.GSON.toJson(report), HostReport.class);
    }
}
