package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.transport.DescriptorLimits;
import java.io.Closeable;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/** The RocksDB options of the cold store, and the native objects that they share. See journal/large-tables.md. */
final class ColdOptions implements Closeable {
    static final double MAX_BLOB_GARBAGE_FRACTION = 0.2;

    private static final int FILTER_BITS_PER_KEY = 12;
    private static final int BACKGROUND_JOB_COUNT = 3;
    private static final int BULK_FLUSH_COUNT = 3;
    private static final int BLOCK_BYTES = 8192;
    private static final int FASTEST_COMPRESSION_LEVEL = 1;
    private static final double MEMTABLE_FILTER_FRACTION = 0.01;
    private static final double INDEX_CACHE_FRACTION = 0.8;
    private static final int AUTOMATIC_SHARD_BITS = -1;

    /** A move rewrites the files at both ends of a range, which has about 600 MB of files at 400 nodes. */
    private static final long MAX_TARGET_FILE_BYTES = 32L << 20;

    /**
     * From this size, compactions end a file at each 256th of the ring. A file that spans the ranges of other nodes would keep their
     * imports out of its level, and compactions would then rewrite those. Smaller nodes would get tiny files. See
     * journal/range-exports.md.
     */
    private static final long MIN_PARTITIONED_MEMTABLE_BYTES = 8L << 20;

    /** Every level-0 file spans all tokens, so a compaction rewrites the whole next level however few files it takes. */
    static final int LEVEL_0_COMPACTION_FILE_COUNT = 32;

    private static final int SMALL_FAMILY_COMPACTION_FILE_COUNT = 4;
    private static final int BASE_LEVEL_MEMTABLE_COUNT = LEVEL_0_COMPACTION_FILE_COUNT;

    /** The size of level 0 and the level below it while compactions are behind. */
    private static final int UPPER_LEVELS_MEMTABLE_COUNT = 4 * LEVEL_0_COMPACTION_FILE_COUNT;

    private static final int LEVEL_SIZE_MULTIPLIER = 10;
    private static final int UPPER_LEVELS_WRITE_AMPLIFICATION = 4;
    private static final int LEVEL_0_SLOWDOWN_FILE_COUNT = 128;
    private static final int LEVEL_0_STOP_FILE_COUNT = 192;

    /** Spreads the write-back of large files, which would otherwise delay the syncs of the log. */
    private static final long BYTES_PER_SYNC = 1L << 20;

    /** A file system may discard the blocks of a deleted file at once, and the syncs of the log wait for that. */
    private static final long DELETION_STEP_BYTES = 4L << 20;

    private static final long DELETION_BYTES_PER_SECOND = 512L << 20;

    /** Files that await deletion may reach this multiple of the live ones; a compaction can replace all files by fewer. */
    private static final double MAX_OBSOLETE_FILE_RATIO = 2;

