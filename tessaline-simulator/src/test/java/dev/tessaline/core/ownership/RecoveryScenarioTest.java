package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.matchTransferRequests;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that follow the request of {@code recover}, whose losses the operator has not accepted. c1 has the only copy. */
class RecoveryScenarioTest {
    private final OwnershipScenario scenario = new OwnershipScenario(3);
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedNode source = scenario.ownerC;
    private final List<SimulatedNode> wipedNodes = List.of(scenario.ownerA, scenario.ownerB);
    private final DiskImage imageBeforeWrites = source.getDisk().getImage().copy();
    private Map<String, Integer> valueIds = Map.of();

    @BeforeEach
    void wipeTwoRacks() {
        valueIds = scenario.writeKeys(source);
        cluster.getLiveness().awaitReplicasConverged();
        wipedNodes.forEach(node -> node.restartWithDisk(SimulatedDisk::wipe));
        cluster.runFor(LONG_WAIT);
    }

    /** The recovery makes its claim after 4 s. A source that keeps its metadata still reports a copy. */
    @ParameterizedTest
    @CsvSource({"1, false", "15, false", "1, true", "15, true"})
    void recoveryStopsIfItsSourceRestartsWithoutItsRecords(int delaySeconds, boolean keepsMetadata) {
        NetworkRule transfers = dropTransfers();
        requestRecovery();
        cluster.runFor(Duration.ofSeconds(delaySeconds));
        DiskImage volume = source.getDisk().getImage().copy();

        source.restartWithDisk(keepsMetadata ? SimulatedDisk::corrupt : SimulatedDisk::wipe);
        transfers.remove();
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(wipedNodes).noneMatch(OwnershipScenario::isVoting);
        assertRecoveryKeepsEveryKeyOf(volume);
    }

    /** The process that started stale answers no recovering node, and its successor finds the directory intact. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryStopsIfAnUnobservedProcessOfItsSourceLostTheRecords(boolean gossipIsLate) {
        NetworkRule transfers = dropTransfers();
        requestRecovery();
        cluster.runFor(LONG_WAIT);
        DiskImage volume = source.getDisk().getImage().copy();

        NetworkRule rangeMessages = scenario.network.drop(OwnershipScenario.matchRangeMessages(source));
        NetworkRule gossip =
                scenario.network.drop(OwnershipScenario.matchGossip(source).and(_ -> gossipIsLate));
        source.restartWithDisk(SimulatedDisk::corrupt);
        cluster.runFor(Duration.ofSeconds(5));
        source.restart();
        rangeMessages.remove();
        transfers.remove();
        cluster.runFor(LONG_WAIT);
        gossip.remove();
        cluster.runFor(LONG_WAIT);

        assertThat(wipedNodes).noneMatch(OwnershipScenario::isVoting);
        assertRecoveryKeepsEveryKeyOf(volume);
    }

    @Test
    @ExpectedToFail(
            value = "no recovering node has seen the copy, so its loss looks like one before the request",
            withExceptions = AssertionError.class)
    void recoveryStopsIfItsSourceLosesItsRecordsBeforeItAnswers() {
        NetworkRule rangeMessages = scenario.network.drop(OwnershipScenario.matchRangeMessages(source));
        requestRecovery();
        cluster.acceptDataLoss();

        source.restartWithDisk(SimulatedDisk::wipe);
        rangeMessages.remove();
        cluster.runFor(LONG_WAIT);

        assertThat(wipedNodes).noneMatch(OwnershipScenario::isVoting);
    }

    @Test
    @ExpectedToFail(
            value = "no peer tells the source that its directory is old, so it still reports a copy",
            withExceptions = AssertionError.class)
    void recoveryStopsIfItsSourceRestartsOnAnOldDirectoryWhileItReachesNoPeer() {
        source.restart();
        cluster.runFor(LONG_WAIT);
        NetworkRule transfers = dropTransfers();
        requestRecovery();
        cluster.runFor(LONG_WAIT);
        cluster.acceptDataLoss();

        NetworkRule partition = scenario.network.partition(List.of(source.getHost()));
        source.restartWithDisk(disk -> {
            disk.rollBack(imageBeforeWrites);
            disk.discardProof();
        });
        cluster.runFor(Duration.ofSeconds(5));
        partition.remove();
        transfers.remove();
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(wipedNodes).noneMatch(OwnershipScenario::isVoting);
    }

    @Test
    void newRequestAcceptsTheLossOfTheSource() {
        NetworkRule transfers = dropTransfers();
        requestRecovery();
        cluster.runFor(LONG_WAIT);
        cluster.acceptDataLoss();
        source.restartWithDisk(SimulatedDisk::wipe);
        transfers.remove();
        cluster.runFor(LONG_WAIT);

        requestRecovery();
        cluster.awaitSettled();

        assertThat(cluster.getStatus("c1").underReplicatedRanges()).isEqualTo(RangeSet.EMPTY);
    }

    @Test
    void recoveryContinuesIfItsSourceRebootsWithItsRecords() {
        NetworkRule transfers = dropTransfers();
        requestRecovery();
        cluster.runFor(LONG_WAIT);

        source.restartWithDisk(SimulatedDisk::discardProof);
        transfers.remove();
        cluster.awaitSettled();

        scenario.assertReadable(source, valueIds);
    }

    /** b1 has copied nothing when a1 finishes, and a1 loses its disk after it has served. */
    @Test
    void runningRecoveryDoesNotCoverASecondLossOfTheRange() {
        NetworkRule transfers = dropTransfers(scenario.ownerB);
        requestRecovery();
        scenario.awaitVoting(scenario.ownerA);
        cluster.runFor(LONG_WAIT);

        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        transfers.remove();
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(wipedNodes).noneMatch(OwnershipScenario::isVoting);
    }

    /** b1 receives the request just before a1 finishes, so it begins an ordinary takeover. */
    @Test
    void requestEndsOnceTheRangeServesAgain() {
        NetworkRule transfers = dropTransfers(scenario.ownerB);
        requestRecovery();
        cluster.runFor(Duration.ofSeconds(2));
        scenario.ownerB.restart();
        cluster.runUntil("b1 has started", scenario.ownerB::isMember);
        cluster.runFor(Duration.ofSeconds(1));
        requestRecovery();
        scenario.awaitVoting(scenario.ownerA);
        cluster.runUntil("b1 begins a takeover", () -> scenario.countEvents(OwnershipEvent.TAKEOVER_STARTED) > 0);
        long recoveryCount = scenario.countEvents(OwnershipEvent.RECOVERY_STARTED);

        scenario.ownerA.crash();
        transfers.remove();
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(scenario.countEvents(OwnershipEvent.RECOVERY_STARTED)).isEqualTo(recoveryCount);
    }

    private void assertRecoveryKeepsEveryKeyOf(DiskImage volume) {
        source.restartWithDisk(disk -> disk.rollBack(volume));
        cluster.runFor(LONG_WAIT);
        requestRecovery();
        cluster.awaitSettled();
        scenario.assertReadable(source, valueIds);
    }

    private NetworkRule dropTransfers() {
        return scenario.network.drop(packet -> packet.lane() == Lane.BULK);
    }

    private NetworkRule dropTransfers(SimulatedNode receiver) {
        return scenario.network.drop(matchTransferRequests(receiver).and(packet -> packet.lane() == Lane.BULK));
    }

    private void requestRecovery() {
        cluster.<RangeSet>runCommand(
                "recover", callback -> scenario.ownerA.getAdmin().recoverUnavailableRanges(callback::onSuccess));
    }
}
