package dev.tessaline.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.backup.format.BackupFormat;
import dev.tessaline.server.backup.format.DataFileReader;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.format.Part;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.format.PartWriter;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Writes and reads backups of a map of records, without a cluster. */
final class TestBackups {
    private static final int FILE_BYTES = 64 << 10;

    private TestBackups() {}

    /** Splits the ring after each of {@code boundaries}. */
    static Manifest createBackup(ObjectStore store, NavigableMap<Key, VersionedValue> records, long... boundaries)
            throws IOException {
        return createBackup(store, "cluster", records, boundaries);
    }

    static Manifest createBackup(
            ObjectStore store, String clusterId, NavigableMap<Key, VersionedValue> records, long... boundaries)
            throws IOException {
        return completeBackup(
                store, new Repository(store).startBackup(clusterId, Instant.EPOCH, false), records, boundaries);
    }

    static Manifest completeBackup(
            ObjectStore store, Manifest started, NavigableMap<Key, VersionedValue> records, long... boundaries)
            throws IOException {
        return completeBackup(store, started, BackupFormat.LATEST, records, boundaries);
    }

    static Manifest completeBackup(
            ObjectStore store,
            Manifest started,
            int formatVersion,
            NavigableMap<Key, VersionedValue> records,
            long... boundaries)
            throws IOException {
        List<PartWriter.Result> parts = new ArrayList<>();
        long firstToken = Long.MIN_VALUE;
        for (long lastToken : LongStream.concat(LongStream.of(boundaries).sorted(), LongStream.of(Long.MAX_VALUE))
                .toArray()) {
            // As a full part does, this one ends before the range of its task.
            var taskRange = new TokenRange(firstToken, Long.MAX_VALUE);
            var writer = new PartWriter(
                    store,
                    started.id(),
                    "n1",
                    taskRange,
                    started.findParts(taskRange),
                    () -> formatVersion,
                    FILE_BYTES);
            for (Map.Entry<Key, VersionedValue> entry : records.entrySet()) {
                var record = new KeyedValue(entry.getKey(), entry.getValue());
                if (new TokenRange(firstToken, lastToken).contains(record.key().getToken())
                        && !writer.tryAddHeader(record.getHeader(), PartWriter.computeFingerprint(record))) {
                    writer.addRecord(record);
                }
            }
            parts.add(writer.finish(lastToken));
            firstToken = lastToken + 1;
        }
        return new Repository(store).commitBackup(started, parts);
    }

    static Map<Key, VersionedValue> readBackup(ObjectStore store, String id) throws IOException {
        Map<Key, VersionedValue> records = new TreeMap<>();
        for (PartSummary part : new Repository(store).findManifest(id).parts()) {
            for (Part.FileUse use : Part.read(store, part).files()) {
                for (KeyedValue record : new DataFileReader(store, use).readRecords(Integer.MAX_VALUE, _ -> true)) {
                    assertThat(records.put(record.key(), record.value())).isNull();
                }
            }
        }
        return records;
    }

    static VersionedValue createValue(long timestampMicros, int sizeBytes) {
        byte[] value = new byte[sizeBytes];
        Arrays.fill(value, (byte) timestampMicros);
        return new VersionedValue(new Version(timestampMicros, 1), value, VersionedValue.NO_EXPIRY);
    }
}
