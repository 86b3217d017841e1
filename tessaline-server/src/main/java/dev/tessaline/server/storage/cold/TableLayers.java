package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;

/**
 * The table files of {@link ColdFamily#RECORDS} that hold a prefix of a range, as links that outlast a compaction.
 *
 * @param baseFiles the files of the last level that lie within {@code range}, in key order. All their sequence numbers are 0.
 * @param upperFiles the other files that overlap {@code range}. Of two that have one key, the earlier has the later entry.
 */
record TableLayers(TokenRange range, List<Path> baseFiles, List<Path> upperFiles) {
    /** With more bytes of large values per byte of records, the size of base files would not bound that of an export. */
    private static final int MAX_LARGE_VALUE_RATIO = 2;

    /** Bounds the descriptors and the index blocks of an export while compactions are far behind. */
    private static final int MAX_UPPER_FILE_COUNT = 128;

    /**
     * Links the files of a prefix of {@code range} whose base files have about {@code targetBytes}. The result has no files if
     * the prefix has no base files, or if a range tombstone, which no {@link LayerCursor} sees, may cover a part of them.
     */
    static TableLayers linkFiles(
            RocksDB rocks,
            List<ColumnFamilyHandle> families,
            RangeTombstones tombstones,
            TokenRange range,
            long targetBytes,
            Path pathPrefix)
            throws RocksDBException, IOException {
        RangeSize size = RangeSize.estimateSize(rocks, families, range);
        if (size.largeValueBytes() > MAX_LARGE_VALUE_RATIO * size.recordBytes()) {
            return withoutFiles(range);
        }
        rocks.disableFileDeletions();
        try {
            return selectFiles(rocks.getColumnFamilyMetaData().levels(), tombstones, range, targetBytes, pathPrefix);
        } finally {
            rocks.enableFileDeletions();
        }
    }

    private static TableLayers selectFiles(
            List<LevelMetaData> levels,
            RangeTombstones tombstones,
            TokenRange wholeRange,
            long targetBytes,
            Path pathPrefix)
            throws RocksDBException, IOException {
        TokenRange range = findPrefix(levels.getLast().files(), wholeRange, targetBytes);
        List<SstFileMetaData> baseFiles = levels.getLast().files().stream()
                .filter(file -> isBaseFile(file, range))
                .toList();
        // RocksDB lists the files of level 0 from the latest.
        List<SstFileMetaData> files = levels.stream()
                .flatMap(level -> level.files().stream())
                .filter(file -> getTokens(file).intersect(range) != null)
                .toList();
        if (baseFiles.isEmpty() || files.size() - baseFiles.size() > MAX_UPPER_FILE_COUNT) {
            return withoutFiles(range);
        }
        for (SstFileMetaData file : files) {
            // The end of a range tombstone is exclusive, yet counts as the largest key of its file.
            if (!Arrays.equals(file.largestKey(), RowCodec.encodeLowerBound(range, null))
                    && !tombstones.rulesOutTombstone(file, range)
                    && hasRangeTombstone(file)) {
                TokenRange tokens = getTokens(file);
                return tokens.first() > range.first()
                        ? selectFiles(
                                levels,
                                tombstones,
                                new TokenRange(range.first(), tokens.first() - 1),
                                targetBytes,
                                pathPrefix)
                        : withoutFiles(Objects.requireNonNull(tokens.intersect(range)));
            }
        }
        var layers = new TableLayers(range, new ArrayList<>(), new ArrayList<>());
        for (SstFileMetaData file : files) {
            Path link = Files.createLink(
                    Path.of(pathPrefix + "-link-" + getPath(file).getFileName()), getPath(file));
            (baseFiles.contains(file) ? layers.baseFiles : layers.upperFiles).add(link);
        }
        return layers;
    }

    /** The prefix ends with a base file, so that the next one begins with a base file too. */
    private static TokenRange findPrefix(List<SstFileMetaData> lastLevel, TokenRange range, long targetBytes) {
        long sizeBytes = 0;
        long lastToken = range.last();
        for (SstFileMetaData file : lastLevel) {
            if (isBaseFile(file, range)) {
                if (sizeBytes >= targetBytes) {
                    return new TokenRange(range.first(), lastToken);
                }
                sizeBytes += file.size();
                lastToken = getTokens(file).last();
            }
        }
        return range;
    }

    private static boolean isBaseFile(SstFileMetaData file, TokenRange range) {
        TokenRange tokens = getTokens(file);
        return file.largestSeqno() == 0 && tokens.equals(tokens.intersect(range));
    }

    private static boolean hasRangeTombstone(SstFileMetaData file) throws RocksDBException {
        try (Options options = createReaderOptions();
                var reader = new SstFileReader(options)) {
            reader.open(getPath(file).toString());
            return reader.getTableProperties().getNumRangeDeletions() > 0;
        }
    }

    static Options createReaderOptions() {
        return new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
    }

    private static TableLayers withoutFiles(TokenRange range) {
        return new TableLayers(range, List.of(), List.of());
    }

    static TokenRange getTokens(SstFileMetaData file) {
        return new TokenRange(RowCodec.decodeToken(file.smallestKey()), RowCodec.decodeToken(file.largestKey()));
    }

    private static Path getPath(SstFileMetaData file) {
        return Path.of(file.path(), file.fileName());
    }
}
