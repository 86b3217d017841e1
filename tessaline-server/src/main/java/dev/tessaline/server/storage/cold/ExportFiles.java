package dev.tessaline.server.storage.cold;

import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.server.storage.format.ColdFamily;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The files of a {@link RangeExport}, all of which are tables. Each is named {@code ID.FAMILY.INDEX.sst}, and those of a family
 * are listed in the order of their ingestion. The last one, {@code ID.summary.sst}, has a single row:
 *
 * <pre>maxTimestampMicros:8 hasReportHistory:1 hasPromise:1 lastSequenceNumber:8</pre>
 */
public final class ExportFiles {
    /** The families whose files keep their sequence numbers. Open snapshots see the records, so they must see their values too. */
    static final List<ColdFamily> UNCHANGED_FAMILIES = List.of(ColdFamily.LARGE_VALUES, ColdFamily.RECORDS);

    private static final String SUMMARY_SUFFIX = ".summary.sst";
    private static final int SUMMARY_BYTES = 2 * Long.BYTES + 2;

    /** Sorts between the checkpoint row and the promise rows, and never has a row. */
    private static final byte[] UNUSED_KEY = {0};

    private static final int DELETIONS_PER_BATCH = 4096;
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SNAPSHOT_POLL_INTERVAL = Duration.ofMillis(5);

    private final Map<ColdFamily, List<Path>> pathsByFamily = new EnumMap<>(ColdFamily.class);
    private final VersionSummary versions = new VersionSummary();
    private final long lastSequenceNumber;

    /** Names the files at the source. */
    static final class Builder {
        private final Path pathPrefix;
        private final List<Path> files = new ArrayList<>();

        Builder(Path pathPrefix) {
            this.pathPrefix = pathPrefix;
        }

        void moveFile(ColdFamily family, Path file) throws IOException {
            files.add(Files.move(file, Path.of(pathPrefix + getInfix(family) + files.size() + ".sst")));
        }

        List<Path> finishFiles(VersionSummary versions, long lastSequenceNumber) throws RocksDBException {
            files.add(Path.of(pathPrefix + SUMMARY_SUFFIX));
            try (var fileOptions = new EnvOptions();
                    var options = new Options();
                    var writer = new SstFileWriter(fileOptions, options)) {
                writer.open(files.getLast().toString());
                writer.put(
                        UNUSED_KEY,
                        ByteBuffer.allocate(SUMMARY_BYTES)
                                .putLong(versions.getMaxTimestampMicros())
                                .put((byte) (versions.hasReportHistory() ? 1 : 0))
                                .put((byte) (versions.hasPromise() ? 1 : 0))
                                .putLong(lastSequenceNumber)
                                .array());
                writer.finish();
            }
            return files;
        }
    }

    /** @param paths maps the files of {@code export} to their verified copies */
    public ExportFiles(RangeExport export, Function<StoreFile, Path> paths) throws IOException {
        for (ColdFamily family : ColdFamily.values()) {
            pathsByFamily.put(
                    family,
                    export.files().stream()
                            .filter(file -> file.name().contains(getInfix(family)))
                            .map(paths)
                            .toList());
        }
        ByteBuffer summary = readSummary(paths.apply(export.files().getLast()));
        versions.addVersions(summary.getLong(), summary.get() != 0, summary.get() != 0);
        lastSequenceNumber = summary.getLong();
    }

    VersionSummary getVersions() {
        return versions;
    }

    /**
     * Returns false if no record was added. The base files and their overlay are added in one step, so a row that the source has
     * replaced or purged is never visible, not even after a crash.
     */
    boolean ingestInto(RocksDatabase database) throws IOException {
        if (!advanceSnapshots(database)) {
            return false;
        }
        for (ColdFamily family : TableFiles.INGESTION_ORDER) {
            List<Path> paths = Objects.requireNonNull(pathsByFamily.get(family));
            if (UNCHANGED_FAMILIES.contains(family)) {
                if (!paths.isEmpty() && !database.tryIngestUnchanged(family, paths)) {
                    return false;
                }
            } else {
                for (Path path : paths) {
                    database.ingestFile(family, path);
                }
            }
        }
        return true;
    }

    /**
     * A snapshot with a lower sequence number than the overlay would see the base files without it. So this method raises that of
     * the database, and returns whether the earlier snapshots have been released in time.
     */
    private boolean advanceSnapshots(RocksDatabase database) throws IOException {
        database.write((rocks, families) -> {
            try (var batch = new WriteBatch();
                    WriteOptions options = new WriteOptions().setDisableWAL(true)) {
                for (int index = 0; index < DELETIONS_PER_BATCH; index++) {
                    batch.delete(ColdFamily.CHECKPOINT.getHandle(families), UNUSED_KEY);
                }
                while (rocks.getLatestSequenceNumber() < lastSequenceNumber) {
                    rocks.write(options, batch);
                }
            }
        });
        long endNanos = System.nanoTime() + SNAPSHOT_TIMEOUT.toNanos();
        while (database.read((rocks, _) -> rocks.getLongProperty("rocksdb.num-snapshots") > 0
                && rocks.getLongProperty("rocksdb.oldest-snapshot-sequence") < lastSequenceNumber)) {
            if (System.nanoTime() - endNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(SNAPSHOT_POLL_INTERVAL.toNanos());
        }
        return true;
    }

    private static ByteBuffer readSummary(Path file) throws IOException {
        try (Options options = TableLayers.createReaderOptions();
                var reader = new SstFileReader(options);
                var readOptions = new ReadOptions()) {
            reader.open(file.toString());
            try (SstFileReaderIterator iterator = reader.newIterator(readOptions)) {
                iterator.seekToFirst();
                if (!iterator.isValid() || !Arrays.equals(iterator.key(), UNUSED_KEY)) {
                    throw new IOException("%s is not the summary of an export".formatted(file));
                }
                return ByteBuffer.wrap(iterator.value());
            }
        } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static String getInfix(ColdFamily family) {
        return "." + new String(family.getStoredName(), StandardCharsets.UTF_8) + ".";
    }
}
