package dev.tessaline.server.storage.cold;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.Version;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.RecordIds;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The records that have left the log, in RocksDB. It has no write-ahead log of its own: what a crash loses here is still
 * in the ring log. Only the checkpoint thread writes; any thread may read.
 */
public final class ColdStore implements Closeable {
    private static final int MIN_FREE_PER_UNCOMPRESSED_BYTE = 8;
    private static final byte[] CHECKPOINT_KEY = {};

    /** A page of a scan holds its snapshot for some milliseconds. */
    private static final Duration SNAPSHOT_POLL_INTERVAL = Duration.ofMillis(1);

    private static final int MAX_SNAPSHOT_POLL_COUNT = 100;
    private final Path directory;

    /** Whether {@link ValueCompression} applies. A clone leaves the compression to its parallel flushes. */
    private final BooleanSupplier compressesValues;

    private final ColdOptions coldOptions;
    private final RecordCache cache;
    private final ColdReader reader;
    private final TokenFilter tokenFilter;
    private final TokenFilter promiseFilter;
    private final TableTuner tuner;
    private final RocksDatabase database;
    private final VersionSummary versions = new VersionSummary();

    /** The erased ranges whose space has not returned. Each write stores them, so that a restart does not forget them. */
    private final AtomicReference<RangeSet> uncompactedRanges = new AtomicReference<>(RangeSet.EMPTY);

    /** Each of these holds one snapshot. Only the checkpoint thread adds to them. */
    private final Set<ExportedRows> openExports = ConcurrentHashMap.newKeySet();

    private RangeTombstones tombstones = RangeTombstones.UNKNOWN;
    private long unflushedBytes;
    private long requiredLogPosition;
    private long loadCount;
    private volatile long durableLoadCount;
    private volatile long id = RecordIds.UNKNOWN_ID;

    /** The range erasures before this log position are durable here, and must not be applied again. */
    private long erasurePosition;

    public ColdStore(DataDirectory directory, StorageSettings settings) throws IOException {
        this(
                directory.getTablesDirectory(),
                directory::checkNotReplaced,
                () -> directory.hasFormat(FeatureLevel.LEVEL_5),
                settings,
                false);
    }

    /** Opens tables that belong to no data directory. */
    public ColdStore(Path directory, StorageSettings settings) throws IOException {
        this(directory, () -> {}, () -> false, settings, false);
    }

    private ColdStore(
            Path directory,
            DiskSpace.Action pathCheck,
            BooleanSupplier compressesValues,
            StorageSettings settings,
            boolean clone)
            throws IOException {
        this.compressesValues = compressesValues;
        this.directory = directory;
        try (var resources = new ResourceScope()) {
            coldOptions = resources.add(new ColdOptions(settings, clone));
            cache = resources.add(
                    new RecordCache(clone ? new StorageSettings(StorageSettings.MIN_MEMORY_BYTES) : settings));
            tokenFilter = new TokenFilter(ScanKind.ROW_KEYS, settings.getTokenFilterBytes());
            promiseFilter = new TokenFilter(ScanKind.PROMISE_KEYS, settings.getPromiseFilterBytes());
            database = new RocksDatabase(
                    directory,
                    pathCheck,
                    coldOptions
                            .createDatabaseOptions()
                            .setRateLimiter(getPacer().getLimiter()),
                    coldOptions.describeFamilies(),
                    options -> {
                        ColdOptions.renewFileManager(options);
                        // A reopening loses the erasures that were only in memory, so their rows return.
                        tokenFilter.discardFilters(RangeSet.ALL);
                        promiseFilter.discardFilters(RangeSet.ALL);
                    });
            reader = new ColdReader(database, cache, tokenFilter, versions);
            tuner = new TableTuner(database, coldOptions);
            resources.release();
        }
    }

