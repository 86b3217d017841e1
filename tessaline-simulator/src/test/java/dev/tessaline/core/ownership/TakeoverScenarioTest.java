package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.RACK_A;
import static dev.tessaline.core.ownership.OwnershipScenario.RACK_B;
import static dev.tessaline.core.ownership.OwnershipScenario.TOKEN;
import static dev.tessaline.core.ownership.OwnershipScenario.createSettings;
import static dev.tessaline.core.ownership.OwnershipScenario.getRecord;
import static dev.tessaline.core.ownership.OwnershipScenario.isVoting;
import static dev.tessaline.core.ownership.OwnershipScenario.matchGossip;
import static dev.tessaline.core.ownership.OwnershipScenario.matchRangeMessages;
import static dev.tessaline.core.ownership.OwnershipScenario.matchRequests;
import static dev.tessaline.core.ownership.OwnershipScenario.matchTransferRequests;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.settings.DiskTrust;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One scenario for each rule of the takeover. */
class TakeoverScenarioTest {
    @Test
    void claimsInTwoRacksLeaveBothOwnersAsWitnesses() {
        OwnershipScenario scenario = new OwnershipScenario(6);
        scenario.cluster.watchToken(TOKEN);
        scenario.writeKey(scenario.ownerA);

        scenario.restartWithAbandonedClaim(scenario.getSuccessor(scenario.ownerA));
        scenario.restartWithAbandonedClaim(scenario.getSuccessor(scenario.ownerB));
        scenario.cluster.runUntil("both racks are fenced", () -> {
            RangeDescriptor descriptor = scenario.ownerC.getState(TOKEN).descriptor();
            return descriptor.isFenced(RACK_A) && descriptor.isFenced(RACK_B);
        });

        scenario.healAndVerify();
        assertThat(scenario.countEvents(OwnershipEvent.TAKEOVER_FINISHED)).isEqualTo(2);
        assertThat(scenario.countEvents(OwnershipEvent.ROLE_SUPERSEDED)).isZero();
    }

    @Test
    void takeoverWaitsForTheClaimantOfAnotherRack() {
        OwnershipScenario scenario = new OwnershipScenario(6);
        SimulatedNode claimant = scenario.getSuccessor(scenario.ownerA);
        scenario.writeKey(scenario.ownerA);
        // Without transfers, the fenced owner cannot close the claim by a takeover of its own.
        scenario.network.drop(matchTransferRequests(scenario.ownerA));
        scenario.restartWithAbandonedClaim(claimant);
        scenario.cluster.runUntil(
                "rack a is fenced",
                () -> scenario.ownerC.getState(TOKEN).descriptor().isFenced(RACK_A));
        claimant.crash();

        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);
        scenario.cluster.runFor(LONG_WAIT);
        assertThat(isVoting(scenario.ownerB)).isFalse();
        assertThat(getRecord(scenario.ownerB).stage().getRole()).isEqualTo(Role.NONE);

