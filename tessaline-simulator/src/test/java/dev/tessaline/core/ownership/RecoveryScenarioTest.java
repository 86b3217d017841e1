package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.matchTransferRequests;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.status.RecoveryPlan;
import dev.tessaline.core.node.status.RecoveryPlan.MemberCopies;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that follow the request of {@code recover}, whose losses the operator has not accepted. c1 has the only copy. */
class RecoveryScenarioTest {
    private static final Key FOREIGN_KEY = Key.of("foreign");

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRequestKeepsEveryKeyOfASourceThatHasRestartedWithItsRecords(boolean hasProof) {
        NetworkRule transfers = dropTransfers();
        MemberCopies earlier = findSource(fetchPlan());
        requestRecovery();
        cluster.runFor(LONG_WAIT);

        source.restartWithDisk(hasProof ? _ -> {} : SimulatedDisk::discardProof);
        transfers.remove();
        cluster.runFor(LONG_WAIT);
        assertThat(findSource(fetchPlan()).hasWritesOf(earlier)).isEqualTo(hasProof);
        requestRecovery();
        cluster.awaitSettled();

        scenario.assertReadable(source, valueIds);
    }

    @Test
    void requestDoesNotAcceptALossThatFollowedItsPlan() {
        RecoveryPlan plan = fetchPlan();
        cluster.acceptDataLoss();
        source.restartWithDisk(SimulatedDisk::wipe);
        cluster.runFor(LONG_WAIT);

        cluster.<RangeSet>runCommand(
                "recover",
                callback -> scenario.ownerA
                        .getAdmin()
                        .startRecovery(plan.createRequest(RangeSet.ALL), callback::onSuccess));
        cluster.runFor(LONG_WAIT);

        assertThat(cluster.getNodes().getActiveNodes()).noneMatch(OwnershipScenario::isVoting);
    }

    @Test
    void nodeWithTheRecordsOfAnotherClusterDoesNotStartAndKeepsThem() {
        SimulatedNode node = scenario.ownerA;
        node.restartWithDisk(disk -> attachForeignRecords(disk, OptionalLong.of(42)));
        cluster.runFor(LONG_WAIT);
        assertThat(node.getStopMessage()).contains("belongs to another cluster");
        assertThat(node.getStoredValue(FOREIGN_KEY)).isNotNull();

        node.restartWithDisk(SimulatedDisk::wipe);
        cluster.runFor(LONG_WAIT);
        requestRecovery();
        cluster.awaitSettled();

        assertThat(cluster.getNodes().getActiveNodes()).allMatch(member -> member.getStoredValue(FOREIGN_KEY) == null);
    }

    @Test
    void planNamesRecordsWithoutAClusterIdAlsoAfterARestart() {
        scenario.ownerA.restartWithDisk(disk -> attachForeignRecords(disk, OptionalLong.empty()));
        scenario.ownerB.restartWithDisk(SimulatedDisk::corruptMetadata);
        cluster.runFor(LONG_WAIT);
        scenario.ownerA.restart();
        cluster.runFor(LONG_WAIT);

        assertThat(fetchPlan().members())
                .filteredOn(MemberCopies::isUnidentified)
                .extracting(MemberCopies::name)
                .containsExactly("a1");
    }

    @Test
    void recordsGetTheClusterIdOnceTheyAreRecovered() {
        source.restartWithDisk(disk -> {
            disk.corruptMetadata();
            disk.getImage().setClusterId(OptionalLong.empty());
        });
        cluster.runFor(LONG_WAIT);
        assertThat(source.getDisk().getImage().getClusterId()).isEmpty();

        requestRecovery();
        cluster.awaitSettled();
        cluster.runFor(Duration.ofSeconds(2));

        scenario.assertReadable(source, valueIds);
        assertThat(source.getDisk().getImage().getClusterId())
                .isPresent()
                .isEqualTo(scenario.ownerA.getDisk().getImage().getClusterId());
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
    void requestEndsOnceTheRangeServesAgain() throws AdminException {
        NetworkRule transfers = dropTransfers(scenario.ownerB);
        NetworkRule request = scenario.network.hold(packet -> packet.requestType() == NodeMessages.RECOVER.type()
                && packet.destination().equals(scenario.ownerB.getHost()));
        scenario.ownerA.getAdmin().recoverUnavailableRanges(_ -> {});
        cluster.runFor(Duration.ofSeconds(3));
        request.release();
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

    private static void attachForeignRecords(SimulatedDisk disk, OptionalLong clusterId) {
        disk.mergeRecord(new KeyedValue(FOREIGN_KEY, new VersionedValue(new Version(1, 1), new byte[1], 0)));
        disk.corruptMetadata();
        disk.getImage().setClusterId(clusterId);
    }

    private RecoveryPlan fetchPlan() {
        return cluster.runCommand("plan", callback -> scenario.ownerA.getAdmin().planRecovery(callback::onSuccess));
    }

    private MemberCopies findSource(RecoveryPlan plan) {
        return plan.members().stream()
                .filter(member -> member.isSource() && member.name().equals(source.getName()))
                .findFirst()
                .orElseThrow();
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
