package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.TOKEN;
import static dev.tessaline.core.ownership.OwnershipScenario.getEntry;
import static dev.tessaline.core.ownership.OwnershipScenario.isVoting;
import static dev.tessaline.core.ownership.OwnershipScenario.matchRequests;
import static dev.tessaline.core.ownership.OwnershipScenario.matchTransferRequests;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner in rack a leaves, while it or its successor cannot store. */
class FullDiskScenarioTest {
    private final OwnershipScenario scenario = new OwnershipScenario(6);
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedNode owner = scenario.ownerA;
    private final SimulatedNode successor = scenario.getSuccessor(owner);
    private boolean recoverable = true;

    @BeforeEach
    void writeKey() {
        cluster.watchToken(TOKEN);
        scenario.writeKey(owner);
    }

    @AfterEach
    void verifyFinalState() {
        if (!recoverable) {
            return;
        }
        for (SimulatedNode node : cluster.getNodes().getActiveNodes()) {
            node.getDisk().setOnReserve(false);
            if (!node.isRunning()) {
                node.start();
            }
        }
        scenario.healAndVerify();
    }

    @Test
    void handoffToAFullReceiverIsAbortedAndNotRepeated() {
        fillReceiverOf(owner);
        scenario.ownerC.crash();
        cluster.runFor(Duration.ofSeconds(3));

        assertServedWithoutNewHandoffs();
        assertThat(ProblemFinder.findProblems(cluster.getStatus(owner.getName())))
                .asString()
                .contains("cannot store the range");
    }

    @Test
    void fullReceiversInTwoRacksCostNoWrite() {
        fillReceiverOf(owner);
        fillReceiverOf(scenario.ownerB);
        cluster.runFor(Duration.ofSeconds(3));

        assertServedWithoutNewHandoffs();
    }

    @Test
    void spaceThatAnAbortFreesDoesNotRestartTheHandoff() {
        long initialBytes = owner.getDisk().getUsedBytes();
        for (int index = 0; index < 100; index++) {
            cluster.set(owner.getName(), "{%s}%d".formatted(KEY, index));
        }
        cluster.getLiveness().awaitReplicasConverged();
        successor.getDisk().setCapacityBytes((owner.getDisk().getUsedBytes() - initialBytes) / 2);
        cluster.leave(owner.getName());
        cluster.runFor(LONG_WAIT);
        scenario.ownerC.crash();

        assertThat(scenario.countEvents(OwnershipEvent.HANDOFF_ABORTED)).isPositive();
        assertThat(successor.getDisk().getUsedBytes()).isZero();
        assertServedWithoutNewHandoffs();
    }

    @Test
    void handoffToAReceiverWhoseStoresHangIsAborted() {
        NetworkRule stall = scenario.network.drop(matchTransferRequests(successor)
                .and(_ -> successor.getState(TOKEN).role() == Role.PENDING));
        cluster.leave(owner.getName());
        scenario.awaitStage(successor, Stage.RECEIVING);
        cluster.runFor(Duration.ofSeconds(1));
        successor
                .getHost()
                .getProcess()
                .getDataLoops()
                .forEach(loop -> loop.eventLoop().pause(Duration.ofMinutes(1)));
        scenario.ownerC.crash();
        cluster.runFor(LONG_WAIT);

        assertServedWithoutNewHandoffs();
        stall.remove();
    }

    @Test
    void wipedWitnessIsRebuiltAfterTheClaimantReboots() {
        Map<String, Integer> valueIds = scenario.stallTakeoverFromFullOwner();
        successor.restartWithDisk(SimulatedDisk::discardProof);
        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);
        owner.getDisk().setOnReserve(false);
        cluster.runFor(LONG_WAIT);

        assertThat(isVoting(scenario.ownerB)).isTrue();
        scenario.assertReadable(scenario.ownerC, valueIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void claimIsWithdrawnWhileAWitnessIsDown(boolean claimantReboots) {
        Map<String, Integer> valueIds = scenario.stallTakeoverFromFullOwner();
        scenario.ownerB.crash();
        scenario.network.heal();
        if (claimantReboots) {
            successor.restartWithDisk(SimulatedDisk::discardProof);
        }
        owner.getDisk().setOnReserve(false);
        cluster.runFor(LONG_WAIT);

        scenario.assertReadable(scenario.ownerC, valueIds);
        scenario.writeKey(scenario.ownerC);
    }

    @Test
    void claimIsWithdrawnWhenTheClaimantIsFull() {
        scenario.stallTakeoverFromFullOwner();
        successor.getDisk().setOnReserve(true);
        owner.getDisk().setOnReserve(false);
        cluster.runFor(LONG_WAIT);
        scenario.ownerB.crash();

        scenario.writeKey(scenario.ownerC);
    }

    /** Otherwise a snapshot of the claimant could withdraw the claim with the other witness, after it had acknowledged writes. */
    @Test
    void claimantVotesOnlyOnceBothWitnessesHoldItsEntry() {
        scenario.stallTakeoverFromFullOwner();
        scenario.network.heal();
        scenario.network.drop(matchRequests(successor, RangeRequest.Kind.RECORD_ENTRY)
                .and(packet -> packet.involvesHost(scenario.ownerC.getHost())));
        scenario.awaitStage(successor, Stage.UNRECORDED);
        cluster.runFor(LONG_WAIT);
        assertThat(isVoting(successor)).isFalse();

        successor.restart();
        cluster.runFor(LONG_WAIT);
        assertThat(isVoting(successor)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredClaimantThatHadVotedDoesNotReviveTheOldOwner(boolean witnessIsWiped) {
        scenario.stallTakeoverFromFullOwner();
        DiskImage imageWithClaim = successor.getDisk().getImage().copy();
        owner.crash();
        scenario.network.heal();
        scenario.stopDescriptorExchange();
        scenario.awaitVoting(successor);
        NetworkRule partition = cluster.partition(scenario.ownerC.getName());
        scenario.writeKey(successor);

        // The write is only on rack b from here on.
        scenario.ownerB.crash();
        scenario.rollBackUndetected(successor, imageWithClaim);
        if (witnessIsWiped) {
            scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);
        }
        owner.restartWithDisk(disk -> disk.setOnReserve(false));
        partition.remove();
        cluster.runFor(LONG_WAIT);

        scenario.assertKeyIsRefused(scenario.ownerC);
        recoverable = !witnessIsWiped;
    }

    private void fillReceiverOf(SimulatedNode leaver) {
        SimulatedNode receiver = scenario.getSuccessor(leaver);
        cluster.leave(leaver.getName());
        scenario.awaitStage(receiver, Stage.RECEIVING);
        receiver.getDisk().setOnReserve(true);
    }

    private void assertServedWithoutNewHandoffs() {
        long handoffCount = scenario.countEvents(OwnershipEvent.HANDOFF_STARTED);
        for (int second = 0; second < 30; second++) {
            scenario.writeKey(owner);
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(getEntry(owner).pending()).isNull();
        assertThat(scenario.countEvents(OwnershipEvent.HANDOFF_STARTED)).isEqualTo(handoffCount);
    }
}
