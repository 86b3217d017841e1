package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.RangeReader;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.repair.copy.KeyLookup;
import dev.tessaline.core.repair.protocol.FingerprintProtocol;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.replication.command.Delete;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node that reads a range for a backup, a1, is the only one with the accept of a write whose condition then fails. */
class RefusedWriteBackupTest extends JobFixture {
    private static final Condition IF_FIRST = Condition.ofEquality("first".getBytes(UTF_8));

    private final CompletableFuture<UpdateResult> loserResult = new CompletableFuture<>();
    private NetworkRule isolation;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBackupLacksTheValueOfARefusedSet(boolean atLatestLevel) {
        if (!atLatestLevel) {
            cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
            MixedReleases releases = MixedReleases.initializeCluster(cluster, 3, TokenScheme.GROUPED);
            cluster.getNodes().getAllNodes().forEach(node -> {
                releases.upgradeNode(node, FeatureLevel.LEVEL_5);
                cluster.awaitSettled();
            });
            cluster.runFor(Duration.ofSeconds(30));
        }
        RangeReader reader = openReader();
        runRace(createSet("loser", Condition.IF_ABSENT), createSet("winner", Condition.IF_ABSENT));

        Page<KeyedValue> page = readDuringRace(callback -> reader.scanRecords(null, callback));

        assertThat(decodeValues(page.items())).containsExactly("winner");
    }

    @Test
    void aBackupHasAKeyWhoseDeletionWasRefused() {
        setValue("first");
        RangeReader reader = openReader();
        runRace(new Delete(IF_FIRST, false), createSet("winner", IF_FIRST));

        Page<KeyedValue> page = readDuringRace(callback -> reader.scanRecords(null, callback));

        assertThat(decodeValues(page.items())).containsExactly("winner");
    }

    @Test
    void theHeadersOfAnIncrementalBackupHaveAKeyWhoseDeletionWasRefused() {
        setValue("first");
        RangeReader reader = openReader();
        runRace(new Delete(IF_FIRST, false), createSet("winner", IF_FIRST));

        Page<RecordHeader> page = readDuringRace(callback -> reader.scanHeaders(null, callback));

        assertThat(page.items()).extracting(RecordHeader::tombstone).containsExactly(false);
    }

    @Test
    void anIncrementalBackupLacksARefusedValueFromAfterItsHeaders() {
        setValue("first");
        RangeReader reader = openReader();
        Page<RecordHeader> page = cluster.runCommand("scan", callback -> reader.scanHeaders(null, callback));
        runRace(createSet("loser", IF_FIRST), createSet("winner", IF_FIRST));

        KeyLookup.Result result = readDuringRace(callback -> reader.readRecords(page.items(), callback));

        assertThat(decodeValues(result.records())).containsExactly("winner");
    }

    @Test
    void aBackupKeepsTheFloorOfADeletedKeyWhoseSetWasRefused() {
        sendReport(1000, "first");
        RangeReader reader = openReader();
        long deletionMillis = getTimeMillis();
        runRace(createSet("loser", IF_FIRST), Delete.UNCONDITIONAL);

        Page<KeyedValue> page = readDuringRace(callback -> reader.scanRecords(null, callback));

        assertThat(page.items()).singleElement().satisfies(record -> {
            assertThat(record.getHeader().isPermanentTombstone()).isTrue();
            assertThat(record.value().getWriteInfo().getFloorMillis())
                    .isBetween(deletionMillis - 1000, getTimeMillis());
        });
    }

    @Test
    void aBackupOfEqualReplicasQueriesNoKeyAlthoughOnePeerIsSilent() {
        List<Key> keys = IntStream.range(0, 300)
                .mapToObj(index -> Key.of((index % 2 == 0 ? "{depot}" : "vehicle:") + index))
                .sorted()
                .toList();
        keys.forEach(key ->
                this.<WriteResult>runRequest((service, call) -> service.set(key, new byte[1], Expiry.NONE, call)));
        cluster.runFor(Duration.ofSeconds(1));
        RangeReader reader = openReader();
        cluster.getNetwork()
                .drop(packet -> packet.type() == FingerprintProtocol.SCAN_FINGERPRINTS.type()
                        && packet.destination().equals(cluster.getNode("b1").getHost()));
        NetworkRule queries = cluster.getNetwork()
                .drop(packet -> packet.type() == RequestBatch.QUERY_TYPE && hasRequest(packet, RequestKind.QUERY));

        List<Key> backedUpKeys = new ArrayList<>();
        for (boolean complete = false; !complete; ) {
            Key afterKey = backedUpKeys.isEmpty() ? null : backedUpKeys.getLast();
            Page<KeyedValue> page = cluster.runCommand("scan", callback -> reader.scanRecords(afterKey, callback));
            page.items().forEach(record -> backedUpKeys.add(record.key()));
            complete = page.complete();
        }

        assertThat(backedUpKeys).isEqualTo(keys);
        assertThat(queries.getMatchCount()).isZero();
    }

