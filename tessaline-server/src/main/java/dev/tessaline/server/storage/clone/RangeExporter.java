package dev.tessaline.server.storage.clone;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.server.storage.cold.ExportedRows;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.IoFutures;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.hot.HotStore;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Creates the {@link RangeExport}s of a store, beside its {@code snapshot}. Every method blocks. Thread-safe.
 *
 * <p>Invariant: the rows and the logged keys are taken in one task of the checkpoint thread, so no key moves between them. A key that
 * the log lacked then had the state of its rows. Each other key, purged ones included, is read afterwards or omitted.
 *
 * @param readThreads read the values that are only in the file of the log
 */
public record RangeExporter(StoreSnapshot snapshot, Executor readThreads) {
    /** These two bound the heap that an export takes. Up to four run at once. */
    private static final int MAX_LOGGED_KEY_COUNT = 1 << 17;

    private static final long MAX_LOGGED_KEY_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 32);

    /** Returns null if {@code range} has less than about {@code minBytes} in the tables. */
    public @Nullable RangeExport createExport(
            long id, TokenRange range, long minBytes, long targetBytes, DiskSpace.Action cancellationCheck)
            throws IOException {
        RecordDatabase records = snapshot.records();
        if (records.cold().estimateFileBytes(range) < minBytes) {
            return null;
        }
        snapshot.checkFreeSpace();
        try (var failureScope = new ResourceScope();
                var resources = new ResourceScope()) {
            failureScope.add(() -> deleteExport(id));
            var loggedKeys = new ExportedLog(records, readThreads);
            var rows = new AtomicReference<ExportedRows>();
            IoFutures.runOn(snapshot.checkpointThread(), () -> {
                records.applyErasures();
                HotStore.TokenRun run = records.hot().collectTokens(range, MAX_LOGGED_KEY_COUNT, false);
                Path pathPrefix = snapshot.exportDirectory().resolve(getNamePrefix(id));
                rows.set(resources.add(openRows(run, targetBytes, pathPrefix, loggedKeys)));
            });
            ExportedRows.Result result = rows.get()
                    .writeFiles(loggedKeys, snapshot.io().directIo(), () -> {
                        cancellationCheck.run();
                        snapshot.checkFreeSpace();
                    });
            List<StoreFile> files = StoreSnapshot.describeFiles(result.files());
            if (files.size() < result.files().size()) {
                throw new IOException("a file of export %s was deleted".formatted(getNamePrefix(id)));
            }
            failureScope.release();
            return new RangeExport(result.range(), files, loggedKeys.getOmittedKeys());
        }
    }

    /** Opens a prefix of the range of {@code run}, and adds its keys to {@code loggedKeys}. For the checkpoint thread. */
    private ExportedRows openRows(HotStore.TokenRun run, long targetBytes, Path pathPrefix, ExportedLog loggedKeys)
            throws IOException {
        TokenRange keyRange;
        try (var scope = new ResourceScope()) {
            ExportedRows rows = scope.add(snapshot.records().cold().openExport(run.range(), targetBytes, pathPrefix));
            keyRange = loggedKeys.addKeys(run, rows.getRange(), MAX_LOGGED_KEY_BYTES);
            if (keyRange.equals(rows.getRange())) {
                scope.release();
                return rows;
            }
        }
        ExportedRows rows = snapshot.records().cold().openExport(keyRange, targetBytes, pathPrefix);
        loggedKeys.retainKeys(rows.getRange());
        return rows;
    }

    public void deleteExport(long id) throws IOException {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(snapshot.exportDirectory(), getNamePrefix(id) + "*")) {
            for (Path file : files) {
                Directories.deleteRecursively(file);
            }
        }
    }

    private static String getNamePrefix(long id) {
        return StoreFile.EXPORT_PREFIX + HexFormat.of().toHexDigits(id);
    }
}
