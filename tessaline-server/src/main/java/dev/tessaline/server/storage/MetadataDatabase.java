package dev.tessaline.server.storage;

import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.storage.cold.RocksDatabase;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The node's protocol state, in a RocksDB instance of its own so that it outlives damage to the records. Each write also
 * stores a write count and the position of the records, which together expose a rollback of either. Written by one
 * thread at a time; any thread may read.
 */
final class MetadataDatabase implements Closeable {
    private static final String POSITIONS_KEY = "storage/positions";
    private static final long MEMTABLE_BYTES = 1L << 20;

    private final RocksDatabase database;
    private final long requiredRecordPosition;
    private volatile long position;

    /** @param recoveryMode whether damage in the write-ahead log fails the opening or ends the log */
    MetadataDatabase(Path directory, WALRecoveryMode recoveryMode) throws IOException {
        var familyOptions = new ColumnFamilyOptions().setWriteBufferSize(MEMTABLE_BYTES);
        familyOptions.setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
        database = new RocksDatabase(
                directory,
                RocksDatabase.createOptions().setWalRecoveryMode(recoveryMode),
                List.of(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions)),
                _ -> {});
        try {
            // Loading everything verifies every checksum before the node relies on any entry.
            byte[] positions = load("").get(POSITIONS_KEY);
            var reader = new WireReader(positions == null ? new byte[2 * Long.BYTES] : positions);
            position = reader.readLong();
            requiredRecordPosition = reader.readLong();
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    /** Returns the number of durable writes since the database was created. */
    long getPosition() {
        return position;
    }

    /** Returns the position that the records had reached at the last write before this opening. */
    long getRequiredRecordPosition() {
        return requiredRecordPosition;
    }

    NavigableMap<String, byte[]> load(String prefix) throws IOException {
        return database.read((rocks, _) -> {
            NavigableMap<String, byte[]> entries = new TreeMap<>();
            try (RocksIterator iterator = rocks.newIterator()) {
                for (iterator.seek(encodeKey(prefix)); iterator.isValid(); iterator.next()) {
                    String key = new String(iterator.key(), StandardCharsets.UTF_8);
                    if (!key.startsWith(prefix)) {
                        break;
                    }
                    entries.put(key, iterator.value());
                }
                iterator.status();
            }
            return entries;
        });
    }

    /** Applies {@code batches} in order, atomically and durably. */
    void write(List<MetadataBatch> batches, long recordPosition) throws IOException {
        commit(batches, position + 1, recordPosition);
    }

    /** Writes storage's own state at an opening. It keeps the position, so that restarts cannot mask a rollback. */
    void writeAtOpening(MetadataBatch batch, long recordPosition) throws IOException {
        commit(List.of(batch), Math.max(1, position), recordPosition);
    }

    private void commit(List<MetadataBatch> batches, long newPosition, long recordPosition) throws IOException {
        database.write((rocks, _) -> {
            try (var writeBatch = new WriteBatch();
                    WriteOptions options = new WriteOptions().setSync(true)) {
                for (MetadataBatch batch : batches) {
                    addChanges(writeBatch, batch);
                }
                var positions = new WireWriter();
                positions.writeLong(newPosition);
                positions.writeLong(recordPosition);
                writeBatch.put(encodeKey(POSITIONS_KEY), positions.toByteArray());
                rocks.write(options, writeBatch);
            }
        });
        position = newPosition;
    }

    @Override
    public void close() {
        database.close();
    }

    private static void addChanges(WriteBatch writeBatch, MetadataBatch batch) throws RocksDBException {
        for (String key : batch.getDeletes()) {
            writeBatch.delete(encodeKey(key));
        }
        for (Map.Entry<String, byte[]> entry : batch.getPuts().entrySet()) {
            writeBatch.put(encodeKey(entry.getKey()), entry.getValue());
        }
    }

    private static byte[] encodeKey(String key) {
        return key.getBytes(StandardCharsets.UTF_8);
    }
}
