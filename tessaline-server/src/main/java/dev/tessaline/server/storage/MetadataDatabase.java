package dev.tessaline.server.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.cold.RocksLogFile;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DurableFiles;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The node's protocol state, in a RocksDB instance of its own so that it outlives damage to the records. Each write also
 * stores a write count and the position of the records, which together expose a rollback of either, and a checksum of
 * all entries, which exposes the loss of an earlier write. Written by one thread at a time; any thread may read.
 */
final class MetadataDatabase implements Closeable {
    private static final String POSITIONS_KEY = "storage/positions";
    private static final long MEMTABLE_BYTES = 1L << 20;

    private final RocksDatabase database;
    private final long requiredRecordPosition;
    private final long requiredLoadCount;
    private final long initialChecksum;
    private volatile long position;
    private LongConsumer syncListener = _ -> {};

    /**
     * The value of {@link #POSITIONS_KEY}.
     *
     * @param loadCount the number of loads in the tables, which bypass the log
     * @param checksum the sum of the hashes of all other entries; null in a new database, and in one that 0.3.0 wrote last
     */
    private record Positions(
            long position,
            long recordPosition,
            long loadCount,
            @Nullable Long checksum) {
        static Positions decode(byte @Nullable [] value) {
            var reader = new WireReader(value == null ? new byte[2 * Long.BYTES] : value);
            return new Positions(
                    reader.readLong(),
                    reader.readLong(),
                    reader.getRemainingBytes() > 0 ? reader.readLong() : 0,
                    reader.getRemainingBytes() > 0 ? reader.readLong() : null);
        }
    }

    private MetadataDatabase(DataDirectory dataDirectory) throws IOException {
        Path directory = dataDirectory.getMetadataDirectory();
        var familyOptions = new ColumnFamilyOptions().setWriteBufferSize(MEMTABLE_BYTES);
        familyOptions.setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
        database = new RocksDatabase(
                directory,
                dataDirectory::checkNotReplaced,
                RocksDatabase.createOptions(),
                List.of(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions)),
                _ -> {});
        try {
            // Loading everything verifies every checksum before the node relies on any entry.
            NavigableMap<String, byte[]> entries = load("");
            Positions stored = Positions.decode(entries.remove(POSITIONS_KEY));
            position = stored.position();
            requiredRecordPosition = stored.recordPosition();
            requiredLoadCount = stored.loadCount();
            initialChecksum = entries.entrySet().stream()
                    .mapToLong(entry -> hashEntry(entry.getKey(), entry.getValue()))
                    .sum();
            if (stored.checksum() != null && stored.checksum() != initialChecksum) {
                throw new CorruptionException(directory, "the entries do not match the checksum of write " + position);
            }
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    /** Opens or creates the database. It drops a torn last write, and throws {@link CorruptionException} for other damage. */
    static MetadataDatabase open(DataDirectory directory) throws IOException {
        for (Path log : listWriteAheadLogs(directory.getMetadataDirectory())) {
            new RocksLogFile(log).checkNoRecordFollowsTail();
        }
        return openUpToDamage(directory);
    }

    /** Opens the database without its first invalid write and all later ones. */
    static MetadataDatabase openUpToDamage(DataDirectory directory) throws IOException {
        for (Path log : listWriteAheadLogs(directory.getMetadataDirectory())) {
            new RocksLogFile(log).truncateInvalidTail(directory::checkNotReplaced);
        }
        return new MetadataDatabase(directory);
    }

    /** Returns the number of durable writes since the database was created. */
    long getPosition() {
        return position;
    }

    /** Returns the position that the records had reached at the last write before this opening. */
    long getRequiredRecordPosition() {
        return requiredRecordPosition;
    }

    /** Returns the number of loads that the tables held at the last write before this opening. */
    long getRequiredLoadCount() {
        return requiredLoadCount;
    }

    /** Sets the listener that learns the position after each write, before the writer does. Call it during the opening. */
    void setSyncListener(LongConsumer listener) {
        syncListener = listener;
    }

    /** See {@link RocksDatabase#abandon}. */
    void abandon() {
        database.abandon();
    }

    /** See {@link RocksDatabase#checkFilesExist}. */
    void checkFilesExist() throws IOException {
        database.checkFilesExist(true);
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
    void write(List<MetadataBatch> batches, RecordDatabase records) throws IOException {
        commit(batches, position + 1, records);
    }

    /** Writes storage's own state at an opening. It keeps the position, so that restarts cannot mask a rollback. */
    void writeAtOpening(MetadataBatch batch, RecordDatabase records) throws IOException {
        commit(List.of(batch), Math.max(1, position), records);
    }

    private void commit(List<MetadataBatch> batches, long newPosition, RecordDatabase records) throws IOException {
        database.write((rocks, _) -> {
            try (var writeBatch = new WriteBatch();
                    WriteOptions options = new WriteOptions().setSync(true)) {
                // A failed write may have taken effect, so only the database knows the present checksum.
                Positions stored = Positions.decode(rocks.get(encodeKey(POSITIONS_KEY)));
                if (stored.position() < position) {
                    String message = "a reopening found write %d, but write %d was durable"
                            .formatted(stored.position(), position);
                    throw new RocksDBException(
                            message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
                }
                long checksum = Objects.requireNonNullElse(stored.checksum(), initialChecksum);
                for (Map.Entry<String, byte @Nullable []> change :
                        mergeBatches(batches).entrySet()) {
                    checksum += addChange(rocks, writeBatch, change.getKey(), change.getValue());
                }
                var positions = new WireWriter();
                positions.writeLong(newPosition);
                positions.writeLong(records.getPosition());
                positions.writeLong(records.cold().getLoadCount());
                positions.writeLong(checksum);
                writeBatch.put(encodeKey(POSITIONS_KEY), positions.toByteArray());
                rocks.write(options, writeBatch);
            }
        });
        syncListener.accept(newPosition);
        position = newPosition;
    }

    @Override
    public void close() {
        database.close();
    }

    /** Returns the last value of each changed key, which is null for a deletion. */
    private static Map<String, byte @Nullable []> mergeBatches(List<MetadataBatch> batches) {
        Map<String, byte @Nullable []> changes = new HashMap<>();
        for (MetadataBatch batch : batches) {
            batch.getDeletes().forEach(key -> changes.put(key, null));
            changes.putAll(batch.getPuts());
        }
        return changes;
    }

    /** Returns by how much the change raises the checksum. */
    private static long addChange(RocksDB rocks, WriteBatch writeBatch, String key, byte @Nullable [] value)
            throws RocksDBException {
        byte[] rowKey = encodeKey(key);
        if (value == null) {
            writeBatch.delete(rowKey);
        } else {
            writeBatch.put(rowKey, value);
        }
        return hashEntry(key, value) - hashEntry(key, rocks.get(rowKey));
    }

    private static long hashEntry(String key, byte @Nullable [] value) {
        return value == null
                ? 0
                : Hashing.xxh3_64().hashStream().putString(key).putBytes(value).getAsLong();
    }

    private static List<Path> listWriteAheadLogs(Path directory) throws IOException {
        DurableFiles.createDirectories(directory);
        return RocksDatabase.listWriteAheadLogs(directory);
    }

    private static byte[] encodeKey(String key) {
        return key.getBytes(StandardCharsets.UTF_8);
    }
}
