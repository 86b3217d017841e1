package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/**
 * The readable rows of one family in one range, in new table files.
 *
 * @param missingRanges the parts that are unreadable, or beyond the limit on the size of the copy
 */
record RowCopy(ColdFamily family, List<Path> files, RangeSet missingRanges) {
    private static final long FILE_BYTES = 128L << 20;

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
                RangeSet missingRanges = copyRange(snapshot, family, range, maxBytes, output);
                output.finishFile();
                return new RowCopy(family, output.files, missingRanges);
            }
        });
    }

    void ingestInto(RocksDatabase target) throws IOException {
        for (Path file : files) {
            target.ingestFile(family, file);
        }
    }

    /** After a failure, the attempts to resume are twice as far apart each time. So at most twice the bad block is lost. */
    private static RangeSet copyRange(
            ColdSnapshot snapshot, ColdFamily family, TokenRange range, long maxBytes, Output output)
            throws RocksDBException {
        List<TokenRange> missingRanges = new ArrayList<>();
        long startToken = range.first();
        long stepTokens = 1;
        while (true) {
            long lastToken = startToken;
            ColdSnapshot.RangeIterator rows =
                    snapshot.openIterator(family, new TokenRange(startToken, range.last()), null);
            try {
                RocksIterator iterator = rows.iterator();
                for (; iterator.isValid() && output.totalBytes < maxBytes; iterator.next()) {
                    byte[] rowKey = iterator.key();
                    output.addRow(rowKey, iterator.value());
                    lastToken = RowCodec.decodeKey(rowKey, Long.BYTES).getToken();
                    stepTokens = 1;
                }
                if (!iterator.isValid() && hasNoError(iterator)) {
                    return RangeSet.of(missingRanges);
                }
            } finally {
                rows.close();
            }
            if (output.totalBytes >= maxBytes || Long.compareUnsigned(range.last() - lastToken, stepTokens) < 0) {
                missingRanges.add(new TokenRange(lastToken, range.last()));
                return RangeSet.of(missingRanges);
            }
            startToken = lastToken + stepTokens;
            missingRanges.add(new TokenRange(lastToken, startToken - 1));
            stepTokens = Math.min(2 * stepTokens, 1L << 60);
        }
    }

    private static boolean hasNoError(RocksIterator iterator) {
        try {
            iterator.status();
            return true;
        } catch (RocksDBException e) {
            return false;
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