    private final StorageSettings settings;
    private final boolean bulkWrite;
    private final TableWritePacer pacer = new TableWritePacer();
    private final LRUCache blockCache;
    private final CompressionOptions compressionOptions = new CompressionOptions().setLevel(FASTEST_COMPRESSION_LEVEL);
    private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);

    ColdOptions(StorageSettings settings) {
        this(settings, false);
    }

    /**
     * @param bulkWrite whether the tables are a clone that takes its source's log. They flush in parallel, and leave the
     *     compaction of the records until after the installation, where it runs once. See journal/transfers.md.
     */
    ColdOptions(StorageSettings settings, boolean bulkWrite) {
        this.bulkWrite = bulkWrite;
        this.settings = settings;
        blockCache = new LRUCache(settings.getBlockCacheBytes(), AUTOMATIC_SHARD_BITS, false, INDEX_CACHE_FRACTION);
    }

    TableWritePacer getPacer() {
        return pacer;
    }

    /** Returns the usual size limit of level 0 and the level below it. */
    long getUpperLevelsBytes() {
        return UPPER_LEVELS_MEMTABLE_COUNT * settings.getMemtableBytes();
    }

    /** Returns how often a flushed row is written if its family has {@code familyBytes}. */
    double estimateWriteAmplification(long familyBytes) {
        double baseLevelBytes = (double) BASE_LEVEL_MEMTABLE_COUNT * settings.getMemtableBytes();
        double lowerLevelCount = Math.log(Math.max(1, familyBytes / baseLevelBytes)) / Math.log(LEVEL_SIZE_MULTIPLIER);
        return UPPER_LEVELS_WRITE_AMPLIFICATION + lowerLevelCount * LEVEL_SIZE_MULTIPLIER / 2;
    }

    /**
     * Gives {@code options} a new file manager, which each opening needs. The thread with which a manager waits for disk space
     * outlives its database, and the next database would wait for that thread forever if it also found the disk full.
     */
    static void renewFileManager(DBOptions options) throws RocksDBException {
        try (var fileManager = new SstFileManager(
                Env.getDefault(), null, DELETION_BYTES_PER_SECOND, MAX_OBSOLETE_FILE_RATIO, DELETION_STEP_BYTES)) {
            options.setSstFileManager(fileManager);
        }
    }

    @SuppressWarnings("deprecation") // The number of jobs would also start three times as many compaction threads.
    DBOptions createDatabaseOptions() {
        return RocksDatabase.createOptions()
                .setMaxBackgroundFlushes(bulkWrite ? BULK_FLUSH_COUNT : -1)
                .setMaxOpenFiles(DescriptorLimits.ofProcess().getMaxTableFileCount())
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                .setAvoidUnnecessaryBlockingIO(true)
                .setAllowConcurrentMemtableWrite(false)
                .setBytesPerSync(BYTES_PER_SYNC)
                .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT);
    }

    List<ColumnFamilyDescriptor> describeFamilies() {
        return Stream.of(ColdFamily.values())
                .map(family -> new ColumnFamilyDescriptor(family.getStoredName(), createFamilyOptions(family)))
                .toList();
    }

    /** Filters and indexes are in the block cache, which bounds them. Those of level 0 are pinned: a lookup probes them all. */
    ColumnFamilyOptions createFamilyOptions(ColdFamily family) {
        // The binding has no setter for the compression level of blobs, which is 3 by default.
        var properties = new Properties();
        properties.setProperty("blob_compression_opts", "{level=%s}".formatted(FASTEST_COMPRESSION_LEVEL));
        if (family == ColdFamily.RECORDS && settings.getMemtableBytes() >= MIN_PARTITIONED_MEMTABLE_BYTES) {
            properties.setProperty("sst_partitioner_factory", "{id=SstPartitionerFixedPrefixFactory;length=1}");
        }
        return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)
                .setWriteBufferSize(settings.getMemtableBytes())
                .setMaxWriteBufferNumber(1 + (bulkWrite ? BULK_FLUSH_COUNT : 1))
                .setDisableAutoCompactions(bulkWrite && family == ColdFamily.RECORDS)
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_FRACTION)
                .setCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setBlobCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setCompressionOptions(compressionOptions)
                .setTargetFileSizeBase(Math.min(2 * settings.getMemtableBytes(), MAX_TARGET_FILE_BYTES))
                .setBlobFileSize(settings.getMemtableBytes())
                .setMaxBytesForLevelMultiplier(LEVEL_SIZE_MULTIPLIER)
                .setLevel0FileNumCompactionTrigger(
                        family == ColdFamily.RECORDS
                                ? LEVEL_0_COMPACTION_FILE_COUNT
                                : SMALL_FAMILY_COMPACTION_FILE_COUNT)
                .setMaxBytesForLevelBase(
                        (family == ColdFamily.RECORDS ? BASE_LEVEL_MEMTABLE_COUNT : 1) * settings.getMemtableBytes())
                .setLevel0SlowdownWritesTrigger(LEVEL_0_SLOWDOWN_FILE_COUNT)
                .setLevel0StopWritesTrigger(LEVEL_0_STOP_FILE_COUNT)
                .setEnableBlobFiles(family == ColdFamily.LARGE_VALUES)
                .setBlobGarbageCollectionForceThreshold(MAX_BLOB_GARBAGE_FRACTION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(blockCache)
                        .setBlockSize(BLOCK_BYTES)
                        .setFilterPolicy(filter)
                        .setPartitionFilters(true)
                        .setCacheIndexAndFilterBlocks(true)
                        .setCacheIndexAndFilterBlocksWithHighPriority(true)
                        .setPinTopLevelIndexAndFilter(true)
                        .setPinL0FilterAndIndexBlocksInCache(true)
                        .setIndexType(IndexType.kTwoLevelIndexSearch));
    }

    /** Returns the options of a table file that is written outside RocksDB. Compression slows a move, so a small store omits it. */
    Options createFileOptions(ColdFamily family, boolean compressed) {
        try (DBOptions databaseOptions = createDatabaseOptions();
                ColumnFamilyOptions familyOptions = createFamilyOptions(family)) {
            if (!compressed) {
                familyOptions.setCompressionType(CompressionType.NO_COMPRESSION);
            }
            return new Options(databaseOptions, familyOptions);
        }
    }

    @Override
    public void close() {
        pacer.close();
        filter.close();
        compressionOptions.close();
        blockCache.close();
    }
}
