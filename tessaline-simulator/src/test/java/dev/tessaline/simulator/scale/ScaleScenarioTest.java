package dev.tessaline.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenScheme;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Small variants of the scenarios that take an hour at their intended size. */
@Tag("slow")
class ScaleScenarioTest {
    /** The weeks lose one node, four nodes, a node and two spares, one node, and one node while three join. */
    @Test
    void fiveWeeksNeedNoOperator() {
        List<Measurement> measurements =
                ScaleScenario.YEAR.run(1, 15, new ScaleOptions(TokenScheme.GROUPED, 5, false, _ -> {}));

        assertThat(measurements).allMatch(Measurement::isWithinLimit);
        Map<String, Double> values =
                measurements.stream().collect(Collectors.toMap(Measurement::name, Measurement::value));
        assertThat(values)
                .containsEntry("elapsed_days", 35.0)
                .containsEntry("deaths", 10.0)
                .containsEntry("exclusions", 8.0)
                .containsEntry("final_removal_records", 10.0)
                .containsEntry("final_nodes_with_tokens", 18.0);
        assertThat(values.get("max_healing_spare_seconds")).isBetween(300.0, 330.0);
        assertThat(values.get("max_healing_spread_seconds")).isBetween(3600.0, 3630.0);
        assertThat(values.get("max_healing_daily_limit_seconds")).isBetween(23 * 3600.0, 25 * 3600.0);
    }

    @Test
    void completeNodesAgreeAfterAPartitionWithMovesOnBothSides() {
        assertThat(ScaleScenario.FULL_HALVES_PARTITION.run(1, 30)).allMatch(Measurement::isWithinLimit);
    }
}
