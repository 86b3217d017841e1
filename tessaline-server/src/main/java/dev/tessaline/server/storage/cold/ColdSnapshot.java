package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractTableFilter;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;

/** A view of the cold store in which each record agrees with its side rows. It does not fill the block cache. */
public final class ColdSnapshot implements AutoCloseable {
    /** The reference is weak, so that an idle thread retains no memory. */
    private static final ThreadLocal<WeakReference<byte[]>> ROW_BUFFER =
            ThreadLocal.withInitial(() -> new WeakReference<>(null));

    private final RocksDB rocks;
    private final List<ColumnFamilyHandle> families;
    private final Snapshot snapshot;
    private final ReadOptions options;

    /** A read of one snapshot. */
    @FunctionalInterface
    public interface Read<T> {
        T run(ColdSnapshot snapshot) throws RocksDBException;
    }

    /** An iterator with the native objects that must outlive it. */
    record RangeIterator(RocksIterator iterator, ReadOptions options, Slice upperBound) {
        void close() {
            iterator.close();
            options.close();
            upperBound.close();
        }
    }

    ColdSnapshot(RocksDB rocks, List<ColumnFamilyHandle> families) {
        this.rocks = rocks;
        this.families = families;
        snapshot = rocks.getSnapshot();
        options = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
    }

    Optional<DamagedTable> findDamagedTable(ColdFamily family, String message) throws RocksDBException {
        return DamagedTable.find(rocks, family.getHandle(families), message);
    }

    /** Returns whether this is a snapshot of {@code instance}. It is void once the database has been reopened. */
    boolean isOf(RocksDB instance) {
        return rocks.equals(instance);
    }

    /** Reads the record of the key in {@code record}. A value above {@code maxValueBytes} never enters the heap. */
    void read(RecordBuffer record, int maxValueBytes) throws RocksDBException {
        Key key = record.toKey();
        byte[] rowKey = RowCodec.encodeKey(key);
        byte[] row = rocks.get(options, rowKey);
        if (row == null || !RowCodec.hasSeparateValue(row)) {
            record.setRecord(row == null ? null : RowCodec.decodeValue(key, row), maxValueBytes);
            return;
        }
        ColumnFamilyHandle family = ColdFamily.LARGE_VALUES.getHandle(families);
        int headerBytes = RowCodec.getHeaderBytes(row);
        OptionalInt storedLength = RowCodec.decodeSeparateLength(row);
        int length = storedLength.isPresent() || maxValueBytes >= VersionedValue.MAX_VALUE_BYTES
                ? storedLength.orElse(0)
                : readLargeLength(key, rowKey, headerBytes);
        if (length > maxValueBytes) {
            RecordHeader header = RowCodec.decodeHeader(key, row);
            record.setHeader(
                    header.version().timestampMicros(), header.version().writeId(), header.expiresAtMillis(), length);
            record.setExtension(header.extension());
        } else if (storedLength.isPresent()) {
            byte[] largeRow = getRowBuffer(headerBytes + length);
            int rowLength = rocks.get(family, options, rowKey, largeRow);
            if (rowLength < headerBytes || rowLength > headerBytes + length) {
                throw createMissingValueError(key);
            }
            VersionedValue value = decodeLargeValue(key, largeRow, rowLength);
            if (value.getValueLength() != length) {
                throw createMissingValueError(key);
            }
            record.setRecord(value);
        } else {
            record.setRecord(decodeLargeValue(key, rocks.get(family, options, rowKey)));
        }
    }

    /** Returns the length of a value whose record's row lacks it. An export may have compressed the value since. */
    private int readLargeLength(Key key, byte[] rowKey, int headerBytes) throws RocksDBException {
        byte[] rowStart = new byte[headerBytes + Integer.BYTES];
        int rowLength = rocks.get(ColdFamily.LARGE_VALUES.getHandle(families), options, rowKey, rowStart);
        if (rowLength < rowStart.length) {
            throw createMissingValueError(key);
        }
        return RowCodec.isCompressed(rowStart)
                ? ByteBuffer.wrap(rowStart).getInt(headerBytes)
                : rowLength - headerBytes;
    }

    /** Returns this thread's array of at least {@code minBytes}. A new one for each row would double the garbage of a read. */
    private static byte[] getRowBuffer(int minBytes) {
        byte[] buffer = ROW_BUFFER.get().get();
        if (buffer == null || buffer.length < minBytes) {
            buffer = new byte[minBytes];
            ROW_BUFFER.set(new WeakReference<>(buffer));
        }
        return buffer;
    }

    private static RocksDBException createMissingValueError(Key key) {
        String message = "the large value of token %d is missing".formatted(key.getToken());
        return new RocksDBException(message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
    }

    /** Decodes the side row of a record whose value is large. */
    static VersionedValue decodeLargeValue(Key key, byte @Nullable [] largeRow) throws RocksDBException {
        if (largeRow == null) {
            throw createMissingValueError(key);
        }
        return decodeLargeValue(key, largeRow, largeRow.length);
    }

    private static VersionedValue decodeLargeValue(Key key, byte[] largeRow, int rowLength) throws RocksDBException {
        if (!RowCodec.isCompressed(largeRow)) {
            return RowCodec.decodeValue(key, largeRow, rowLength);
        }
        byte[] value = ValueCompression.decompressValue(largeRow, rowLength);
        if (value == null) {
            throw createMissingValueError(key);
        }
        RecordHeader header = RowCodec.decodeHeader(key, largeRow);
        return new VersionedValue(header.version(), value, header.expiresAtMillis(), header.extension());
    }

    /** Returns an iterator at the first row of {@code range} that follows {@code afterKey}. */
    RangeIterator openIterator(ColdFamily family, TokenRange range, @Nullable Key afterKey) {
        return openIterator(family, range, afterKey, null);
    }

    /** @param filter selects the tables to read, and must outlive the iterator */
    RangeIterator openIterator(
            ColdFamily family, TokenRange range, @Nullable Key afterKey, @Nullable AbstractTableFilter filter) {
        var upperBound = new Slice(RowCodec.encodeUpperBound(range));
        ReadOptions bounded = new ReadOptions(options).setIterateUpperBound(upperBound);
        if (filter != null) {
            bounded.setTableFilter(filter);
        }
        RocksIterator iterator = rocks.newIterator(family.getHandle(families), bounded);
        iterator.seek(RowCodec.encodeLowerBound(range, afterKey));
        return new RangeIterator(iterator, bounded, upperBound);
    }

    /** Reads the items in {@code ranges} that follow {@code afterKey}, in order, until they weigh {@code maxWeight}. */
    <T> Page<T> scan(ScanKind<T> kind, RangeSet ranges, @Nullable Key afterKey, long maxWeight)
            throws RocksDBException {
        List<T> items = new ArrayList<>();
        try (var cursor = new ColdCursor<>(this, kind, ranges, afterKey)) {
            Key key = cursor.readNextKey();
            for (long weight = 0; key != null && weight < maxWeight; key = cursor.readNextKey()) {
                items.add(cursor.readItem(key));
                weight += kind.weigher().applyAsInt(items.getLast());
            }
            return new Page<>(items, key == null);
        }
    }

    @Override
    public void close() {
        options.close();
        rocks.releaseSnapshot(snapshot);
    }
}
