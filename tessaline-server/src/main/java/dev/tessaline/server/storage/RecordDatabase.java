package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.Holder;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The records, an index of the purge candidates among them, and the change log, as three column families that change
 * atomically. Only the commit thread mutates them; any thread may read.
 */
final class RecordDatabase implements Closeable {
    private static final int RECORDS = 0;
    private static final int CANDIDATES = 1;
    private static final int CHANGES = 2;
    private static final long RETAINED_CHANGE_COUNT = 4_000_000;
    private static final long TRIM_INTERVAL = 500_000;
    private static final int MAX_EXAMINED_CHANGE_COUNT = 50_000;

    private final LRUCache blockCache;
    private final BloomFilter filter = new BloomFilter(10);
    private final RocksDatabase database;
    private volatile long position;

    RecordDatabase(Path directory, StorageSettings settings) throws IOException {
        blockCache = new LRUCache(settings.getBlockCacheBytes());
        long memtableBytes = settings.getMemtableBytes();
        database = new RocksDatabase(
                directory,
                RocksDatabase.createOptions()
                        .setMaxTotalWalSize(4 * memtableBytes)
                        .setMaxBackgroundJobs(3),
                List.of(
                        describeFamily("default", memtableBytes),
                        describeFamily("candidates", memtableBytes / 4),
                        describeFamily("changes", memtableBytes / 4)));
        try {
            position = database.read(RecordDatabase::readPosition);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Returns the end of the change log. */
    long getPosition() {
        return position;
    }

    /** Reads a record if that needs no disk access, and otherwise returns null. */
    @Nullable
    Lookup<VersionedValue> tryRead(Key key) {
        return tryReadRow(key, RowCodec::decodeValue);
    }

    @Nullable
    Lookup<RecordHeader> tryReadHeader(Key key) {
        return tryReadRow(key, RowCodec::decodeHeader);
    }

    @Nullable
    VersionedValue read(Key key) throws IOException {
        byte[] row = database.read((rocks, _) -> rocks.get(RowCodec.encodeKey(key)));
        return row == null ? null : RowCodec.decodeValue(key, row);
    }

    @Nullable
    RecordHeader readHeader(Key key) throws IOException {
        VersionedValue value = read(key);
        return value == null ? null : new KeyedValue(key, value).getHeader();
    }

    Page<KeyedValue> scan(TokenRange range, @Nullable Key afterKey, int maxBytes) throws IOException {
        return scanFamily(
                RECORDS,
                range,
                afterKey,
                maxBytes,
                (key, row) -> new KeyedValue(key, RowCodec.decodeValue(key, row)),
                KeyedValue::getSizeBytes);
    }

    Page<RecordHeader> scanHeaders(TokenRange range, @Nullable Key afterKey, int maxCount) throws IOException {
        return scanFamily(RECORDS, range, afterKey, maxCount, RowCodec::decodeHeader, _ -> 1);
    }

    Page<RecordHeader> scanPurgeCandidates(TokenRange range, @Nullable Key afterKey, int maxCount) throws IOException {
        return scanFamily(CANDIDATES, range, afterKey, maxCount, RowCodec::decodeHeader, _ -> 1);
    }

    /** Reads the change log after {@code cursor}, whose epoch id the result repeats. */
    @Nullable
    ChangePage readChanges(ChangeCursor cursor, RangeSet ranges, int maxCount) throws IOException {
        long end = position;
        if (cursor.position() > end) {
            return null;
        }
        long limit = Math.min(end, cursor.position() + MAX_EXAMINED_CHANGE_COUNT);
        return database.<@Nullable ChangePage>read((rocks, families) -> {
            List<RecordHeader> changes = new ArrayList<>();
            long next = cursor.position();
            try (RocksIterator iterator = rocks.newIterator(families.get(CHANGES))) {
                for (iterator.seek(encodePosition(next + 1)); next < limit && changes.size() < maxCount; next++) {
                    iterator.status();
                    if (!iterator.isValid() || ByteBuffer.wrap(iterator.key()).getLong() != next + 1) {
                        return null;
                    }
                    RecordHeader header = RecordHeader.decode(new WireReader(iterator.value()));
                    if (ranges.contains(header.key().getToken())) {
                        changes.add(header);
                    }
                    iterator.next();
                }
            }
            return new ChangePage(changes, new ChangeCursor(cursor.epochId(), next), next == end);
        });
    }

    /** Applies {@code mutations} in order with one sync. RocksDB makes them visible only after the sync. */
    void commit(List<Mutation.OfRecords> mutations) throws IOException {
        position = database.write((rocks, families) -> {
            try (var batch = new WriteBatch()) {
                var transaction = new Transaction(batch, families, position);
                // A commit that was reported as failed may have taken effect when the database was reopened.
                while (rocks.keyExists(families.get(CHANGES), encodePosition(transaction.lastPosition + 1))) {
                    transaction.lastPosition++;
                }
                for (Mutation.OfRecords mutation : mutations) {
                    transaction.add(mutation);
                }
                writeDurably(rocks, batch);
                return transaction.lastPosition;
            }
        });
    }

    void deleteRanges(RangeSet ranges) throws IOException {
        database.write((rocks, families) -> {
            try (var batch = new WriteBatch()) {
                for (TokenRange range : ranges.getRanges()) {
                    byte[] lowerBound = RowCodec.encodeLowerBound(range, null);
                    byte[] upperBound = RowCodec.encodeUpperBound(range);
                    batch.deleteRange(families.get(RECORDS), lowerBound, upperBound);
                    batch.deleteRange(families.get(CANDIDATES), lowerBound, upperBound);
                }
                writeDurably(rocks, batch);
                return batch.count();
            }
        });
    }

    @Override
    public void close() {
        database.close();
        filter.close();
        blockCache.close();
    }

    private ColumnFamilyDescriptor describeFamily(String name, long memtableBytes) {
        var options = new ColumnFamilyOptions()
                .setWriteBufferSize(memtableBytes)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(blockCache)
                        .setFilterPolicy(filter)
                        .setCacheIndexAndFilterBlocks(true)
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true));
        return new ColumnFamilyDescriptor(name.getBytes(StandardCharsets.UTF_8), options);
    }

