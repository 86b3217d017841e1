package dev.tessaline.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedHost host = simulation.addHost("a");
    private final SimulatedDisk disk = host.getDisk();

    @Test
    void crashKeepsCompletedWritesAndDropsSomeUnsyncedOnes() {
        int roundCount = 20;
        for (int round = 0; round < roundCount; round++) {
            RecordStore store = openStore();
            assertThat(writeKey(store, "synced" + round)).isNull();
            store.writeAll(List.of(new KeyedValue(Key.of("unsynced" + round), createValue())), _ -> {});
            assertThat(disk.getImage().getValue(Key.of("unsynced" + round))).isNull();
            host.crash();
            assertThat(disk.getImage().getValue(Key.of("synced" + round))).isNotNull();
        }
        assertThat(disk.getImage().getRecords().size()).isStrictlyBetween(roundCount, 2 * roundCount);
    }

    @Test
    void fullDiskFailsWritesUntilSpaceReturns() {
        RecordStore store = openStore();
        disk.setFull(true);
        assertThat(writeKey(store, "key")).isInstanceOf(StorageException.class);
        disk.setFull(false);
        assertThat(writeKey(store, "key")).isNull();
    }

    @Test
    void rollbackInvalidatesOnlyCursorsIntoErasedHistory() {
        RecordStore store = openStore();
        ChangeCursor retainedCursor = store.getChangeCursor();
        DiskImage snapshot = disk.getImage().copy();
        writeKey(store, "erased");
        ChangeCursor erasedCursor = store.getChangeCursor();
        host.crash();
        disk.rollBack(snapshot);
        store = openStore();
        writeKey(store, "new");

        assertThat(readChanges(store, erasedCursor)).isNull();
        assertThat(readChanges(store, retainedCursor).changes())
                .extracting(RecordHeader::key)
                .containsExactly(Key.of("new"));
    }

    @Test
    void shortChangeLogRejectsAnOldCursor() {
        RecordStore store = openStore();
        disk.setChangeLogCapacity(1);
        ChangeCursor cursor = store.getChangeCursor();
        writeKey(store, "first");
        assertThat(readChanges(store, cursor).changes()).hasSize(1);
        writeKey(store, "second");
        assertThat(readChanges(store, cursor)).isNull();
    }

    @Test
    void purgeErasesAClosedPromiseButNoOpenOne() {
        RecordStore store = openStore();
        var version = new Version(5, 1);
        List<RecordHeader> headers = new ArrayList<>();
        for (int promiseMicros : new int[] {5, 6}) {
            var tombstone = new KeyedValue(Key.of("promise" + promiseMicros), VersionedValue.createTombstone(version));
            disk.mergeRecord(tombstone);
            disk.mergeRecord(
                    new KeyedValue(tombstone.key(), VersionedValue.createPlaceholder(new Version(promiseMicros, 1))));
            headers.add(tombstone.getHeader());
        }

        store.purge(headers, _ -> {});
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(disk.getImage().getRecords()).containsOnlyKeys(Key.of("promise6"));
    }

    private RecordStore openStore() {
        return host.startProcess(0).getControlLoop().store();
    }

    private Exception writeKey(RecordStore store, String key) {
        List<Exception> outcomes = new ArrayList<>();
        store.writeAll(List.of(new KeyedValue(Key.of(key), createValue())), outcomes::add);
        simulation.runUntil("write", Duration.ofSeconds(1), () -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    private ChangePage readChanges(RecordStore store, ChangeCursor cursor) {
        List<ChangePage> pages = new ArrayList<>();
        store.readChanges(cursor, RangeSet.ALL, 10, Callback.of(pages::add, _ -> {}));
        simulation.runUntil("changes", Duration.ofSeconds(1), () -> !pages.isEmpty());
        return pages.getFirst();
    }

    private static VersionedValue createValue() {
        return new VersionedValue(new Version(1, 1), new byte[1], VersionedValue.NO_EXPIRY);
    }
}
