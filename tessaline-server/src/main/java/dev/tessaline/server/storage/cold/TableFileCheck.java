package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.directory.CorruptionException;
import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/** Verifies a table file that belongs to no open database. */
public final class TableFileCheck {
    private static final long CACHE_BYTES = 64 << 10;

    private TableFileCheck() {}

    /**
     * Throws unless every block of {@code file} has the right checksum. RocksDB's verification skips the partitions of a
     * filter. The opening reads those if it has a filter policy and a block cache, unless that cache already holds them.
     */
    public static void verifyFile(Path file, boolean directIo) throws IOException {
        try (var cache = new LRUCache(CACHE_BYTES);
                var filter = new BloomFilter();
                Options options = new Options()
                        .setUseDirectReads(directIo)
                        .setTableFormatConfig(
                                new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));
                var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            boolean corrupt = e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption;
            throw corrupt
                    ? new CorruptionException(file, String.valueOf(e.getMessage()))
                    : new IOException(e.getMessage(), e);
        }
    }
}
