package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.TOKEN;
import static dev.tessaline.core.ownership.OwnershipScenario.getEntry;
import static dev.tessaline.core.ownership.OwnershipScenario.getRecord;
import static dev.tessaline.core.ownership.OwnershipScenario.isVoting;
import static dev.tessaline.core.ownership.OwnershipScenario.matchRangeMessages;
import static dev.tessaline.core.ownership.OwnershipScenario.matchRequests;
import static dev.tessaline.core.ownership.OwnershipScenario.matchTransferRequests;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.status.ConfirmationOutcome;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A claim in rack a is withdrawn, and its entry reaches another process of the owner than the one that it names. */
class ClaimWithdrawalScenarioTest {
    private final OwnershipScenario scenario = new OwnershipScenario(6);
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedNode owner = scenario.ownerA;
    private final SimulatedNode claimant = scenario.getSuccessor(owner);

    /** @param claimantImage the claimant's disk before its withdrawal */
    private record Clone(SimulatedNode node, DiskImage claimantImage) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void restartedOwnerThatVotesAcceptsTheWithdrawalWithOneWitness(int restartCount) {
        Map<String, Integer> valueIds = withdrawWithoutDelivery();
        for (int index = 0; index < restartCount; index++) {
            owner.restart();
            scenario.awaitVoting(owner);
        }

        claimant.start();

        assertServedWithoutRackB(valueIds);
    }

    @Test
    void restartedOwnerThatDoesNotVoteYetAcceptsTheWithdrawalWithOneWitness() {
        Map<String, Integer> valueIds = withdrawWithoutDelivery();
        owner.crash();
        claimant.start();
        cluster.runFor(Duration.ofSeconds(5));

        owner.start();
        awaitWithdrawalEntry(owner);

        assertThat(isVoting(owner)).isFalse();
        assertServedWithoutRackB(valueIds);
    }

    @Test
    void ownerThatRestartsBeforeRecordingTheWithdrawalNeedsOneWitness() {
        Map<String, Integer> valueIds = withdrawWithoutDelivery();
        claimant.start();
        awaitWithdrawalEntry(owner);
        assertThat(getRecord(owner).stage()).isEqualTo(Stage.UNRECORDED);

        owner.restart();

        assertServedWithoutRackB(valueIds);
    }

