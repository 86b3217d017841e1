package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * The rows that a prefix of a range had in the cold store when this object was created, and their copy to {@link ExportFiles}.
 * Only the checkpoint thread, which alone writes rows, may create it. One thread at a time uses it afterwards.
 *
 * <p>The {@linkplain TableLayers base files} are linked, and every entry above them goes to an overlay. Without base files, and in
 * the other families, the live rows go to one file.
 */
public final class ExportedRows implements Closeable {
    private static final int KEYS_PER_SIZE_CHECK = 32;
    private static final int KEYS_PER_CANCELLATION_CHECK = 4096;

    private final RocksDatabase database;
    private final ColdOptions options;
    private final VersionSummary versions = new VersionSummary();
    private final long targetBytes;
    private final Path pathPrefix;
    private final TableLayers layers;
    private final ColdSnapshot snapshot;
    private final Set<ExportedRows> openExports;

    /** The keys whose rows may be outdated, in ascending order. */
    public interface LoggedKeys {
        /** Returns the next key without consuming it, or null after the last. */
        @Nullable
        Key peekKey();

        /** Consumes that key, and returns the record that the files get instead of its rows, if any. */
        @Nullable
        VersionedValue takeRecord() throws IOException;
    }

    /** The files with all records of {@code range}. */
    public record Result(TokenRange range, List<Path> files) {}

    /** @param openExports contains this object at most while it holds its snapshot */
    ExportedRows(
            RocksDatabase database,
            ColdOptions options,
            VersionSummary storeVersions,
            RangeTombstones tombstones,
            Set<ExportedRows> openExports,
            TokenRange range,
            long targetBytes,
            Path pathPrefix)
            throws IOException {
        this.database = database;
        this.options = options;
        this.targetBytes = targetBytes;
        this.pathPrefix = pathPrefix;
        versions.addVersions(storeVersions);
        layers = database.read((rocks, families) ->
                TableLayers.linkFiles(rocks, families, tombstones, range, targetBytes, pathPrefix));
        snapshot = database.read(ColdSnapshot::new);
        this.openExports = openExports;
        openExports.add(this);
    }

    /** Returns whether the snapshot of this export is one of {@code instance}. */
    boolean isOf(RocksDB instance) {
        return snapshot.isOf(instance);
    }

    /** Returns the tokens that the files may have. */
    public TokenRange getRange() {
        return layers.range();
    }

    /** Writes the files, unless {@code cancellationCheck} throws. */
    public Result writeFiles(LoggedKeys loggedKeys, boolean directIo, DiskSpace.Action cancellationCheck)
            throws IOException {
        return database.read((rocks, _) -> {
            if (!snapshot.isOf(rocks)) {
                throw new IOException("the tables were reopened during an export");
            }
            try (var copy = new Copy(directIo)) {
                copy.openCursors();
                return copy.finishFiles(copy.copyRows(loggedKeys, cancellationCheck));
            }
        });
    }

    @Override
    public void close() throws IOException {
        openExports.remove(this);
        var _ = database.tryRead((rocks, _) -> {
            if (snapshot.isOf(rocks)) {
                snapshot.close();
            }
            return true;
        });
        for (Path link : layers.upperFiles()) {
            Files.deleteIfExists(link);
        }
    }

    private final class Copy implements Closeable {
        private final ResourceScope resources = new ResourceScope();
        private final Map<ColdFamily, RowCursor> cursors = new EnumMap<>(ColdFamily.class);
        private final TableFiles files;
        private final @Nullable OverlayWriter overlay;

        Copy(boolean directIo) throws RocksDBException, IOException {
            overlay = layers.baseFiles().isEmpty()
                    ? null
                    : resources.add(new OverlayWriter(options, Path.of(pathPrefix + "-overlay")));
            files = resources.add(new TableFiles(pathPrefix, options, true, true, directIo));
        }

        void openCursors() throws RocksDBException, IOException {
            for (ColdFamily family : ColdFamily.values()) {
                cursors.put(
                        family,
                        resources.add(
                                family == ColdFamily.RECORDS && overlay != null
                                        ? openUpperFiles()
                                        : RowCursor.openLive(snapshot, family, getRange())));
            }
        }

