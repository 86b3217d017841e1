package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Holder;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The records that have left the log, in RocksDB. It has no write-ahead log of its own: what a crash loses here is still
 * in the ring log. Only the checkpoint thread writes; any thread may read.
 */
public final class ColdStore implements Closeable {
    private static final byte[] CHECKPOINT_KEY = {};
    private static final List<ColdFamily> SIDE_FAMILIES = List.of(ColdFamily.PURGE_CANDIDATES, ColdFamily.LARGE_VALUES);
    private static final int FILTER_BITS_PER_KEY = 10;
    private static final int BACKGROUND_JOB_COUNT = 3;
    private static final int BLOCK_BYTES = 8192;
    private static final double MAX_BLOB_GARBAGE_FRACTION = 0.2;
    private static final double MEMTABLE_FILTER_FRACTION = 0.01;
    private static final int LEVEL_0_SLOWDOWN_FILE_COUNT = 64;
    private static final int LEVEL_0_STOP_FILE_COUNT = 96;

    /** Spreads the write-back of large files, which would otherwise delay the syncs of the log. */
    private static final long BYTES_PER_SYNC = 1L << 20;

    private final LRUCache blockCache;
    private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
    private final RocksDatabase database;
    private final AtomicLong maxTimestampMicros = new AtomicLong(Long.MIN_VALUE);

    /** The instance on which blob collection is switched on, if any. A reopened instance starts with it off. */
    private @Nullable RocksDB collectingInstance;

