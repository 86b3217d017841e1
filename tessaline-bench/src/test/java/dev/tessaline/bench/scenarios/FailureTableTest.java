package dev.tessaline.bench.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.load.LatencySummary;
import dev.tessaline.bench.load.PhaseResult;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FailureTableTest {
    @Test
    void countsFailuresByPhaseAndNode() {
        FailureTable table = new FailureTable();

        table.addPhase(
                createPhase("killed", Map.of("TIMEOUT at a:1", 2L, "UNREACHABLE at a:1", 3L, "MOVED at a:11", 7L)),
                Set.of("a:1"));
        table.addPhase(createPhase("settled", Map.of()), Set.of());

        assertThat(table.getRows())
                .containsExactly(
                        "FAILURES killed: 5 at a:1 (affected) {TIMEOUT=2, UNREACHABLE=3}",
                        "FAILURES killed: 7 at a:11 (not affected) {MOVED=7}",
                        "FAILURES settled: 0");
    }

    private static PhaseResult createPhase(String name, Map<String, Long> failures) {
        LatencySummary latency = new LatencySummary(0, 0, 0, 0, 0);
        return new PhaseResult(name, 0, 1, 0, latency, latency, latency, 0, failures, 0, 0, 0, 0);
    }
}