        claimant.start();
        scenario.awaitVoting(scenario.ownerB);
        scenario.healAndVerify();
    }

    @Test
    void rolledBackWitnessThatDoesNotVoteIsNoSource() {
        OwnershipScenario scenario =
                new OwnershipScenario(6, createSettings(OwnershipSettings.DEFAULT.withDiskTrust(DiskTrust.NEVER)));
        SimulatedNode target = scenario.getSuccessor(scenario.ownerA);
        DiskImage image = scenario.ownerB.getDisk().getImage().copy();
        NetworkRule withheld = scenario.withholdWrites(scenario.ownerC);
        scenario.writeKey(scenario.ownerA);
        scenario.cluster.acceptDataLoss();
        NetworkRule unrecorded = scenario.network.drop(matchRequests(target, RangeRequest.Kind.RECORD_CLAIM));
        scenario.ownerA.crash();
        scenario.cluster.remove(target.getName(), scenario.ownerA.getName());
        scenario.cluster.runUntil(
                "the claim is made", () -> !getRecord(target).ownClaims().isEmpty());

        scenario.rollBackUndetected(scenario.ownerB, image);
        unrecorded.remove();
        withheld.remove();
        scenario.cluster.runFor(LONG_WAIT);

        assertThat(isVoting(target)).isFalse();
        scenario.assertKeyIsRefused(target);
    }

    @Test
    void witnessThatLostItsCopyAfterRecordingIsNoSource() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        scenario.withholdWrites(scenario.ownerC);
        Set<String> keys = scenario.writeKeys(scenario.ownerA).keySet();
        NetworkRule delayed = scenario.network.hold(matchTransferRequests(scenario.ownerA));
        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        scenario.cluster.runUntil(
                "the snapshots are requested", () -> getRecord(scenario.ownerA).holdsData());
        SimulatedNode joiner = scenario.cluster.join("b2");
        NetworkRule uninformed = scenario.network.drop(matchRangeMessages(scenario.ownerA));
        scenario.cluster.runUntil("b2 has joined", joiner::isReady);
        scenario.cluster.runFor(Duration.ofSeconds(3));
        assertThat(scenario.ownerB.getDisk().getImage().getRecords()).hasSizeLessThan(keys.size());

        delayed.release();
        scenario.cluster.runFor(LONG_WAIT);
        assertThat(scenario.ownerA.isReady()).isFalse();
        uninformed.remove();
        scenario.cluster.runUntil("a1 has taken over", scenario.ownerA::isReady);

        assertThat(keys).allMatch(key -> scenario.ownerA.getStoredValue(Key.of(key)) != null);
        scenario.healAndVerify();
    }

    @Test
    void removalWaitsForTheOnlySurvivingHolderOfAWrite() {
        OwnershipScenario scenario = new OwnershipScenario(6);
        SimulatedNode target = scenario.getSuccessor(scenario.ownerA);
        scenario.withholdWrites(scenario.ownerC);
        scenario.writeKey(scenario.ownerA);
        scenario.ownerA.crash();
        NetworkRule partition = scenario.cluster.partition(scenario.ownerB.getName());

        scenario.cluster.remove(target.getName(), scenario.ownerA.getName());
        scenario.cluster.runFor(LONG_WAIT);
        assertThat(isVoting(target)).isFalse();
        partition.remove();
        scenario.awaitVoting(target);

        assertThat(target.getStoredValue(Key.of(KEY))).isNotNull();
        scenario.healAndVerify();
    }

    @Test
    void ownerThatDiedBeforeAnyoneKnewItAsAMemberIsReplaced() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        scenario.writeKeys(scenario.ownerA);
        scenario.network.drop(matchRequests(scenario.ownerA, RangeRequest.Kind.POLL));
        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        SimulatedNode joiner = scenario.cluster.getNodes().addNode("a2");
        scenario.network.drop(matchGossip(joiner));
        joiner.start();
        scenario.cluster.runUntil("a2 has taken over", joiner::isReady);
        scenario.cluster.runFor(Duration.ofSeconds(1));

        joiner.retire();

        assertThat(scenario.ownerA.getView().getMember(joiner.getId())).isNull();
        scenario.healAndVerify();
    }

    @Test
    void ownerThatIsSlowToCatchUpStaysAWitnessForAnotherRack() {
        OwnershipScenario scenario = new OwnershipScenario(6);
        SimulatedNode successor = scenario.getSuccessor(scenario.ownerA);
        scenario.writeKey(scenario.ownerB);
        scenario.network.drop(matchTransferRequests(scenario.ownerA));
        scenario.ownerA.restart();
        scenario.cluster.runFor(Duration.ofSeconds(5));
        scenario.cluster.leave(scenario.ownerA.getName());
        scenario.network.drop(matchTransferRequests(successor));
        scenario.cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(scenario.countEvents(OwnershipEvent.TAKEOVER_STARTED)).isZero();
        successor.losePower();
        successor.start();
        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);

        scenario.healAndVerify();
    }

    @Test
    void silentOwnerIsNeverReplaced() {
        OwnershipScenario scenario = new OwnershipScenario(6);
        scenario.ownerA.crash();
        scenario.cluster.join("a3");

        scenario.cluster.runFor(Duration.ofMinutes(2));

        assertThat(scenario.countEvents(OwnershipEvent.TAKEOVER_STARTED)).isZero();
        scenario.ownerA.start();
        scenario.healAndVerify();
    }

    @Test
    void writesResumeAfterACancelledJoinerIsWipedWhileItsSourceIsDown() {
        OwnershipScenario moving = new OwnershipScenario(3);
        SimulatedNode joiner = moving.cluster.join("a2");
        String key = cancelJoinWhileSourceIsDown(moving, joiner);

        joiner.restartWithDisk(SimulatedDisk::wipe);
        moving.cluster.runFor(Duration.ofMinutes(1));

        assertThat(moving.cluster.set("b1", key).isSuccessful())
                .as("the write succeeds")
                .isTrue();
        moving.ownerA.start();
        moving.healAndVerify();
    }

    @Test
    void formerReceiverResumesItsTakeoverAfterARestart() {
        OwnershipScenario moving = new OwnershipScenario(3);
        SimulatedNode joiner = moving.cluster.join("a2");
        String key = cancelJoinWhileSourceIsDown(moving, joiner);
        NetworkRule stall = moving.network.drop(matchTransferRequests(joiner));
        joiner.restartWithDisk(SimulatedDisk::discardProof);
        moving.cluster.runFor(LONG_WAIT.multipliedBy(2));
        assertThat(moving.countEvents(OwnershipEvent.TAKEOVER_STARTED)).isPositive();

        joiner.restart();
        stall.remove();
        moving.cluster.runFor(Duration.ofMinutes(1));

        assertThat(moving.cluster.set("b1", key).isSuccessful())
                .as("the write succeeds")
                .isTrue();
        moving.ownerA.start();
        moving.healAndVerify();
    }

    @Test
    @ExpectedToFail(
            value = "only the target or a LEAVING receiver asks the witnesses for the range",
            withExceptions = AssertionError.class)
    void writesResumeAfterANormalReceiverIsWipedWhileItsSourceIsDown() {
        OwnershipScenario moving = new OwnershipScenario(6);
        SimulatedNode receiver = moving.getSuccessor(moving.ownerA);
        moving.cluster.leave(moving.ownerA.getName());
        moving.awaitStage(receiver, Stage.RECEIVING);
        moving.network.drop(matchTransferRequests(receiver));
        moving.cluster.runFor(Duration.ofSeconds(1));
        // The source becomes the target again, and dies before a witness learns that it has aborted the handoff.
        moving.network.drop(OwnershipScenario.matchRangeMessages(moving.ownerA));
        moving.cancelMove(moving.ownerA);
        moving.cluster.runFor(Duration.ofSeconds(1));
        moving.ownerA.crash();
        moving.network.heal();

        receiver.restartWithDisk(SimulatedDisk::wipe);
        moving.cluster.runFor(Duration.ofMinutes(1));

        assertThat(moving.cluster.set("b1", KEY).isSuccessful())
                .as("the write succeeds")
                .isTrue();
    }

    @Test
    void claimOfARemovedNodeDoesNotStopTheFormerReceiver() {
        OwnershipScenario moving = new OwnershipScenario(3);
        SimulatedNode joiner = moving.cluster.join("a2");
        cancelJoinWhileSourceIsDown(moving, joiner);
        RangeSet receivedRanges = joiner.getStates().findRanges(state -> state.role() == Role.PENDING);
        // The wiped receiver answers the claimant, but cannot learn of its handoff from the witnesses yet.
        NetworkRule loss = moving.network.drop(matchRequests(joiner, RangeRequest.Kind.POLL));
        joiner.restartWithDisk(SimulatedDisk::wipe);
        SimulatedNode claimant = moving.cluster.join("a3");
        moving.network.drop(matchTransferRequests(claimant));
        moving.cluster.runFor(LONG_WAIT.multipliedBy(2));
        String key = IntStream.range(0, 10_000)
                .mapToObj(index -> "vehicle:" + index)
                .filter(name -> receivedRanges.contains(Key.of(name).getToken()))
                .filter(name -> !moving.ownerB
                        .getState(Key.of(name).getToken())
                        .descriptor()
                        .claims()
                        .isEmpty())
                .findFirst()
                .orElseThrow();
        claimant.crash();
        moving.cluster.remove("b1", "a3");

        loss.remove();
        moving.cluster.runFor(Duration.ofMinutes(1));

        assertThat(moving.cluster.set("b1", key).isSuccessful())
                .as("the write succeeds")
                .isTrue();
        moving.ownerA.start();
        moving.healAndVerify();
    }

    /** Returns a key that {@code joiner} was receiving. */
    private static String cancelJoinWhileSourceIsDown(OwnershipScenario moving, SimulatedNode joiner) {
        moving.cluster.runUntil(
                "a2 receives",
                () -> !joiner.getStates()
                        .findRanges(state -> state.role() == Role.PENDING)
                        .isEmpty());
        moving.network.drop(OwnershipScenario.matchTransferRequests(joiner));
        moving.cluster.runFor(Duration.ofSeconds(1));
        String key = IntStream.range(0, 1000)
                .mapToObj(index -> "vehicle:" + index)
                .filter(name -> joiner.getState(Key.of(name).getToken()).role() == Role.PENDING)
                .findFirst()
                .orElseThrow();
        moving.ownerA.crash();
        moving.network.heal();
        moving.cancelMove(joiner);
        moving.cluster.runFor(Duration.ofSeconds(2));
        return key;
    }
}
