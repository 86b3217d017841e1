package dev.tessaline.simulator.healing;

import static dev.tessaline.simulator.healing.HealingScenario.DELAY;
import static dev.tessaline.simulator.healing.HealingScenario.KEY;
import static dev.tessaline.simulator.healing.HealingScenario.REMOVAL_DELAY;
import static dev.tessaline.simulator.healing.HealingScenario.SETTINGS;
import static dev.tessaline.simulator.healing.HealingScenario.STOP_DELAY;
import static dev.tessaline.simulator.healing.HealingScenario.TOKEN;
import static dev.tessaline.simulator.healing.HealingScenario.getState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.healing.HealingStatus;
import dev.tessaline.core.healing.HealingWait;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.RangeRecordCodec;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The faults, limits and commands under which healing must move nothing. */
@Tag("slow")
class HealingRestraintTest {
    private static final Duration LONG_WAIT = DELAY.multipliedBy(4);

    @Test
    void nodeThatFlapsIsNotReplaced() {
        HealingScenario scenario = new HealingScenario(3);
        scenario.addSpare(0);
        for (int index = 0; index < 3; index++) {
            scenario.ownerA.crash();
            scenario.assertNothingMoves(DELAY);
            scenario.ownerA.start();
            scenario.assertNothingMoves(Duration.ofSeconds(3));
            NetworkRule partition = scenario.cluster.partition(scenario.ownerA.getName());
            scenario.assertNothingMoves(DELAY);
            partition.remove();
            scenario.assertNothingMoves(Duration.ofSeconds(3));
            scenario.ownerA
                    .getHost()
                    .getProcess()
                    .getLoops()
                    .forEach(loop -> loop.eventLoop().pause(DELAY));
            scenario.assertNothingMoves(DELAY.plusSeconds(3));
        }
        scenario.verifyFinalState();
    }

