package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.createState;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.setVotingOwners;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.copy.ChangeLogServer;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor must make a merge cheap, and must never make it weaker than a full one. */
class CatchUpTest {
    private static final int KEY_COUNT = 5000;

    private final RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairOnlyCluster.SETTINGS);
    private final Replica source = cluster.addReplica();
    private final Replica witness = cluster.addReplica();
    private final Replica receiver = cluster.addReplica();

    @BeforeEach
    void fillReplicas() {
        setVotingOwners(TokenRange.ALL, source, witness, receiver);
        cluster.writeValues(IntStream.range(0, KEY_COUNT), source, witness, receiver);
        cluster.simulation.runFor(Duration.ofSeconds(30));
    }

    @Test
    void replicasConvergeOnKeysThatNobodyReads() {
        cluster.writeValues(IntStream.range(0, 10), source);
        cluster.writeValues(IntStream.range(10, 1000), witness);

        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords()).isEqualTo(witness.getRecords());
        assertThat(receiver.host.getMetrics().getGauge("repair_lag_seconds")).isLessThan(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fingerprints", "headers", "hashes"})
    void replicasConvergeOnRestoredReportsWithEqualHeaders(String method) {
        var version = new Version(cluster.createVersion().timestampMicros() | 1, WriteKind.REPORT.createWriteId(0));
        Key key = RepairOnlyCluster.createKey(0);
        var winner = new VersionedValue(version, new byte[] {2}, VersionedValue.NO_EXPIRY);
        if (method.equals("hashes")) {
            List.of(source, witness).forEach(replica -> replica.host.getDisk().setChangeLogCapacity(10));
        }
        RepairOnlyCluster.writeRecord(
                key, new VersionedValue(version, new byte[] {1}, VersionedValue.NO_EXPIRY), receiver);
        RepairOnlyCluster.writeRecord(key, winner, source, witness);
        cluster.writeValues(IntStream.range(1, 100), source, witness, receiver);
        if (!method.equals("fingerprints")) {
            // A new process has no fingerprints of earlier writes.
            List.of(source, witness).forEach(Replica::restart);
            setVotingOwners(TokenRange.ALL, source, witness, receiver);
        }

        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(receiver.getCount("repair_refused_cursors") > 0).isEqualTo(method.equals("hashes"));
        assertThat(List.of(source, witness, receiver))
                .extracting(replica -> replica.getRecords().get(key))
                .containsOnly(winner);
    }

    @Test
    void aRestoredReportThatReachedEveryReplicaIsNotFetched() {
        var version = new Version(cluster.createVersion().timestampMicros() | 1, WriteKind.REPORT.createWriteId(0));
        var record = new VersionedValue(version, new byte[1], VersionedValue.NO_EXPIRY);
        long readCount = countReads();

        RepairOnlyCluster.writeRecord(RepairOnlyCluster.createKey(0), record, source, witness, receiver);
        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(countReads()).isEqualTo(readCount);
    }

    @Test
    void writesThatReachedEveryReplicaCostNoStorageRead() {
        long readCount = countReads();
        for (int step = 0; step < 100; step++) {
            cluster.writeValues(IntStream.range(10 * step, 10 * step + 10), source, witness, receiver);
            cluster.simulation.runFor(Duration.ofMillis(70));
        }

        assertThat(countReads()).isEqualTo(readCount);
        assertThat(receiver.getCount("streaming_received_records")).isZero();
    }

    @Test
    void aReplicaThatMissesSomeWritesCostsReadsInProportionToThose() {
        long readCount = countReads();

        missOneWriteInForty(100);

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
        assertThat(receiver.getCount("streaming_received_records")).isEqualTo(100);
        assertThat(countReads() - readCount).isLessThan(5 * 100);
    }

    @Test
    void aMissedWriteThatIsListedButHasLeftTheLogIsFoundByHashes() {
        List.of(source, witness).forEach(replica -> replica.host.getDisk().setChangeLogCapacity(10));

        missOneWriteInForty(1);

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
        assertThat(receiver.getCount("repair_refused_cursors")).isPositive();
    }

    @Test
    void aCursorDoesNotPassAnUnmergedPageAlthoughLaterOnesAreMerged() {
        NetworkRule lostFetches =
                cluster.simulation.getNetwork().drop(packet -> packet.type() == CopyProtocol.FETCH.type());
        cluster.writeValues(IntStream.of(0), source);
        cluster.writeValues(IntStream.range(1, 1000), source, witness, receiver);
        cluster.simulation.runFor(Duration.ofSeconds(3));

        lostFetches.remove();
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
    }

    @Test
    void theLagGrowsWhileAPeerIsUnreachable() {
        source.host.crash();

        cluster.simulation.runFor(Duration.ofMinutes(1));

        assertThat(receiver.host.getMetrics().getGauge("repair_lag_seconds")).isBetween(60.0, 62.0);
    }

    @Test
    void aRestartReadsAndTransfersInProportionToTheMissedWrites() {
        stopVotingAndCrash(receiver);
        cluster.writeValues(IntStream.range(0, 25).map(index -> index * 200), source, witness);
        stopVotingAndCrash(witness);
        stopVotingAndCrash(source);
        source.restart();
        receiver.restart();
        long readCount = countReads();

        receiver.mergeSnapshot(source);

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
        assertThat(receiver.getCount("streaming_received_records")).isEqualTo(25);
        assertThat(countReads() - readCount).isLessThan(5 * 25);
    }

    @Test
    void anOutageLongerThanTheChangeLogFallsBackToHashes() {
        stopVotingAndCrash(receiver);
        source.host.getDisk().setChangeLogCapacity(10);
        cluster.writeValues(IntStream.range(0, 25), source);
        receiver.restart();

        receiver.mergeSnapshot(source);

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
        assertThat(receiver.getCount("repair_refused_cursors")).isOne();
        assertThat(receiver.getCount("streaming_received_records")).isEqualTo(25);
    }

    @Test
    void aSourceThatReusesLogPositionsAfterARollbackIsComparedInFull() {
        DiskImage snapshot = source.host.getDisk().getImage().copy();
        cluster.writeValues(IntStream.range(0, 100), source);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        List.of(source, witness, receiver).forEach(CatchUpTest::stopVotingAndCrash);
        source.host.getDisk().rollBack(snapshot);
        source.restart();
        cluster.writeValues(IntStream.range(0, 500), source);
        receiver.restart();

        receiver.mergeSnapshot(source);

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
    }

    @Test
    void aTakeoverFollowsItsSecondWitnessFromTheCursorOfTheFirst() {
        Replica claimant = cluster.addReplica();

        cluster.simulation.getNetwork().drop(packet -> !packet.involvesHost(claimant.host));
        cluster.writeValues(IntStream.range(0, 25), witness);

        claimant.mergeSnapshot(source);
        claimant.mergeSnapshot(witness);

        assertThat(claimant.getRecords()).isEqualTo(witness.getRecords());
        assertThat(claimant.getCount("repair_compared_keys")).isZero();
    }

    @ParameterizedTest(name = "source restarts: {0}")
    @ValueSource(booleans = {false, true})
    void aCursorFromBeforeTheSourceLoadedItsCopyIsRefused(boolean sourceRestarts) {
        stopVotingAndCrash(receiver);
        source.setState(TokenRange.ALL, ReplicaState.NONE);
        source.service.getRangeTransfer().discardCopy(RangeSet.ALL, _ -> {});
        cluster.writeValues(IntStream.range(0, 25), witness);
        source.mergeSnapshot(witness);
        source.setState(TokenRange.ALL, createState(Role.OWNER, false));
        if (sourceRestarts) {
            source.restart();
        }

        receiver.restart();
        receiver.mergeSnapshot(source);

        assertThat(receiver.getRecords()).isEqualTo(witness.getRecords());
        assertThat(receiver.getCount("repair_refused_cursors")).isOne();
    }

    @Test
    void aRestartFetchesEachMissedRecordFromOneOfItsTwoWitnesses() {
        stopVotingAndCrash(receiver);
        cluster.writeValues(IntStream.range(0, 1000), source, witness);
        receiver.restart();

        List.of(receiver.startTransfer(source, RangeSet.ALL), receiver.startTransfer(witness, RangeSet.ALL))
                .forEach(RepairOnlyCluster.TransferResult::waitForMergedRanges);

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
        assertThat(receiver.getCount("streaming_received_records")).isEqualTo(1000);
    }

    @Test
    void cursorsDoNotOutliveADiscardedCopy() {
        receiver.setState(TokenRange.ALL, ReplicaState.NONE);
        receiver.service.getRangeTransfer().discardCopy(RangeSet.ALL, _ -> {});
        cluster.waitUntil("the copy is erased", () -> receiver.getRecords().isEmpty());
        stopVotingAndCrash(receiver);
        receiver.restart();

        receiver.mergeSnapshot(source);

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
    }

    @Test
    void fingerprintsDoNotOutliveADiscardedCopyButThoseOfLaterWritesStay() {
        long[] fingerprints = new long[2];
        for (int index = 0; index < fingerprints.length; index++) {
            receiver.setState(TokenRange.ALL, ReplicaState.NONE);
            receiver.service.getRangeTransfer().discardCopy(RangeSet.ALL, _ -> {});
            cluster.simulation.runFor(Duration.ofSeconds(1));
            cluster.writeValues(IntStream.of(index), receiver);
            var entry = receiver.getRecords().firstEntry();
            fingerprints[index] =
                    new KeyedValue(entry.getKey(), entry.getValue()).getHeader().computeFingerprint();
        }

        ChangeLogServer feed = receiver.service.getPullContext().copy().getFeed();

        assertThat(feed.getLocalWrites(RangeSet.ALL).findMissing(fingerprints)).containsExactly(fingerprints[0]);
    }

    @Test
    void cursorsDoNotOutliveCorruption() {
        stopVotingAndCrash(receiver);
        receiver.host.getDisk().corrupt();
        receiver.restart();

        receiver.mergeSnapshot(source);

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
    }

    private void missOneWriteInForty(int missedCount) {
        for (int step = 0; step < missedCount; step++) {
            cluster.writeValues(IntStream.of(40 * step), source, witness);
            cluster.writeValues(IntStream.range(40 * step + 1, 40 * step + 40), source, witness, receiver);
            cluster.simulation.runFor(Duration.ofMillis(130));
        }
        cluster.simulation.runFor(Duration.ofSeconds(10));
    }

    private static void stopVotingAndCrash(Replica replica) {
        replica.setState(TokenRange.ALL, createState(Role.OWNER, false));
        replica.host.crash();
    }

    private long countReads() {
        return source.host.getDisk().getReadRecordCount()
                + receiver.host.getDisk().getReadRecordCount();
    }
}
