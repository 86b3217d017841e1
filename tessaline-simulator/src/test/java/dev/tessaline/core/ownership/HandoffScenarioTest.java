package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.RACK_A;
import static dev.tessaline.core.ownership.OwnershipScenario.TOKEN;
import static dev.tessaline.core.ownership.OwnershipScenario.getEntry;
import static dev.tessaline.core.ownership.OwnershipScenario.getRecord;
import static dev.tessaline.core.ownership.OwnershipScenario.isVoting;
import static dev.tessaline.core.ownership.OwnershipScenario.matchRangeMessages;
import static dev.tessaline.core.ownership.OwnershipScenario.matchRequests;
import static dev.tessaline.core.ownership.OwnershipScenario.matchTransferRequests;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One scenario for each rule of the handoff: the owner in rack a leaves, and its successor receives the key. */
class HandoffScenarioTest {
    private final OwnershipScenario scenario = new OwnershipScenario(7);
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedNetwork network = scenario.network;
    private final SimulatedNode owner = scenario.ownerA;
    private final SimulatedNode receiver = scenario.getSuccessor(owner);

    @BeforeEach
    void startLeave() {
        cluster.watchToken(TOKEN);
        scenario.writeKey(owner);
        cluster.leave(owner.getName());
    }

    @AfterEach
    void verifyFinalState() {
        scenario.healAndVerify();
    }

    @Test
    void readOfAMovingRangeNeedsNoWriteBack() {
        int valueId = scenario.writeKey(owner);
        stallTransfer();
        NetworkRule stores = network.drop(packet -> packet.requestType() == RequestBatch.STORE_TYPE);

        for (SimulatedNode coordinator : List.of(owner, scenario.ownerB, scenario.ownerC)) {
            scenario.assertReadable(coordinator, Map.of(KEY, valueId));
        }

        assertThat(getEntry(owner).pending()).isNotNull();
        assertThat(stores.getMatchCount()).isZero();
    }

    @Test
    void conflictForAnEarlierEntryDoesNotDeposeTheOwner() {
        NetworkRule delayed = network.hold(
                matchRequests(owner, RangeRequest.Kind.RECORD_ENTRY).and(matchRangeMessages(scenario.ownerC)));
        stallTransfer();
        delayed.remove();
        scenario.cancelMove(owner);
        cluster.runUntil(
                "the abort is recorded",
                () -> getEntry(owner).pending() == null
                        && getRecord(scenario.ownerC)
                                .descriptor()
                                .getEntry(RACK_A)
                                .equals(getEntry(owner)));

        delayed.release();
        cluster.runFor(LONG_WAIT);

        assertThat(delayed.getMatchCount()).isPositive();
        assertThat(isVoting(owner)).isTrue();
        assertThat(scenario.countEvents(OwnershipEvent.ROLE_SUPERSEDED)).isZero();
    }

    @Test
    void wipedPendingNodeDoesNotResumeTheHandoffOfItsEarlierProcess() {
        NetworkRule stall = stallTransfer();
        Entry firstEntry = getEntry(receiver);
        scenario.writeKey(scenario.ownerB);

        receiver.restartWithDisk(SimulatedDisk::wipe);
        stall.remove();
        scenario.awaitStage(receiver, Stage.RECEIVING);

        assertThat(getEntry(receiver).epoch()).isGreaterThan(firstEntry.epoch());
    }

    @Test
    void duplicatesChangeNothingAfterTheRangeHasReturned() {
        NetworkRule replayed = network.hold(matchRangeMessages(owner).and(matchRangeMessages(receiver)));
        NetworkRule unconfirmed = network.drop(matchRequests(receiver, RangeRequest.Kind.RECORD_ENTRY));
        replayUntil(replayed, () -> isVoting(receiver));
        scenario.cancelMove(owner);
        unconfirmed.remove();
        replayUntil(replayed, () -> isVoting(owner));
        replayed.remove();
        cluster.awaitSettled();

        replayed.release();
        cluster.runFor(LONG_WAIT);

        assertThat(getRecord(receiver).stage()).isEqualTo(Stage.NONE);
        assertThat(owner.getStoredValue(Key.of(KEY))).isNotNull();
        assertThat(scenario.countEvents(OwnershipEvent.TAKEOVER_STARTED)).isZero();
    }

    @Test
    void restartEntrySupersedesTheUnrecordedEntryThatARollbackLost() {
        DiskImage image = owner.getDisk().getImage().copy();
        NetworkRule delayed = network.hold(matchRequests(owner, RangeRequest.Kind.RECORD_ENTRY));
        scenario.stopDescriptorExchange();
        scenario.awaitStage(receiver, Stage.RECEIVING);
        Entry lostEntry = getEntry(owner);
        network.drop(matchRangeMessages(receiver));
        delayed.remove();

        scenario.rollBackUndetected(owner, image);
        scenario.awaitVoting(owner);

        assertThat(getEntry(owner).epoch()).isEqualTo(lostEntry.epoch());
        assertThat(getRecord(scenario.ownerB).descriptor().supersedes(RACK_A, lostEntry))
                .isTrue();
    }