    /**
     * Opens another node's tables for {@link #replaceWith}. They have no record cache, and take the memory that the node's
     * own tables do not use while they are empty.
     */
    public static ColdStore openClone(Path directory, StorageSettings settings) throws IOException {
        try (var resources = new ResourceScope()) {
            ColdStore clone = resources.add(new ColdStore(directory, () -> {}, () -> false, settings, true));
            clone.getPacer().setUnlimited(true);
            clone.loadCheckpoint();
            resources.release();
            return clone;
        }
    }

    /** Returns the native memory of the caches, which becomes resident when it is first written. */
    public MemorySegment getCacheMemory() {
        return cache.getMemory();
    }

    public Path getDirectory() {
        return directory;
    }

    public TableWritePacer getPacer() {
        return coldOptions.getPacer();
    }

    public ColdReader getReader() {
        return reader;
    }

    /** Completes the opening, and returns the log position before which every change is in this store. */
    public long loadCheckpoint() throws IOException {
        byte[] row = database.read(
                (rocks, families) -> rocks.get(ColdFamily.CHECKPOINT.getHandle(families), CHECKPOINT_KEY));
        if (row == null) {
            return 0;
        }
        CheckpointRow fields = CheckpointRow.decode(row);
        erasurePosition = fields.erasurePosition();
        requiredLogPosition = fields.requiredLogPosition();
        id = fields.tablesId();
        loadCount = fields.loadCount();
        durableLoadCount = loadCount;
        uncompactedRanges.set(fields.uncompactedRanges());
        versions.addVersions(
                fields.maxTimestampMicros(),
                fields.hasReportHistory(),
                !scan(ScanKind.PROMISE_KEYS, RangeSet.ALL, null, 0).complete());
        return fields.checkpoint();
    }

    /** See {@link RecordIds#tablesId}. */
    public long getId() {
        return id;
    }

    /** Chooses an id unless there is one, and returns it. Later writes store it. For one thread at a time. */
    public long assignId() {
        if (id == RecordIds.UNKNOWN_ID) {
            id = new SecureRandom().nextLong();
        }
        return id;
    }

    public long getRequiredLogPosition() {
        return requiredLogPosition;
    }

    /** Makes later writes record that this store omits entries which the log overwrote before {@code position}. */
    public void requireLogPosition(long position) {
        requiredLogPosition = Math.max(requiredLogPosition, position);
    }

    /** Returns the number of durable ingestions. For any thread. */
    public long getLoadCount() {
        return durableLoadCount;
    }

    /**
     * Returns empty files for {@link #ingestFiles}, whose names start with {@code pathPrefix}. They are compressed unless the
     * tables are small and the disk's {@code freeBytes} are many times what they can reach that way.
     */
    public TableFiles createTableFiles(Path pathPrefix, boolean directIo, long freeBytes) {
        boolean smallDisk = freeBytes < MIN_FREE_PER_UNCOMPRESSED_BYTE * coldOptions.getUpperLevelsBytes();
        boolean compressed = smallDisk || tuner.isLarge();
        return new TableFiles(
                pathPrefix, coldOptions, compressed, compressed && compressesValues.getAsBoolean(), directIo);
    }

    public RangeSet getUncompactedRanges() {
        return uncompactedRanges.get();
    }

    /** Returns whether the last write failed, so that the next one reopens the database. For any thread. */
    public boolean hasFailedWrite() {
        return database.isReopeningDue();
    }

    /** Returns whether reads fail until a write has reopened the database. */
    public boolean isClosed() {
        return database.isClosed();
    }

    /** See {@link RocksDatabase#abandon}. */
    public void abandon() {
        database.abandon();
    }

    /** See {@link RocksDatabase#checkFilesExist}. */
    public void checkFilesExist() throws IOException {
        database.checkFilesExist(false);
    }

    public long getErasurePosition() {
        return erasurePosition;
    }

    /** Returns false if no record was ever written to this store. */
    public boolean mayHoldRecords() {
        return !versions.isEmpty();
    }

