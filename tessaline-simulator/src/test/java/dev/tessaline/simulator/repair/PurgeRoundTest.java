package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.createKey;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.createState;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.setVotingOwners;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PurgeRoundTest {
    private static final int LIVE_KEY_COUNT = 100;
    private static final int FETCH_TYPE = 116;
    private static final int PURGE_STEP_TYPE = 118;

    private final RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairOnlyCluster.SETTINGS);
    private final Replica first = cluster.addReplica();
    private final Replica second = cluster.addReplica();
    private final Replica third = cluster.addReplica();
    private final Replica spare = cluster.addReplica();

    @BeforeEach
    void fillReplicas() {
        setVotingOwners(TokenRange.ALL, first, second, third);
        cluster.writeValues(IntStream.range(0, 300), first, second, third, spare);
    }

    @Test
    void tombstonesStayForAsLongAsAReplicaIsAway() {
        third.host.crash();
        deleteKeys();

        cluster.simulation.runFor(Duration.ofMinutes(10));
        assertThat(first.getRecords()).hasSize(300);

        third.restart();
        waitForPurge();
    }

    @Test
    void aReplicaWithAHungDiskStopsQueueingSteps() {
        deleteKeys();
        SimulatedDisk disk = third.host.getDisk();
        disk.setLatency(Duration.ofDays(1));
        cluster.simulation.runFor(Duration.ofMinutes(3));
        int queuedCount = disk.getQueuedMutationCount();

        cluster.simulation.runFor(Duration.ofMinutes(5));

        assertThat(queuedCount).isPositive();
        assertThat(disk.getQueuedMutationCount()).isEqualTo(queuedCount);
    }

    @Test
    void purgingResumesAfterStepsThatOutlastedTheirTimeout() {
        deleteKeys();
        third.host.getDisk().setLatency(Duration.ofSeconds(30));
        cluster.simulation.runFor(Duration.ofMinutes(3));

        third.host.getDisk().setLatency(SimulatedDisk.DEFAULT_LATENCY);
        cluster.simulation.runFor(Duration.ofMinutes(3));

        waitForPurge();
    }

    @Test
    void tombstonesStayWhileOneOwnerKnowsOfAPendingNode() {
        ReplicaState state = createState(Role.OWNER, true, first, second, third);
        Entry handoff = new Entry(Epoch.GENESIS, third.id, new ProcessRef(spare.id, 1), ProcessRef.NONE);
        third.setState(
                TokenRange.ALL,
                new ReplicaState(Role.OWNER, true, state.descriptor().withEntry(2, handoff)));
        deleteKeys();

        cluster.simulation.runFor(Duration.ofMinutes(1));

        assertThat(first.getRecords()).hasSize(300);
    }

    @Test
    void aRoundDeliversItsTombstonesAndItsPurgedRoundSurvivesACrashOfAllReplicas() {
        cluster.simulation.getNetwork().drop(packet -> packet.requestType() != PURGE_STEP_TYPE);
        deleteKeys();
        waitForPurge();

        for (Replica replica : List.of(first, second, third)) {
            replica.restart();
            assertThat(replica.service.getPurgeFence().getPurgedRound(0)).isPositive();
        }
    }

    @Test
    void aCopyMadeBetweenTwoStepsInheritsTheReplicatedRound() {
        deleteKeys();
        cluster.waitUntil(
                "the replicated round is raised",
                () -> first.service.getPurgeFence().getReplicatedRound(0) > 0);

        spare.mergeSnapshot(first);

        assertThat(spare.service.getPurgeFence().getPurgedRound(0)).isZero();
        assertThat(spare.service.getPurgeFence().getReplicatedRound(0)).isPositive();
    }

    @Test
    void valuesExpireByTheSlowestClock() {
        Version version = cluster.createVersion();
        VersionedValue value = new VersionedValue(version, new byte[1], version.timestampMicros() / 1000 + 60_000);
        RepairOnlyCluster.writeRecord(createKey(0), value, first, second, third);
        first.host.setClockSkew(Duration.ofDays(700));
        second.host.setClockSkew(Duration.ofDays(1));

        cluster.simulation.runFor(Duration.ofSeconds(59));
        assertThat(first.getRecords()).containsEntry(createKey(0), value);

        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(List.of(first, second, third))
                .noneMatch(replica -> replica.getRecords().containsKey(createKey(0)));
    }

    @Test
    void aLiveRecordWhoseRepairReplyArrivesAfterAPurgeIsFetchedAgain() {
        cluster.simulation.runFor(Duration.ofSeconds(10));
        Key key = createKey(1000);
        var value = new VersionedValue(cluster.createVersion(), new byte[1], VersionedValue.NO_EXPIRY);
        deleteKeys();
        NetworkRule purgeSteps =
                cluster.simulation.getNetwork().hold(packet -> packet.requestType() == PURGE_STEP_TYPE);
        cluster.waitUntil("a round begins", () -> purgeSteps.getMatchCount() > 0);
        NetworkRule lateReplies =
                cluster.simulation.getNetwork().hold(packet -> packet.isReply() && packet.requestType() == FETCH_TYPE);
        RepairOnlyCluster.writeRecord(key, value, first);
        cluster.waitUntil("both peers have fetched", () -> lateReplies.getMatchCount() == 2);
        purgeSteps.release();
        cluster.waitUntil(
                "both have purged",
                () -> Stream.of(second, third)
                        .allMatch(replica -> replica.service.getPurgeFence().getPurgedRound(0) > 0));
        lateReplies.release();

        cluster.waitUntil("the record is repaired", () -> third.getRecords().containsKey(key));
    }

    @Test
    void aRepairReplyThatArrivesAfterThePurgeIsIgnored() {
        // The reply must arrive within the request timeout, so the tombstone is purgeable from the start.
        cluster.simulation.runFor(Duration.ofSeconds(10));
        NetworkRule lateReplies =
                cluster.simulation.getNetwork().hold(packet -> packet.isReply() && packet.requestType() == FETCH_TYPE);
        Key key = createKey(1000);
        RepairOnlyCluster.writeRecord(key, new VersionedValue(new Version(1, 1), new byte[1], 0), first, second);
        cluster.waitUntil("the value is in flight", () -> lateReplies.getMatchCount() > 0);
        RepairOnlyCluster.writeRecord(key, VersionedValue.createTombstone(new Version(2, 2)), first, second);
        cluster.waitUntil("the tombstone is purged", () -> third.getCount("purged_tombstones") > 0);
        long recordCount = third.getCount("streaming_received_records");

        lateReplies.release();
        cluster.simulation.runFor(Duration.ofMillis(100));

        assertThat(third.getCount("streaming_received_records")).isGreaterThan(recordCount);
        assertThat(third.getRecords()).doesNotContainKey(key);
    }

    @Test
    void aReportThatReachesOneReplicaDuringARoundStopsTheErasureOnAll() {
        NetworkRule lostRepairs =
                cluster.simulation.getNetwork().drop(packet -> packet.requestType() != PURGE_STEP_TYPE);
        Key key = createKey(1000);
        RepairOnlyCluster.writeRecord(
                key,
                VersionedValue.createTombstone(new Version(2, WriteKind.PLAIN.createWriteId(0))),
                first,
                second,
                third);
        cluster.waitUntil(
                "the replicated round is raised",
                () -> third.service.getPurgeFence().getReplicatedRound(key.getToken()) > 0);

        RepairOnlyCluster.writeRecord(
                key, new VersionedValue(new Version(1, WriteKind.REPORT.createWriteId(0)), new byte[1], 0), third);
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(List.of(first, second, third))
                .allMatch(replica -> replica.getRecords().containsKey(key));
        lostRepairs.remove();
        cluster.waitUntil(
                "every tombstone is permanent",
                () -> Stream.of(first, second, third)
                        .allMatch(replica ->
                                replica.getRecords().get(key).version().hasReportHistory()));
    }

    /** Release 0.2.0 prepares the erasure of a tombstone with an inherited report history, which a newer replica refuses to do. */
    @Test
    void permanentTombstonesPendingErasureSinceAnUpgradeBlockNoRound() {
        cluster.simulation.getNetwork().drop(packet -> packet.requestType() != PURGE_STEP_TYPE);
        Version withHistory = new Version(2, WriteKind.MERGED_WITH_REPORT.createWriteId(0));
        List<Replica> replicas = List.of(first, second, third);
        for (int index = 0; index < replicas.size(); index++) {
            Key key = createKey(1000 + index);
            RepairOnlyCluster.writeRecord(
                    key, VersionedValue.createTombstone(withHistory.withPendingErasure()), replicas.get(index));
            RepairOnlyCluster.writeRecord(
                    key, VersionedValue.createTombstone(withHistory), replicas.get((index + 1) % replicas.size()));
        }
        Key deletedKey = createKey(2000);
        RepairOnlyCluster.writeRecord(
                deletedKey, VersionedValue.createTombstone(new Version(2, 1)), first, second, third);

        cluster.simulation.runFor(Duration.ofMinutes(2));

        assertThat(replicas).noneMatch(replica -> replica.getRecords().containsKey(deletedKey));
    }

    @Test
    void aDelayedRoundOfACopyWithUnknownBoundsStoresNoPurgedTombstone() {
        List<Replica> replicas = List.of(first, second, third);
        replicas.forEach(replica ->
                replica.service.getPullContext().copy().getBounds().update(RangeSet.ALL, _ -> PurgeBounds.UNKNOWN));
        cluster.simulation.getNetwork().drop(packet -> packet.requestType() != PURGE_STEP_TYPE);
        NetworkRule otherSweepers = cluster.simulation
                .getNetwork()
                .drop(packet -> !packet.isReply() && !packet.source().equals(first.host));
        NetworkRule delayedSteps = cluster.simulation
                .getNetwork()
                .hold(packet -> !packet.isReply() && packet.source().equals(first.host));
        Key key = createKey(1000);
        RepairOnlyCluster.writeRecord(
                key,
                VersionedValue.createTombstone(new Version(2, WriteKind.PLAIN.createWriteId(0))),
                first,
                second,
                third);
        cluster.waitUntil("the first replica has read the tombstone", () -> delayedSteps.getMatchCount() > 0);
        otherSweepers.remove();
        cluster.waitUntil(
                "another replica has purged it",
                () -> replicas.stream()
                        .noneMatch(replica -> replica.getRecords().containsKey(key)));
        var report = new VersionedValue(new Version(1, WriteKind.REPORT.createWriteId(0)), new byte[1], 0);
        RepairOnlyCluster.writeRecord(key, report, first, second, third);

        delayedSteps.release();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(replicas)
                .extracting(replica -> replica.getRecords().get(key))
                .containsOnly(report);
    }

    @Test
    void aCopyFromBeforeThePurgeCannotSupplyDeletedKeys() {
        deleteKeys();
        waitForPurge();
        spare.setState(TokenRange.ALL, createState(Role.OWNER, false));
        cluster.writeValues(IntStream.of(1000), spare);

        first.mergeSnapshot(spare);

        assertThat(first.getRecords()).hasSize(LIVE_KEY_COUNT + 1).containsKey(createKey(1000));
    }

    @Test
    void aCopyFromBeforeThePurgeLosesItsDeletedKeysInATransfer() {
        deleteKeys();
        waitForPurge();

        spare.mergeSnapshot(first);
        spare.restart();

        assertThat(spare.getRecords()).isEqualTo(first.getRecords());
        assertThat(spare.service.getPurgeFence().getPurgedRound(0))
                .isPositive()
                .isEqualTo(first.service.getPurgeFence().getPurgedRound(0));
    }

    @Test
    void aPreparedCopyHasThePurgedRoundBeforeAnyChunk() {
        deleteKeys();
        waitForPurge();

        spare.service
                .getRangeTransfer()
                .prepareCopy(
                        first.id, RangeSet.ALL, failure -> assertThat(failure).isNull());
        cluster.simulation.runFor(Duration.ofMillis(100));

        assertThat(spare.getRecords()).isEmpty();
        assertThat(spare.service.getPurgeFence().getPurgedRound(0)).isPositive();
    }

    @Test
    void anUnfinishedCopyNeitherErasesNorRefusesTheOnlyRemainingBackup() {
        deleteKeys();
        waitForPurge();
        Replica unfinished = cluster.addReplica();
        unfinished.service.getRangeTransfer().prepareCopy(first.id, RangeSet.ALL, _ -> {});
        cluster.simulation.runFor(Duration.ofMillis(100));

        unfinished.setState(TokenRange.ALL, createState(Role.OWNER, false));
        spare.mergeSnapshot(unfinished);
        unfinished.setState(TokenRange.ALL, ReplicaState.NONE);
        spare.setState(TokenRange.ALL, createState(Role.OWNER, false));
        unfinished.mergeSnapshot(spare);

        assertThat(unfinished.getRecords()).hasSize(300);
    }

    private void deleteKeys() {
        cluster.writeTombstones(IntStream.range(LIVE_KEY_COUNT, 300), first, second);
    }

    private void waitForPurge() {
        cluster.waitUntil(
                "only live keys remain",
                () -> Stream.of(first, second, third)
                        .allMatch(replica -> replica.getRecords().size() == LIVE_KEY_COUNT));
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(third.getRecords()).hasSize(LIVE_KEY_COUNT).isEqualTo(first.getRecords());
    }
}
