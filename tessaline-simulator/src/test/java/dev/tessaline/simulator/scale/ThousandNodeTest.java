package dev.tessaline.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The guarantees that break only at scale, at 1,000 nodes with 256 tokens each. */
@Tag("slow")
class ThousandNodeTest {
    private static final long SEED = 1;
    private static final int CLUSTER_SIZE = 1000;

    @Test
    void quietTrafficIsIndependentOfClusterSize() {
        List<Measurement> measurements = ScaleScenario.QUIET.run(SEED, CLUSTER_SIZE);
        double smallClusterRate = ScaleScenario.QUIET.run(SEED, 100).getFirst().value();

        assertThat(measurements).allMatch(Measurement::isWithinLimit);
        assertThat(measurements.getFirst().value()).isLessThan(1.2 * smallClusterRate);
    }

    @Test
    void pausesCauseNoVerdict() {
        assertThat(ScaleScenario.PAUSES.run(SEED, CLUSTER_SIZE)).allMatch(Measurement::isWithinLimit);
    }

    @Test
    void pendingRangesMatchWhileFiveJoinAndTwoLeave() {
        assertThat(ScaleScenario.JOIN_5_LEAVE_2.run(SEED, CLUSTER_SIZE)).allMatch(Measurement::isWithinLimit);
    }

    @Test
    void noWriteSkipsANewOwnerWhileFiveJoinAndTwoLeave() {
        assertThat(ScaleScenario.FULL_JOIN_5_LEAVE_2.run(SEED, CLUSTER_SIZE)).allMatch(Measurement::isWithinLimit);
    }

    @Test
    void tokenMapsAgreeAfterAPartitionHeals() {
        assertThat(ScaleScenario.RACK_PARTITION.run(SEED, CLUSTER_SIZE)).allMatch(Measurement::isWithinLimit);
    }
}