    @Test
    void largeValuesThatOnlyAQuorumReadFindsEndAPageEarly() {
        List<Key> keys = IntStream.range(0, 5)
                .mapToObj(index -> Key.of("vehicle:" + index))
                .sorted()
                .toList();
        keys.forEach(key ->
                this.<WriteResult>runRequest((service, call) -> service.set(key, new byte[1], Expiry.NONE, call)));
        RangeReader reader = openReader();
        Page<RecordHeader> headers = cluster.runCommand("scan", callback -> reader.scanHeaders(null, callback));
        cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        for (Key key : keys) {
            Version version = Version.createFloor(getTimeMillis() * 1000);
            var loser = new VersionedValue(version, new byte[1], VersionedValue.NO_EXPIRY);
            var winner = new VersionedValue(
                    Version.createFloor(version.timestampMicros() + 1), new byte[4 << 20], VersionedValue.NO_EXPIRY);
            cluster.getNodes()
                    .getAllNodes()
                    .forEach(node -> node.getDisk()
                            .mergeRecord(new KeyedValue(key, node.getName().equals("a1") ? loser : winner)));
        }

        KeyLookup.Result result = cluster.runCommand("read", callback -> reader.readRecords(headers.items(), callback));

        assertThat(result.keyCount()).isOne();
        assertThat(result.records())
                .extracting(record -> record.value().getValueLength())
                .containsExactly(4 << 20);
    }

    private RangeReader openReader() {
        RangeReader reader = cluster.getNode("a1").getNode().getBackupService().openReader(TokenRange.ALL);
        return cluster.runCommand(
                "catch-up",
                callback -> reader.catchUp(
                        () -> {}, Completions.continueWith(callback::onFailure, () -> callback.onSuccess(reader))));
    }

    /** Cuts a1 off from the accept of {@code loser} on, and runs {@code winner} on b1. */
    private void runRace(KeyUpdate loser, KeyUpdate winner) {
        SimulatedNode node = cluster.getNode("a1");
        var acceptSent = new AtomicBoolean();
        isolation = cluster.getNetwork().hold(packet -> {
            acceptSent.compareAndSet(false, packet.source().equals(node.getHost()) && hasAccept(packet));
            return acceptSent.get() && packet.involvesHost(node.getHost());
        });
        VersionedValue previous = node.getStoredValue(KEY);
        node.getNode()
                .getCoordinator(0)
                .update(
                        KEY,
                        loser,
                        RestoreDriver.createCall(
                                node, Callback.of(loserResult::complete, loserResult::completeExceptionally)));
        cluster.runUntil("the accept has been sent", acceptSent::get);
        UpdateResult result = runRequest("b1", (service, call) -> service.update(KEY, winner, call));

        assertThat(result.number()).isOne();
        assertThat(node.getStoredValue(KEY)).isNotEqualTo(previous);
        assertThat(decodeValue(node.getStoredValue(KEY))).isIn("loser", null);
    }

    /** Lets {@code read} see the local copy before a1 is connected again. */
    private <T> T readDuringRace(Consumer<Callback<T>> read) {
        scheduleTask(50_000, isolation::release);
        T result = cluster.runCommand("read", read::accept);
        cluster.runUntil("the losing write has ended", loserResult::isDone);
        assertThat(loserResult.join().number()).isZero();
        return result;
    }

    private static KeyUpdate createSet(String value, Condition condition) {
        return new ConditionalSet(value.getBytes(UTF_8), condition, Expiry.NONE, false);
    }

    private static List<String> decodeValues(List<KeyedValue> records) {
        return records.stream().map(record -> decodeValue(record.value())).toList();
    }

    private static boolean hasAccept(Packet packet) {
        if (packet.type() != RequestBatch.STORE_TYPE) {
            return false;
        }
        RequestBatch batch = decodeBatch(packet, RequestKind.STORE);
        return IntStream.range(0, batch.getRequestCount())
                .anyMatch(index -> !batch.getRequest(index).getRecord().isPlaceholder());
    }

    private static boolean hasRequest(Packet packet, RequestKind kind) {
        return decodeBatch(packet, kind).getRequestCount() > 0;
    }

    private static RequestBatch decodeBatch(Packet packet, RequestKind kind) {
        var batch = new RequestBatch(kind);
        batch.decode(new WireReader(packet.payload()));
        return batch;
    }
}
