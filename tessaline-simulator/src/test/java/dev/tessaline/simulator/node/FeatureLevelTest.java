package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
    private static final int GET_LEVELS_TYPE = 8;
    private static final Duration SEVERAL_POLLS = Duration.ofSeconds(20);

    private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
    private final MixedReleases releases = MixedReleases.initializeCluster(cluster, 4, TokenScheme.GROUPED);

    @Test
    void newClusterStartsAtTheLatestLevel() {
        SimulatedCluster newCluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        newCluster.initialize(3);

        assertThat(newCluster.getNodes().getAllNodes()).allMatch(node -> getLevel(node) == FeatureLevel.LATEST);
    }

    @Test
    void levelRisesOnlyAfterTheLastUpgrade() {
        int valueId = cluster.set("a1", "vehicle").getValueId();
        upgradeNodes("a1", "b1", "c1");
        cluster.join("b2");
        cluster.awaitSettled();
        cluster.runFor(SEVERAL_POLLS);
        assertThat(getLevels()).containsOnly(FeatureLevel.LEVEL_4);

        upgradeNodes("a2");
        cluster.runFor(SEVERAL_POLLS);

        assertThat(getLevels()).containsOnly(FeatureLevel.LATEST);
        assertThat(cluster.get("b2", "vehicle").getValueId()).isEqualTo(valueId);
        cluster.verifyFinalState();
    }

    @Test
    void deadMemberBlocksTheLevelUntilItIsRemoved() {
        upgradeNodes("a1", "b1", "c1");
        cluster.getNode("a2").crash();
        cluster.runFor(SEVERAL_POLLS);
        assertThat(getLevels()).containsOnly(FeatureLevel.LEVEL_4);

        cluster.remove("a1", "a2");
        cluster.runFor(SEVERAL_POLLS);

        assertThat(getLevels()).containsOnly(FeatureLevel.LATEST);
    }

    @Test
    void lastOldMemberBlocksTheLevelUntilItHasStoppedAfterItsLeave() {
        upgradeNodes("a1", "b1", "c1");
        SimulatedNode leaver = cluster.getNode("a2");
        // Without gossip from its peers, the leaver cannot confirm that they know of its departure.
        cluster.getNetwork()
                .drop(packet -> packet.destination().equals(leaver.getHost())
                        && packet.requestType() != GET_LEVELS_TYPE
                        && leaver.isRunning()
                        && leaver.getMember().state() == NodeState.LEFT);
        cluster.leave("a2");
        cluster.runUntil(
                "a1 knows that a2 has left", () -> cluster.getNode("a1").isKnownDeparted(leaver.getId()));
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(leaver.isRunning()).isTrue();
        assertThat(getLevels()).containsOnly(FeatureLevel.LEVEL_4);

        leaver.retire();
        cluster.runFor(SEVERAL_POLLS);

        assertThat(getLevels()).containsOnly(FeatureLevel.LATEST);
    }

    @Test
    void restartedMemberWithAFullDiskCanLeaveBeforeTheLevelRises() {
        upgradeNodes("a1", "a2", "b1");
        SimulatedNode leaver = cluster.getNode("a2");
        leaver.crash();
        IntStream.range(0, 20).forEach(index -> cluster.set("a1", "vehicle" + index));
        leaver.getDisk().setOnReserve(true);
        leaver.start();
        cluster.runUntil("a2 is a member", leaver::isMember);

        cluster.leave("a2");

        cluster.runUntil("a2 has left", () -> cluster.getNode("a1").isKnownDeparted(leaver.getId()));
        assertThat(getLevel(cluster.getNode("a1"))).isEqualTo(FeatureLevel.LEVEL_4);
    }

    @Test
    void statusNamesTheMembersThatHoldTheLevelBack() {
        upgradeNodes("a1", "b1");
        assertThat(ProblemFinder.findProblems(cluster.getStatus("a1")))
                .singleElement()
                .satisfies(problem -> {
                    assertThat(problem.kind()).isEqualTo(ProblemKind.FEATURE_LEVEL_HELD_BACK);
                    assertThat(problem.cause()).endsWith(": a2, c1");
                });

        upgradeNodes("c1", "a2");
        assertThat(ProblemFinder.findProblems(cluster.getStatus("a1"))).isEmpty();
    }

    @Test
    void downgradedMemberBlocksTheLevelAgain() {
        upgradeNodes("a1", "b1", "c1");
        cluster.runFor(SEVERAL_POLLS);
        assertThat(releases.tryDowngradeNode(cluster.getNode("a1"))).isTrue();
        upgradeNodes("a2");
        cluster.runFor(SEVERAL_POLLS);

        assertThat(getLevels()).containsOnly(FeatureLevel.LEVEL_4);
    }

    @Test
    void raisedLevelSurvivesRestartWithoutPeers() {
        upgradeNodes("a1", "b1", "c1", "a2");
        cluster.runFor(SEVERAL_POLLS);
        cluster.partition("a1");

        cluster.getNode("a1").restart();

        assertThat(getLevel(cluster.getNode("a1"))).isEqualTo(FeatureLevel.LATEST);
    }

    @Test
    void oldReleaseCannotJoinAfterTheRaise() {
        upgradeNodes("a1", "b1", "c1", "a2");
        cluster.runFor(SEVERAL_POLLS);
        SimulatedNode joiner = cluster.join("b2");
        assertThat(releases.tryDowngradeNode(joiner)).isTrue();
        cluster.runFor(SEVERAL_POLLS);
        assertThat(joiner.isMember()).isFalse();

        releases.upgradeNode(joiner);
        cluster.runUntil("b2 is a member", joiner::isMember);

        assertThat(getLevel(joiner)).isEqualTo(FeatureLevel.LATEST);
    }

    private void upgradeNodes(String... names) {
        Stream.of(names).forEach(name -> {
            releases.upgradeNode(cluster.getNode(name));
            cluster.awaitSettled();
        });
    }

    private List<FeatureLevel> getLevels() {
        return cluster.getNodes().getRunningMembers().stream()
                .map(FeatureLevelTest::getLevel)
                .toList();
    }

    private static FeatureLevel getLevel(SimulatedNode node) {
        return node.getHost().getProcess().getLocalProcess().getFeatureLevel();
    }
}
