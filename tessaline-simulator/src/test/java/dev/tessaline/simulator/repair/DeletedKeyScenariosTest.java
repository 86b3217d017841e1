package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.core.liveness.MembershipSettings;
import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which a deleted key has come back in other systems, each run on whole nodes. */
class DeletedKeyScenariosTest {
    private static final int QUERY_TYPE = RequestBatch.QUERY_TYPE;
    private static final int STORE_TYPE = RequestBatch.STORE_TYPE;
    private static final int DESCRIBE_TYPE = 112;
    private static final int READ_CHUNK_TYPE = 113;
    private static final int PURGE_STEP_TYPE = 118;
    private static final int LAST_PURGE_STEP = 3;
    private static final List<String> KEYS =
            IntStream.range(0, 12).mapToObj(index -> "key" + index).toList();

    private static final Key VEHICLE = Key.of("vehicle");

    private SimulatedCluster cluster = SimulatedCluster.create(1, 3);

    @Test
    void aStoreThatArrivesAfterThePurgeIsRefused() {
        NetworkRule lateStores = writeKeysAndHoldStoresTo("c1");
        deleteAndPurgeKeys();
        cluster.getNode("c1").restart();
        cluster.awaitSettled();

        lateStores.release();

        verifyKeysStayAbsent();
    }

    @Test
    void aPendingNodeRefusesALateStoreBeforeItsFirstChunk() {
        NetworkRule lostChunks = cluster.getNetwork().drop(packet -> packet.requestType() == READ_CHUNK_TYPE);
        SimulatedNode joiner = cluster.join("a2");
        waitUntilPending(joiner);
        NetworkRule lateStores = writeKeysAndHoldStoresTo("a2");
        joiner.crash();
        deleteAndPurgeKeys();
        joiner.start();
        waitUntilPending(joiner);

        lateStores.release();
        lostChunks.remove();

        verifyKeysStayAbsent();
    }

    @Test
    void anOwnerThatCatchesUpKeepsNewStoresButNoLateOne() {
        SimulatedNode node = cluster.getNode("c1");
        NetworkRule lateStores = writeKeysAndHoldStoresTo("c1");
        deleteAndPurgeKeys();
        NetworkRule lostPulls = cluster.getNetwork()
                .drop(packet -> packet.requestType() > DESCRIBE_TYPE && packet.requestType() < PURGE_STEP_TYPE);
        node.restart();
        cluster.runFor(Duration.ofSeconds(2));

        lateStores.release();
        assertThat(cluster.set("b1", "vehicle").isSuccessful()).isTrue();
        cluster.runFor(Duration.ofMillis(100));

        assertThat(node.getState(VEHICLE.getToken()).voting()).isFalse();
        assertThat(node.getStoredValue(VEHICLE)).isNotNull();
        assertThat(KEYS).allMatch(key -> node.getStoredValue(Key.of(key)) == null);
        lostPulls.remove();
        cluster.verifyFinalState();
    }

    @Test
    void aReplicaThatMissedTheDeleteReturnsAfterALongOutage() {
        writeKeys();
        cluster.getNode("c1").crash();
        deleteKeys();
        cluster.runFor(Duration.ofMinutes(15));

        cluster.getNode("c1").start();

        verifyKeysStayAbsent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiskFromBeforeTheDeleteReturnsAfterThePurge(boolean recognizableCopy) {
        writeKeys();
        DiskImage snapshot = cluster.getNode("c1").getDisk().getImage().copy();
        deleteAndPurgeKeys();

        cluster.getNode("c1")
                .restartWithDisk(
                        recognizableCopy ? disk -> disk.restoreCopy(snapshot) : disk -> disk.rollBack(snapshot));

        verifyKeysStayAbsent();
    }

    @Test
    void aRangeReturnsToAFormerOwnerThatStillHasItsOldFiles() {
        writeKeys();
        DiskImage snapshot = cluster.getNode("a1").getDisk().getImage().copy();
        cluster.join("a2");
        cluster.awaitSettled();
        deleteAndPurgeKeys();

        cluster.getNode("a1").restartWithDisk(disk -> disk.rollBack(snapshot));
        cluster.leave("a2");

        verifyKeysStayAbsent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, LAST_PURGE_STEP})
    void everyNodeCrashesInAStepOfThePurge(int step) {
        NetworkRule lateStores = writeKeysAndHoldStoresTo("c1");
        NetworkRule lateSteps = holdPurgeStepsTo("c1", step);
        deleteKeys();
        cluster.runUntil("the step is sent", () -> lateSteps.getMatchCount() > 0);
        cluster.runFor(Duration.ofMillis(100));
        lateSteps.remove();

        cluster.getNodes().getAllNodes().forEach(SimulatedNode::restart);
        cluster.awaitSettled();
        lateSteps.release();
        cluster.runFor(Duration.ofMillis(100));
        lateStores.release();

        verifyKeysStayAbsent();
    }