    @Test
    void oneFencedWitnessDoesNotRecordAnEntry() {
        network.drop(matchRangeMessages(scenario.ownerC));
        SimulatedNode claimant = scenario.getSuccessor(scenario.ownerB);
        // Otherwise it would withdraw the claim.
        network.drop(matchRequests(claimant, RangeRequest.Kind.RECORD_CLAIM));
        scenario.restartWithAbandonedClaim(claimant);

        scenario.awaitStage(owner, Stage.UNRECORDED);
        cluster.runFor(LONG_WAIT);

        assertThat(getRecord(scenario.ownerB).descriptor().getEntry(RACK_A)).isEqualTo(getEntry(owner));
        assertThat(getRecord(owner).stage()).isEqualTo(Stage.UNRECORDED);
        assertThat(getRecord(receiver).stage()).isEqualTo(Stage.RECEIVING);
    }

    @Test
    void receiverThatLearnedTheEntryByPollingCompletesTheHandoff() {
        NetworkRule delayed = network.hold(matchRequests(owner, RangeRequest.Kind.EXCHANGE));
        scenario.awaitStage(receiver, Stage.RECEIVING);

        delayed.release();
        scenario.awaitVoting(receiver);

        assertThat(scenario.countEvents(OwnershipEvent.HANDOFF_ABORTED)).isZero();
    }

    @Test
    void nextTargetDoesNotFenceAReceiverThatTheWitnessesDoNotKnowYet() {
        SimulatedNode nextTarget = scenario.getSuccessor(receiver);
        scenario.stopDescriptorExchange();
        network.drop(matchRangeMessages(receiver).and(matchRangeMessages(owner).negate()));
        scenario.awaitStage(owner, Stage.GRANTING);

        cluster.leave(receiver.getName());
        cluster.runFor(LONG_WAIT);

        assertThat(getRecord(scenario.ownerB).descriptor().getEntry(RACK_A).owner())
                .isEqualTo(owner.getId());
        assertThat(getEntry(nextTarget).owner()).isEqualTo(receiver.getId());
        assertThat(scenario.countEvents(OwnershipEvent.TAKEOVER_STARTED)).isZero();
    }

    @Test
    void writesSucceedWhenTheOwnerDiesBeforeTellingThePendingNode() {
        scenario.awaitStage(owner, Stage.UNRECORDED);
        network.drop(matchRangeMessages(receiver));
        scenario.awaitStage(owner, Stage.RECORDED);
        owner.crash();

        assertThat(getRecord(receiver).stage()).isEqualTo(Stage.NONE);
        scenario.writeKey(scenario.ownerB);
        owner.start();
    }

    @Test
    void refusalByACloneDoesNotRemoveTheReceiverFromTheMajority() {
        crashOwnerDuringTransfer();
        SimulatedNode clone = cluster.getNodes()
                .addClone(receiver, receiver.getDisk().getImage().copy());
        cluster.partition(receiver.getName());
        clone.start();
        cluster.runUntil("the clone has loaded its ranges", clone::hasPublishedRanges);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(cluster.set(scenario.ownerB.getName(), KEY).isSuccessful()).isFalse();
        owner.start();
    }

    @Test
    void writesResumeWhenTheReceiverRestartsWhileTheOwnerIsDown() {
        crashOwnerDuringTransfer();
        receiver.restart();
        cluster.runUntil("the receiver has loaded its ranges", receiver::hasPublishedRanges);

        scenario.writeKey(scenario.ownerB);
        owner.start();
    }

    @Test
    void receiverThatRebootsWhileTheOwnerIsDownTakesTheRangeOver() {
        crashOwnerDuringTransfer();
        receiver.restartWithDisk(SimulatedDisk::discardProof);
        scenario.awaitVoting(receiver);

        scenario.writeKey(scenario.ownerB);
        owner.start();
    }

    @Test
    void leaverStaysWhileItIsPending() {
        scenario.awaitStage(receiver, Stage.RECEIVED);
        owner.crash();

        cluster.leave(receiver.getName());
        cluster.runFor(LONG_WAIT);

        assertThat(receiver.getMember().state()).isEqualTo(NodeState.LEAVING);
        assertThat(getRecord(receiver).stage()).isEqualTo(Stage.RECEIVED);
        owner.start();
    }

    @Test
    void receiverGivesUpButKeepsItsCopyWhenTheOwnerIsWipedAfterStepThree() {
        scenario.awaitStage(owner, Stage.GRANTING);
        network.drop(matchRangeMessages(receiver).and(matchRangeMessages(scenario.ownerB)));

        owner.restartWithDisk(SimulatedDisk::wipe);
        cluster.runFor(LONG_WAIT);

        assertThat(getRecord(receiver).stage()).isEqualTo(Stage.NONE);

        assertThat(receiver.getStoredValue(Key.of(KEY))).isNotNull();
    }

    @Test
    void ownerFinishesLeavingWhenTheReceiverIsRemovedAfterStepThree() {
        scenario.awaitStage(owner, Stage.GRANTING);

        receiver.crash();
        cluster.remove(scenario.ownerB.getName(), receiver.getName());
        cluster.awaitSettled();

        assertThat(owner.isRunning()).isFalse();
    }

