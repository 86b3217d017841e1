package dev.tessaline.server.backup.task;

import dev.tessaline.core.backup.RangeReader;
import dev.tessaline.core.repair.copy.KeyLookup;
import dev.tessaline.core.repair.protocol.BlockHashes;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.server.backup.format.PartWriter;
import dev.tessaline.server.backup.store.ConcurrentIo;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the part of a backup for a prefix of a range. Where few records have changed, it scans only headers and looks the
 * changed ones up, so large cold values are not read, other than restored reports. Confined to the task's thread.
 */
final class CreateTask {
    /** Bounds the work that the failure of a task repeats, in a backup and in its restores. */
    private static final long MAX_PART_BYTES = 512 << 20;

    /** Above this share of changed records in a page, scanning the next page with its values is cheaper than lookups. */
    private static final double VALUE_SCAN_THRESHOLD = 0.9;

    private final TaskControl control;
    private final RangeReader reader;
    private final PartWriter writer;
    private @Nullable Key lastKey;
    private boolean scanningValues;
    private boolean finished;
    private long lastToken;

    private CreateTask(Task task, TaskControl control, RangeReader reader, PartWriter writer) {
        this.control = control;
        this.reader = reader;
        this.writer = writer;
        this.scanningValues = task.parts().isEmpty();
        this.lastToken = task.tokens().last();
    }

    static PartWriter.Result writePart(
            Task task, TaskControl control, ObjectStore store, TaskSettings settings, IntSupplier formatVersion)
            throws IOException {
        var writer = new PartWriter(
                store,
                task.backupId(),
                settings.nodeName(),
                task.tokens(),
                task.parts(),
                formatVersion,
                settings.targetFileBytes());
        RangeReader reader = control.openResource(() -> control.getService().openReader(task.tokens()));
        try {
            control.awaitCompletion(completion -> reader.catchUp(control::recordProgress, completion));
            return writer.finish(new CreateTask(task, control, reader, writer).copyRecords());
        } finally {
            control.runOnControlLoop(reader::close);
        }
    }

    /** Returns the token up to which every record was copied. */
    private long copyRecords() throws IOException {
        while (!finished) {
            if (scanningValues) {
                Page<KeyedValue> page = control.awaitResult(callback -> reader.scanRecords(lastKey, callback));
                control.runInBackground(() -> addRecords(findChangedItems(
                        page,
                        KeyedValue::getHeader,
                        record -> OptionalLong.of(PartWriter.computeFingerprint(record)))));
                chargeRecords(page.items());
            } else {
                Page<RecordHeader> page = control.awaitResult(callback -> reader.scanHeaders(lastKey, callback));
                readRecords(findChangedHeaders(page), this::addRecords);
                control.chargeBytes(BlockHashes.estimateScanBytes(page));
            }
        }
        return lastToken;
    }

    /** The header of a restored report does not identify it, so its value is read first. */
    private List<RecordHeader> findChangedHeaders(Page<RecordHeader> page) throws IOException {
        Map<RecordHeader, Long> restoredFingerprints = new HashMap<>();
        readRecords(
                page.items().stream().filter(RecordHeader::isRestoredValue).toList(),
                records -> records.forEach(
                        record -> restoredFingerprints.put(record.getHeader(), PartWriter.computeFingerprint(record))));
        Function<RecordHeader, OptionalLong> fingerprintGetter = header -> {
            if (!header.isRestoredValue()) {
                return OptionalLong.of(PartWriter.computeFingerprint(header));
            }
            Long fingerprint = restoredFingerprints.get(header);
            return fingerprint == null ? OptionalLong.empty() : OptionalLong.of(fingerprint);
        };
        return control.runInBackground(() -> findChangedItems(page, header -> header, fingerprintGetter));
    }

    /**
     * Adds the unchanged items of {@code page} to the part, and returns the others. A full part ends between two tokens.
     *
     * @param fingerprintGetter returns nothing for a record that has changed since the scan
     */
    private <T> List<T> findChangedItems(
            Page<T> page, Function<T, RecordHeader> headerGetter, Function<T, OptionalLong> fingerprintGetter)
            throws IOException {
        List<T> changedItems = new ArrayList<>();
        finished = page.complete();
        for (T item : page.items()) {
            RecordHeader header = headerGetter.apply(item);
            if (writer.getRecordBytes() >= MAX_PART_BYTES
                    && lastKey != null
                    && header.key().getToken() != lastKey.getToken()) {
                lastToken = lastKey.getToken();
                finished = true;
                break;
            }
            lastKey = header.key();
            OptionalLong fingerprint = fingerprintGetter.apply(item);
            if (fingerprint.isEmpty() || !writer.tryAddHeader(header, fingerprint.getAsLong())) {
                changedItems.add(item);
            }
        }
        scanningValues =
                changedItems.size() > VALUE_SCAN_THRESHOLD * page.items().size();
        return changedItems;
    }

    private void readRecords(List<RecordHeader> headers, ConcurrentIo.Action<List<KeyedValue>> chunkHandler)
            throws IOException {
        for (int readCount = 0; readCount < headers.size(); ) {
            List<RecordHeader> remainingHeaders = headers.subList(readCount, headers.size());
            KeyLookup.Result result = control.awaitResult(callback -> reader.readRecords(remainingHeaders, callback));
            control.runInBackground(() -> {
                chunkHandler.run(result.records());
                return Empty.INSTANCE;
            });
            chargeRecords(result.records());
            readCount += result.keyCount();
        }
    }

    private Empty addRecords(List<KeyedValue> records) throws IOException {
        for (KeyedValue record : records) {
            writer.addRecord(record);
        }
        return Empty.INSTANCE;
    }

    private void chargeRecords(List<KeyedValue> records) {
        control.chargeBytes(records.stream().mapToLong(KeyedValue::getSizeBytes).sum());
    }
}