    ColdStore(Path directory, StorageSettings settings) throws IOException {
        blockCache = new LRUCache(settings.getBlockCacheBytes());

        database = new RocksDatabase(
                directory,
                RocksDatabase.createOptions()
                        .setAtomicFlush(true)
                        .setAvoidFlushDuringShutdown(true)
                        .setAvoidUnnecessaryBlockingIO(true)
                        .setBytesPerSync(BYTES_PER_SYNC)
                        .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT),
                Stream.of(ColdFamily.values())
                        .map(family -> describeFamily(family, settings))
                        .toList());
    }

    /** Completes the opening, and returns the log position before which every change is in this store. */
    long loadCheckpoint() throws IOException {
        byte[] row = database.read(
                (rocks, families) -> rocks.get(ColdFamily.CHECKPOINT.getHandle(families), CHECKPOINT_KEY));
        if (row == null) {
            return 0;
        }
        maxTimestampMicros.set(ByteBuffer.wrap(row).getLong(Long.BYTES));
        return ByteBuffer.wrap(row).getLong();
    }

    /** Returns whether {@code version} is higher than every version in this store, as that of a new write usually is. */
    public boolean isAboveAllVersions(Version version) {
        return version.timestampMicros() > maxTimestampMicros.get();
    }

    /** Reads a record if that needs no disk access, and otherwise returns null. */
    @Nullable
    Lookup<VersionedValue> tryRead(Key key) {
        Lookup<byte[]> lookup = tryReadRow(key);
        if (lookup == null) {
            return null;
        }
        byte[] row = lookup.result();
        if (row == null) {
            return new Lookup<>(null);
        }
        return RowCodec.hasSeparateValue(row) ? null : new Lookup<>(RowCodec.decodeValue(key, row));
    }

    /** Reads the state of a key if that needs no disk access, and otherwise returns null. */
    @Nullable
    KeyState tryReadState(Key key) {
        Lookup<byte[]> lookup = tryReadRow(key);
        return lookup == null ? null : RowCodec.decodeState(key, lookup.result());
    }

    @Nullable
    VersionedValue read(Key key) throws IOException {
        return database.<@Nullable VersionedValue>read((rocks, families) -> {
            byte[] row = rocks.get(RowCodec.encodeKey(key));
            if (row == null || !RowCodec.hasSeparateValue(row)) {
                return row == null ? null : RowCodec.decodeValue(key, row);
            }
            try (var snapshot = new ColdSnapshot(rocks, families)) {
                return snapshot.read(key);
            }
        });
    }

    public KeyState readState(Key key) throws IOException {
        return database.read((rocks, _) -> RowCodec.decodeState(key, rocks.get(RowCodec.encodeKey(key))));
    }

    public <T> Page<T> scan(ScanKind<T> kind, RangeSet ranges, @Nullable Key afterKey, long maxWeight)
            throws IOException {
        return database.read((rocks, families) -> {
            try (var snapshot = new ColdSnapshot(rocks, families)) {
                return snapshot.scan(kind, ranges, afterKey, maxWeight);
            }
        });
    }

    public boolean isEmpty(RangeSet ranges) throws IOException {
        return scan(ScanKind.HEADERS, ranges, null, 0).complete();
    }

    /**
     * Applies {@code changes} and sets the checkpoint, atomically but not durably. Every batch sets the checkpoint, since
     * a flush that was reported as failed may have stored a later one.
     */
    public void write(List<LogChange> changes, long checkpoint) throws IOException {
        database.write((rocks, families) -> {
            try (var batch = new WriteBatch();
                    WriteOptions options = new WriteOptions().setDisableWAL(true)) {
                for (LogChange change : changes) {
                    switch (change) {
                        case LogChange.OfKey keyChange -> addKeyChange(rocks, batch, families, keyChange);
                        case LogChange.OfRange(TokenRange range) -> addRangeErasure(batch, families, range);
                    }
                }
                byte[] row = ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(checkpoint)
                        .putLong(maxTimestampMicros.get())
                        .array();
                batch.put(ColdFamily.CHECKPOINT.getHandle(families), CHECKPOINT_KEY, row);
                rocks.write(options, batch);
            }
        });
    }

    /** Makes all writes durable. If it or any of them fails, the writes since the last flush may be lost. */
    public void flush() throws IOException {
        database.write((rocks, families) -> {
            try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
                rocks.flush(options, families);
            }
        });
    }

    /** Rewrites the files that overlap {@code range}, which returns the space of erased records. */
    public void compact(TokenRange range) throws IOException {
        for (ColdFamily family : ColdFamily.values()) {
            database.run((rocks, families) -> rocks.compactRange(
                    family.getHandle(families),
                    RowCodec.encodeLowerBound(range, null),
                    RowCodec.encodeUpperBound(range)));
        }
    }

    /**
     * Lets compactions rewrite the oldest blob files, but only while there is garbage to gain. RocksDB would otherwise
     * rewrite a quarter of all large values at each compaction, which makes a bulk load quadratic.
     */
    public void adjustBlobCollection() throws IOException {
        boolean needed = getProperty("rocksdb.live-blob-file-garbage-size")
                > MAX_BLOB_GARBAGE_FRACTION * getProperty("rocksdb.live-blob-file-size");
        database.run((rocks, families) -> {
            if (needed != rocks.equals(collectingInstance)) {
                rocks.setOptions(
                        ColdFamily.LARGE_VALUES.getHandle(families),
                        MutableColumnFamilyOptions.builder()
                                .setEnableBlobGarbageCollection(needed)
                                .build());
                collectingInstance = needed ? rocks : null;
            }
        });
    }

    /** Returns the sum of an integer property of RocksDB over all families, or 0 while the database is being reopened. */
    public long getProperty(String name) {
        return Objects.requireNonNullElse(
                database.<Long>tryRead((rocks, _) -> rocks.getAggregatedLongProperty(name)), 0L);
    }

    /** Makes running and later flushes and compactions fail, so that a closing need not wait for them. */
    public void cancelBackgroundWork() {
        database.cancelBackgroundWork();
    }

    @Override
    public void close() {
        database.close();
        filter.close();
        blockCache.close();
    }

    /** Filters stay outside the block cache, at 1.25 bytes per key: a lookup probes one for each level-0 file. */
    private ColumnFamilyDescriptor describeFamily(ColdFamily family, StorageSettings settings) {
        var options = new ColumnFamilyOptions()
                .setWriteBufferSize(settings.getMemtableBytes())
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_FRACTION)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setLevel0SlowdownWritesTrigger(LEVEL_0_SLOWDOWN_FILE_COUNT)
                .setLevel0StopWritesTrigger(LEVEL_0_STOP_FILE_COUNT)
                .setEnableBlobFiles(family == ColdFamily.LARGE_VALUES)
                .setBlobGarbageCollectionForceThreshold(MAX_BLOB_GARBAGE_FRACTION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(blockCache)
                        .setBlockSize(BLOCK_BYTES)
                        .setFilterPolicy(filter)
                        .setIndexType(IndexType.kTwoLevelIndexSearch));
        return new ColumnFamilyDescriptor(family.getStoredName(), options);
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

    private void addKeyChange(
            RocksDB rocks, WriteBatch batch, List<ColumnFamilyHandle> families, LogChange.OfKey change)
            throws RocksDBException {
        byte[] rowKey = RowCodec.encodeKey(change.key());
        if (change.replacesSideRows()) {
            for (ColdFamily family : SIDE_FAMILIES) {
                if (rocks.keyMayExist(family.getHandle(families), rowKey, null)) {
                    batch.delete(family.getHandle(families), rowKey);
                }
            }
        }
        VersionedValue value = change.value();
        if (value == null) {
            batch.delete(rowKey);
            return;
        }
        maxTimestampMicros.accumulateAndGet(value.version().timestampMicros(), Math::max);
        if (RowCodec.isLarge(value.getValueLength())) {
            batch.put(rowKey, RowCodec.encodeHeader(value));
            batch.put(ColdFamily.LARGE_VALUES.getHandle(families), rowKey, RowCodec.encodeValue(value));
        } else {
            batch.put(rowKey, RowCodec.encodeValue(value));
        }
        if (RowCodec.isPurgeCandidate(value.isTombstone(), value.expiresAtMillis())) {
            batch.put(ColdFamily.PURGE_CANDIDATES.getHandle(families), rowKey, RowCodec.encodeHeader(value));
        }
    }

    private static void addRangeErasure(WriteBatch batch, List<ColumnFamilyHandle> families, TokenRange range)
            throws RocksDBException {
        for (ColdFamily family : List.of(ColdFamily.RECORDS, ColdFamily.PURGE_CANDIDATES, ColdFamily.LARGE_VALUES)) {
            batch.deleteRange(
                    family.getHandle(families),
                    RowCodec.encodeLowerBound(range, null),
                    RowCodec.encodeUpperBound(range));
        }
    }
}
