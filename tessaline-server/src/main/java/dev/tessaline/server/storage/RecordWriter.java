package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Turns mutations into log entries, and owns the threads that maintain the records. Used by the commit thread. */
final class RecordWriter implements AutoCloseable {
    private static final int READ_THREAD_COUNT = 8;
    private static final long RECLAIM_INTERVAL_SECONDS = 10;

    /** A small record that loses its merge can make the winner inherit a report history, which rewrites a value of any size. */
    private static final int MAX_REWRITTEN_BYTES = 2 << 20;

    private final ScheduledExecutorService checkpointThread = StorageThreads.createScheduler("storage-checkpoint");
    private final ThreadPoolExecutor compactionThread = StorageThreads.createPool("storage-compact", 1);
    private final ThreadPoolExecutor readThreads = StorageThreads.createPool("storage-version", READ_THREAD_COUNT);
    private final RecordDatabase records;
    private final LogWriter logWriter;
    private final StateLoader stateLoader;

    RecordWriter(RecordDatabase records, StorageHealth health) {
        this.records = records;
        // A compaction that is dropped only delays the return of space.
        compactionThread.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        logWriter = new LogWriter(records, checkpointThread);
        stateLoader = new StateLoader(records, readThreads);
        var _ = checkpointThread.scheduleWithFixedDelay(
                new SpaceReclaimer(records, logWriter, health, compactionThread),
                RECLAIM_INTERVAL_SECONDS,
                RECLAIM_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    /** Applies {@code mutations} in order. Only those that change a record reach the log, so replay compares nothing. */
    void commit(List<Mutation.OfRecords> mutations) throws IOException {
        Map<Key, KeyState> states = stateLoader.loadStates(mutations);
        List<LogChange> changes = new ArrayList<>(states.size());
        int rewrittenBytes = 0;
        for (Mutation.OfRecords mutation : mutations) {
            switch (mutation) {
                case Mutation.Merge merge -> {
                    for (KeyedValue record : merge.records()) {
                        rewrittenBytes += addMerge(record, states, changes);
                        if (rewrittenBytes >= MAX_REWRITTEN_BYTES) {
                            logWriter.append(changes);
                            changes.clear();
                            rewrittenBytes = 0;
                        }
                    }
                }
                case Mutation.Purge purge -> purge.headers().forEach(header -> addPurge(header, states, changes));
            }
        }
        logWriter.append(changes);
    }

    /** Any thread may call this method. */
    boolean isCheckpointBehind() {
        return logWriter.isCheckpointBehind();
    }

    Executor getCheckpointThread() {
        return checkpointThread;
    }

    /** Appends a frame even if {@code ranges} is empty. */
    void deleteRanges(RangeSet ranges) throws IOException {
        logWriter.requireFrame();
        logWriter.append(ranges.getRanges().stream()
                .<LogChange>map(LogChange.OfRange::new)
                .toList());
    }

    @Override
    public void close() {
        checkpointThread.close();
        compactionThread.close();
        readThreads.close();
    }

    /** Returns by how many bytes the value of the added change, if any, exceeds that of {@code record}. */
    private int addMerge(KeyedValue record, Map<Key, KeyState> states, List<LogChange> changes) throws IOException {
        Key key = record.key();
        KeyState state = Objects.requireNonNull(states.get(key));
        RecordHeader present = state.header();
        RecordHeader header = record.getHeader();
        if (!header.changes(present)) {
            return 0;
        }
        VersionedValue merged = present != null && header.supersedes(present)
                ? record.value().inheritReportHistory(present.version())
                : record.value().mergeInto(present == null ? null : readValue(present, changes));
        changes.add(new LogChange.OfKey(key, merged, state.sideRows()));
        states.put(
                key,
                new KeyState(
                        new KeyedValue(key, merged).getHeader(), state.sideRows() || RowCodec.needsSideRows(merged)));
        return Math.max(0, merged.getValueLength() - record.value().getValueLength());
    }

    /** Returns the record of {@code header}, which is either stored or the latest of its key in {@code changes}. */
    private VersionedValue readValue(RecordHeader header, List<LogChange> changes) throws IOException {
        for (LogChange change : changes.reversed()) {
            if (change instanceof LogChange.OfKey keyChange && keyChange.key().equals(header.key())) {
                return Objects.requireNonNull(keyChange.value());
            }
        }
        return Objects.requireNonNull(records.read(header.key()));
    }

    private static void addPurge(RecordHeader header, Map<Key, KeyState> states, List<LogChange> changes) {
        KeyState present = Objects.requireNonNull(states.get(header.key()));
        if (present.header() != null && !present.header().supersedes(header)) {
            changes.add(new LogChange.OfKey(header.key(), null, present.sideRows()));
            states.put(header.key(), new KeyState(null, present.sideRows()));
        }
    }
}