    @Test
    void ownerKeepsItsCopyUntilTheReceiverIsRecorded() {
        network.drop(matchRequests(receiver, RangeRequest.Kind.RECORD_ENTRY));
        scenario.awaitVoting(receiver);

        cluster.runFor(LONG_WAIT);

        assertThat(getRecord(owner).stage()).isEqualTo(Stage.GRANTING);
        assertThat(owner.getStoredValue(Key.of(KEY))).isNotNull();
    }

    @Test
    void writesResumeSoonAfterThePendingNodeDiesWhileAWitnessIsDown() {
        stallTransfer();
        scenario.awaitStage(owner, Stage.RECORDED);
        scenario.ownerC.crash();
        scenario.writeKey(owner);

        receiver.crash();
        cluster.runFor(OwnershipSettings.DEFAULT.pendingTimeout().plusSeconds(3));

        assertThat(getEntry(owner).pending()).isNull();
        scenario.writeKey(owner);
        receiver.start();
        scenario.ownerC.start();
    }

    @Test
    void leaveThatRestartsSendsTheRangeAgain() {
        scenario.awaitStage(receiver, Stage.RECEIVED);
        NetworkRule partition = cluster.partition(receiver.getName());
        owner.restart();
        scenario.awaitVoting(owner);
        scenario.writeKey(owner);
        cluster.runFor(Duration.ofSeconds(1));
        VersionedValue overwritten = owner.getStoredValue(Key.of(KEY));

        partition.remove();
        scenario.awaitVoting(receiver);

        assertThat(receiver.getStoredValue(Key.of(KEY))).isEqualTo(overwritten);
    }

    @Test
    void cleanupAndCompactionSpareARangeThatStaysPending() {
        scenario.awaitStage(receiver, Stage.RECEIVED);
        network.drop(matchRangeMessages(owner));

        cluster.runFor(OwnershipSettings.DEFAULT.compactionInterval().multipliedBy(3));

        assertThat(receiver.getStoredValue(Key.of(KEY))).isNotNull();
    }

    @Test
    void writesSucceedWithoutTheReceiverOnceTheOwnerIsRemoved() {
        stallTransfer();
        cluster.runFor(Duration.ofSeconds(1));
        owner.crash();
        cluster.remove(scenario.ownerB.getName(), owner.getName());
        cluster.runFor(Duration.ofSeconds(2));

        receiver.crash();
        scenario.writeKey(scenario.ownerB);

        receiver.start();
    }

    /** The owner does not learn of its removal, so it can still grant the range to a receiver that lacks the write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeBesideARemovedRunningOwnerIsReadWithoutOneOfItsTwoHolders(boolean handoffFinishes) {
        NetworkRule stall = stallTransfer();
        cluster.runFor(Duration.ofSeconds(1));
        NetworkRule partition = cluster.partition(owner.getName(), receiver.getName());
        cluster.remove(scenario.ownerB.getName(), owner.getName());
        cluster.runFor(Duration.ofSeconds(1));

        int valueId = scenario.writeKey(scenario.ownerB);

        assertThat(isVoting(owner)).isTrue();
        assertThat(receiver.getState(TOKEN).role()).isEqualTo(Role.PENDING);
        assertThat(List.of(owner, receiver))
                .extracting(node -> node.getStoredValue(Key.of(KEY)))
                .doesNotContain(scenario.ownerB.getStoredValue(Key.of(KEY)));
        stall.remove();
        if (handoffFinishes) {
            scenario.awaitVoting(receiver);
        } else {
            owner.crash();
            owner.retire();
        }
        partition.remove();
        cluster.awaitSettled();
        scenario.ownerB.crash();
        scenario.assertReadable(receiver, Map.of(KEY, valueId));
        scenario.ownerB.start();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesResumeAfterAFormerReceiverRebootsWhileTheOwnerIsDown(boolean receiverIsWiped) {
        crashOwnerDuringTransfer();
        cluster.leave(receiver.getName());
        cluster.runFor(Duration.ofSeconds(2));

        receiver.restartWithDisk(receiverIsWiped ? SimulatedDisk::wipe : SimulatedDisk::discardProof);
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        scenario.writeKey(scenario.ownerB);
        owner.start();
    }

    private void crashOwnerDuringTransfer() {
        NetworkRule stall = stallTransfer();
        cluster.runFor(Duration.ofSeconds(1));
        owner.crash();
        stall.remove();
    }

    private NetworkRule stallTransfer() {
        scenario.awaitStage(receiver, Stage.RECEIVING);
        return network.drop(matchTransferRequests(receiver));
    }

    /** Delivers every message that {@code rule} has held so far, again and again, until {@code condition} holds. */
    private void replayUntil(NetworkRule rule, BooleanSupplier condition) {
        for (int round = 0; round < 100 && !condition.getAsBoolean(); round++) {
            rule.deliverCopies();
            cluster.runFor(Duration.ofMillis(200));
        }
        assertThat(condition.getAsBoolean()).isTrue();
    }
}
