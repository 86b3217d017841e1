package dev.tessaline.server.storage.clone;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ExportedRows;
import dev.tessaline.server.storage.hot.HotStore;
import dev.tessaline.server.storage.records.ParallelReads;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The keys that the log had in the range of one export, and their records. Values that are only in the log's file are read in
 * parallel batches, and do not enter its cache. One thread at a time uses it.
 *
 * <p>{@code readThreads} read only the log. The caller holds the read lock of the tables, so a read of those on another thread
 * would deadlock with a reopening.
 */
final class ExportedLog implements ExportedRows.LoggedKeys {
    /** A key that was written this recently is probably in use, and its first read at the new owner should not wait for the disk. */
    private static final long RECENT_MICROS = TimeUnit.MINUTES.toMicros(1);

    private static final int MAX_OMITTED_KEY_BYTES = 512 << 10;

    /** The omitted records may take this part of the log, which is taken to be as large at the receiver. */
    private static final int LOG_BYTES_PER_OMITTED_BYTE = 64;

    private static final int MAX_BATCH_KEY_COUNT = 1024;
    private static final int MAX_BATCH_VALUE_BYTES = 2 << 20;

    private final RecordDatabase records;
    private final Executor readThreads;
    private final Queue<Key> unreadKeys = new ArrayDeque<>();
    private final Queue<Entry> batch = new ArrayDeque<>();
    private final List<Key> omittedKeys = new ArrayList<>();
    private final long minRecentMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()) - RECENT_MICROS;
    private long remainingKeyBytes = MAX_OMITTED_KEY_BYTES;
    private long remainingValueBytes;

    private static final class Entry {
        final Key key;
        final RecordBuffer record;
        final long address;
        boolean omitted;
        boolean loaded;

        Entry(Key key, HotStore hot) {
            this.key = key;
            record = RecordBuffer.of(key, null);
            address = hot.readHeader(record, record);
        }
    }

    ExportedLog(RecordDatabase records, Executor readThreads) {
        this.records = records;
        this.readThreads = readThreads;
        remainingValueBytes = records.hot().getLog().getUsableBytes() / LOG_BYTES_PER_OMITTED_BYTE;
    }

    /** Returns the prefix of {@code range} whose keys it has added. That ends with the token at which they reach {@code maxKeyBytes}. */
    TokenRange addKeys(HotStore.TokenRun run, TokenRange range, long maxKeyBytes) {
        long keyBytes = 0;
        while (run.tokens().hasNext()) {
            long token = run.tokens().nextLong();
            if (!range.contains(token)) {
                continue;
            }
            for (HotStore.Row row : records.hot().readRows(token)) {
                unreadKeys.add(row.record().toKey());
                keyBytes += row.record().getKeyLength();
            }
            if (keyBytes >= maxKeyBytes) {
                return new TokenRange(range.first(), token);
            }
        }
        return range;
    }

    void retainKeys(TokenRange range) {
        unreadKeys.removeIf(key -> !range.contains(key.getToken()));
    }

    /** Returns the taken keys whose records the receiver must fetch. */
    List<Key> getOmittedKeys() {
        return omittedKeys;
    }

    @Override
    public @Nullable Key peekKey() {
        return batch.isEmpty() ? unreadKeys.peek() : batch.element().key;
    }

    @Override
    public @Nullable VersionedValue takeRecord() throws IOException {
        if (batch.isEmpty()) {
            readBatch();
        }
        Entry entry = batch.remove();
        if (entry.omitted) {
            omittedKeys.add(entry.key);
            return null;
        }
        return entry.loaded ? entry.record.toRecord() : records.read(entry.key);
    }

    private void readBatch() throws IOException {
        List<Entry> fileEntries = new ArrayList<>();
        long valueBytes = 0;
        while (!unreadKeys.isEmpty() && batch.size() < MAX_BATCH_KEY_COUNT && valueBytes < MAX_BATCH_VALUE_BYTES) {
            var entry = new Entry(unreadKeys.remove(), records.hot());
            batch.add(entry);
            if (hasLoggedValue(entry)) {
                valueBytes += entry.record.getValueLength();
                entry.loaded = records.hot().tryLoadValue(entry.address, entry.record);
                if (!entry.loaded) {
                    // The source has not kept this value in memory, so the receiver need not either.
                    fileEntries.add(entry);
                    continue;
                }
            }
            entry.omitted = entry.address != HotStore.NOT_FOUND && tryOmit(entry.record);
        }
        ParallelReads.readEach(
                fileEntries, readThreads, entry -> entry.loaded = records.loadValue(entry.address, entry.record));
    }

    private boolean hasLoggedValue(Entry entry) {
        return entry.address != HotStore.NOT_FOUND
                && entry.record.hasValue()
                && !records.hot().isHeaderUpdate(entry.address, entry.record);
    }

    /** Charges the record of {@code header} to the limits on omitted records, if it is recent and they allow it. */
    private boolean tryOmit(RecordBuffer header) {
        if (header.isAbsent()
                || header.getTimestampMicros() < minRecentMicros
                || remainingKeyBytes < 0
                || remainingValueBytes < header.getValueLength()) {
            return false;
        }
        remainingKeyBytes -= Long.BYTES + header.getKeyLength();
        remainingValueBytes -= header.getValueLength();
        return true;
    }
}