        /** Returns the last token that the files cover. */
        long copyRows(LoggedKeys loggedKeys, DiskSpace.Action cancellationCheck) throws RocksDBException, IOException {
            long lastToken = getRange().last();
            byte[] loggedKey = encodeKey(loggedKeys.peekKey());
            for (long keyCount = 1; ; keyCount++) {
                byte[] rowKey = findFirstKey(loggedKey);
                if (rowKey == null || RowCodec.decodeToken(rowKey) > lastToken) {
                    return lastToken;
                }
                boolean logged = Arrays.equals(rowKey, loggedKey);
                for (Map.Entry<ColdFamily, RowCursor> cursor : cursors.entrySet()) {
                    if (Arrays.equals(cursor.getValue().getKey(), rowKey)) {
                        if (!logged) {
                            addRow(cursor.getKey(), rowKey, cursor.getValue().readRow());
                        }
                        cursor.getValue().advance();
                    }
                }
                if (logged) {
                    addRecord(rowKey, loggedKeys.takeRecord());
                    loggedKey = encodeKey(loggedKeys.peekKey());
                }
                if (keyCount % KEYS_PER_SIZE_CHECK == 0 && overlay == null && files.getSizeBytes() >= targetBytes) {
                    lastToken = RowCodec.decodeToken(rowKey);
                }
                if (keyCount % KEYS_PER_CANCELLATION_CHECK == 0) {
                    cancellationCheck.run();
                }
            }
        }

        Result finishFiles(long lastToken) throws RocksDBException, IOException {
            files.finishFiles();
            var export = new ExportFiles.Builder(pathPrefix);
            for (Path file : layers.baseFiles()) {
                export.moveFile(ColdFamily.RECORDS, file);
            }
            for (Path file : overlay == null ? List.<Path>of() : overlay.finishFiles()) {
                export.moveFile(ColdFamily.RECORDS, file);
            }
            for (ColdFamily family : ColdFamily.values()) {
                if (files.hasFile(family)) {
                    export.moveFile(family, files.getPath(family));
                }
            }
            return new Result(
                    new TokenRange(getRange().first(), lastToken),
                    export.finishFiles(versions, overlay == null ? 0 : overlay.getLastSequenceNumber()));
        }

        @Override
        public void close() throws IOException {
            resources.close();
        }

        private RowCursor openUpperFiles() throws RocksDBException, IOException {
            Options readerOptions = TableLayers.createReaderOptions();
            resources.add(readerOptions::close);
            List<SstFileReader> readers = new ArrayList<>();
            for (Path file : layers.upperFiles()) {
                var reader = new SstFileReader(readerOptions);
                resources.add(reader::close);
                reader.open(file.toString());
                readers.add(reader);
            }
            return new LayerCursor(readers, getRange());
        }

        private byte @Nullable [] findFirstKey(byte @Nullable [] loggedKey) {
            byte[] firstKey = loggedKey;
            for (RowCursor cursor : cursors.values()) {
                byte[] key = cursor.getKey();
                if (key != null && (firstKey == null || Arrays.compareUnsigned(key, firstKey) < 0)) {
                    firstKey = key;
                }
            }
            return firstKey;
        }

        private void addRecord(byte[] rowKey, @Nullable VersionedValue record) throws RocksDBException {
            if (record == null) {
                addRow(ColdFamily.RECORDS, rowKey, null);
            } else {
                versions.addRecord(record);
                RowCodec.encodeRows(record, (family, row) -> addRow(family, rowKey, row));
            }
        }

        private void addRow(ColdFamily family, byte[] rowKey, byte @Nullable [] row) throws RocksDBException {
            if (family == ColdFamily.RECORDS && overlay != null) {
                overlay.addRow(rowKey, row);
            } else if (row != null) {
                files.addRow(family, rowKey, row);
            }
        }
    }

    private static byte @Nullable [] encodeKey(@Nullable Key key) {
        return key == null ? null : RowCodec.encodeKey(key);
    }
}
