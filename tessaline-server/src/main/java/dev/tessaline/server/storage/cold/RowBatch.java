package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.RowCodec;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Translates changes of the log into row operations in {@code batch}, and adds their versions to {@code versions}. */
record RowBatch(
        RocksDB rocks,
        List<ColumnFamilyHandle> families,
        WriteBatch batch,
        VersionSummary versions,
        TokenFilter tokenFilter,
        TokenFilter promiseFilter,
        boolean compressesValues) {
    private static final List<ColdFamily> SIDE_FAMILIES = List.of(ColdFamily.PURGE_CANDIDATES, ColdFamily.LARGE_VALUES);

    void addChanges(List<LogChange> changes) throws RocksDBException {
        for (LogChange change : changes) {
            switch (change) {
                case LogChange.OfKey keyChange -> addKeyChange(keyChange);
                case LogChange.OfRange(TokenRange range) -> addRangeErasure(range);
            }
        }
    }

    private void addKeyChange(LogChange.OfKey change) throws RocksDBException {
        byte[] rowKey = RowCodec.encodeKey(change.key());
        boolean mayHaveRows =
                !versions.isEmpty() && tokenFilter.mayContain(change.key().getToken());
        if (mayHaveRows && change.replacesSideRows()) {
            for (ColdFamily family : SIDE_FAMILIES) {
                deleteRow(family, rowKey);
            }
        }
        VersionedValue value = change.value();
        if (mayHaveRows
                && versions.hasPromise()
                && (value == null || value.extension().promise().isNone())
                && promiseFilter.mayContain(change.key().getToken())) {
            deleteRow(ColdFamily.CHECKPOINT, rowKey);
        }
        if (value != null) {
            versions.addRecord(value);
            RowCodec.encodeRows(
                    value,
                    (family, row) -> batch.put(
                            family.getHandle(families),
                            rowKey,
                            compressesValues && family == ColdFamily.LARGE_VALUES
                                    ? ValueCompression.compressRow(row)
                                    : row));
        } else if (mayHaveRows) {
            batch.delete(rowKey);
        }
    }

    private void deleteRow(ColdFamily family, byte[] rowKey) throws RocksDBException {
        if (rocks.keyMayExist(family.getHandle(families), rowKey, null)) {
            batch.delete(family.getHandle(families), rowKey);
        }
    }

    private void addRangeErasure(TokenRange range) throws RocksDBException {
        for (ColdFamily family : ColdFamily.values()) {
            if (family == ColdFamily.CHECKPOINT && !versions.hasPromise()) {
                continue;
            }
            batch.deleteRange(
                    family.getHandle(families),
                    RowCodec.encodeLowerBound(range, null),
                    RowCodec.encodeUpperBound(range));
        }
    }
}
