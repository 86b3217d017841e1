package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.storage.directory.BadBlockCheck;
import dev.tessaline.server.storage.directory.ReadFailureException;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractTableFilter;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/**
 * The readable rows of one family in one range, in new table files. Unreadable rows of an index are derived from the records again.
 *
 * @param missingRanges the parts that are unreadable, or beyond the limit on the size of the copy
 */
record RowCopy(ColdFamily family, List<Path> files, RangeSet missingRanges) {
    private static final long FILE_BYTES = 128L << 20;

    private static final int MAX_RETRY_COUNT_PER_ROW = 10;

    /** Copies about {@code maxBytes} of uncompressed rows at most to files whose names start with {@code pathPrefix}. */
    static RowCopy create(
            RocksDatabase source,
            ColdOptions coldOptions,
            ColdFamily family,
            TokenRange range,
            long maxBytes,
            Path pathPrefix)
            throws IOException {
        return source.read((rocks, families) -> {
            try (var snapshot = new ColdSnapshot(rocks, families);
                    Options options = coldOptions.createFileOptions(family, true);
                    var fileOptions = new EnvOptions();
                    var writer = new SstFileWriter(fileOptions, options)) {
                var output = new Output(writer, pathPrefix);
                var copier = new Copier(source, snapshot, family, maxBytes, output);
                RangeSet missingRanges = copier.copyRange(family, range);
                if (RowCodec.isIndexFamily(family)) {
                    // One block of a sparse index spans the tokens of many readable records.
                    RangeSet unreadableRanges = missingRanges;
                    missingRanges = RangeSet.EMPTY;
                    for (TokenRange unreadableRange : unreadableRanges.getRanges()) {
                        missingRanges = missingRanges.union(copier.copyRange(ColdFamily.RECORDS, unreadableRange));
                    }
                }
                return new RowCopy(family, output.files, missingRanges);
            }
        });
    }

    void ingestInto(RocksDatabase target) throws IOException {
        for (Path file : files) {
            target.ingestFile(family, file);
        }
    }

    private static final class Copier {
        private final RocksDatabase source;
        private final ColdSnapshot snapshot;
        private final ColdFamily outputFamily;
        private final long maxBytes;
        private final Output output;

        /** The messages of the reads whose blocks are proved bad. Each names a file and an offset. */
        private final Set<String> badBlockMessages = new HashSet<>();

        private @Nullable Key lastKey;

        Copier(RocksDatabase source, ColdSnapshot snapshot, ColdFamily outputFamily, long maxBytes, Output output) {
            this.source = source;
            this.snapshot = snapshot;
            this.outputFamily = outputFamily;
            this.maxBytes = maxBytes;
            this.output = output;
        }

        /** Returns the missing parts of {@code range}. */
        RangeSet copyRange(ColdFamily family, TokenRange range) throws RocksDBException, IOException {
            lastKey = null;
            RangeSet missingRanges = copyRange(family, range, List.of());
            output.finishFile();
            return missingRanges;
        }

        /** @param hiddenTables damaged tables that begin after {@code range} */
        private RangeSet copyRange(ColdFamily family, TokenRange range, List<DamagedTable> hiddenTables)
                throws RocksDBException, IOException {
            RangeSet missingRanges = RangeSet.EMPTY;
            try (AbstractTableFilter filter = hiddenTables.isEmpty() ? null : DamagedTable.createFilter(hiddenTables)) {
                for (long startToken = range.first(); true; ) {
                    RocksDBException error = readRows(family, new TokenRange(startToken, range.last()), filter, true);
                    if (error == null && output.totalBytes < maxBytes) {
                        return missingRanges;
                    }
                    long failedToken = lastKey == null ? startToken : Math.max(startToken, lastKey.getToken());
                    Optional<DamagedTable> laterTable = error == null
                            ? Optional.empty()
                            : snapshot.findDamagedTable(family, String.valueOf(error.getMessage()))
                                    .filter(table -> table.firstToken() > failedToken && !hiddenTables.contains(table));
                    long endToken;
                    if (laterTable.isPresent()) {
                        endToken = Math.min(range.last(), laterTable.get().firstToken() - 1);
                        missingRanges = missingRanges.union(copyRange(
                                family,
                                new TokenRange(failedToken, endToken),
                                Stream.concat(hiddenTables.stream(), laterTable.stream())
                                        .toList()));
                    } else {
                        endToken = error == null
                                ? range.last()
                                : findLastUnreadableToken(family, new TokenRange(failedToken, range.last()), filter);
                        missingRanges = missingRanges.union(RangeSet.of(new TokenRange(failedToken, endToken)));
                    }
                    if (endToken == range.last()) {
                        return missingRanges;
                    }
                    startToken = endToken + 1;
                }
            }
        }

