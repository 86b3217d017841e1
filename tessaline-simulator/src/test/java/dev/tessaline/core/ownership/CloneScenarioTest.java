package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.node.context.NodeListener.StopReason;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.message.RecoveryRequest;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two running processes of node a1, and snapshots of two racks. */
class CloneScenarioTest {
    private final OwnershipScenario scenario = new OwnershipScenario(3);
    private final SimulatedNode original = scenario.ownerA;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cloneInTheMinorityServesNothingAndStopsAfterTheHeal(boolean cloneIsKnownToBeStale) {
        SimulatedNode clone = addClone();
        if (cloneIsKnownToBeStale) {
            scenario.writeKeys(original);
        }
        Entry entry = OwnershipScenario.getEntry(original);
        startBesideRackC(clone);
        Map<String, Integer> valueIds = scenario.writeKeys(original);
        scenario.assertKeyIsRefused(clone);

        // The clone reaches its second witness before gossip reveals it to the original.
        scenario.network.heal();
        scenario.network.drop(OwnershipScenario.matchGossip(original));
        scenario.cluster.runFor(Duration.ofSeconds(2));
        scenario.network.heal();
        scenario.cluster.awaitSettled();

        assertThat(clone.getStopReason()).isEqualTo(StopReason.REJECTED);
        assertThat(OwnershipScenario.getEntry(original)).isEqualTo(entry);
        scenario.assertReadable(scenario.ownerC, valueIds);
    }

    @Test
    void generationOfAStoppedCloneDoesNotMakeTheOriginalStale() {
        SimulatedNode clone = addClone();
        startBesideRackC(clone);
        Map<String, Integer> valueIds = scenario.writeKeys(original);
        clone.retire();
        scenario.ownerB.crash();
        scenario.network.heal();
        original.restart();
        scenario.cluster.runFor(LONG_WAIT);

        scenario.assertReadable(scenario.ownerC, valueIds);
    }

    @Test
    void originalStopsIfItsCloneHasReplacedIt() {
        SimulatedNode clone = addClone();
        scenario.cluster.partition(original.getName());
        clone.start();
        scenario.awaitVoting(clone);
        Map<String, Integer> valueIds = scenario.writeKeys(clone);

        scenario.network.heal();
        scenario.cluster.awaitSettled();

        assertThat(original.getStopReason()).isEqualTo(StopReason.REJECTED);
        scenario.assertReadable(clone, valueIds);
    }

    @Test
    void cloneServesTheRecordsOfItsSnapshotWithoutStoringThemAgain() {
        Map<String, Integer> valueIds = scenario.writeKeys(original);
        scenario.cluster.getLiveness().awaitReplicasConverged();
        SimulatedNode clone = addClone();
        scenario.cluster.partition(original.getName());
        clone.start();
        scenario.cluster.runUntil("the clone is ready", clone::isReady);

        scenario.ownerB.crash();

        scenario.assertReadable(clone, valueIds);
    }

    @Test
    void twoRolledBackRacksWaitForTheWritesOfTheThird() {
        DiskImage snapshotA = original.getDisk().getImage().copy();
        DiskImage snapshotB = scenario.ownerB.getDisk().getImage().copy();
        Map<String, Integer> valueIds = scenario.writeKeys(original);
        scenario.cluster.getLiveness().awaitReplicasConverged();
        scenario.cluster.partition("c1");
        scenario.ownerB.crash();
        scenario.rollBackUndetected(original, snapshotA);
        scenario.rollBackUndetected(scenario.ownerB, snapshotB);
        scenario.cluster.runFor(LONG_WAIT);
        scenario.assertKeyIsRefused(original);

        scenario.network.heal();
        scenario.cluster.runFor(LONG_WAIT);
        // The third has seen later writes of both, and cannot know whether it has them all.
        scenario.assertKeyIsRefused(original);
        scenario.cluster.<RangeSet>runCommand(
                "recover",
                callback -> scenario.ownerC
                        .getAdmin()
                        .startRecovery(new RecoveryRequest(RangeSet.ALL, List.of()), callback::onSuccess));
        scenario.cluster.awaitSettled();
        scenario.ownerC.crash();
        scenario.assertReadable(original, valueIds);
    }

    @Test
    void restartedOriginalDisplacesACloneThatCannotVote() {
        SimulatedNode clone = addClone();
        scenario.ownerC.crash();
        Map<String, Integer> valueIds = scenario.writeKeys(original);
        original.crash();
        clone.start();
        scenario.cluster.runUntil("the clone has started", clone::isMember);
        scenario.cluster.runFor(Duration.ofSeconds(2));

        original.start();
        scenario.cluster.runFor(LONG_WAIT);

        assertThat(clone.getStopReason()).isEqualTo(StopReason.REJECTED);
        scenario.assertReadable(scenario.ownerB, valueIds);
    }

    @Test
    void restartedOriginalGivesWayToACloneThatHasCaughtUp() {
        SimulatedNode clone = addClone();
        original.crash();
        clone.start();
        scenario.cluster.runUntil("the clone is ready", clone::isReady);
        Entry entry = OwnershipScenario.getEntry(clone);

        original.start();
        scenario.cluster.runFor(LONG_WAIT);

        assertThat(original.getStopReason()).isEqualTo(StopReason.REJECTED);
        assertThat(OwnershipScenario.getEntry(clone)).isEqualTo(entry);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cloneThatCaughtUpOnSomeRangesDoesNotEndTheOriginal(boolean originalRestarts) {
        scenario.cluster.join("c2");
        scenario.cluster.awaitSettled();
        SimulatedNode clone = addClone();
        scenario.cluster.getNode("c2").crash();
        Map<String, Integer> valueIds = scenario.writeKeys(original);
        scenario.cluster.partition(original.getName());
        clone.start();
        scenario.cluster.runFor(LONG_WAIT.multipliedBy(2));
        assertThat(clone.getNode().getPublishedRanges().getVotingRanges().getRingFraction())
                .isStrictlyBetween(0.0, 1.0);

        scenario.network.heal();
        if (originalRestarts) {
            original.restart();
        }
        scenario.cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(clone.getStopReason()).isEqualTo(StopReason.REJECTED);
        scenario.assertReadable(scenario.ownerB, valueIds);
    }

    @Test
    @ExpectedToFail(
            value = "without a restart proof, the original gives way to any running process",
            withExceptions = AssertionError.class)
    void rebootedOriginalDisplacesACloneThatCannotVote() {
        SimulatedNode clone = addClone();
        scenario.ownerC.crash();
        scenario.writeKeys(original);
        original.losePower();
        clone.start();
        scenario.cluster.runFor(LONG_WAIT);

        original.start();
        scenario.cluster.runFor(LONG_WAIT);

        assertThat(original.isRunning()).as("the original runs").isTrue();
    }

    private SimulatedNode addClone() {
        return scenario.cluster.getNodes().addClone(original, original.getDisk().getImage());
    }

    private void startBesideRackC(SimulatedNode clone) {
        scenario.cluster.partition(clone.getName(), "c1");
        clone.start();
        scenario.cluster.runFor(LONG_WAIT);
    }
}
