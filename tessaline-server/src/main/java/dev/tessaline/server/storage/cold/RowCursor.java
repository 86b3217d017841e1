package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.Closeable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The encoded rows of one family, in key order. Confined to one thread. */
interface RowCursor extends Closeable {
    /** Returns the present row key, or null after the last. */
    byte @Nullable [] getKey();

    /** Returns the present row, or null if that is a deletion. */
    byte @Nullable [] readRow() throws RocksDBException;

    void advance() throws RocksDBException;

    /** Returns the rows of {@code range} in {@code snapshot}, which include no deletions. */
    static RowCursor openLive(ColdSnapshot snapshot, ColdFamily family, TokenRange range) throws RocksDBException {
        ColdSnapshot.RangeIterator rows = snapshot.openIterator(family, range, null);
        var cursor = new RowCursor() {
            // An array that RocksDB allocates costs several times the copy.

            private final byte[] buffer = new byte[RowCodec.MAX_INLINE_BYTES];

            private byte @Nullable [] key;

            @Override
            public byte @Nullable [] getKey() {
                return key;
            }

            @Override
            public byte[] readRow() {
                return family == ColdFamily.LARGE_VALUES
                        ? rows.iterator().value()
                        : Arrays.copyOf(buffer, rows.iterator().value(buffer));
            }

            @Override
            public void advance() throws RocksDBException {
                rows.iterator().next();
                readKey();
            }

            @Override
            public void close() {
                rows.close();
            }

            void readKey() throws RocksDBException {
                key = rows.iterator().isValid()
                        ? Arrays.copyOf(buffer, rows.iterator().key(buffer))
                        : null;
                if (key == null) {
                    rows.iterator().status();
                }
            }
        };
        try {
            cursor.readKey();
        } catch (RocksDBException e) {
            cursor.close();
            throw e;
        }
        return cursor;
    }
}
