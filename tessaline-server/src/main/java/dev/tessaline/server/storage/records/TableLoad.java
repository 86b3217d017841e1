package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdReader;
import dev.tessaline.server.storage.cold.ExportFiles;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.cold.TableFiles;
import dev.tessaline.server.storage.hot.HotStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Writes sorted records of one range to table files and adds those to the cold store, while the log takes other writes to
 * the range. Every method blocks, and one thread at a time calls them.
 *
 * <p>RocksDB prefers an ingested row to every earlier one, and readers prefer a log entry to every row, whatever the
 * versions. Three rules keep that equal to a merge by version:
 *
 * <ol>
 *   <li>A record enters a file only if neither the log nor the cold store has its key. The caller logs the others.
 *   <li>A key that is written afterwards stays in the log until {@link #findShadowedRecords} has returned, or else the load
 *       fails. So an ingested row replaces no other row, and no checkpoint replaces it unnoticed.
 *   <li>The caller logs each ingested record that such a write hides, unless merging it would change nothing. If those
 *       records are too large for the heap, the load fails.
 * </ol>
 */
public final class TableLoad implements Closeable {
    private static final int DIGEST_BYTES = 32;

    private final RecordDatabase records;
    private final TableFiles files;
    private final long startPosition;

    /** The logged tokens within {@link #fileRange} that the files lack, in order. Their rows may be of purged records. */
    private final LongStream.Builder skippedTokens = LongStream.builder();

    /** The logged keys that the files lack, or that were compared with their rows; see {@link #shortenKey}. */
    private final Set<Key> checkedKeys = new HashSet<>();

    /** The tokens from the first record in the files to the last. */
    private @Nullable TokenRange fileRange;

    private boolean imported;

    /** @param pathPrefix a unique start for the names of temporary files, on the file system of the cold store */
    public TableLoad(RecordDatabase records, Path pathPrefix, long freeBytes) {
        this.records = records;
        files = records.cold()
                .createTableFiles(pathPrefix, records.hot().getLog().isDirectIo(), freeBytes);
        startPosition = records.getPosition();
    }

    /** Adds {@code batch} to the files, and returns the records that the caller must log instead. */
    public List<KeyedValue> addRecords(List<KeyedValue> batch, Predicate<KeyedValue> prefersLog) throws IOException {
        List<KeyedValue> loggedRecords = new ArrayList<>();
        List<KeyedValue> candidates = new ArrayList<>(batch.size());
        // The log is read first, so a key that a checkpoint moves meanwhile is found at least once.
        for (KeyedValue record : batch) {
            (mayBeLogged(record.key()) || prefersLog.test(record) ? loggedRecords : candidates).add(record);
        }
        if (!candidates.isEmpty()) {
            Predicate<Key> mayBeCold = readColdKeys(candidates);
            LongStream.Builder fileTokens = LongStream.builder();
            if (fileRange != null) {
                fileTokens.add(fileRange.last());
            }
            for (KeyedValue record : candidates) {
                if (mayBeCold.test(record.key())) {
                    loggedRecords.add(record);
                } else {
                    addToFiles(record);
                    fileTokens.add(record.key().getToken());
                }
            }
            skipOtherLoggedTokens(fileTokens.build().toArray());
        }
        return loggedRecords;
    }

    public void finishFiles() throws IOException {
        try {
            files.finishFiles();
        } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Makes the files durable and visible, unless {@code cancelled} holds. For the checkpoint thread. */
    public void ingestFiles(BooleanSupplier cancelled) throws IOException {
        if (fileRange != null) {
            records.applyErasures();
            // An erasure that must follow this load is submitted after its cancellation, so it has not been applied
            // yet.
            if (!cancelled.getAsBoolean()) {
                checkLogRetained();
                try {
                    records.cold().ingestFiles(files, records.hot().getLog().getHead());
                } finally {
                    records.hot().getPurgeSchedule().addLoadedRange(fileRange);
                }
            }
        }
    }

    /**
     * Makes the files of {@code export} durable and visible instead, unless {@code cancelled} holds or the cold store has a row in
     * their range. The log may have any of their keys, and the next checkpoint may take those, so they are compared at once. For
     * the checkpoint thread.
     *
     * @return the ingested records that the caller must log
     */
    public List<KeyedValue> ingestExport(RangeExport export, Function<StoreFile, Path> paths, BooleanSupplier cancelled)
            throws IOException {
        records.applyErasures();
        if (cancelled.getAsBoolean()) {
            return List.of();
        }
        try {
            if (!records.cold()
                    .ingestExport(
                            new ExportFiles(export, paths),
                            export.range(),
                            records.hot().getLog().getHead())) {
                return List.of();
            }
        } finally {
            records.hot().getPurgeSchedule().addLoadedRange(export.range());
        }
        imported = true;
        fileRange = export.range();
        export.omittedKeys().forEach(key -> checkedKeys.add(shortenKey(key)));
        return findShadowedRecords(export.range(), new long[0]);
    }

    /** Returns whether records have entered the files, or an export was ingested. */
    public boolean hasRecords() {
        return fileRange != null;
    }

    /** Returns the ingested records that the caller must log. The writes that began before the ingestion must be visible. */
    public List<KeyedValue> findShadowedRecords() throws IOException {
        if (fileRange == null) {
            return List.of();
        }
        List<KeyedValue> shadowedRecords =
                findShadowedRecords(fileRange, skippedTokens.build().toArray());
        checkLogRetained();
        return shadowedRecords;
    }

    private List<KeyedValue> findShadowedRecords(TokenRange range, long[] skipped) throws IOException {
        List<KeyedValue> shadowedRecords = new ArrayList<>();
        long maxBytes = records.settings().getMaxQueuedBytes() / 2;
        long sizeBytes = 0;
        HotStore.TokenRun run = records.hot().collectTokens(range, Integer.MAX_VALUE, false);
        while (run.tokens().hasNext()) {
            long token = run.tokens().nextLong();
            if (Arrays.binarySearch(skipped, token) >= 0) {
                continue;
            }
            for (HotStore.Row row : records.hot().readRows(token)) {
                Key key = row.record().toKey();
                RecordHeader logged = row.record().toHeader();
                // Unlike an export, appended files have no key that was purged in the log.
                VersionedValue value = (logged != null || imported) && checkedKeys.add(shortenKey(key))
                        ? readShadowedValue(key, logged)
                        : null;
                if (value != null) {
                    if (sizeBytes > maxBytes) {
                        throw new IOException(
                                "older writes hide more than %d bytes of loaded records".formatted(maxBytes));
                    }
                    shadowedRecords.add(new KeyedValue(key, value));
                    sizeBytes += shadowedRecords.getLast().getSizeBytes();
                }
            }
        }
        return shadowedRecords;
    }

    @Override
    public void close() throws IOException {
        files.close();
    }

    /** Replaces the bytes of a long key by their digest, since the log can hold more such keys than the heap. */
    private static Key shortenKey(Key key) {
        if (key.getBytes().length < DIGEST_BYTES) {
            return key;
        }
        try {
            return new Key(key.getToken(), MessageDigest.getInstance("SHA-256").digest(key.getBytes()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM must provide SHA-256", e);
        }
    }

    private @Nullable VersionedValue readShadowedValue(Key key, @Nullable RecordHeader logged) throws IOException {
        ColdReader reader = records.cold().getReader();
        RecordHeader cold = reader.readState(key).header();
        RecordBuffer record = RecordBuffer.of(key, null);
        if (cold != null && cold.changes(logged)) {
            reader.read(record, VersionedValue.MAX_VALUE_BYTES);
        }
        return record.toRecord();
    }

    private void skipOtherLoggedTokens(long[] fileTokens) {
        if (fileTokens.length > 0) {
            var range = new TokenRange(fileTokens[0], fileTokens[fileTokens.length - 1]);
            records.hot()
                    .collectTokens(range, Integer.MAX_VALUE, false)
                    .tokens()
                    .forEachRemaining((long token) -> {
                        if (Arrays.binarySearch(fileTokens, token) < 0) {
                            skippedTokens.add(token);
                        }
                    });
        }
    }

    private boolean mayBeLogged(Key key) {
        return records.hot().mayContain(key.getToken());
    }

    /** Returns a test that holds at least for the keys of {@code candidates} that the cold store has. */
    private Predicate<Key> readColdKeys(List<KeyedValue> candidates) throws IOException {
        RangeSet ranges = RangeSet.of(new TokenRange(
                        candidates.getFirst().key().getToken(),
                        candidates.getLast().key().getToken()))
                .subtract(records.hot().getErasedRanges().getUnion());
        Page<RecordHeader> page = records.cold().scan(ScanKind.HEADERS, ranges, null, candidates.size());
        Set<Key> keys = page.items().stream().map(RecordHeader::key).collect(Collectors.toSet());
        return page.complete() ? keys::contains : _ -> true;
    }

    private void addToFiles(KeyedValue record) throws IOException {
        long token = record.key().getToken();
        fileRange = new TokenRange(fileRange == null ? token : fileRange.first(), token);
        try {
            files.addRecord(record);
        } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private void checkLogRetained() throws IOException {
        long checkpointEnd = records.hot().getCheckpointEnd();
        if (checkpointEnd > startPosition) {
            throw new IOException("a checkpoint reached log position %d during a load that began at position %d"
                    .formatted(checkpointEnd, startPosition));
        }
    }
}
