package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.node.status.RebalanceEstimate;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.ring.VacancyPlanner;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReplicaGroupTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);

    @Test
    void concurrentJoinersFillTheVacancyAndThenTheNextSets() {
        createGroupedCluster(9);
        cluster.getNode("a2").crash();
        cluster.remove("a1", "a2");
        cluster.awaitSettled();

        List<SimulatedNode> joiners =
                Stream.of("a4", "a5", "a6").map(cluster::join).toList();
        cluster.runUntil("a join has finished", () -> joiners.stream().anyMatch(ReplicaGroupTest::isNormal));
        assertThat(listSets("a4", "a5", "a6")).containsExactlyInAnyOrder(1, 3, 4);

        cluster.getNode("a3").restartWithDisk(SimulatedDisk::wipe);
        cluster.verifyFinalState();
        assertThat(listSets("a3", "b3", "c3")).containsExactly(2, 2, 2);
    }

    @Test
    void joinersOnBothSidesOfAPartitionEndWithDistinctSets() {
        createGroupedCluster(6);
        int valueId = cluster.set("a1", "vehicle").getValueId();
        SimulatedNode isolated = cluster.getNodes().addNode("a3");
        isolated.setWeight(2);
        cluster.partition("a3", "c1");
        isolated.start();
        SimulatedNode other = cluster.join("a4");
        cluster.runUntil("both have joined", () -> isolated.isMember() && other.isMember());
        assertThat(listSets("a3", "a4")).containsExactly(2, 3, 2);

        cluster.getNetwork().heal();
        cluster.awaitSettled();

        assertThat(listSets("a3", "a4")).containsExactlyInAnyOrder(2, 3, 4);
        assertThat(cluster.get("a3", "vehicle").getValueId()).isEqualTo(valueId);
    }

    @Test
    void clusterKeepsIndependentTokensAndRejectsAWeight() {
        cluster.initialize(3, TokenScheme.INDEPENDENT);
        cluster.awaitSettled();
        SimulatedNode joiner = cluster.join("a2");
        SimulatedNode weighted = cluster.getNodes().addNode("b2");
        weighted.setWeight(2);
        weighted.start();

        cluster.verifyFinalState();

        assertThat(joiner.getMember().tokens()).isInstanceOf(TokenChoices.class);
        assertThat(weighted.getStopMessage()).contains("--weight must be 1", "rebalance");
    }

    @Test
    void initWithIndependentTokensRejectsAWeightedFounder() {
        Stream.of("a1", "b1", "c1").forEach(cluster.getNodes()::addNode);
        cluster.getNode("b1").setWeight(2);
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(2));

        assertThatThrownBy(() -> cluster.<InitProgress>runCommand(
                        "init",
                        callback -> cluster.getNode("a1").getAdmin().initialize(3, TokenScheme.INDEPENDENT, callback)))
                .hasMessageContaining("--weight must be 1 with independent tokens, got 2 for node b1");
    }

    @Test
    void rackFinishesItsConversionAfterACrashOfAllNodes() throws AdminException {
        cluster.initialize(9, TokenScheme.INDEPENDENT);
        cluster.awaitSettled();
        int valueId = cluster.set("a1", "vehicle").getValueId();
        assertThat(listUnbalancedRacks()).containsExactly("a", "b", "c");
        cluster.getNode("a3").crash();

        cluster.getNode("b1").getAdmin().startRebalance("a");
        cluster.runUntil(
                "a1 has token sets", () -> cluster.getNode("a1").getMember().tokens() instanceof TokenSets);
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::restart);
        cluster.awaitSettled();

        assertThat(listSets("a1", "a2", "a3")).containsExactlyInAnyOrder(0, 1, 2);
        assertThat(listUnbalancedRacks()).containsExactly("b", "c");
        assertThat(cluster.get("a3", "vehicle").getValueId()).isEqualTo(valueId);
    }

    @Test
    @ExpectedToFail(value = "a single vacancy waits for a joiner or a rebalance", withExceptions = AssertionError.class)
    void vacancyInARackOfFourLeavesSharesWithinTenPercent() {
        assertVacancyLeavesSharesWithinTenPercent(4);
    }

    @Test
    @ExpectedToFail(value = "a single vacancy waits for a joiner or a rebalance", withExceptions = AssertionError.class)
    void vacancyInARackOfFiveLeavesSharesWithinTenPercent() {
        assertVacancyLeavesSharesWithinTenPercent(5);
    }

    @Test
    void vacancyInARackOfSevenLeavesSharesWithinTenPercent() {
        assertVacancyLeavesSharesWithinTenPercent(7);
    }

    /** Uses the server's default of 256 tokens, since the simulator's 4 are uneven in any rack. */
    private static void assertVacancyLeavesSharesWithinTenPercent(int rackSize) {
        List<Member> members = SimulatedCluster.create(
                        1, Member.RACK_COUNT * rackSize, ClusterSettings.DEFAULT.withTokenCount(256))
                .getNode("a1")
                .getView()
                .getMembers();

        for (Member leaver :
                members.stream().filter(member -> member.rack() == 0).toList()) {
            List<Member> remainingMembers =
                    members.stream().filter(member -> !member.equals(leaver)).toList();
            Map<NodeId, TokenSets> moves = VacancyPlanner.planMoves(remainingMembers, 0);
            TokenMap map = TokenMap.of(remainingMembers.stream()
                    .map(member -> moves.containsKey(member.id()) ? member.withTokens(moves.get(member.id())) : member)
                    .toList());

            assertThat(remainingMembers)
                    .allSatisfy(
                            member -> assertThat(map.getOwnership(member.id())).isLessThan(1.1 / (rackSize - 1)));
        }
    }

    private void createGroupedCluster(int nodeCount) {
        cluster.initialize(nodeCount);
        cluster.awaitSettled();
    }

    private static boolean isNormal(SimulatedNode node) {
        return node.isMember() && node.getMember().state() == NodeState.NORMAL;
    }

    private List<Integer> listSets(String... names) {
        return Stream.of(names)
                .flatMap(name -> ((TokenSets) cluster.getNode(name).getMember().tokens()).indexes().stream())
                .toList();
    }

    private List<String> listUnbalancedRacks() {
        List<RebalanceEstimate> plan = cluster.runCommand(
                "plan", callback -> cluster.getNode("b1").getAdmin().planRebalance(callback::onSuccess));
        return plan.stream().map(RebalanceEstimate::rackName).distinct().toList();
    }
}
