package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.admin.NodeAdmin;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.MoveStatus;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** States that need an operator: status must explain them, and a command must end them. */
class OperatorExitScenarioTest {
    private final OwnershipScenario scenario = new OwnershipScenario(6);
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void recoverRebuildsTwoRacksFromTheSurvivor() {
        scenario.writeKeys(scenario.ownerA);
        cluster.getLiveness().awaitReplicasConverged();
        VersionedValue expected = scenario.ownerC.getStoredValue(Key.of(KEY));
        cluster.acceptDataLoss();
        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        scenario.ownerB.crash();
        cluster.remove(scenario.ownerC.getName(), scenario.ownerB.getName());
        cluster.runFor(LONG_WAIT);
        scenario.assertKeyIsRefused(scenario.ownerC);
        assertBlocked(scenario.ownerA, MoveKind.TAKEOVER, scenario.ownerB, "recover --accept-data-loss");

        recoverRanges();

        assertKeyIsOnAllTargets(expected);
    }

    @Test
    void recoverMergesTheNewestValuesOfAClusterRestoredFromCopies() {
        Map<SimulatedNode, DiskImage> backups = new LinkedHashMap<>();
        for (SimulatedNode node : cluster.getNodes().getAllNodes()) {
            scenario.writeKeys(node);
            cluster.getLiveness().awaitReplicasConverged();
            backups.put(node, node.getDisk().getImage().copy());
            node.restart();
            cluster.awaitSettled();
        }
        VersionedValue expected = backups.values().stream()
                .map(image -> image.getValue(Key.of(KEY)))
                .filter(Objects::nonNull)
                .toList()
                .getLast();
        cluster.acceptDataLoss();
        backups.forEach((node, image) -> node.restartWithDisk(disk -> disk.restoreCopy(image)));
        cluster.runFor(LONG_WAIT);

        recoverRanges();

        assertKeyIsOnAllTargets(expected);
    }

    /** Without their metadata, the two copies must not pass for ones that are older than the purge. */
    @Test
    void recoverLosesNothingIfTwoRacksLostOnlyMetadata() {
        scenario.writeKeys(scenario.ownerA).keySet().forEach(key -> cluster.delete(scenario.ownerA.getName(), key));
        cluster.getLiveness().awaitTombstonesPurged();
        NetworkRule withheldWrites = scenario.withholdWrites(scenario.ownerC);
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerA);
        scenario.ownerA.restartWithDisk(SimulatedDisk::corruptMetadata);
        scenario.ownerB.restartWithDisk(SimulatedDisk::corruptMetadata);
        cluster.runFor(LONG_WAIT);
        withheldWrites.remove();
        scenario.assertKeyIsRefused(scenario.ownerC);
        assertThat(scenario.ownerC.getStoredValue(Key.of(KEY))).isNull();

        recoverAndSettle();

