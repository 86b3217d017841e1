package dev.tessaline.server.storage.clone;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.hot.HeaderLog;
import dev.tessaline.server.storage.hot.HotStore;
import dev.tessaline.server.storage.log.LogReader;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Copies the state of every key in the log to {@link ChangeFile}s, purged keys included, while writes and checkpoints
 * go on. Applied to a later copy of the tables, they give each key a state that it had meanwhile:
 *
 * <ul>
 *   <li>An entry that is still the latest of its key when the first pass reaches it is copied.
 *   <li>Of a key that was written during the first pass, the second copies the last such entry. Otherwise an older row of the tables
 *       would stand for it, even if the key was purged.
 *   <li>An entry that a checkpoint has taken from the log first is in the tables.
 * </ul>
 *
 * Confined to one thread.
 */
final class LogExport {
    private static final int READ_AHEAD_BYTES = 1 << 20;

    /** Files are the unit in which a transfer runs in parallel and resumes. */
    private static final long TARGET_FILE_BYTES = 32L << 20;

    private final RecordDatabase records;
    private final HotStore hot;
    private final HeaderLog headers;
    private final ChunkIo io;
    private final Path directory;
    private final DiskSpace.Action beforeEachFile;
    private final long startPosition;
    private final long startErasureCount;
    private final RecordBuffer record = new RecordBuffer();
    private ChangeFile file;
    private int fileIndex;

    /** @param beforeEachFile ends the export by throwing */
    LogExport(RecordDatabase records, ChunkIo io, Path directory, DiskSpace.Action beforeEachFile) {
        this.records = records;
        this.io = io;
        this.directory = directory;
        this.beforeEachFile = beforeEachFile;
        hot = records.hot();
        headers = hot.getHeaders();

        startErasureCount = hot.getErasedRanges().getErasureCount();
        startPosition = hot.getPosition();
        file = new ChangeFile(io, directory, fileIndex);
    }

    void writeFiles() throws IOException {
        long firstPassEnd = headers.getTail();
        beforeEachFile.run();
        try (LogReader reader = hot.getLog().openReader(READ_AHEAD_BYTES)) {
            copyEntries(headers.getHead(), firstPassEnd, address -> copyIfLive(address, reader));
        }
        // The first reader may have buffered the end of the file before these entries were written.
        long secondPassEnd = hot.awaitIndexedTail();
        try (LogReader reader = hot.getLog().openReader(READ_AHEAD_BYTES)) {
            copyEntries(firstPassEnd, secondPassEnd, address -> copyIfLastBefore(address, secondPassEnd, reader));
        }
        file.finishFile();
    }

    /** Throws unless the files suit the tables as they are now. */
    void checkMatchesTables() throws IOException {
        if (hot.getCheckpointEnd() > startPosition) {
            throw new IOException("a checkpoint reached log position %d during a snapshot that began at position %d"
                    .formatted(hot.getCheckpointEnd(), startPosition));
        }
        if (hot.getErasedRanges().getErasureCount() != startErasureCount) {
            throw new IOException("a range was erased during the snapshot");
        }
    }

    @FunctionalInterface
    private interface EntryCopier {
        void copyEntry(long address) throws IOException;
    }

    private void copyEntries(long startAddress, long endAddress, EntryCopier copier) throws IOException {
        for (long address = startAddress; address < endAddress; ) {
            copier.copyEntry(address);
            long nextAddress = headers.getNextAddress(address);
            address = headers.isRetained(address) ? nextAddress : headers.getHead();
        }
    }

    private void copyIfLive(long address, LogReader reader) throws IOException {
        if (!hot.isLive(address)) {
            return;
        }
        headers.readEntry(address, record);
        boolean replacesSideRows = headers.replacesSideRows(address);
        // The base of a header update is live too. It lacks the promise, so it must not replace a row that has that.
        if (!headers.isRetained(address) || hot.readHeader(record, record) != address) {
            return;
        }
        if (hot.isHeaderUpdate(address, record)) {
            copyPresentRecord(address);
        } else if (!record.hasValue() || hot.loadValue(address, record, reader)) {
            addChange(new LogChange.OfKey(record.toKey(), record.toRecord(), replacesSideRows));
        }
    }

    /** The key's present value may be anywhere in the file, and such reads are slower than the writes that lap the log. */
    private void copyIfLastBefore(long address, long endAddress, LogReader reader) throws IOException {
        if (!headers.isKeyEntry(address)) {
            return;
        }
        headers.readEntry(address, record);
        if (!headers.isRetained(address)) {
            return;
        }
        long latestAddress = hot.readHeader(record, record);
        if (latestAddress > address && latestAddress < endAddress) {
            return;
        }
        headers.readEntry(address, record);
        if (!headers.isRetained(address)) {
            return;
        }
        if (hot.isHeaderUpdate(address, record)) {
            copyPresentRecord(address);
        } else if (!record.hasValue() || hot.loadValue(address, record, reader)) {
            addChange(new LogChange.OfKey(record.toKey(), record.toRecord(), true));
        }
    }

    private void copyPresentRecord(long address) throws IOException {
        if (headers.isKeyEntry(address)) {
            headers.readEntry(address, record);
            if (headers.isRetained(address)) {
                Key key = record.toKey();
                addChange(new LogChange.OfKey(key, records.read(key), true));
            }
        }
    }

    private void addChange(LogChange.OfKey change) throws IOException {
        if (file.getSizeBytes() >= TARGET_FILE_BYTES) {
            file.finishFile();
            checkMatchesTables();
            beforeEachFile.run();
            file = new ChangeFile(io, directory, ++fileIndex);
        }
        file.addChange(change);
    }
}