    private <T> @Nullable Lookup<T> tryReadRow(Key key, BiFunction<Key, byte[], T> decoder) {
        return database.<Lookup<T>>tryRead((rocks, _) -> {
            Holder<byte[]> holder = new Holder<>();
            if (!rocks.keyMayExist(RowCodec.encodeKey(key), holder)) {
                return new Lookup<T>(null);
            }
            byte[] row = holder.getValue();
            return row == null || row.length == 0 ? null : new Lookup<T>(decoder.apply(key, row));
        });
    }

    private <T> Page<T> scanFamily(
            int family,
            TokenRange range,
            @Nullable Key afterKey,
            int maxWeight,
            BiFunction<Key, byte[], T> decoder,
            ToIntFunction<T> weigher)
            throws IOException {
        return database.read((rocks, families) -> {
            try (var upperBound = new Slice(RowCodec.encodeUpperBound(range));
                    ReadOptions options = new ReadOptions().setFillCache(false).setIterateUpperBound(upperBound);
                    RocksIterator iterator = rocks.newIterator(families.get(family), options)) {
                List<T> items = new ArrayList<>();
                iterator.seek(RowCodec.encodeLowerBound(range, afterKey));
                for (long weight = 0; iterator.isValid() && weight < Math.max(1, maxWeight); iterator.next()) {
                    items.add(decoder.apply(RowCodec.decodeKey(iterator.key()), iterator.value()));
                    weight += weigher.applyAsInt(items.getLast());
                }
                iterator.status();
                return new Page<>(items, !iterator.isValid());
            }
        });
    }

    private static void writeDurably(RocksDB rocks, WriteBatch batch) throws RocksDBException {
        if (batch.count() > 0) {
            try (WriteOptions options = new WriteOptions().setSync(true)) {
                rocks.write(options, batch);
            }
        }
    }

    private static long readPosition(RocksDB rocks, List<ColumnFamilyHandle> families) throws RocksDBException {
        try (RocksIterator iterator = rocks.newIterator(families.get(CHANGES))) {
            iterator.seekToLast();
            iterator.status();
            return iterator.isValid() ? ByteBuffer.wrap(iterator.key()).getLong() : 0;
        }
    }

    private static byte[] encodePosition(long position) {
        return ByteBuffer.allocate(Long.BYTES).putLong(position).array();
    }

    /** The effects of one group of mutations, each of which sees those before it. */
    private final class Transaction {
        private final WriteBatch batch;
        private final List<ColumnFamilyHandle> families;
        private final Map<Key, @Nullable RecordHeader> changed = new HashMap<>();
        private long lastPosition;

        Transaction(WriteBatch batch, List<ColumnFamilyHandle> families, long lastPosition) {
            this.batch = batch;
            this.families = families;
            this.lastPosition = lastPosition;
        }

        void add(Mutation.OfRecords mutation) throws IOException, RocksDBException {
            switch (mutation) {
                case Mutation.Merge(List<KeyedValue> records) -> {
                    for (KeyedValue record : records) {
                        merge(record);
                    }
                }
                case Mutation.Purge(List<RecordHeader> headers) -> {
                    for (RecordHeader header : headers) {
                        purge(header);
                    }
                }
            }
        }

        private void merge(KeyedValue record) throws IOException, RocksDBException {
            RecordHeader header = record.getHeader();
            RecordHeader present = findPresent(record.key());
            if (!header.supersedes(present)) {
                return;
            }
            byte[] rowKey = RowCodec.encodeKey(record.key());
            batch.put(rowKey, RowCodec.encodeValue(record.value()));
            if (isPurgeCandidate(header)) {
                batch.put(families.get(CANDIDATES), rowKey, RowCodec.encodeHeader(record.value()));
            } else if (present != null && isPurgeCandidate(present)) {
                batch.delete(families.get(CANDIDATES), rowKey);
            }
            changed.put(record.key(), header);
            batch.put(families.get(CHANGES), encodePosition(++lastPosition), header.toBytes());
            if (lastPosition % TRIM_INTERVAL == 0 && lastPosition > RETAINED_CHANGE_COUNT) {
                batch.deleteRange(
                        families.get(CHANGES), encodePosition(0), encodePosition(lastPosition - RETAINED_CHANGE_COUNT));
            }
        }

        private void purge(RecordHeader header) throws IOException, RocksDBException {
            RecordHeader present = findPresent(header.key());
            if (present != null && !present.supersedes(header)) {
                byte[] rowKey = RowCodec.encodeKey(header.key());
                batch.delete(rowKey);
                batch.delete(families.get(CANDIDATES), rowKey);
                changed.put(header.key(), null);
            }
        }

        private @Nullable RecordHeader findPresent(Key key) throws IOException {
            return changed.containsKey(key) ? changed.get(key) : readHeader(key);
        }

        private static boolean isPurgeCandidate(RecordHeader header) {
            return header.tombstone() || header.expiresAtMillis() != VersionedValue.NO_EXPIRY;
        }
    }
}