    @Test
    void rebootedOwnerKeepsItsRoleAndAsksForAConfirmation() {
        Map<String, Integer> valueIds = withdrawWithoutDelivery();
        owner.restartWithDisk(SimulatedDisk::discardProof);
        claimant.start();
        cluster.runFor(LONG_WAIT);
        scenario.assertKeyIsRefused(scenario.ownerC);
        assertThat(ProblemFinder.findProblems(cluster.getStatus(owner.getName())))
                .asString()
                .contains("confirm-disk " + owner.getName());

        cluster.<ConfirmationOutcome>runCommand(
                "confirm-disk", callback -> owner.getAdmin().confirmDisk(owner.getName(), callback));
        cluster.runFor(DelayedConfirmation.DELAY);

        assertServedWithoutRackB(valueIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originalThatACloneHasReplacedNeedsBothWitnessesAfterAWithdrawal(boolean originalRestarts) {
        SimulatedNode clone = cluster.getNodes().addClone(owner, owner.getDisk().getImage());
        NetworkRule isolation = cluster.partition(owner.getName());
        clone.start();
        scenario.awaitVoting(clone);
        NetworkRule withheld = scenario.withholdWrites(scenario.ownerC);
        scenario.network.drop(packet ->
                packet.source().equals(clone.getHost()) && packet.destination().equals(scenario.ownerC.getHost()));
        Map<String, Integer> valueIds = Map.of(KEY, scenario.writeKey(clone));
        scenario.ownerB.crash();
        scenario.restartWithAbandonedClaim(claimant);
        scenario.awaitStage(claimant, Stage.GRANTING);
        clone.retire();
        withheld.remove();

        // Only the claimant reaches the original at first, so the clone's entry does not depose it.
        NetworkRule witnessCut = scenario.network.drop(
                matchRangeMessages(owner).and(packet -> !packet.involvesHost(claimant.getHost())));
        scenario.stopDescriptorExchange();
        isolation.remove();
        if (originalRestarts) {
            owner.restart();
        }
        awaitWithdrawalEntry(owner);
        witnessCut.remove();
        cluster.runFor(LONG_WAIT);

        assertThat(getRecord(owner).stage().getRole()).isEqualTo(Role.OWNER);
        scenario.assertKeyIsRefused(scenario.ownerC);
        scenario.ownerB.start();
        scenario.awaitVoting(owner);
        scenario.assertReadable(owner, valueIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredClaimantDoesNotReinstateACloneBesideItsOriginal(boolean cloneRestarts) {
        Clone clone = withdrawToOriginalOfAVotingClone();
        cluster.partition(owner.getName(), scenario.ownerC.getName());
        cluster.runFor(Duration.ofSeconds(1));
        scenario.writeKey(owner);

        if (cloneRestarts) {
            clone.node().restart();
        }
        scenario.rollBackUndetected(claimant, clone.claimantImage());
        cluster.runFor(LONG_WAIT);

        scenario.assertKeyIsRefused(scenario.ownerB);
    }

    @Test
    void cloneCatchesUpFromBothWitnessesAfterASecondWithdrawal() {
        Clone clone = withdrawToOriginalOfAVotingClone();
        scenario.network.drop(packet -> packet.involvesHost(owner.getHost())
                && !(packet.lane() == Lane.DATA && packet.involvesHost(scenario.ownerC.getHost())));
        scenario.network.drop(matchTransferRequests(scenario.ownerB));
        NetworkRule catchUp = scenario.network.drop(matchTransferRequests(clone.node()));
        Map<String, Integer> valueIds = Map.of(KEY, scenario.writeKey(owner));
        owner.retire();

        scenario.rollBackUndetected(claimant, clone.claimantImage());
        claimant.getDisk().setOnReserve(true);
        awaitWithdrawalEntry(clone.node());
        cluster.runFor(LONG_WAIT);
        assertThat(isVoting(clone.node())).isFalse();

        catchUp.remove();
        // The restored claimant has made a second claim, which it withdraws next.
        cluster.runFor(LONG_WAIT);
        scenario.ownerC.crash();
        scenario.assertReadable(clone.node(), valueIds);
    }

    @Test
    void ownerThatRebootedUnderAClaimRemainsAWitnessForAWipedRack() {
        fenceVotingOwner();
        owner.restartWithDisk(SimulatedDisk::discardProof);
        scenario.awaitVoting(owner);

        scenario.ownerB.crash();
        cluster.runFor(LONG_WAIT);
        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);

        scenario.awaitVoting(scenario.ownerB);
        scenario.healAndVerify();
    }

    @Test
    void fullClaimantWithdrawsToAnOwnerThatRebootedUnderItsClaim() {
        Map<String, Integer> valueIds = fenceVotingOwner();
        owner.restartWithDisk(SimulatedDisk::discardProof);
        scenario.awaitVoting(owner);

        claimant.getDisk().setOnReserve(true);
        cluster.runFor(LONG_WAIT);
        scenario.ownerB.crash();

        scenario.assertReadable(scenario.ownerC, valueIds);
    }

    /** Returns the id of each key's value. The claimant's takeover receives no records. */
    private Map<String, Integer> fenceVotingOwner() {
        cluster.watchToken(TOKEN);
        scenario.writeKey(owner);
        Map<String, Integer> valueIds = scenario.stallTakeoverFromFullOwner();
        owner.getDisk().setOnReserve(false);
        scenario.awaitVoting(owner);
        cluster.runFor(Duration.ofSeconds(5));
        return valueIds;
    }

    /** Makes the claimant withdraw, and stop. A clone of the owner catches up before the owner gets that withdrawal. */
    private Clone withdrawToOriginalOfAVotingClone() {
        fenceVotingOwner();
        DiskImage claimantImage = claimant.getDisk().getImage().copy();
        NetworkRule witnessCut = scenario.network.drop(
                matchRangeMessages(claimant).and(packet -> packet.involvesHost(scenario.ownerB.getHost())));
        scenario.awaitStage(claimant, Stage.GRANTING);
        NetworkRule withdrawal = scenario.network.hold(matchRequests(claimant, RangeRequest.Kind.EXCHANGE));
        cluster.runUntil("the withdrawal is sent", () -> withdrawal.getMatchCount() > 0);
        claimant.crash();
        witnessCut.remove();

        SimulatedNode clone = cluster.getNodes().addClone(owner, owner.getDisk().getImage());
        NetworkRule isolation = cluster.partition(owner.getName());
        clone.start();
        scenario.awaitVoting(clone);
        isolation.remove();
        withdrawal.release();
        awaitWithdrawalEntry(owner);
        return new Clone(clone, claimantImage);
    }

    /** Stops rack b's owner, and then the claimant as soon as its withdrawal is durable. Returns the id of the key's value. */
    private Map<String, Integer> withdrawWithoutDelivery() {
        cluster.watchToken(TOKEN);
        Map<String, Integer> valueIds = Map.of(KEY, scenario.writeKey(owner));
        scenario.ownerB.crash();
        scenario.restartWithAbandonedClaim(claimant);
        scenario.awaitStage(claimant, Stage.GRANTING);
        claimant.crash();
        return valueIds;
    }

    private void awaitWithdrawalEntry(SimulatedNode node) {
        cluster.runUntil(
                node + " holds the withdrawal entry",
                () -> getEntry(node).epoch().term().counter() > 1);
    }

    private void assertServedWithoutRackB(Map<String, Integer> valueIds) {
        cluster.runFor(LONG_WAIT);
        scenario.assertReadable(scenario.ownerC, valueIds);
        scenario.writeKey(scenario.ownerC);
        assertThat(scenario.countEvents(OwnershipEvent.ROLE_SUPERSEDED)).isZero();
        scenario.ownerB.start();
        scenario.healAndVerify();
    }
}