    /** Returns false if this store has no record of {@code token}, other than of keys that are still in the log. */
    public boolean mayHoldToken(long token) {
        return mayHoldRecords() && tokenFilter.mayContain(token);
    }

    /**
     * Returns whether a record of {@code version} replaces any record of this store, as a new write usually does, and
     * inherits at most its promise.
     */
    public boolean isReplacedBy(Version version) {
        return versions.isReplacedBy(version);
    }

    /** See {@link RecordStore#hasOnlyOlderRecords}. */
    public boolean hasOnlyOlderRecords(long token, long boundMicros) {
        return versions.getMaxTimestampMicros() < boundMicros && !versions.hasReportHistory() && !mayHoldPromise(token);
    }

    /** Like {@link #mayHoldToken}, for records with a promise. */
    public boolean mayHoldPromise(long token) {
        return versions.hasPromise() && promiseFilter.mayContain(token);
    }

    /** Notes that {@link #mayHoldPromise} caused a lookup of {@code token}, which found no promise. */
    public void recordPromiseMiss(long token) {
        promiseFilter.recordMiss(token);
    }

    public <T> Page<T> scan(ScanKind<T> kind, RangeSet ranges, @Nullable Key afterKey, long maxWeight)
            throws IOException {
        return readSnapshot(snapshot -> snapshot.scan(kind, ranges, afterKey, maxWeight));
    }

    public <T> T readSnapshot(ColdSnapshot.Read<T> read) throws IOException {
        return database.read((rocks, families) -> {
            try (var snapshot = new ColdSnapshot(rocks, families)) {
                return read.run(snapshot);
            }
        });
    }

    public boolean isEmpty(RangeSet ranges) throws IOException {
        return scan(ScanKind.HEADERS, ranges, null, 0).complete();
    }

    /**
     * Applies {@code changes} and sets the checkpoint, atomically but not durably. Every batch sets the checkpoint, since
     * a flush that was reported as failed may have stored a later one.
     */
    public void write(List<LogChange> changes, long checkpoint) throws IOException {
        boolean reopens = database.isReopeningDue();
        database.write((rocks, families) -> {
            try (var batch = new WriteBatch();
                    WriteOptions options = new WriteOptions().setDisableWAL(true)) {
                new RowBatch(
                                rocks,
                                families,
                                batch,
                                versions,
                                tokenFilter,
                                promiseFilter,
                                compressesValues.getAsBoolean())
                        .addChanges(changes);
                byte[] row = new CheckpointRow(
                                checkpoint,
                                versions.getMaxTimestampMicros(),
                                erasurePosition,
                                versions.hasReportHistory(),
                                requiredLogPosition,
                                loadCount,
                                getUncompactedRanges(),
                                id)
                        .encode();
                batch.put(ColdFamily.CHECKPOINT.getHandle(families), CHECKPOINT_KEY, row);
                unflushedBytes += batch.getDataSize();
                rocks.write(options, batch);
            }
        });
        if (reopens) {
            // The cached version of a lost row would outlive an erasure, and make a later store look redundant.
            cache.invalidateRanges(RangeSet.ALL);
        }
        cache.applyChanges(changes);
        for (LogChange change : changes) {
            if (change instanceof LogChange.OfKey keyChange && keyChange.value() != null) {
                tokenFilter.addToken(keyChange.key().getToken());
                if (!keyChange.value().extension().promise().isNone()) {
                    promiseFilter.addToken(keyChange.key().getToken());
                }
            }
        }
    }

