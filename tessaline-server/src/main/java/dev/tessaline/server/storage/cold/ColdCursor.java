package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Iterates over the rows of some ranges in a {@link ColdSnapshot}. Confined to one thread. */
public final class ColdCursor<T> implements AutoCloseable {
    private final ColdSnapshot snapshot;
    private final ScanKind<T> kind;
    private final Iterator<TokenRange> ranges;
    private final @Nullable Key afterKey;

    /** An array that RocksDB allocates costs several times the copy. This one holds any key, and any row of a scan. */
    private final byte[] buffer = new byte[RowCodec.MAX_INLINE_BYTES];

    private ColdSnapshot.@Nullable RangeIterator rows;
    private ColdSnapshot.@Nullable RangeIterator largeRows;

    public ColdCursor(ColdSnapshot snapshot, ScanKind<T> kind, RangeSet ranges, @Nullable Key afterKey) {
        this.snapshot = snapshot;
        this.kind = kind;
        this.ranges = ranges.getRanges().iterator();
        this.afterKey = afterKey;
    }

    /** Moves to the next row and returns its key, or returns null at the end. */
    public @Nullable Key readNextKey() throws RocksDBException {
        if (rows != null) {
            rows.iterator().next();
        }
        while (rows == null || !rows.iterator().isValid()) {
            if (rows != null) {
                rows.iterator().status();
                closeRows();
            }
            if (!ranges.hasNext()) {
                return null;
            }
            rows = snapshot.openIterator(kind.family(), ranges.next(), afterKey);
        }
        return RowCodec.decodeKey(buffer, rows.iterator().key(buffer));
    }

    /** Decodes the present row, which has {@code key}. */
    public T readItem(Key key) throws RocksDBException {
        int rowLength = Objects.requireNonNull(rows).iterator().value(buffer);
        return kind.rowDecoder().decode(this, key, buffer, rowLength);
    }

    /** Reads the large value of the present row. A second iterator spares each value a search of the index. */
    VersionedValue readLargeValue(Key key) throws RocksDBException {
        byte[] rowKey = RowCodec.encodeKey(key);
        if (largeRows == null) {
            largeRows = snapshot.openIterator(
                    ColdFamily.LARGE_VALUES, new TokenRange(key.getToken(), Long.MAX_VALUE), null);
        } else {
            largeRows.iterator().next();
        }
        RocksIterator iterator = largeRows.iterator();
        if (!isAtKey(iterator, rowKey)) {
            iterator.seek(rowKey);
        }
        return ColdSnapshot.decodeLargeValue(key, isAtKey(iterator, rowKey) ? iterator.value() : null);
    }

    @Override
    public void close() {
        closeRows();
        if (largeRows != null) {
            largeRows.close();
        }
    }

    private static boolean isAtKey(RocksIterator iterator, byte[] rowKey) throws RocksDBException {
        iterator.status();
        return iterator.isValid() && Arrays.equals(iterator.key(), rowKey);
    }

    private void closeRows() {
        if (rows != null) {
            rows.close();
            rows = null;
        }
    }
}
