package dev.tessaline.server.backup.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.backup.RangeRestore;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.backup.format.DataFileReader;
import dev.tessaline.server.backup.format.FileNames;
import dev.tessaline.server.backup.format.Part;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.store.ConcurrentIo;
import dev.tessaline.server.backup.store.ObjectStore;
import dev.tessaline.server.resp.GlobPattern;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Reads the records of a backup in one range, and loads or replaces them. Confined to the task's thread. */
record RestoreTask(Task task, TaskControl control, ObjectStore store) {
    private static final int CHUNK_BYTES = 1 << 20;

    /** Keeps the stores of a batch close to its reads, since a purge in between refuses them. */
    private static final int MAX_BATCH_KEY_COUNT = 1024;

    void loadRecords() throws IOException {
        RangeRestore restore =
                control.openResource(() -> control.getService().getRestore().openRange(task.backupId(), task.tokens()));
        try {
            control.awaitCompletion(control.getPermits()::requestPermit);
            forEachChunk(
                    _ -> true, records -> control.awaitCompletion(completion -> restore.append(records, completion)));
            control.awaitCompletion(restore::finish);
        } finally {
            control.runOnControlLoop(restore::close);
        }
    }

    KeyReplacer.Result replaceKeys() throws IOException {
        var pattern = new GlobPattern(task.pattern().getBytes(UTF_8));
        List<KeyReplacer.Result> results = new ArrayList<>();
        long startMillis = getMaxSkippedExpiryMillis(
                task.backupId(), Objects.requireNonNull(task.selection()).startMicros());
        forEachChunk(key -> pattern.matches(key.getBytes()), records -> {
            for (List<KeyedValue> batch : records.stream()
                    .filter(record -> !wasAwaitingPurge(record.value(), startMillis))
                    .gather(Gatherers.<KeyedValue>windowFixed(MAX_BATCH_KEY_COUNT))
                    .toList()) {
                results.add(control.awaitResult(callback -> control.getService()
                        .replaceKeys(batch, Objects.requireNonNull(task.selection()), control.getPermits(), callback)));
            }
        });
        return results.stream().reduce(KeyReplacer.Result.EMPTY, KeyReplacer.Result::add);
    }

    /**
     * An id has whole seconds, so its backup may have begun up to a second later. The id may also have the time of a wrong clock, so a value must
     * have expired by the cluster time {@code restoreStartMicros} too.
     */
    static long getMaxSkippedExpiryMillis(String backupId, long restoreStartMicros) {
        long latestStartMillis = FileNames.findStartTime(backupId)
                .map(time -> time.plusSeconds(1).toEpochMilli())
                .orElse(0L);
        return Math.min(latestStartMillis, restoreStartMicros / 1000);
    }

    /** A value without a report history that had expired by {@code startMillis} means the same as no record, which a purge would have left. */
    private static boolean wasAwaitingPurge(VersionedValue value, long startMillis) {
        return !value.version().hasReportHistory()
                && value.expiresAtMillis() != VersionedValue.NO_EXPIRY
                && value.expiresAtMillis() <= startMillis;
    }

    private void forEachChunk(Predicate<Key> filter, ConcurrentIo.Action<List<KeyedValue>> action) throws IOException {
        for (PartSummary part : task.parts()) {
            for (Part.FileUse use : Part.read(store, part).findFiles(task.tokens())) {
                DataFileReader reader = control.runInBackground(() -> new DataFileReader(store, use));
                while (reader.hasMoreRecords()) {
                    int remainingBytes = reader.getRemainingBytes();
                    List<KeyedValue> records = reader.readRecords(
                            CHUNK_BYTES, key -> task.tokens().contains(key.getToken()) && filter.test(key));
                    control.pace(remainingBytes - reader.getRemainingBytes());
                    if (!records.isEmpty()) {
                        action.run(records);
                    }
                }
            }
        }
    }
}
