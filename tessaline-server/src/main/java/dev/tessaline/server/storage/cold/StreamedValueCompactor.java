package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.TableProperties;

/** Returns the space of large values that arrived in table files and were overwritten. */
final class StreamedValueCompactor {
    /** Until the other rows reach this fraction of the streamed ones, they cannot have replaced many. */
    private static final double MAX_UNCOMPACTED_FRACTION = 0.02;

    private StreamedValueCompactor() {}

    /**
     * Moves the values of one streamed table file to blob files, once large values are being written. RocksDB schedules
     * compactions by the size of table files, so the small rows that replace streamed values would never reach those.
     *
     * @return whether a file was compacted
     */
    static boolean compactNextFile(RocksDatabase database) throws IOException {
        return database.read((rocks, families) -> {
            ColumnFamilyHandle family = ColdFamily.LARGE_VALUES.getHandle(families);
            Set<Path> names = findDueFiles(rocks.getPropertiesOfAllTables(family));
            for (LevelMetaData level : rocks.getColumnFamilyMetaData(family).levels()) {
                for (SstFileMetaData file : level.files()) {
                    if (level.level() > 0
                            && !file.beingCompacted()
                            && names.contains(Path.of(file.fileName()).getFileName())) {
                        try (CompactionOptions options =
                                new CompactionOptions().setCompression(CompressionType.DISABLE_COMPRESSION_OPTION)) {
                            rocks.compactFiles(options, family, List.of(file.fileName()), level.level(), 0, null);
                        }
                        return true;
                    }
                }
            }
            return false;
        });
    }

    private static Set<Path> findDueFiles(Map<String, TableProperties> propertiesByPath) {
        Set<Path> names = new HashSet<>();
        long streamedRowCount = 0;
        long otherRowCount = 0;
        for (Map.Entry<String, TableProperties> entry : propertiesByPath.entrySet()) {
            long rowCount = entry.getValue().getNumEntries();
            // A reference to a blob is shorter than the header of a row.
            if (entry.getValue().getRawValueSize() > RowCodec.FIXED_HEADER_BYTES * rowCount) {
                names.add(Path.of(entry.getKey()).getFileName());
                streamedRowCount += rowCount;
            } else {
                otherRowCount += rowCount;
            }
        }
        return otherRowCount > MAX_UNCOMPACTED_FRACTION * streamedRowCount ? names : Set.of();
    }
}
