package dev.tessaline.server.storage.records;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DiskFullException;
import dev.tessaline.server.storage.directory.RecordIds;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.hot.HotStore;
import dev.tessaline.server.storage.log.LogReader;
import dev.tessaline.server.storage.log.RingLog;
import dev.tessaline.server.storage.memory.PagePool;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the node's records: from the log if it has the key, and otherwise from the cold store. Thread-safe. */
public record RecordDatabase(HotStore hot, ColdStore cold, StorageSettings settings) implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordDatabase.class);

    /** Opens the records, with a log of the size that it had before, and with more memory if its headers need that. */
    public static RecordDatabase open(DataDirectory directory, StorageSettings settings) throws IOException {
        RecordDatabase records = null;
        for (long poolBytes = settings.getPoolBytes(); records == null; poolBytes *= 2) {
            records = tryOpen(directory, settings, poolBytes, RecordIds.UNKNOWN);
        }
        return records;
    }

    /**
     * Opens the records within the memory setting. A log that does not suit it is first emptied into the cold store. On a full
     * disk it keeps its size instead, if its headers fit. It changes nothing unless the log and the tables have {@code expectedIds}.
     */
    public static RecordDatabase openResized(DataDirectory directory, StorageSettings settings, RecordIds expectedIds)
            throws IOException {
        RecordDatabase records = tryOpen(directory, settings, settings.getPoolBytes(), expectedIds);
        if (records == null) {
            LOGGER.info("The keys of {} exceed the memory, so they are moved to the tables", directory.getLogFile());
            LogDrain.emptyLog(directory, settings);
            return open(directory, settings);
        }
        long logBytes = records.hot.getLog().getUsableBytes();
        if (directory.getSpace().isFull()
                || (directory.hasResizableLog()
                        ? logBytes >= settings.getMinLogBytes() && logBytes <= settings.getMaxLogBytes()
                        : logBytes == settings.getLogBytes())) {
            return records;
        }
        try (records) {
            new Checkpoint(records).advanceTo(records.getPosition());
            records.hot.getLog().truncateIfEmpty(settings.getLogBytes());
        } catch (IOException e) {
            if (!(directory.getSpace().classifyFailure(e) instanceof DiskFullException)) {
                throw e;
            }
        }
        return open(directory, settings);
    }

    /** Returns null if the headers of the log do not fit in {@code poolBytes}. */
    private static @Nullable RecordDatabase tryOpen(
            DataDirectory directory, StorageSettings settings, long poolBytes, RecordIds expectedIds)
            throws IOException {
        directory.prepareSubdirectories(directory.getRecordsDirectory(), directory.getTablesDirectory());
        try (var resources = new ResourceScope()) {
            ColdStore cold = resources.add(new ColdStore(directory, settings));
            HotStore hot = tryOpenLog(directory, cold, settings, poolBytes, expectedIds);
            if (hot == null) {
                return null;
            }
            hot.getErasedRanges().markApplied(cold.getErasurePosition(), cold.getUncompactedRanges());
            resources.release();
            return new RecordDatabase(hot, cold, settings);
        }
    }

    /** Returns the ids that the log and the tables have from now on. They are unknown while the format lacks them. */
    public RecordIds assignIds(DataDirectory directory) {
        return directory.hasFormat(FeatureLevel.LEVEL_6)
                ? new RecordIds(hot.getLog().getSalt(), cold.assignId())
                : RecordIds.UNKNOWN;
    }

    public long getPosition() {
        return hot.getPosition();
    }

    /** Implements {@link RecordStore#tryRead}. */
    public boolean tryRead(RecordBuffer record, int maxValueBytes) {
        long address = hot.readHeader(record, record);
        if (address == HotStore.NOT_FOUND) {
            record.setAbsent();
            return !mayBeCold(record.getToken()) || cold.getReader().tryRead(record, maxValueBytes);
        }
        if (hot.isHeaderUpdate(address, record)) {
            return maxValueBytes == 0 || tryLoadBaseValue(address, record, maxValueBytes);
        }
        return tryLoadValue(address, record, maxValueBytes);
    }

    /** Implements {@link RecordStore#hasOnlyOlderRecords}. The cold store knows of a record before the log drops it, so it is asked last. */
    public boolean hasOnlyOlderRecords(long token, long boundMicros) {
        return cold.mayHoldRecords() && !hot.mayContain(token) && cold.hasOnlyOlderRecords(token, boundMicros);
    }

    /** Like {@link #tryRead}, but waits for the disk if necessary. */
    public void read(RecordBuffer record, int maxValueBytes) throws IOException {
        for (long address = hot.readHeader(record, record);
                address != HotStore.NOT_FOUND;
                address = hot.readHeader(record, record)) {
            if (hot.isHeaderUpdate(address, record)
                    ? maxValueBytes == 0 || loadBaseValue(address, record, maxValueBytes)
                    : loadAndCacheValue(address, record, maxValueBytes)) {
                return;
            }
        }
        record.setAbsent();
        if (mayBeCold(record.getToken())) {
            cold.getReader().read(record, maxValueBytes);
        }
    }

    public @Nullable VersionedValue read(Key key) throws IOException {
        RecordBuffer record = RecordBuffer.of(key, null);
        read(record, VersionedValue.MAX_VALUE_BYTES);
        return record.toRecord();
    }

    /** Returns false if the cold store has no visible record of {@code token}. Call it after reading the log, and before reading that store. */
    public boolean mayBeCold(long token) {
        return cold.mayHoldToken(token) && !hot.getErasedRanges().getUnion().contains(token);
    }

    public <T> Page<T> scan(ScanKind<T> kind, TokenRange range, @Nullable Key afterKey, int maxWeight)
            throws IOException {
        return new MergingScan<>(this, kind, range, afterKey, maxWeight).readPage(Runnable::run);
    }

    /** Scans records with their values, and uses {@code readThreads} for those that are only in the file of the log. */
    public Page<KeyedValue> scanRecords(TokenRange range, @Nullable Key afterKey, int maxBytes, Executor readThreads)
            throws IOException {
        return new MergingScan<>(this, ScanKind.RECORDS, range, afterKey, maxBytes).readPage(readThreads);
    }

    /** Applies the visible range erasures to the cold store, which they then no longer hide. For the checkpoint thread. */
    public void applyErasures() throws IOException {
        long position = getPosition();
        RangeSet ranges = hot.getErasedRanges().getUnionBefore(position);
        if (!ranges.isEmpty()) {
            hot.getErasedRanges()
                    .markApplied(
                            position,
                            cold.eraseRanges(ranges, position, hot.getLog().getHead()));
        }
    }

    @Override
    public void close() throws IOException {
        try (cold) {
            hot.close();
        }
    }

    /** Loads the value of the entry at {@code address}. Returns false if the head has passed it. */
    public boolean loadValue(long address, RecordBuffer record) throws IOException {
        try (LogReader reader = hot.getLog().openReader(0)) {
            return hot.loadValue(address, record, reader);
        }
    }

    /**
     * Gives {@code record}, the header update at {@code address}, its value, or only the length if that exceeds {@code
     * maxValueBytes}. Returns false if the caller must read the key's latest entry again.
     */
    public boolean loadBaseValue(long address, RecordBuffer record, int maxValueBytes) throws IOException {
        RecordHeader header = Objects.requireNonNull(record.toHeader());
        long baseAddress = hot.readBaseHeader(address, record);
        boolean loaded;
        if (baseAddress != HotStore.NOT_FOUND) {
            loaded = loadAndCacheValue(baseAddress, record, maxValueBytes);
        } else {
            cold.getReader().read(record, maxValueBytes);
            // Once the update is replaced, a checkpoint may have skipped its base or copied a later record.
            loaded = hot.isLive(address);
        }
        if (loaded && !applyHeaderUpdate(header, record)) {
            throw new CorruptionException(
                    cold.getDirectory(),
                    "the value of version %s of token %d is missing".formatted(header.version(), record.getToken()));
        }
        return loaded;
    }

    /** Like {@link #loadBaseValue}, but also returns false if that needs the disk. */
    private boolean tryLoadBaseValue(long address, RecordBuffer record, int maxValueBytes) {
        RecordHeader header = Objects.requireNonNull(record.toHeader());
        long baseAddress = hot.readBaseHeader(address, record);
        boolean loaded = baseAddress != HotStore.NOT_FOUND
                ? tryLoadValue(baseAddress, record, maxValueBytes)
                : cold.getReader().tryRead(record, maxValueBytes) && hot.isLive(address);
        return loaded && applyHeaderUpdate(header, record);
    }

    /** Returns false if {@code base} cannot be the base of {@code update}. */
    private static boolean applyHeaderUpdate(RecordHeader update, RecordBuffer base) {
        if (!base.hasValue()
                || !base.getVersion().withoutFlags().equals(update.version().withoutFlags())) {
            return false;
        }
        base.setVersion(update.version().timestampMicros(), update.version().writeId(), update.expiresAtMillis());
        base.setExtension(update.extension());
        return true;
    }

    private boolean tryLoadValue(long address, RecordBuffer record, int maxValueBytes) {
        if (!record.hasValueWithin(maxValueBytes)) {
            return true;
        }
        hot.recordRead(record.getToken());
        return hot.tryLoadValue(address, record);
    }

    private boolean loadAndCacheValue(long address, RecordBuffer record, int maxValueBytes) throws IOException {
        if (!record.hasValueWithin(maxValueBytes)) {
            return true;
        }
        boolean loaded = loadValue(address, record);
        if (loaded) {
            hot.offerValue(address, record);
        }
        return loaded;
    }

    /** Opens the log, unless it may be of another directory than the tables that gave its {@code head}. */
    static RingLog openLog(DataDirectory directory, long head, StorageSettings settings) throws IOException {
        try (var resources = new ResourceScope()) {
            RingLog log = resources.add(new RingLog(directory.getLogFile(), head, settings.getLogBytes()));
            directory.checkNotReplaced();
            resources.release();
            return log;
        }
    }

    /** Returns null if the headers of the log do not fit in {@code poolBytes}. */
    private static @Nullable HotStore tryOpenLog(
            DataDirectory directory, ColdStore cold, StorageSettings settings, long poolBytes, RecordIds expectedIds)
            throws IOException {
        try (var resources = new ResourceScope()) {
            RingLog log = resources.add(openLog(directory, cold.loadCheckpoint(), settings));
            expectedIds.checkMatch(
                    new RecordIds(log.wasEmptyAtOpening() ? RecordIds.UNKNOWN_ID : log.getSalt(), cold.getId()),
                    directory);
            var hot = new HotStore(log, resources.add(new PagePool(poolBytes)), settings);
            // In a virtual machine, the page faults take as long as the rest of the replay.
            long residentBytes = Math.min(poolBytes, Files.size(directory.getLogFile()));
            CompletableFuture<?> population =
                    CompletableFuture.runAsync(() -> hot.getPool().populatePages(residentBytes));
            try {
                if (!log.replayFrames(hot::tryReplayFrame)) {
                    return null;
                }
            } finally {
                population.join();
            }
            resources.release();
            return hot;
        }
    }
}
