package dev.tessaline.server.storage.cold;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Holder;

/** Reads single records of the cold store through its cache. Thread-safe. */
public final class ColdReader {
    private final RocksDatabase database;
    private final RecordCache cache;

    ColdReader(RocksDatabase database, RecordCache cache) {
        this.database = database;
        this.cache = cache;
    }

    /** Returns null unless the state of {@code key} is cached. */
    public @Nullable KeyState getCachedState(Key key) {
        return cache.getState(key);
    }

    /** Reads a record if that needs no disk access, and otherwise returns null. */
    public @Nullable Lookup<VersionedValue> tryRead(Key key) {
        VersionedValue cached = cache.getValue(key);
        if (cached != null) {
            return new Lookup<>(cached);
        }
        // The block cache holds few rows, so RocksDB is asked mainly in the hope that its filters exclude the key.
        long generation = cache.getGeneration();
        Lookup<byte[]> lookup = cache.getState(key) == null ? tryReadRow(key) : null;
        if (lookup == null) {
            return null;
        }
        byte[] row = lookup.result();
        if (row == null) {
            return new Lookup<>(null);
        }
        return RowCodec.hasSeparateValue(row)
                ? null
                : new Lookup<VersionedValue>(offerValue(key, RowCodec.decodeValue(key, row), generation));
    }

    /** Reads the state of a key if that needs no disk access, and otherwise returns null. */
    public @Nullable KeyState tryReadState(Key key) {
        KeyState cached = cache.getState(key);
        if (cached != null) {
            return cached;
        }
        long generation = cache.getGeneration();
        Lookup<byte[]> lookup = tryReadRow(key);
        return lookup == null ? null : offerState(RowCodec.decodeState(key, lookup.result()), generation);
    }

    public @Nullable VersionedValue read(Key key) throws IOException {
        long generation = cache.getGeneration();
        VersionedValue value = database.<@Nullable VersionedValue>read((rocks, families) -> {
            byte[] row = rocks.get(RowCodec.encodeKey(key));
            if (row == null || !RowCodec.hasSeparateValue(row)) {
                return row == null ? null : RowCodec.decodeValue(key, row);
            }
            try (var snapshot = new ColdSnapshot(rocks, families)) {
                return snapshot.read(key);
            }
        });
        return offerValue(key, value, generation);
    }

    public KeyState readState(Key key) throws IOException {
        long generation = cache.getGeneration();
        return offerState(
                database.read((rocks, _) -> RowCodec.decodeState(key, rocks.get(RowCodec.encodeKey(key)))), generation);
    }

    private KeyState offerState(KeyState state, long generation) {
        cache.offer(state, null, generation);
        return state;
    }

    private @Nullable VersionedValue offerValue(Key key, @Nullable VersionedValue value, long generation) {
        if (value != null) {
            var state = new KeyState(new KeyedValue(key, value).getHeader(), RowCodec.needsSideRows(value));
            cache.offer(state, value, generation);
        }
        return value;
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