    /**
     * Durably erases {@code ranges}, which are those of all erasures before the log position {@code position}. The next write
     * stores that position, so it is durable no later than any record that a repeated erasure would destroy.
     *
     * @return the ranges that await a compaction. Those without rows get no tombstone, which would keep ingested files out of the last level
     */
    public RangeSet eraseRanges(RangeSet ranges, long position, long checkpoint) throws IOException {
        // After a failure this reopens the database, so that no tombstone that is about to be lost hides rows below.
        write(List.of(), checkpoint);
        List<TokenRange> occupiedRanges = new ArrayList<>();
        for (TokenRange range : ranges.getRanges()) {
            if (!isEmpty(RangeSet.of(range)) || hasSideRows(RangeSet.of(range))) {
                occupiedRanges.add(range);
            }
        }
        if (!occupiedRanges.isEmpty()) {
            uncompactedRanges.accumulateAndGet(RangeSet.of(occupiedRanges), RangeSet::union);
            List<LogChange> erasures = occupiedRanges.stream()
                    .<LogChange>map(LogChange.OfRange::new)
                    .toList();
            tombstones = tombstones.withErasure(
                    RangeSet.of(occupiedRanges), database.read((rocks, _) -> rocks.getLatestSequenceNumber()));
            write(erasures, checkpoint);
            if (tryDeleteFiles(occupiedRanges)) {
                // A compaction may have moved the tombstones into a deleted file.
                write(erasures, checkpoint);
            }
            flush();
        }
        erasurePosition = position;
        // An earlier attempt whose flush was reported as failed may have erased the rows all the same.
        return getUncompactedRanges().intersect(ranges);
    }

    /** Durably adds {@code files}, none of whose keys this store may hold. */
    public void ingestFiles(TableFiles files, long checkpoint) throws IOException {
        ingestRows(
                files.getVersions(),
                RangeSet.ALL,
                files.getPromiseRanges(),
                () -> files.ingestInto(database),
                checkpoint);
    }

    /** Returns false if {@code range} has a row, or is likely to have the tombstone of an erasure. For any thread. */
    public boolean isImportable(TokenRange range) throws IOException {
        RangeSet ranges = RangeSet.of(range);
        return getUncompactedRanges().intersect(ranges).isEmpty()
                && isEmpty(ranges)
                && scan(ScanKind.LARGE_HEADERS, ranges, null, 0).complete();
    }

    /** Durably adds {@code files}, which are of {@code range}. Returns false if a row or a tombstone there has kept their records out. */
    public boolean ingestExport(ExportFiles files, TokenRange range, long checkpoint) throws IOException {
        // After a failure this reopens the database, so that the check sees what the ingestion will.
        write(List.of(), checkpoint);
        if (!isImportable(range)) {
            return false;
        }
        var accepted = new AtomicBoolean();
        ingestRows(
                files.getVersions(),
                RangeSet.of(range),
                RangeSet.of(range),
                () -> accepted.set(files.ingestInto(database)),
                checkpoint);
        return accepted.get();
    }

    /** Returns the present rows of a prefix of {@code range}, with links to files whose names start with {@code pathPrefix}. */
    public ExportedRows openExport(TokenRange range, long targetBytes, Path pathPrefix) throws IOException {
        return new ExportedRows(
                database, coldOptions, versions, tombstones, openExports, range, targetBytes, pathPrefix);
    }

    /** Returns the approximate size of the files of {@code range}. For any thread. */
    public long estimateFileBytes(TokenRange range) throws IOException {
        return database.read((rocks, families) -> RangeSize.estimateSize(rocks, families, range))
                .getTotalBytes();
    }

    private void ingestRows(
            VersionSummary newVersions,
            RangeSet ranges,
            RangeSet promiseRanges,
            DiskSpace.Action ingestion,
            long checkpoint)
            throws IOException {
        versions.addVersions(newVersions);
        write(List.of(), checkpoint);
        flush();
        tokenFilter.suspend(ranges);
        promiseFilter.suspend(promiseRanges);
        try {
            ingestion.run();
        } finally {
            tokenFilter.resume();
            promiseFilter.resume();
        }
        database.recordManifestSize();
        loadCount++;
        write(List.of(), checkpoint);
        flush();
        durableLoadCount = loadCount;
        tuner.refreshState();
    }

