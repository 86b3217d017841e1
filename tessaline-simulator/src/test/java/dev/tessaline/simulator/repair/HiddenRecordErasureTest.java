package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.createState;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.setVotingOwners;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The hidden records of release 0.6.0 are ordinary records at feature level 4, and disappear at level 5. */
class HiddenRecordErasureTest {
    private static final int KEY_COUNT = 5000;
    private static final int HIDDEN_KEY_COUNT = 300;
    private static final String HIDDEN_KEY_PREFIX = "\0tessaline-reservation{";

    private final RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairOnlyCluster.SETTINGS);

    @Test
    void hiddenRecordsAreRepairedAtLevelFourAndErasedAtLevelFive() {
        List<Replica> replicas = createOwners(FeatureLevel.LEVEL_4);
        writeHiddenRecords(replicas.getFirst());

        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThat(replicas).allMatch(replica -> countHiddenRecords(replica) == HIDDEN_KEY_COUNT);

        cluster.setFeatureLevel(FeatureLevel.LEVEL_5);
        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThat(replicas)
                .allMatch(replica ->
                        countHiddenRecords(replica) == 0 && replica.getRecords().size() == KEY_COUNT);
    }

    @Test
    void theScanResumesAfterARestartAndEndsForGood() {
        Replica replica = createLevelFourReplica();
        cluster.setFeatureLevel(FeatureLevel.LEVEL_5);
        cluster.waitUntil("most records are erased", () -> countHiddenRecords(replica) < HIDDEN_KEY_COUNT / 10);

        assertThat(countReadsAfterRestart(replica)).isStrictlyBetween(1L, KEY_COUNT / 2L);
        assertThat(countHiddenRecords(replica)).isZero();
        assertThat(countReadsAfterRestart(replica))
                .as("the test for an empty store")
                .isOne();
    }

    @Test
    void theScanContinuesAfterDiskErrors() {
        Replica replica = createLevelFourReplica();
        replica.host.getDisk().setErrorProbability(0.3);

        cluster.setFeatureLevel(FeatureLevel.LEVEL_5);
        cluster.waitUntil("no hidden record remains", () -> countHiddenRecords(replica) == 0);

        assertThat(replica.getRecords()).hasSize(KEY_COUNT);
    }

    @Test
    void aNodeThatStartsEmptyAtLevelFiveNeverScans() {
        Replica replica = cluster.addReplica();
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.writeValues(IntStream.range(0, KEY_COUNT), replica);

        cluster.simulation.runFor(Duration.ofMinutes(1));

        assertThat(replica.host.getDisk().getReadRecordCount()).isZero();
        assertThat(countReadsAfterRestart(replica))
                .as("the test for an empty store")
                .isOne();
    }

    @Test
    void aTransferAtLevelFiveStoresNoHiddenRecord() {
        Replica source = cluster.addReplica();
        Replica receiver = cluster.addReplica();
        cluster.simulation.runFor(Duration.ofMillis(100));
        source.setState(TokenRange.ALL, createState(Role.OWNER, false));
        cluster.writeValues(IntStream.range(0, 100), source);
        writeHiddenRecords(source);

        receiver.mergeSnapshot(source);

        assertThat(countHiddenRecords(source)).isEqualTo(HIDDEN_KEY_COUNT);
        assertThat(receiver.getRecords()).hasSize(100);
    }

    @Test
    void aTransferAtLevelFourPassesTheReservationFenceOn() {
        Replica source = createLevelFourReplica();
        Replica receiver = cluster.addReplica();
        source.setState(TokenRange.ALL, createState(Role.OWNER, false));
        source.service.getReservationFence().inheritFence(1234, _ -> {});
        cluster.simulation.runFor(Duration.ofMillis(100));

        receiver.mergeSnapshot(source);
        receiver.restart();

        assertThat(receiver.service.getReservationFence().getMicros()).isEqualTo(1234);
        assertThat(countHiddenRecords(receiver)).isEqualTo(HIDDEN_KEY_COUNT);
    }

    @Test
    void aReplicaThatStillHasHiddenRecordsNeitherSpreadsThemNorKeepsRepairBusy() {
        List<Replica> replicas = createOwners(FeatureLevel.LEVEL_5);
        Replica source = replicas.getFirst();
        Replica receiver = replicas.getLast();
        NetworkRule purgeSteps =
                cluster.simulation.getNetwork().drop(packet -> packet.type() == PurgeProtocol.RUN_STEP.type());
        source.host.getDisk().setChangeLogCapacity(10);
        writeHiddenRecords(source);
        RepairOnlyCluster.writeRecord(
                createHiddenKey(HIDDEN_KEY_COUNT), VersionedValue.createTombstone(cluster.createVersion()), source);

        cluster.simulation.runFor(Duration.ofMinutes(1));
        long comparedKeyCount = receiver.getCount("repair_compared_keys");
        cluster.simulation.runFor(Duration.ofMinutes(1));

        assertThat(receiver.getCount("repair_compared_keys")).isPositive().isEqualTo(comparedKeyCount);
        assertThat(countHiddenRecords(receiver)).isZero();
        assertThat(purgeSteps.getMatchCount()).isZero();
    }

    private List<Replica> createOwners(FeatureLevel level) {
        cluster.setFeatureLevel(level);
        Replica[] owners = {cluster.addReplica(), cluster.addReplica(), cluster.addReplica()};
        setVotingOwners(TokenRange.ALL, owners);
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.writeValues(IntStream.range(0, KEY_COUNT), owners);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        return List.of(owners);
    }

    private Replica createLevelFourReplica() {
        cluster.setFeatureLevel(FeatureLevel.LEVEL_4);
        Replica replica = cluster.addReplica();
        cluster.writeValues(IntStream.range(0, KEY_COUNT), replica);
        writeHiddenRecords(replica);
        return replica;
    }

    private long countReadsAfterRestart(Replica replica) {
        long readCount = replica.host.getDisk().getReadRecordCount();
        replica.restart();
        cluster.simulation.runFor(Duration.ofMinutes(1));
        return replica.host.getDisk().getReadRecordCount() - readCount;
    }

    /** Writes values and permanent tombstones, which no purge round would erase. */
    private static void writeHiddenRecords(Replica replica) {
        var version = new Version(1, WriteKind.AFTER_REPORT.createWriteId(0));
        for (int index = 0; index < HIDDEN_KEY_COUNT; index++) {
            RepairOnlyCluster.writeRecord(
                    createHiddenKey(index),
                    new VersionedValue(version, index % 2 == 0 ? new byte[8] : null, VersionedValue.NO_EXPIRY),
                    replica);
        }
    }

    private static Key createHiddenKey(int index) {
        return Key.of(HIDDEN_KEY_PREFIX + "%020d".formatted(index));
    }

    private static long countHiddenRecords(Replica replica) {
        return replica.getRecords().keySet().stream()
                .filter(key -> key.getBytes()[0] == 0)
                .count();
    }
}
