package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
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
    void levelRisesOnlyToTheOneThatEveryMemberSupports() {
        upgradeNodes("a1", "b1", "c1");
        releases.upgradeNode(cluster.getNode("a2"), FeatureLevel.LEVEL_5);
        cluster.runFor(SEVERAL_POLLS);
        assertThat(getLevels()).containsOnly(FeatureLevel.LEVEL_5);
        int valueId = cluster.set("a2", "vehicle").getValueId();

        upgradeNodes("a2");
        cluster.runFor(SEVERAL_POLLS);

        assertThat(getLevels()).containsOnly(FeatureLevel.LEVEL_6);
        assertThat(cluster.get("b1", "vehicle").getValueId()).isEqualTo(valueId);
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

    @Test
    void memberStoresNothingOfARaisedPeerBeforeItsOwnLevelIsDurable() {
        SimulatedNode lateNode = raiseLevelExceptAt("c1");
        List<FeatureLevel> levelsAtStores = new ArrayList<>();
        cluster.getNodes().addObserver(new NodeObserver() {
            @Override
            public void onRecordStored(SimulatedNode node, KeyedValue record) {
                if (node.equals(lateNode)) {
                    levelsAtStores.add(getLevel(node));
                }
            }
        });
        cluster.getNode("b1").crash();
        lateNode.getDisk().setLatency(Duration.ofMillis(50));
        cluster.getNetwork().heal();
        cluster.getNetwork().partition(List.of(lateNode.getHost()), Set.of(Lane.DATAGRAM, Lane.CONTROL, Lane.BULK));

        assertThat(cluster.set("a1", "vehicle").isSuccessful()).isTrue();

        assertThat(levelsAtStores).containsOnly(FeatureLevel.LATEST);
    }

    @Test
    void coordinatorRaisesItsLevelBeforeItUsesTheReplyOfARaisedPeer() {
        SimulatedNode lateNode = raiseLevelExceptAt("c1");
        cluster.getNetwork().heal();
        cluster.getNetwork().partition(List.of(lateNode.getHost()), Set.of(Lane.DATAGRAM, Lane.CONTROL, Lane.BULK));

        assertThat(cluster.get("c1", "vehicle").isSuccessful()).isTrue();

        assertThat(getLevel(lateNode)).isEqualTo(FeatureLevel.LATEST);
    }

    @Test
    void memberThatCannotStoreTheLevelDoesNotVoteForARaisedPeer() {
        SimulatedNode lateNode = raiseLevelExceptAt("c1");
        lateNode.getDisk().setFull(true);
        cluster.getNode("b1").crash();
        cluster.getNetwork().heal();
        assertThat(cluster.get("a1", "vehicle").isSuccessful()).isFalse();

        lateNode.getDisk().setFull(false);
        cluster.runFor(SEVERAL_POLLS);

        assertThat(cluster.get("a1", "vehicle").isSuccessful()).isTrue();
    }

    @Test
    void directoryFromBeforeTheRaiseIsRaisedBeforeItCatchesUp() {
        SimulatedNode node = cluster.getNode("c1");
        DiskImage oldDirectory = node.getDisk().getImage().copy();
        upgradeNodes("a1", "b1", "c1", "a2");
        cluster.runFor(SEVERAL_POLLS);
        cluster.set("a1", "vehicle");
        List<FeatureLevel> levelsAtStores = new ArrayList<>();
        node.restartWithDisk(disk -> disk.restoreCopy(oldDirectory));
        cluster.getNodes().addObserver(new NodeObserver() {
            @Override
            public void onRecordStored(SimulatedNode storingNode, KeyedValue record) {
                levelsAtStores.add(getLevel(storingNode));
            }
        });

        cluster.awaitSettled();

        assertThat(levelsAtStores).containsOnly(FeatureLevel.LATEST);
        cluster.verifyFinalState();
    }

    @Test
    void newClusterHasBeenAtLevel5FromTheStartAlsoForLaterMembers() {
        SimulatedCluster newCluster = SimulatedCluster.create(1, 3);
        newCluster.join("a2");
        newCluster.getNode("b1").restartWithDisk(SimulatedDisk::wipe);
        newCluster.awaitSettled();

        assertThat(getLevel5Starts(newCluster)).hasSize(4).containsOnly(OptionalLong.of(0));
    }

    @Test
    void startOfLevel5FollowsTheRaiseOfTheLastMember() {
        SimulatedNode lateNode = raiseLevelExceptAt("c1");
        cluster.runFor(SEVERAL_POLLS);
        assertThat(getLevel5Starts(cluster)).containsOnly(OptionalLong.empty());

        cluster.getNetwork().heal();
        cluster.runUntil("c1 has raised its level", () -> getLevel(lateNode) == FeatureLevel.LATEST);
        long raiseMicros = lateNode.getHost().getWallTimeMicros();
        cluster.runFor(SEVERAL_POLLS);

        assertThat(getLevel5Starts(cluster))
                .hasSize(4)
                .allSatisfy(start -> assertThat(start.orElseThrow())
                        .isBetween(raiseMicros + ClusterClock.MAX_WRITER_SKEW_MICROS, raiseMicros + 10_000_000));
    }

    @Test
    void startOfLevel5IsKeptByARestartAndLearnedByBlankNodesWhileAMemberIsDown() {
        upgradeNodes("a1", "b1", "c1", "a2");
        cluster.runFor(SEVERAL_POLLS);
        List<OptionalLong> starts = getLevel5Starts(cluster);
        assertThat(starts).doesNotContain(OptionalLong.empty());

        cluster.getNodes().getRunningMembers().forEach(SimulatedNode::crash);
        Stream.of("a1", "b1", "c1").forEach(name -> cluster.getNode(name).start());
        cluster.runFor(SEVERAL_POLLS);
        cluster.getNode("a1").restartWithDisk(SimulatedDisk::wipe);
        cluster.join("b2");
        cluster.runFor(SEVERAL_POLLS);

        assertThat(getLevel5Starts(cluster)).hasSize(4).isSubsetOf(starts);
    }

    /** Upgrades every node, and isolates the named one once it has let the others raise their level. */
    private SimulatedNode raiseLevelExceptAt(String name) {
        SimulatedNode lateNode = cluster.getNode(name);
        cluster.getNetwork().drop(packet -> packet.type() == GET_LEVELS_TYPE);
        upgradeNodes("a1", "b1", "c1", "a2");
        cluster.getNetwork().heal();
        cluster.getNetwork()
                .drop(packet -> packet.destination().equals(lateNode.getHost())
                        && (packet.source().getProcess().getLocalProcess().isActive(FeatureLevel.LEVEL_5)
                                || (packet.isReply() && packet.requestType() == GET_LEVELS_TYPE)));
        cluster.runUntil(
                "three nodes have raised their level",
                () -> Collections.frequency(getLevels(), FeatureLevel.LATEST) == 3);
        assertThat(getLevel(lateNode)).isEqualTo(FeatureLevel.LEVEL_4);
        return lateNode;
    }

    private static List<OptionalLong> getLevel5Starts(SimulatedCluster target) {
        return target.getNodes().getRunningMembers().stream()
                .map(node -> node.getHost().getProcess().getLocalProcess().getLevel5StartMicros())
                .toList();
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