    /**
     * Durably replaces this store, which must have no rows, with {@code clone}. The positions in the checkpoint row become
     * those of the local log. Its summary of the versions stays, or an older write could replace a cloned row unread.
     *
     * @param cloneCloser closes {@code clone}
     */
    public void replaceWith(ColdStore clone, Closeable cloneCloser, long checkpoint) throws IOException {
        versions.addVersions(clone.versions);
        clone.id = id;
        clone.erasurePosition = erasurePosition;
        clone.requiredLogPosition = requiredLogPosition;
        clone.loadCount = ++loadCount;
        clone.write(List.of(), checkpoint);
        clone.flush();
        cloneCloser.close();
        tombstones = RangeTombstones.UNKNOWN;
        tokenFilter.suspend(RangeSet.ALL);
        promiseFilter.suspend(RangeSet.ALL);
        try {
            database.replaceFiles(clone.directory);
        } finally {
            tokenFilter.resume();
            promiseFilter.resume();
            cache.invalidateRanges(RangeSet.ALL);
        }
        uncompactedRanges.set(clone.getUncompactedRanges());
        durableLoadCount = loadCount;
        tuner.refreshState();
    }

    /** Returns the paths of all files that an opening needs. For any thread. */
    public List<Path> listLiveFiles() throws IOException {
        return database.listLiveFiles();
    }

