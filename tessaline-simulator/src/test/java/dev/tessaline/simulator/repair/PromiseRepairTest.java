package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.createKey;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.createState;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.setVotingOwners;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.writeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every way of copying records copies promises, extensions and placeholders, also if nothing else differs. */
class PromiseRepairTest {
    private static final int KEY_COUNT = 500;

    private final RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairOnlyCluster.SETTINGS);
    private final Replica source = cluster.addReplica();
    private final Replica witness = cluster.addReplica();
    private final Replica receiver = cluster.addReplica();
    private final Map<Key, VersionedValue> expected = new HashMap<>();

    enum Method {
        FINGERPRINTS,
        HEADERS,
        HASHES
    }

    @BeforeEach
    void fillReplicas() {
        setVotingOwners(TokenRange.ALL, source, witness, receiver);
        cluster.writeValues(IntStream.range(0, KEY_COUNT), source, witness, receiver);
        cluster.simulation.runFor(Duration.ofSeconds(30));
    }

    @ParameterizedTest
    @EnumSource(Method.class)
    void continuousRepairCopiesPromisesAndThenRests(Method method) {
        if (method == Method.HASHES) {
            source.host.getDisk().setChangeLogCapacity(1);
        }
        writeDifferences();
        if (method != Method.FINGERPRINTS) {
            // A new process has no fingerprints of earlier writes.
            source.restart();
        }

        cluster.simulation.runFor(Duration.ofSeconds(20));
        long recordCount = countReceivedRecords();
        cluster.simulation.runFor(Duration.ofSeconds(20));

        assertThat(receiver.getCount("repair_refused_cursors") > 0).isEqualTo(method == Method.HASHES);
        assertThat(List.of(source, witness, receiver))
                .allSatisfy(replica -> assertThat(replica.getRecords()).containsAllEntriesOf(expected));
        assertThat(countReceivedRecords()).isEqualTo(recordCount);
    }

    @ParameterizedTest(name = "by hashes: {0}")
    @ValueSource(booleans = {false, true})
    void aCatchUpCopiesPromises(boolean byHashes) {
        receiver.setState(TokenRange.ALL, createState(Role.OWNER, false));
        receiver.host.crash();
        if (byHashes) {
            source.host.getDisk().setChangeLogCapacity(1);
        }
        writeDifferences();
        receiver.restart();

        receiver.mergeSnapshot(source);

        assertThat(receiver.getCount("repair_refused_cursors") > 0).isEqualTo(byHashes);
        assertThat(receiver.getRecords()).containsAllEntriesOf(expected);
    }

    @Test
    void aLoadMergesWithTheStoresThatAPendingNodeReceivesMeanwhile() {
        Replica pending = cluster.addReplica();
        pending.setState(TokenRange.ALL, createState(Role.PENDING, false));
        cluster.simulation.getNetwork().drop(packet -> !packet.involvesHost(pending.host));
        Map<Key, VersionedValue> values = Map.copyOf(source.getRecords());
        Version laterVersion = cluster.createVersion();
        Version promise = cluster.createVersion();
        var laterValue = new VersionedValue(laterVersion, new byte[1], VersionedValue.NO_EXPIRY);
        IntStream.range(0, KEY_COUNT / 2)
                .forEach(index -> writeRecord(createKey(index), VersionedValue.createPlaceholder(promise), source));

        RepairOnlyCluster.TransferResult transfer = pending.startTransfer(source, RangeSet.ALL);
        cluster.waitUntil("a chunk is staged", () -> pending.getCount("streaming_received_records") > 0);
        for (int index = 0; index < KEY_COUNT; index++) {
            Key key = createKey(index);
            boolean promisedAtSource = index < KEY_COUNT / 2;
            writeRecord(key, promisedAtSource ? laterValue : VersionedValue.createPlaceholder(promise), pending);
            expected.put(key, withPromise(promisedAtSource ? laterValue : values.get(key), promise));
        }
        transfer.waitForMergedRanges();

        assertThat(pending.getRecords()).isEqualTo(expected);
    }

    @Test
    void aCopyFromBeforeAPurgeSuppliesOnlyThePlaceholdersAboveThePurgedRound() {
        Version earlyPromise = cluster.createVersion();
        cluster.writeTombstones(IntStream.range(0, KEY_COUNT), source, witness, receiver);
        cluster.waitUntil(
                "the tombstones are purged", () -> receiver.getRecords().isEmpty());
        Replica leftover = cluster.addReplica();
        leftover.setState(TokenRange.ALL, createState(Role.OWNER, false));
        VersionedValue latePlaceholder = VersionedValue.createPlaceholder(cluster.createVersion());
        writeRecord(createKey(0), VersionedValue.createPlaceholder(earlyPromise), leftover);
        writeRecord(createKey(1), latePlaceholder, leftover);

        receiver.mergeSnapshot(leftover);

        assertThat(receiver.getRecords()).isEqualTo(Map.of(createKey(1), latePlaceholder));
    }

    /** Writes to the source what the receiver lacks, and notes the records that the receiver must end with. */
    private void writeDifferences() {
        var value = new VersionedValue(cluster.createVersion(), new byte[] {1}, VersionedValue.NO_EXPIRY);
        VersionedValue proposal = cluster.createProposal(new byte[] {2});
        Version promise = cluster.createVersion();
        VersionedValue placeholder = VersionedValue.createPlaceholder(promise);

        writeToSource(createKey(0), withPromise(source.getRecords().get(createKey(0)), promise), placeholder);
        writeToSource(createKey(KEY_COUNT), placeholder, placeholder);
        writeToSource(createKey(1), proposal, proposal);

        // The receiver has only the second of two logged changes.
        writeRecord(createKey(2), placeholder, receiver);
        writeToSource(createKey(2), withPromise(value, promise), value, placeholder);

        // The receiver lacks both changes, but its own promise is higher.
        Version higherPromise = cluster.createVersion();
        writeRecord(createKey(3), VersionedValue.createPlaceholder(higherPromise), receiver);
        writeToSource(createKey(3), withPromise(value, higherPromise), value, placeholder);

        // The receiver's record is later than the source's, whose promise is above both.
        writeRecord(createKey(4), proposal, receiver);
        writeToSource(createKey(4), withPromise(proposal, promise), placeholder, value);
    }

    private void writeToSource(Key key, VersionedValue expectedRecord, VersionedValue... records) {
        List.of(records).forEach(record -> writeRecord(key, record, source));
        expected.put(key, expectedRecord);
    }

    private static VersionedValue withPromise(VersionedValue record, Version promise) {
        return record.withExtension(record.extension().withPromise(promise));
    }

    private long countReceivedRecords() {
        return List.of(source, witness, receiver).stream()
                .mapToLong(replica -> replica.getCount("streaming_received_records"))
                .sum();
    }
}