        /** Finds the far side of the bad block at the start of {@code range} by seeks at doubling distances, and then by bisection. */
        private long findLastUnreadableToken(ColdFamily family, TokenRange range, @Nullable AbstractTableFilter filter)
                throws RocksDBException, IOException {
            long unreadableToken = range.first();
            long stepTokens = 1;
            boolean bisecting = false;
            while (stepTokens > 0 && unreadableToken < range.last()) {
                long token = Long.compareUnsigned(range.last() - unreadableToken, stepTokens) < 0
                        ? range.last()
                        : unreadableToken + stepTokens;
                if (readRows(family, new TokenRange(token, range.last()), filter, false) == null) {
                    bisecting = true;
                } else {
                    unreadableToken = token;
                }
                stepTokens = bisecting ? stepTokens / 2 : Math.min(2 * stepTokens, 1L << 60);
            }
            return unreadableToken;
        }

        /**
         * Returns the error of the first bad block, or null. After any other failure it resumes at the same row.
         *
         * @param copiesRows whether to copy the rows that follow {@link #lastKey}, or only to seek
         */
        private @Nullable RocksDBException readRows(
                ColdFamily family, TokenRange range, @Nullable AbstractTableFilter filter, boolean copiesRows)
                throws RocksDBException, IOException {
            for (int retryCount = 0; true; retryCount++) {
                RocksDBException error;
                ColdSnapshot.RangeIterator rows = snapshot.openIterator(family, range, lastKey, filter);
                try {
                    RocksIterator iterator = rows.iterator();
                    for (; copiesRows && iterator.isValid() && output.totalBytes < maxBytes; iterator.next()) {
                        byte[] rowKey = iterator.key();
                        lastKey = RowCodec.decodeKey(rowKey, rowKey.length);
                        byte[] row = family == outputFamily
                                ? iterator.value()
                                : RowCodec.deriveIndexRow(outputFamily, lastKey, iterator.value());
                        if (row != null) {
                            output.addRow(rowKey, row);
                        }
                        retryCount = 0;
                    }
                    error = findError(iterator);
                } finally {
                    rows.close();
                }
                if (error == null || isBadBlock(error)) {
                    return error;
                }
                if (retryCount == MAX_RETRY_COUNT_PER_ROW) {
                    throw error;
                }
            }
        }

        /** Returns false once the failed read has succeeded, and throws for an error that proves nothing about a block. */
        private boolean isBadBlock(RocksDBException error) throws IOException {
            String message = String.valueOf(error.getMessage());
            if (RocksDatabase.isInvalidData(error) || badBlockMessages.contains(message)) {
                return true;
            }
            IOException failure = source.translateError(error);
            if (!(failure instanceof ReadFailureException readFailure)) {
                throw failure;
            }
            return BadBlockCheck.awaitVerdict(readFailure) && badBlockMessages.add(message);
        }

        private static @Nullable RocksDBException findError(RocksIterator iterator) {
            try {
                iterator.status();
                return null;
            } catch (RocksDBException e) {
                return e;
            }
        }
    }

    private static final class Output {
        private final SstFileWriter writer;
        private final Path pathPrefix;
        private final List<Path> files = new ArrayList<>();
        private long fileBytes;
        private long totalBytes;

        Output(SstFileWriter writer, Path pathPrefix) {
            this.writer = writer;
            this.pathPrefix = pathPrefix;
        }

        void addRow(byte[] rowKey, byte[] row) throws RocksDBException {
            if (fileBytes == 0) {
                files.add(Path.of(pathPrefix + "-" + files.size() + ".sst"));
                writer.open(files.getLast().toString());
            }
            writer.put(rowKey, row);
            fileBytes += rowKey.length + row.length;
            totalBytes += rowKey.length + row.length;
            if (fileBytes >= FILE_BYTES) {
                finishFile();
            }
        }

        void finishFile() throws RocksDBException {
            if (fileBytes > 0) {
                writer.finish();
                fileBytes = 0;
            }
        }
    }
}