        scenario.assertReadable(scenario.ownerC, valueIds);
    }

    /** No record on the two copies is as late as the purge, so their timestamps do not show that they took part in it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoverKeepsALateReportOfRacksThatLostOnlyMetadata(boolean survivorRestarts) {
        purgeKey();
        NetworkRule withheldWrites = scenario.withholdWrites(scenario.ownerC);
        var report =
                new KeyedValue(Key.of("{%s}late".formatted(KEY)), new EventTimeWrite(1000, new byte[1]).toRecord(0));
        for (SimulatedNode node : List.of(scenario.ownerA, scenario.ownerB)) {
            node.getDisk().mergeRecord(report);
            node.restartWithDisk(SimulatedDisk::corruptMetadata);
        }
        if (survivorRestarts) {
            scenario.ownerC.restart();
        }
        cluster.runFor(LONG_WAIT);
        withheldWrites.remove();

        recoverAndSettle();

        cluster.getLiveness().awaitReplicasConverged();
        assertThat(List.of(scenario.ownerA, scenario.ownerB, scenario.ownerC))
                .extracting(node -> node.getStoredValue(report.key()))
                .containsOnly(report.value());
    }

    @Test
    void futureRecordOnACopyWithoutMetadataDoesNotPostdateOtherKeys() {
        long futureMillis = cluster.getSimulation().getTrueTimeMillis()
                + Duration.ofDays(365).toMillis();
        var frozen = new KeyedValue(
                Key.of("{%s}frozen".formatted(KEY)), new EventTimeWrite(futureMillis, new byte[1]).toRecord(0));
        for (SimulatedNode node : List.of(scenario.ownerA, scenario.ownerB)) {
            node.getDisk().mergeRecord(frozen);
            node.restartWithDisk(SimulatedDisk::corruptMetadata);
        }
        cluster.runFor(LONG_WAIT);
        recoverAndSettle();
        purgeKey();

        scenario.writeKey(scenario.ownerA);

        cluster.getLiveness().awaitReplicasConverged();
        assertThat(scenario.ownerA.getStoredValue(Key.of(KEY)).version().timestampMicros() / 1000)
                .isLessThan(cluster.getSimulation().getTrueTimeMillis() + 1000);
    }

    /** A takeover would fence the owner, and leave two replicas until all its ranges are copied. */
    @Test
    void leaverThatWaitedForItsSecondWitnessKeepsItsVote() {
        scenario.ownerC.crash();
        scenario.ownerA.restartWithDisk(SimulatedDisk::discardProof);
        cluster.runUntil("the owner has loaded its ranges", scenario.ownerA::hasPublishedRanges);
        cluster.leave(scenario.ownerA.getName());
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        NetworkRule slowCatchUp = scenario.withholdWrites(scenario.ownerA);
        scenario.ownerC.start();
        scenario.awaitVoting(scenario.ownerC);
        cluster.runFor(Duration.ofSeconds(3));
        slowCatchUp.remove();
        cluster.awaitSettled();

        assertThat(scenario.countEvents(OwnershipEvent.TAKEOVER_STARTED)).isZero();
    }

    @Test
    void ownerThatCannotCatchUpOnAFullDiskCanLeave() {
        scenario.ownerA.getDisk().setOnReserve(true);
        scenario.withholdWrites(scenario.ownerA);
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerB);
        scenario.ownerA.restart();
        cluster.runFor(LONG_WAIT);
        assertThat(OwnershipScenario.isVoting(scenario.ownerA)).isFalse();

        cluster.leave(scenario.ownerA.getName());

        cluster.awaitSettled();
        scenario.assertReadable(scenario.ownerB, valueIds);
        scenario.healAndVerify();
    }

    @Test
    void recoverCreatesARangeThatLostAllReplicasEmpty() {
        scenario.writeKey(scenario.ownerA);
        cluster.acceptDataLoss();
        Stream.of(scenario.ownerA, scenario.ownerB, scenario.ownerC).forEach(SimulatedNode::crash);
        String operator = cluster.getNodes().getRunningMembers().getFirst().getName();
        Stream.of(scenario.ownerA, scenario.ownerB, scenario.ownerC)
                .forEach(node -> cluster.remove(operator, node.getName()));
        cluster.runFor(LONG_WAIT);

        recoverRanges();

        assertKeyIsOnAllTargets(null);
    }

    @Test
    void leaveToADeadNodeIsReportedAndCanBeCancelled() {
        SimulatedNode target = scenario.getSuccessor(scenario.ownerA);
        target.crash();
        cluster.leave(scenario.ownerA.getName());
        cluster.runFor(LONG_WAIT);
        assertBlocked(scenario.ownerA, MoveKind.HANDOFF_OUT, target, "does not accept");

        scenario.cancelMove(scenario.ownerA);
        cluster.runUntil("the node is NORMAL", () -> scenario.ownerA.getMember().state() == NodeState.NORMAL);

        target.start();
        scenario.healAndVerify();
    }

    @Test
    void fullDiskIsReportedAndTheMoveResumesWhenSpaceReturns() {
        scenario.writeKey(scenario.ownerA);
        cluster.leave(scenario.ownerA.getName());
        scenario.awaitStage(scenario.getSuccessor(scenario.ownerA), Stage.RECEIVED);

        scenario.ownerA.getDisk().setFull(true);
        cluster.runFor(LONG_WAIT);

        assertBlocked(scenario.ownerA, MoveKind.RECORD, scenario.ownerA, "free disk space");
        scenario.writeKey(scenario.ownerB);
        scenario.ownerA.getDisk().setFull(false);
        scenario.healAndVerify();
    }

    @Test
    void recoverWaitsForASurvivorThatIsDown() {
        scenario.writeKeys(scenario.ownerA);
        cluster.getLiveness().awaitReplicasConverged();
        VersionedValue expected = scenario.ownerC.getStoredValue(Key.of(KEY));
        cluster.acceptDataLoss();
        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);
        cluster.runFor(LONG_WAIT);
        NetworkRule blockedStreams = scenario.network.drop(packet -> packet.lane() == Lane.BULK);
        startRecovery();
        cluster.runFor(LONG_WAIT);

        NetworkRule partition = cluster.partition(scenario.ownerC.getName());
        blockedStreams.remove();
        cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(List.of(scenario.ownerA, scenario.ownerB)).noneMatch(OwnershipScenario::isVoting);
        assertBlocked(scenario.ownerA, MoveKind.RECOVERY, scenario.ownerC, "may have a copy");
        partition.remove();
        cluster.awaitSettled();
        assertKeyIsOnAllTargets(expected);
    }

    /** The survivor's copy has a higher purged round than the records of a partial copy that is merged before it. */
    @Test
    void recoverKeepsAWriteThatOnlyAPartialReceiverHolds() {
        purgeKey();
        SimulatedNode receiver = scenario.getSuccessor(scenario.ownerB);
        cluster.leave(scenario.ownerB.getName());
        scenario.awaitStage(receiver, Stage.RECEIVING);
        scenario.network.drop(OwnershipScenario.matchTransferRequests(receiver));
        cluster.runFor(Duration.ofSeconds(1));
        scenario.withholdWrites(scenario.ownerC);
        scenario.writeKey(scenario.ownerA);
        VersionedValue expected = Objects.requireNonNull(receiver.getStoredValue(Key.of(KEY)));
        cluster.acceptDataLoss();
        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);
        scenario.ownerC.restartWithDisk(SimulatedDisk::discardProof);
        cluster.runFor(LONG_WAIT);
        scenario.network.heal();
        // Only the target in rack a may finish, so that no voting copy precedes the other two.
        scenario.network.drop(OwnershipScenario.matchTransferRequests(receiver));
        scenario.withholdWrites(scenario.ownerC);

        startRecovery();
        scenario.awaitVoting(scenario.ownerA);

        assertThat(scenario.ownerA.getStoredValue(Key.of(KEY))).isEqualTo(expected);
    }

    /** The old disk is merged first, and gives the copy without metadata bounds that predate the survivor's purge. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoverKeepsTheWriteOfACopyWithoutMetadata(boolean targetRestarts) {
        DiskImage imageBeforePurge = scenario.ownerB.getDisk().getImage().copy();
        purgeKey();
        scenario.withholdWrites(scenario.ownerC);
        scenario.writeKey(scenario.ownerA);
        VersionedValue expected = Objects.requireNonNull(scenario.ownerA.getStoredValue(Key.of(KEY)));
        cluster.acceptDataLoss();
        scenario.network.drop(OwnershipScenario.matchTransferRequests(scenario.ownerB));
        NetworkRule survivorTransfers = scenario.network.drop(OwnershipScenario.matchTransferRequests(scenario.ownerA)
                .and(packet -> packet.destination().equals(scenario.ownerC.getHost())));
        scenario.ownerA.restartWithDisk(SimulatedDisk::corruptMetadata);
        scenario.ownerB.restartWithDisk(disk -> disk.rollBack(imageBeforePurge));
        scenario.ownerC.restartWithDisk(SimulatedDisk::discardProof);
        cluster.runFor(LONG_WAIT);
        startRecovery();
        cluster.runFor(LONG_WAIT);
        if (targetRestarts) {
            scenario.ownerA.restart();
            cluster.runFor(LONG_WAIT);
            startRecovery();
        }

        survivorTransfers.remove();
        scenario.awaitVoting(scenario.ownerA);

        assertThat(scenario.ownerA.getStoredValue(Key.of(KEY))).isEqualTo(expected);
    }

    @Test
    void snapshotFromAfterARecoveryRevivesNoPurgedKey() {
        scenario.writeKey(scenario.ownerA);
        cluster.getLiveness().awaitReplicasConverged();
        scenario.ownerA.restartWithDisk(SimulatedDisk::corruptMetadata);
        scenario.ownerB.restartWithDisk(SimulatedDisk::corruptMetadata);
        cluster.runFor(LONG_WAIT);
        recoverAndSettle();
        cluster.runFor(LONG_WAIT);
        DiskImage snapshot = scenario.ownerA.getDisk().getImage().copy();
        cluster.delete(scenario.ownerA.getName(), KEY);
        cluster.getLiveness().awaitTombstonesPurged();

        scenario.rollBackUndetected(scenario.ownerA, snapshot);
        cluster.awaitSettled();

        assertKeyIsOnAllTargets(null);
    }

    @Test
    void lateRequestOfAnEarlierRecoverAcceptsNoFurtherLoss() {
        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);
        cluster.acceptDataLoss();
        cluster.runFor(LONG_WAIT);
        NetworkRule lateRequests = scenario.network.hold(packet -> packet.type() == NodeMessages.RECOVER.type());
        NodeAdmin admin = scenario.ownerC.getAdmin();
        cluster.<RangeSet>runCommand("recover", callback -> admin.recoverUnavailableRanges(callback::onSuccess));
        lateRequests.remove();
        recoverAndSettle();
        long recoveryCount = scenario.countEvents(OwnershipEvent.RECOVERY_STARTED);
        cluster.acceptDataLoss();
        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        scenario.ownerB.restartWithDisk(SimulatedDisk::wipe);
        cluster.runFor(LONG_WAIT);

        lateRequests.release();
        cluster.runFor(LONG_WAIT);

        assertThat(lateRequests.getMatchCount()).isPositive();
        assertThat(scenario.countEvents(OwnershipEvent.RECOVERY_STARTED)).isEqualTo(recoveryCount);
        scenario.assertKeyIsRefused(scenario.ownerC);
    }

    /** The survivor moves to the tokens that are farthest from its range, in a rack of 25 nodes. */
    @Test
    @Tag("slow")
    void recoverFindsTheCopyOfANodeThatHasOtherTokensNow() {
        SimulatedCluster large = SimulatedCluster.create(1, 75);
        SimulatedNode survivor = large.getNodes().getActiveNodes(OwnershipScenario.RACK_C).stream()
                .max(Comparator.comparing(node ->
                        ((TokenSets) node.getMember().tokens()).indexes().getFirst()))
                .orElseThrow();
        List<String> keys = IntStream.range(0, 1000)
                .mapToObj(index -> KEY + index)
                .filter(key -> large.getTarget(key, OwnershipScenario.RACK_C).equals(survivor))
                .toList();
        keys.forEach(key -> large.set("a1", key));
        large.runFor(Duration.ofSeconds(1));
        List<VersionedValue> expected = keys.stream()
                .map(key -> Objects.requireNonNull(survivor.getStoredValue(Key.of(key))))
                .toList();
        large.acceptDataLoss();
        // Otherwise the periodic exchange of descriptors may name the survivor in time.
        NetworkRule survivorRequests = large.getNetwork()
                .drop(packet -> OwnershipScenario.matchRangeMessages(survivor).test(packet)
                        && !packet.isReply()
                        && packet.source().equals(survivor.getHost()));
        List<SimulatedNode> lostNodes = Stream.of(OwnershipScenario.RACK_A, OwnershipScenario.RACK_B)
                .map(rack -> large.getTarget(keys.getFirst(), rack))
                .toList();
        lostNodes.forEach(SimulatedNode::crash);
        survivor.restartWithDisk(SimulatedDisk::discardProof);
        SimulatedNode farthestNode = large.getNodes()
                .getNode(large.getNode("a1")
                        .getView()
                        .getTokenMap()
                        .getClockwiseNodes(Key.of(keys.getFirst()).getToken(), OwnershipScenario.RACK_C, 25)
                        .getLast());
        farthestNode.crash();
        large.remove("a1", farthestNode.getName());
        large.runFor(Duration.ofSeconds(2));
        NodeAdmin admin = large.getNode("a1").getAdmin();
        large.runCommand("rebalance", callback -> {
            admin.startRebalance("c");
            callback.onSuccess(true);
        });
        large.runFor(Duration.ofSeconds(5));
        assertThat(large.getTarget(keys.getFirst(), OwnershipScenario.RACK_C)).isNotEqualTo(survivor);
        lostNodes.forEach(node -> node.restartWithDisk(SimulatedDisk::wipe));
        large.runFor(Duration.ofSeconds(5));

        large.<RangeSet>runCommand("recover", callback -> admin.recoverUnavailableRanges(callback::onSuccess));
        large.runFor(LONG_WAIT);
        survivorRequests.remove();
        large.awaitSettled();

        assertThat(keys)
                .map(key -> large.getTarget(key, OwnershipScenario.RACK_A).getStoredValue(Key.of(key)))
                .isEqualTo(expected);
    }

    private void purgeKey() {
        scenario.writeKey(scenario.ownerA);
        cluster.delete(scenario.ownerA.getName(), KEY);
        cluster.getLiveness().awaitTombstonesPurged();
    }

    private void startRecovery() {
        NodeAdmin admin = cluster.getNodes().getRunningMembers().getFirst().getAdmin();
        RangeSet ranges =
                cluster.runCommand("recover", callback -> admin.recoverUnavailableRanges(callback::onSuccess));
        assertThat(ranges.isEmpty()).isFalse();
    }

    private void recoverAndSettle() {
        startRecovery();
        cluster.awaitSettled();
    }

    private void recoverRanges() {
        recoverAndSettle();
        cluster.acceptDataLoss();
        cluster.startWorkload(WorkloadSettings.DEFAULT);
        cluster.runFor(Duration.ofSeconds(1));
        scenario.healAndVerify();
    }

    private void assertKeyIsOnAllTargets(@Nullable VersionedValue expected) {
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            assertThat(cluster.getTarget(KEY, rack).getStoredValue(Key.of(KEY))).isEqualTo(expected);
        }
    }

    private void assertBlocked(SimulatedNode node, MoveKind kind, SimulatedNode peer, String cause) {
        List<MoveStatus> moves = cluster.getStatus(node.getName()).nodes().stream()
                .filter(status -> status.member().id().equals(node.getId()))
                .flatMap(status -> status.report().moves().stream())
                .filter(move -> move.range().contains(TOKEN) && move.blocked())
                .toList();
        assertThat(moves).anySatisfy(move -> {
            assertThat(move.kind()).isEqualTo(kind);
            assertThat(move.peer()).isEqualTo(peer.getId());
            assertThat(move.ageMillis()).isGreaterThan(10_000);
            assertThat(move.cause()).contains(cause);
        });
    }
}
