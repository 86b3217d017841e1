package dev.tessaline.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The guarantees that break only at scale, at 1,000 nodes. Each has 256 independent tokens, except in the FULL_* scenario, which has replica groups. */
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
    void nodesWith256IndependentTokensDoNotExchangeTheFullState() {
        SimulatedCluster cluster = new SimulatedCluster(SEED, FullNodeScenarios.createSettings(256));
        cluster.initialize(CLUSTER_SIZE, TokenScheme.INDEPENDENT);
        cluster.awaitSettled();
        List<Member> members = cluster.getNode("a1").getView().getMembers();
        assertThat(members.stream()
                        .flatMapToLong(member -> Arrays.stream(member.tokens().computeTokens(member.id())))
                        .distinct()
                        .count())
                .isEqualTo(256_000);

        TrafficMeter meter = new TrafficMeter(cluster.getSimulation(), CLUSTER_SIZE);
        int valueId = cluster.set("a1", "vehicle").getValueId();
        cluster.leave(cluster.getTarget("vehicle", 1).getName());
        SimulatedNode joiner = cluster.join(cluster.getNodes().createName(0));
        cluster.awaitSettled();

        // The tokens alone are 128,000 bytes of state, and there is at least one round per second.
        assertThat(meter.measureRate(10_000)).matches(Measurement::isWithinLimit);
        assertThat(cluster.get(joiner.getName(), "vehicle").getValueId()).isEqualTo(valueId);
    }

    @Test
    void crashDuringTheStartUpAllowanceIsDetectedInTime() {
        assertThat(ScaleScenario.CRASH_AFTER_START.run(SEED, CLUSTER_SIZE)).allMatch(Measurement::isWithinLimit);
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