    @Test
    void aWriteFromASlowClockBeatsTheTombstoneThatOneReplicaStillHolds() {
        writeKeys();
        deleteKeysAndEraseThemOnTwoReplicas();
        cluster.partition("c1");
        cluster.getNode("a1").getHost().setClockSkew(Duration.ofHours(-1));

        int valueId = cluster.set("a1", "key0").getValueId();

        cluster.getNetwork().heal();
        cluster.getLiveness().awaitTombstonesPurged();
        assertThat(cluster.get("c1", "key0").getValueId()).isEqualTo(valueId);
        cluster.verifyFinalState();
    }

    @Test
    void aReadThatSpansThePurgeDoesNotWriteTheOldValueBack() {
        RepairSettings defaults = ClusterSettings.DEFAULT.protocol().repair();
        RepairSettings.Purging immediate =
                new RepairSettings.Purging(Duration.ofMillis(200), Duration.ZERO, Duration.ZERO, 100);
        cluster = SimulatedCluster.create(
                1,
                3,
                ClusterSettings.DEFAULT.withProtocol(new ProtocolSettings(
                        MembershipSettings.DEFAULT,
                        OwnershipSettings.DEFAULT,
                        ReplicationSettings.DEFAULT.withRequestTimeout(Duration.ofSeconds(10)),
                        new RepairSettings(defaults.streaming(), defaults.polling(), immediate))));
        writeKeys();
        NetworkRule lateQueries = cluster.getNetwork()
                .hold(packet ->
                        packet.type() == QUERY_TYPE && packet.source().getName().equals("c1"));
        Call read = cluster.getClient().startGet(cluster.getNode("c1"), Key.of("key0"));
        deleteAndPurgeKeys();
        assertThat(read.isDone()).isFalse();

        lateQueries.release();

        verifyKeysStayAbsent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFirstReportSurvivesTheTombstoneThatOneReplicaStillHolds(boolean crash) {
        writeKeys();
        deleteKeysAndEraseThemOnTwoReplicas();
        cluster.partition("c1");

        sendReport(1000, 0);
        assertThat(readEventTime("b1")).isEqualTo(1000);

        if (crash) {
            cluster.getNode("c1").restart();
        }
        cluster.getNetwork().heal();
        cluster.awaitSettled();
        assertThat(readEventTime("c1")).isEqualTo(1000);
        cluster.getLiveness().awaitTombstonesPurged();
        cluster.getLiveness().awaitReplicasConverged();
        assertThat(readEventTime("c1")).isEqualTo(1000);
    }

    @Test
    void lateAndRepeatedReportsNeverUndoADelete() {
        sendReport(2000, 0);
        for (int count = 0; count < 2; count++) {
            awaitSuccess(cluster.getClient().getReportClient().startDelete(cluster.getNode("b1"), VEHICLE));
        }
        waitForPurgesAndCrashOneReplica();

        for (long eventTimeMillis : new long[] {1000, 2000, 3000}) {
            sendReport(eventTimeMillis, 0);
            assertThat(readEventTime("b1")).isEqualTo(HistoryChecker.ABSENT);
        }
        long nowMillis = cluster.getNode("a1").getHost().getWallTimeMicros() / 1000;
        sendReport(nowMillis, 0);
        assertThat(readEventTime("b1")).isEqualTo((int) nowMillis);
    }

    @Test
    void aDeleteThatWasConcurrentWithTheFirstReportIsNeverPurged() {
        NetworkRule lateStores = cluster.getNetwork()
                .hold(packet ->
                        packet.type() == STORE_TYPE && packet.source().getName().equals("c1"));
        Call delete = cluster.getClient().getReportClient().startDelete(cluster.getNode("c1"), VEHICLE);
        cluster.runUntil("the DEL has queried", () -> lateStores.getMatchCount() > 0);
        NetworkRule lostRequests = cluster.getNetwork()
                .drop(packet -> (packet.type() == QUERY_TYPE || packet.type() == STORE_TYPE)
                        && packet.destination().getName().equals("c1"));
        sendReport(2000, 0);
        assertThat(readEventTime("b1")).isEqualTo(2000);
        lostRequests.remove();
        lateStores.release();
        awaitSuccess(delete);
        waitForPurgesAndCrashOneReplica();

        sendReport(2000, 0);

        assertThat(readEventTime("b1")).isEqualTo(HistoryChecker.ABSENT);
    }

    @Test
    void aReportThatIsRepeatedLongAfterItsExpiryStaysExpired() {
        sendReport(2000, 10_000);
        waitForPurgesAndCrashOneReplica();
        assertThat(cluster.getNode("a1").getStoredValue(VEHICLE).isTombstone()).isTrue();

        sendReport(2000, 10_000);

        assertThat(readEventTime("b1")).isEqualTo(HistoryChecker.ABSENT);
    }

    private void waitForPurgesAndCrashOneReplica() {
        deleteKeys();
        cluster.runFor(Duration.ofMinutes(5));
        cluster.getLiveness().awaitTombstonesPurged();
        cluster.getNode("c1").crash();
    }

    private void sendReport(long eventTimeMillis, long timeToLiveMillis) {
        awaitSuccess(cluster.getClient()
                .getReportClient()
                .startReport(cluster.getNode("a1"), VEHICLE, eventTimeMillis, timeToLiveMillis));
    }

    private int readEventTime(String coordinatorName) {
        return awaitSuccess(cluster.getClient().getReportClient().startGet(cluster.getNode(coordinatorName), VEHICLE))
                .getValueId();
    }

    private Call awaitSuccess(Call call) {
        assertThat(cluster.awaitReply(call).isSuccessful()).isTrue();
        return call;
    }

    private void deleteKeysAndEraseThemOnTwoReplicas() {
        NetworkRule lostErasures = cluster.getNetwork()
                .drop(packet -> isPurgeStepTo(packet, "c1", LAST_PURGE_STEP) && carriesTombstones(packet));
        awaitSuccess(cluster.getClient().getReportClient().startDelete(cluster.getNode("b1"), VEHICLE));
        deleteKeys();
        cluster.runUntil("two replicas have purged", () -> isEmpty("a1") && isEmpty("b1"));
        assertThat(cluster.getNode("c1").getDisk().getImage().getRecords()).hasSize(KEYS.size() + 1);
        lostErasures.remove();
    }

    private static boolean carriesTombstones(Packet packet) {
        WireReader reader = new WireReader(packet.payload());
        reader.skip(Long.BYTES);
        return !PurgeProtocol.RUN_STEP
                .requestDecoder()
                .apply(reader)
                .tombstones()
                .getRecords()
                .isEmpty();
    }

    private void writeKeys() {
        KEYS.forEach(key -> assertThat(cluster.set("b1", key).isSuccessful()).isTrue());
        cluster.runFor(Duration.ofMillis(100));
    }

    private NetworkRule writeKeysAndHoldStoresTo(String name) {
        NetworkRule rule = cluster.getNetwork()
                .hold(packet -> packet.type() == STORE_TYPE
                        && packet.destination().getName().equals(name));
        writeKeys();
        rule.remove();
        assertThat(rule.getMatchCount()).isPositive();
        return rule;
    }

    private NetworkRule holdPurgeStepsTo(String name, int step) {
        return cluster.getNetwork().hold(packet -> isPurgeStepTo(packet, name, step));
    }

    /** The step is the first byte after the call id. */
    private static boolean isPurgeStepTo(Packet packet, String name, int step) {
        return packet.type() == PURGE_STEP_TYPE
                && packet.payload()[Long.BYTES] == step
                && packet.destination().getName().equals(name);
    }

    private void waitUntilPending(SimulatedNode node) {
        cluster.runUntil(
                node + " is pending",
                () -> KEYS.stream()
                        .anyMatch(key -> node.getState(Key.of(key).getToken()).role() == Role.PENDING));
        cluster.runFor(Duration.ofMillis(200));
    }

    private void deleteKeys() {
        KEYS.forEach(key -> assertThat(cluster.delete("b1", key).isSuccessful()).isTrue());
    }

    private void deleteAndPurgeKeys() {
        deleteKeys();
        cluster.getLiveness().awaitTombstonesPurged();
    }

    private boolean isEmpty(String name) {
        return cluster.getNode(name).getDisk().getImage().getRecords().isEmpty();
    }

    private void verifyKeysStayAbsent() {
        cluster.runFor(Duration.ofSeconds(5));
        cluster.awaitSettled();
        cluster.getLiveness().awaitTombstonesPurged();
        assertThat(cluster.getNodes().getRunningMembers()).allMatch(node -> isEmpty(node.getName()));
        cluster.verifyFinalState();
    }
}