    @Test
    void announcedStopHasTheLongerDelay() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);

        scenario.ownerA.stopGracefully();

        scenario.assertNothingMoves(STOP_DELAY.minusSeconds(1));
        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.ANNOUNCED_STOP);
        scenario.awaitState(spare, NodeState.NORMAL);
    }

    @Test
    void announcedStopOutlastsARestartOfAllOtherNodes() {
        HealingScenario scenario = new HealingScenario(3);
        scenario.addSpare(0);
        scenario.ownerA.stopGracefully();
        scenario.cluster.runFor(Duration.ofSeconds(2));
        List<SimulatedNode> others = scenario.cluster.getNodes().getRunningMembers();
        others.forEach(SimulatedNode::crash);
        others.forEach(SimulatedNode::start);
        scenario.cluster.runUntil("all have started", () -> others.stream().allMatch(SimulatedNode::isMember));

        scenario.assertNothingMoves(STOP_DELAY.minusSeconds(10));

        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.ANNOUNCED_STOP);
    }

    @Test
    void twoDeathsSuspendHealingForTwelveDelays() {
        HealingScenario scenario = new HealingScenario(6);
        List<SimulatedNode> spares = List.of(scenario.addSpare(0), scenario.addSpare(1));
        scenario.ownerA.retire();
        scenario.cluster
                .getNode(scenario.ownerB.getName().equals("b1") ? "b2" : "b1")
                .retire();

        scenario.assertNothingMoves(DELAY.multipliedBy(12));

        spares.forEach(spare -> scenario.awaitState(spare, NodeState.NORMAL));
        scenario.verifyFinalState();
    }

    @Test
    void twoDeathsInOneGroupAreNeverHealed() {
        HealingScenario scenario = new HealingScenario(6);
        scenario.addSpare(0);
        scenario.addSpare(1);
        scenario.ownerA.retire();
        scenario.ownerB.retire();

        scenario.assertNothingMoves(DELAY.multipliedBy(20));
    }

    @Test
    void witnessThatDiesBeforeItIsMergedIsNotRemoved() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        scenario.addSpare(1);
        NetworkRule transferBlock = scenario.blockTransfers(spare);
        scenario.ownerA.retire();
        scenario.awaitClaim();
        scenario.cluster.partition(scenario.ownerB.getName());
        transferBlock.remove();

        scenario.assertNothingMoves(DELAY.multipliedBy(20));

        scenario.verifyFinalState();
    }

    @Test
    void rackOutageSuspendsHealingAndRestartsTheDelay() {
        HealingScenario scenario = new HealingScenario(6);
        SimulatedNode spare = scenario.addSpare(0);
        scenario.cluster.getNode("a1").losePower();
        scenario.cluster.getNode("a2").losePower();
        scenario.assertNothingMoves(LONG_WAIT);
        assertThat(scenario.listWaitReasons())
                .containsExactly(HealingWait.MANY_NODES_DOWN, HealingWait.MANY_NODES_DOWN);

        scenario.cluster.getNode("a1").start();

        scenario.assertNothingMoves(DELAY);
        assertThat(scenario.getStatus().outages()).hasSize(1);
        scenario.awaitState(spare, NodeState.NORMAL);
    }

    @Test
    void spareThatBootsBeforeTheOnlyMemberOfItsRackWaitsForIt() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        spare.losePower();
        scenario.ownerA.losePower();
        scenario.assertNothingMoves(LONG_WAIT);
        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.NO_SUCCESSOR);

        spare.start();

        scenario.assertNothingMoves(DELAY);
    }

    @Test
    void neitherSideOfAPartitionHeals() {
        HealingScenario scenario = new HealingScenario(9);
        SimulatedNode minoritySpare = scenario.addSpare(0);
        scenario.addSpare(1);
        scenario.addSpare(2);

        scenario.cluster.partition(minoritySpare.getName(), scenario.ownerB.getName(), scenario.ownerC.getName());

        scenario.assertNothingMoves(LONG_WAIT);
        scenario.cluster.getNetwork().heal();
        scenario.assertNothingMoves(LONG_WAIT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void oneWitnessThatReachesTheNodePreventsItsExclusion(int witnessRack) {
        HealingScenario scenario = new HealingScenario(6);
        SimulatedNode spare = scenario.addSpare(0);
        SimulatedNode witness = scenario.cluster.getTarget(KEY, witnessRack);

        scenario.cluster
                .getNetwork()
                .drop(packet -> packet.involvesHost(scenario.ownerA.getHost())
                        && (packet.lane() == Lane.DATAGRAM || !packet.involvesHost(witness.getHost())));

        scenario.assertNothingMoves(LONG_WAIT);
        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.CONSENT);
        assertThat(spare.getNode().getHealth().findProblems())
                .anyMatch(problem -> problem.cause().contains(witness + " refuses"));
    }

    @Test
    void witnessThatDoesNotAnswerPreventsTheExclusion() {
        HealingScenario scenario = new HealingScenario(6);
        SimulatedNode spare = scenario.addSpare(0);
        scenario.cutLink(spare, scenario.ownerB);

        scenario.ownerA.retire();

        scenario.assertNothingMoves(LONG_WAIT);
        scenario.verifyFinalState();
    }

    @Test
    void pauseOutlastsRestartsAndAnyMemberResumes() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        scenario.setPaused(scenario.ownerA, true);
        scenario.cluster.runFor(Duration.ofSeconds(3));
        scenario.cluster.getNodes().getActiveNodes().forEach(SimulatedNode::restart);
        scenario.cluster.awaitSettled();

        scenario.ownerA.retire();
        scenario.assertNothingMoves(LONG_WAIT);
        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.PAUSED);
        scenario.setPaused(scenario.ownerB, false);

        scenario.assertNothingMoves(DELAY.minusSeconds(1));
        assertThat(scenario.getStatus().paused()).isFalse();
        scenario.verifyFinalState();
        assertThat(spare.getMember().state()).isEqualTo(NodeState.NORMAL);
    }

    @Test
    void dailyLimitCountsANodeThatIsExcludedTwiceAndEndsAfterADay() {
        HealingScenario scenario = new HealingScenario(3);
        scenario.addSpare(0);
        for (int index = 0; index < SETTINGS.dailyLimit(); index++) {
            SimulatedNode node = scenario.cluster.getTarget(KEY, 0);
            node.crash();
            scenario.cluster.runUntil("the exclusion", () -> getState(scenario.ownerC, node) == NodeState.OUT);
            node.start();
            scenario.cluster.awaitSettled();
        }

        scenario.cluster.getTarget(KEY, 0).retire();

        scenario.assertNothingMoves(LONG_WAIT);
        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.DAILY_LIMIT);
        scenario.cluster.getNodes().getAllNodes().forEach(node -> node.getHost().setClockSkew(Duration.ofDays(1)));
        scenario.cluster.awaitSettled();
    }

    @Test
    void concurrencyLimitDelaysASecondRebuild() {
        HealingScenario scenario = new HealingScenario(
                6, TokenScheme.GROUPED, new HealingSettings(DELAY, STOP_DELAY, REMOVAL_DELAY, 1, 3));
        SimulatedNode spare = scenario.addSpare(0);
        scenario.addSpare(1);
        scenario.blockTransfers(spare);
        scenario.ownerA.retire();
        scenario.awaitClaim();
        assertThat(scenario.getStatus().replacements())
                .singleElement()
                .matches(replacement -> replacement.successor().id().equals(spare.getId())
                        && replacement.predecessor().id().equals(scenario.ownerA.getId()));

        scenario.cluster
                .getNode(scenario.ownerB.getName().equals("b1") ? "b2" : "b1")
                .retire();

        scenario.assertNothingMoves(LONG_WAIT);
        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.CONCURRENCY_LIMIT);
        scenario.verifyFinalState();
    }

    /** The spare takes the tokens of a joiner, and so must receive their ranges from the rack's other node. */
    @Test
    void concurrencyLimitAdmitsTheNodeThatARebuildWaitsFor() {
        HealingScenario scenario = new HealingScenario(
                3, TokenScheme.GROUPED, new HealingSettings(DELAY, STOP_DELAY, REMOVAL_DELAY, 1, 3));
        List<SimulatedNode> spares = List.of(scenario.addSpare(0), scenario.addSpare(0));
        spares.forEach(scenario::blockTransfers);
        SimulatedNode joiner = scenario.cluster.join("a4");
        scenario.cluster.runUntil("a4 is known", () -> getState(scenario.ownerC, joiner) == NodeState.JOINING);
        joiner.retire();
        scenario.cluster.runUntil("a4 is excluded", () -> getState(scenario.ownerC, joiner) == NodeState.OUT);

        scenario.ownerA.retire();
        scenario.cluster.getNetwork().heal();
        scenario.cluster.runFor(LONG_WAIT);

        assertThat(scenario.listWaitReasons()).doesNotContain(HealingWait.CONCURRENCY_LIMIT);
    }

    @Test
    void witnessConsentsForOneRackAtATime() {
        HealingScenario scenario = new HealingScenario(
                3, TokenScheme.GROUPED, new HealingSettings(Duration.ofSeconds(1), STOP_DELAY, REMOVAL_DELAY, 2, 3));
        SimulatedNode secondSpare = scenario.addSpare(1);
        // Only the witness in rack c gets the requests of this spare.
        scenario.cutLink(scenario.addSpare(0), scenario.ownerB);
        NetworkRule partition = scenario.cluster.partition(scenario.ownerA.getName());
        scenario.assertNothingMoves(Duration.ofSeconds(20));
        partition.remove();
        scenario.cluster.runFor(Duration.ofSeconds(3));

        scenario.ownerB.retire();

        scenario.assertNothingMoves(Duration.ofSeconds(22));
        scenario.awaitState(secondSpare, NodeState.NORMAL);
    }

    @Test
    void witnessRefusesWhileAnotherRackIsFenced() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode claimant = scenario.addSpare(0);
        scenario.addSpare(1);
        NetworkRule partition = scenario.cluster.partition(scenario.ownerB.getName());
        // The claimant abandons a takeover, and stops before it can withdraw the claim.
        MetadataBatch batch = new MetadataBatch();
        Claim claim = new Claim(new Term(Term.GENESIS.counter() + 1, 0), 0, claimant.getId());
        RangeRecordCodec.addRecord(batch, new TokenRange(TOKEN, TOKEN), RangeRecord.EMPTY.withOwnClaim(claim));
        scenario.cluster.runCommand(
                "claim",
                callback -> claimant.getHost()
                        .getProcess()
                        .getMetadataStore()
                        .write(batch, _ -> callback.onSuccess(Empty.INSTANCE)));
        claimant.restart();
        scenario.cluster.runUntil(
                "rack a is fenced",
                () -> scenario.ownerC.getState(TOKEN).descriptor().isFenced(0));
        claimant.crash();

        scenario.assertNothingMoves(LONG_WAIT);

        assertThat(scenario.listWaitReasons()).containsExactly(HealingWait.CONSENT);
        partition.remove();
        claimant.start();
        scenario.verifyFinalState();
    }

    @Test
    void spareWithTooLittleSpaceDoesNotAct() {
        HealingScenario scenario = new HealingScenario(3);
        SimulatedNode spare = scenario.addSpare(0);
        Stream.of(spare, scenario.ownerB, scenario.ownerC).forEach(node -> HealingScenario.reportDiskUsage(node, 60));

        scenario.ownerA.retire();

        scenario.assertNothingMoves(LONG_WAIT);
        assertThat(spare.getNode().getHealth().findProblems())
                .anyMatch(problem -> problem.cause().contains("40 bytes free, and needs about 60"));
        HealingScenario.reportDiskUsage(spare, 30);
        scenario.awaitState(spare, NodeState.NORMAL);
    }

    @Test
    void spareWaitsForTheEndOfAnUpgrade() {
        SimulatedCluster cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        MixedReleases releases = MixedReleases.initializeCluster(cluster, 3, TokenScheme.GROUPED);
        List<SimulatedNode> founders = cluster.getNodes().getActiveNodes();
        SimulatedNode spare = cluster.getNodes().addNode("a2");
        spare.markSpare();
        spare.start();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(spare.isMember()).isFalse();
        assertThat(cluster.getStatus("a2").joinWaitCause()).contains("finish the upgrade");

        founders.forEach(releases::upgradeNode);

        cluster.awaitSettled();
        assertThat(spare.getMember().state()).isEqualTo(NodeState.SPARE);
    }

    @Test
    void nodeIsNotExcludedDuringAnUpgrade() {
        SimulatedCluster cluster = new SimulatedCluster(
                1,
                ClusterSettings.DEFAULT.withProtocol(ClusterSettings.DEFAULT
                        .protocol()
                        .withHealing(new HealingSettings(Duration.ofSeconds(1), STOP_DELAY, REMOVAL_DELAY, 2, 3))));
        MixedReleases releases = MixedReleases.initializeCluster(cluster, 4, TokenScheme.GROUPED);
        cluster.getNode("a1").retire();
        cluster.getNodes().getActiveNodes().forEach(releases::upgradeNode);
        cluster.getNodes().getActiveNodes().forEach(node -> HealingScenario.reportDiskUsage(node, 1));

        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.getNode("a2").getNode().getHealing().getStatus().outages())
                .extracting(HealingStatus.Outage::reason)
                .containsExactly(HealingWait.FEATURE_LEVEL);
    }

    @Test
    @ExpectedToFail(
            value = "healing needs level 5, which the dead member blocks",
            withExceptions = AssertionError.class)
    void nodeThatDiesBeforeItsUpgradeIsEventuallyExcluded() {
        Duration delay = Duration.ofSeconds(1);
        SimulatedCluster cluster = new SimulatedCluster(
                1,
                ClusterSettings.DEFAULT.withProtocol(ClusterSettings.DEFAULT
                        .protocol()
                        .withHealing(new HealingSettings(delay, delay, delay, 2, 3))));
        MixedReleases releases = MixedReleases.initializeCluster(cluster, 4, TokenScheme.GROUPED);
        SimulatedNode deadNode = cluster.getNode("a1");
        deadNode.retire();
        cluster.getNodes().getActiveNodes().forEach(releases::upgradeNode);
        cluster.getNodes().getActiveNodes().forEach(node -> HealingScenario.reportDiskUsage(node, 1));

        cluster.runFor(Duration.ofMinutes(2));

        assertThat(getState(cluster.getNode("b1"), deadNode))
                .as("state of the dead node")
                .isNotEqualTo(NodeState.NORMAL);
    }

    @Test
    void spareIsNoFounder() {
        SimulatedCluster cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        Stream.of("a1", "b1", "c1").forEach(cluster.getNodes()::addNode);
        SimulatedNode spare = cluster.getNodes().addNode("a2");
        spare.markSpare();

        cluster.getNodes().getAllNodes().forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(2));
        assertThatThrownBy(() -> cluster.<InitProgress>runCommand(
                        "init", callback -> spare.getAdmin().initialize(3, TokenScheme.GROUPED, callback)))
                .hasMessageContaining("--spare");
        cluster.<InitProgress>runCommand(
                "init", callback -> cluster.getNode("a1").getAdmin().initialize(3, TokenScheme.GROUPED, callback));
        cluster.awaitSettled();

        assertThat(spare.getMember().state()).isEqualTo(NodeState.SPARE);
    }
}
