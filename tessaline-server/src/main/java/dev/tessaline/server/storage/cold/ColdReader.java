package dev.tessaline.server.storage.cold;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Holder;

/** Reads single records of the cold store through its cache. Thread-safe. */
public final class ColdReader {
    /** A failed lookup in RocksDB's memory wastes about as much CPU time as a successful one saves. */
    private static final int MAX_FAILURE_EXCESS = 16;

    private static final int SKIPS_PER_RETRY = 15;

    private final RocksDatabase database;
    private final RecordCache cache;
    private final TokenFilter tokenFilter;
    private final VersionSummary versions;

    /** By how many the recent failures of {@link #tryReadRow} exceed its successes. Updates race, which only changes the speed. */
    private int failureExcess;

    private int skipCount;

    ColdReader(RocksDatabase database, RecordCache cache, TokenFilter tokenFilter, VersionSummary versions) {
        this.versions = versions;
        this.database = database;
        this.cache = cache;
        this.tokenFilter = tokenFilter;
    }

    /** Returns null unless the state of {@code key} is cached. */
    public @Nullable KeyState getCachedState(Key key) {
        return cache.getState(key);
    }

    /** Implements {@link RecordStore#tryRead} for a key that is not in the log. */
    public boolean tryRead(RecordBuffer record, int maxValueBytes) {
        Key key = record.toKey();
        VersionedValue value = maxValueBytes == 0 ? null : cache.getValue(key);
        if (value != null) {
            record.setRecord(value, maxValueBytes);
            return true;
        }
        long generation = cache.getGeneration();
        KeyState state = cache.getState(key);
        if (state != null) {
            record.setHeader(state.header());
            return maxValueBytes == 0 || !record.hasValue();
        }
        // Only the value cache can hold a header with an extension.
        value = maxValueBytes == 0 && versions.hasPromise() ? cache.getValue(key) : null;
        if (value != null) {
            record.setRecord(value, maxValueBytes);
            return true;
        }
        // The block cache holds few rows, so RocksDB is asked mainly in the hope that its filters exclude the key.
        if (failureExcess >= MAX_FAILURE_EXCESS && skipCount++ < SKIPS_PER_RETRY) {
            return false;
        }
        skipCount = 0;
        Lookup<byte[]> lookup = tryReadRow(key);
        failureExcess = Math.clamp(failureExcess + (lookup == null ? 1L : -1L), 0, MAX_FAILURE_EXCESS);
        return lookup != null && tryDecodeRow(key, lookup.result(), record, maxValueBytes, generation);
    }

    /** Like {@link #tryRead}, but waits for the disk. */
    public void read(RecordBuffer record, int maxValueBytes) throws IOException {
        Key key = record.toKey();
        long generation = cache.getGeneration();
        database.run((rocks, families) -> {
            if (!tryDecodeRow(key, rocks.get(RowCodec.encodeKey(key)), record, maxValueBytes, generation)) {
                try (var snapshot = new ColdSnapshot(rocks, families)) {
                    snapshot.read(record, maxValueBytes);
                }
                if (record.isValueLoaded()) {
                    offerValue(key, Objects.requireNonNull(record.toRecord()), generation);
                }
            }
        });
    }

    public KeyState readState(Key key) throws IOException {
        long generation = cache.getGeneration();
        return offerState(
                key, database.<byte @Nullable []>read((rocks, _) -> rocks.get(RowCodec.encodeKey(key))), generation);
    }

    private KeyState offerState(Key key, byte @Nullable [] row, long generation) {
        if (row == null) {
            tokenFilter.recordMiss(key.getToken());
        }
        KeyState state = RowCodec.decodeState(key, row);
        cache.offer(state, null, generation);
        return state;
    }

    private void offerValue(Key key, VersionedValue value, long generation) {
        var state = new KeyState(new KeyedValue(key, value).getHeader(), RowCodec.needsSideRows(value));
        cache.offer(state, value, generation);
    }

    /** Returns false if the read also needs the separate value of {@code row}, or its length. */
    private boolean tryDecodeRow(
            Key key, byte @Nullable [] row, RecordBuffer record, int maxValueBytes, long generation) {
        if (row == null || (maxValueBytes == 0 && (!RowCodec.hasExtension(row) || RowCodec.hasSeparateValue(row)))) {
            record.setHeader(offerState(key, row, generation).header());
            return true;
        }
        if (RowCodec.hasSeparateValue(row)) {
            return false;
        }
        VersionedValue value = RowCodec.decodeValue(key, row);
        offerValue(key, value, generation);
        record.setRecord(value, maxValueBytes);
        return true;
    }

    private @Nullable Lookup<byte[]> tryReadRow(Key key) {
        return database.<@Nullable Lookup<byte[]>>tryRead((rocks, _) -> {
            Holder<byte[]> holder = new Holder<>();
            if (!rocks.keyMayExist(RowCodec.encodeKey(key), holder)) {
                return new Lookup<byte[]>(null);
            }
            byte[] row = holder.getValue();
            return row == null || row.length == 0 ? null : new Lookup<byte[]>(row);
        });
    }
}
