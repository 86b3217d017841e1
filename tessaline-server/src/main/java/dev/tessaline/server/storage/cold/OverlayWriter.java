package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.format.ColdFamily;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes ascending rows and deletions to table files that supersede base files in one ingestion. For that their sequence numbers
 * must exceed 0, which only the flush of a database gives them. Confined to one thread.
 */
final class OverlayWriter implements Closeable {
    /** Each memtable becomes a file. */
    private static final long MAX_MEMTABLE_BYTES = 16L << 20;

    private static final int BATCH_BYTES = 256 << 10;

    /** All databases of a process share one pool of flush threads. With a single thread, a checkpoint would wait for every overlay. */
    private static final int FLUSH_THREAD_COUNT = 5;

    private final ResourceScope resources = new ResourceScope();
    private final RocksDB rocks;
    private final WriteBatch batch;
    private final WriteOptions writeOptions;
    private int batchBytes;

    OverlayWriter(ColdOptions coldOptions, Path directory) throws RocksDBException, IOException {
        try (var failureScope = new ResourceScope()) {
            failureScope.add(resources);
            resources.add(() -> Directories.deleteRecursively(directory));
            Options options = coldOptions.createFileOptions(ColdFamily.RECORDS, true);
            resources.add(options::close);
            options.setDisableAutoCompactions(true)
                    .setWriteBufferSize(Math.min(options.writeBufferSize(), MAX_MEMTABLE_BYTES))
                    .setMemtablePrefixBloomSizeRatio(0);
            options.getEnv().incBackgroundThreadsIfNeeded(FLUSH_THREAD_COUNT, Priority.HIGH);
            rocks = RocksDB.open(options, directory.toString());
            resources.add(rocks::close);
            batch = new WriteBatch();
            resources.add(batch::close);
            writeOptions = new WriteOptions().setDisableWAL(true);
            resources.add(writeOptions::close);
            failureScope.release();
        }
    }

    /** @param row null for a deletion */
    void addRow(byte[] rowKey, byte @Nullable [] row) throws RocksDBException {
        if (row == null) {
            batch.delete(rowKey);
        } else {
            batch.put(rowKey, row);
        }
        batchBytes += rowKey.length + (row == null ? 0 : row.length);
        if (batchBytes >= BATCH_BYTES) {
            writeBatch();
        }
    }

    /** Returns the files, which do not overlap, and exist until {@link #close}. */
    List<Path> finishFiles() throws RocksDBException {
        writeBatch();
        return rocks.getLiveFiles(true).files.stream()
                .filter(name -> name.endsWith(".sst"))
                .sorted()
                .map(name -> Path.of(rocks.getName(), name))
                .toList();
    }

    long getLastSequenceNumber() {
        return rocks.getLatestSequenceNumber();
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private void writeBatch() throws RocksDBException {
        rocks.write(writeOptions, batch);
        batch.clear();
        batchBytes = 0;
    }
}
