package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.Lookup;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.log.RingLog;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the node's records: from the log if it has the key, and otherwise from the cold store. Thread-safe. */
public record RecordDatabase(HotStore hot, ColdStore cold) implements Closeable {
    /** Opens the records, with a log of the size that it had before. */
    public static RecordDatabase open(DataDirectory directory, StorageSettings settings) throws IOException {
        try (var resources = new ResourceScope()) {
            ColdStore cold = resources.add(new ColdStore(directory.getTablesDirectory(), settings));
            var log = new RingLog(directory.getLogFile(), cold.loadCheckpoint(), settings.getLogBytes());
            resources.release();
            return new RecordDatabase(new HotStore(log, cold.getErasurePosition()), cold);
        }
    }

    /** Opens the records. A log that was written with another memory setting is first emptied into the cold store. */
    public static RecordDatabase openResized(DataDirectory directory, StorageSettings settings) throws IOException {
        RecordDatabase records = open(directory, settings);
        if (records.hot.getLog().hasUsableBytes(settings.getLogBytes())) {
            return records;
        }
        try (records) {
            new Checkpoint(records).advanceTo(records.getPosition());
            records.hot.getLog().truncateIfEmpty();
        }
        return open(directory, settings);
    }

    public long getPosition() {
        return hot.getPosition();
    }

    /** Reads a record if that needs no disk access, and otherwise returns null. */
    public @Nullable Lookup<VersionedValue> tryRead(Key key) {
        Lookup<VersionedValue> lookup = readFromLog(key);
        return lookup != null ? lookup : cold.getReader().tryRead(key);
    }

    public @Nullable VersionedValue read(Key key) throws IOException {
        Lookup<VersionedValue> lookup = readFromLog(key);
        return lookup != null ? lookup.result() : cold.getReader().read(key);
    }

    /** Reads the state of a key if that needs no disk access, and otherwise returns null. */
    public @Nullable KeyState tryReadState(Key key) {
        KeyState state = readStateFromLog(key);
        return state != null ? state : cold.getReader().tryReadState(key);
    }

    public KeyState readState(Key key) throws IOException {
        KeyState state = readStateFromLog(key);
        return state != null ? state : cold.getReader().readState(key);
    }

    /** Returns the state of a key, or null if the cold store decides it. */
    public @Nullable KeyState readStateFromLog(Key key) {
        KeyState state = hot.read(key, LogEntry::decodeState);
        return state == null && !mayBeCold(key) ? KeyState.ABSENT : state;
    }

    public <T> Page<T> scan(ScanKind<T> kind, TokenRange range, @Nullable Key afterKey, int maxWeight)
            throws IOException {
        return new MergingScan<>(this, kind, range, afterKey, maxWeight).readPage();
    }

    /** Applies the visible range erasures to the cold store, which they then no longer hide. For the checkpoint thread. */
    public void applyErasures() throws IOException {
        long position = getPosition();
        RangeSet ranges = hot.getErasedRanges().getUnionBefore(position);
        if (!ranges.isEmpty()) {
            hot.getErasedRanges()
                    .markApplied(
                            position,
                            cold.eraseRanges(ranges, position, hot.getLog().getHead()));
        }
    }

    @Override
    public void close() throws IOException {
        try (cold) {
            hot.close();
        }
    }

    private @Nullable Lookup<VersionedValue> readFromLog(Key key) {
        Lookup<VersionedValue> lookup = hot.read(key, (entry, _) -> new Lookup<VersionedValue>(entry.decodeValue()));
        return lookup == null && !mayBeCold(key) ? new Lookup<VersionedValue>(null) : lookup;
    }

    /** Must be evaluated after the log is read, and before the cold store is. */
    private boolean mayBeCold(Key key) {
        return cold.mayHoldRecords() && !hot.getErasedRanges().getUnion().contains(key.getToken());
    }
}