    /** Creates {@code target} as a copy of this store that shares its table and blob files. */
    public void linkFiles(Path target) throws IOException {
        if (hasFailedWrite()) {
            throw new IOException("the last write to %s failed".formatted(directory));
        }
        database.run((rocks, _) -> {
            try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
                checkpoint.createCheckpoint(target.toString());
            }
        });
    }

    /** Makes all writes durable. If it or any of them fails, the writes since the last flush may be lost. */
    public void flush() throws IOException {
        database.write((rocks, families) -> {
            adjustWriteRate(rocks, families);
            try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
                // While an automatic flush runs, RocksDB may stop waiting once that has ended. See
                // journal/bugs/bug-early-flush-return.md.
                do {
                    rocks.flush(options, families);
                } while (rocks.getAggregatedLongProperty("rocksdb.num-immutable-mem-table") > 0);
            }
        });
        database.recordManifestSize();
    }

    /** Rewrites the files that overlap {@code range}, which returns the space of erased records. For any thread. */
    public void compact(TokenRange range) throws IOException {
        database.run((rocks, families) -> compactFamilies(rocks, families, range));
    }

    /** Like {@link #compact}, but also works after a failure. For the checkpoint thread. */
    public void compactAfterFailure(TokenRange range, long checkpoint) throws IOException {
        write(List.of(), checkpoint);
        database.write((rocks, families) -> compactFamilies(rocks, families, range));
    }

    public long getFileBytes() {
        return getProperty("rocksdb.live-sst-files-size") + getProperty("rocksdb.live-blob-file-size");
    }

    public long getPendingCompactionBytes() {
        return getProperty("rocksdb.estimate-pending-compaction-bytes");
    }

    /** Returns the free space that {@link #compact} may need. Every level-0 file overlaps every range. */
    public long estimateCompactionBytes() {
        return Math.min(getFileBytes(), coldOptions.getUpperLevelsBytes());
    }

    public TableTuner getTuner() {
        return tuner;
    }

    /** See {@link StreamedValueCompactor#compactNextFile}. For any thread. */
    public boolean compactStreamedFile() throws IOException {
        return StreamedValueCompactor.compactNextFile(database);
    }

    /** Returns the sum of an integer property of RocksDB over all families, or 0 while the database is being reopened. */
    public long getProperty(String name) {
        return Objects.requireNonNullElse(
                database.<Long>tryRead((rocks, _) -> rocks.getAggregatedLongProperty(name)), 0L);
    }

    /** Makes running and later flushes and compactions fail, so that a closing need not wait for them. */
    public void cancelBackgroundWork() {
        database.cancelBackgroundWork();
    }

    @Override
    public void close() {
        database.close();
        cache.close();
        coldOptions.close();
    }

    /** See {@link TokenFilter#startBuild}. The promise filter goes first, since its scans are short. */
    TokenFilter.@Nullable Build startFilterBuild() {
        TokenFilter.Build build = promiseFilter.startBuild();
        return build != null ? build : tokenFilter.startBuild();
    }

    /**
     * Deletes the files of records that lie within {@code ranges}, which a compaction would read only to drop them. That can uncover older
     * rows, so a tombstone must hide the ranges from every reader, and the log must still have their erasure.
     */
    private boolean tryDeleteFiles(List<TokenRange> ranges) throws IOException {
        for (int pollCount = 0; mayHaveSnapshotOf(RangeSet.of(ranges)); pollCount++) {
            if (pollCount == MAX_SNAPSHOT_POLL_COUNT) {
                return false;
            }
            LockSupport.parkNanos(SNAPSHOT_POLL_INTERVAL.toNanos());
        }
        List<byte[]> bounds = ranges.stream()
                .flatMap(range -> Stream.of(RowCodec.encodeLowerBound(range, null), RowCodec.encodeUpperBound(range)))
                .toList();
        database.write(
                (rocks, families) -> rocks.deleteFilesInRanges(ColdFamily.RECORDS.getHandle(families), bounds, false));
        return true;
    }

    /** The exports of other ranges do not count, since a move always has some. They are counted last, in case one ends meanwhile. */
    private boolean mayHaveSnapshotOf(RangeSet ranges) throws IOException {
        return database.read((rocks, _) -> rocks.getLongProperty("rocksdb.num-snapshots")
                > openExports.stream()
                        .filter(export -> export.isOf(rocks)
                                && ranges.intersect(RangeSet.of(export.getRange()))
                                        .isEmpty())
                        .count());
    }

    /** Such rows outlast their records if a crash follows {@link #tryDeleteFiles}. */
    private boolean hasSideRows(RangeSet ranges) throws IOException {
        for (ScanKind<?> kind : List.of(ScanKind.LARGE_HEADERS, ScanKind.PURGE_CANDIDATES, ScanKind.PROMISE_KEYS)) {
            if (!scan(kind, ranges, null, 0).complete()) {
                return true;
            }
        }
        return false;
    }

    private void compactFamilies(RocksDB rocks, List<ColumnFamilyHandle> families, TokenRange range)
            throws RocksDBException {
        for (ColumnFamilyHandle family : families) {
            rocks.compactRange(family, RowCodec.encodeLowerBound(range, null), RowCodec.encodeUpperBound(range));
        }
        uncompactedRanges.accumulateAndGet(RangeSet.of(range), RangeSet::subtract);
    }

    /** Returns the count of the family that has the most. */
    static int countLevel0Files(RocksDB rocks, List<ColumnFamilyHandle> families) throws RocksDBException {
        int maxFileCount = 0;
        for (ColumnFamilyHandle family : families) {
            maxFileCount =
                    Math.max(maxFileCount, Integer.parseInt(rocks.getProperty(family, "rocksdb.num-files-at-level0")));
        }
        return maxFileCount;
    }

    private void adjustWriteRate(RocksDB rocks, List<ColumnFamilyHandle> families) throws RocksDBException {
        double maxFileCount = countLevel0Files(rocks, families);
        double amplification =
                coldOptions.estimateWriteAmplification(rocks.getLongProperty("rocksdb.live-sst-files-size"));
        getPacer()
                .adjustRate(
                        amplification * unflushedBytes,
                        maxFileCount / ColdOptions.LEVEL_0_COMPACTION_FILE_COUNT,
                        tuner.getDebt());
        unflushedBytes = 0;
    }
}
