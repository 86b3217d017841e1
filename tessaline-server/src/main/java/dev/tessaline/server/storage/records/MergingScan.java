package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdCursor;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.hot.HotStore;
import dev.tessaline.server.storage.hot.Prefetcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Reads one page of a scan from both the log and the cold store, in passes. A pass lists tokens of the log, then takes a
 * snapshot of the cold store, and decodes only the records that the page takes. In this order, a record that a checkpoint
 * moves meanwhile is in the list or in the snapshot. If a listed record may have left the log, a new pass begins. So
 * each item, and each omission, is a state that its key had at some time during the scan.
 *
 * <p>Values that are only in the file of the log are read last, in parallel.
 */
final class MergingScan<T> {
    /** Each pass costs a seek in every level of the cold store, and each listed token a little of the index. */
    private static final int MAX_TOKENS_PER_PASS = 1024;

    private static final int PREFETCH_COUNT = 64;

    /** A row whose item, at {@code itemIndex}, is a placeholder. It has the right size, unless it is a header update. */
    private record UnloadedRow(int itemIndex, HotStore.Row row, boolean headerUpdate) {}

    private final RecordDatabase records;
    private final Prefetcher prefetcher;
    private final long[] prefetchedTokens = new long[PREFETCH_COUNT];
    private final ScanKind<T> kind;
    private final TokenRange range;
    private final List<T> items = new ArrayList<>();
    private final List<UnloadedRow> unloadedRows = new ArrayList<>();
    private @Nullable Key lastKey;
    private @Nullable Key coldKey;
    private long remainingWeight;
    private long passHead;
    private long passErasureCount;

    MergingScan(RecordDatabase records, ScanKind<T> kind, TokenRange range, @Nullable Key afterKey, int maxWeight) {
        this.records = records;
        prefetcher = records.hot().createPrefetcher();
        this.kind = kind;
        this.range = range;
        lastKey = afterKey;
        remainingWeight = Math.max(1, maxWeight);
    }

    Page<T> readPage(Executor readThreads) throws IOException {
        boolean complete = lastKey != null && lastKey.getToken() > range.last();
        long first = range.first();
        int tokenCount = Math.clamp(remainingWeight, PREFETCH_COUNT, MAX_TOKENS_PER_PASS);
        while (!complete && remainingWeight > 0) {
            first = lastKey == null ? first : Math.max(first, lastKey.getToken());
            HotStore.TokenRun run = records.hot()
                    .collectTokens(new TokenRange(first, range.last()), tokenCount, kind.isPurgeCandidatesOnly());
            if (runPass(run)) {
                complete = run.range().last() == range.last();
                first = run.range().last() + 1;
            }
            loadValues(readThreads);
            tokenCount = Math.min(2 * tokenCount, MAX_TOKENS_PER_PASS);
        }
        return new Page<>(items, complete);
    }

    /** Returns whether the pass reached the end of {@code run}. */
    private boolean runPass(HotStore.TokenRun run) throws IOException {
        passHead = records.hot().getHeaders().getHead();
        passErasureCount = records.hot().getErasedRanges().getErasureCount();
        RangeSet coldRanges = RangeSet.of(run.range())
                .subtract(records.hot().getErasedRanges().getUnion());
        return records.cold().readSnapshot(snapshot -> {
            try (var cursor = new ColdCursor<>(snapshot, kind, coldRanges, lastKey)) {
                coldKey = cursor.readNextKey();
                while (run.tokens().hasNext()) {
                    int count = prefetchNextTokens(run.tokens());
                    for (int index = 0; index < count; index++) {
                        List<HotStore.Row> rows = records.hot().readRows(prefetchedTokens[index]);
                        if (rows.isEmpty() || isSnapshotOutdated() || !addHotRows(rows, cursor)) {
                            return false;
                        }
                    }
                }
                return addColdRows(cursor, null);
            }
        });
    }

    /** Moves the next of {@code tokens} to {@link #prefetchedTokens}, and returns their number. */
    private int prefetchNextTokens(PrimitiveIterator.OfLong tokens) {
        int count = 0;
        while (count < PREFETCH_COUNT && tokens.hasNext()) {
            prefetchedTokens[count++] = tokens.nextLong();
        }
        prefetcher.prefetchHeaders(prefetchedTokens, count);
        return count;
    }

    /** Adds {@code rows} and the cold rows before them. Returns false if the pass must end first. */
    private boolean addHotRows(List<HotStore.Row> rows, ColdCursor<T> cursor) throws RocksDBException {
        for (HotStore.Row row : rows) {
            Key key = row.record().toKey();
            if (lastKey != null && key.compareTo(lastKey) <= 0) {
                continue;
            }
            if (!addColdRows(cursor, key) || remainingWeight <= 0) {
                return false;
            }
            if (key.equals(coldKey)) {
                coldKey = cursor.readNextKey();
            }
            RecordBuffer record = row.record();
            boolean sizeUnknown = kind.needsValues() && records.hot().isHeaderUpdate(row.address(), record);
            if (sizeUnknown
                    || (kind.needsValues()
                            && record.hasValue()
                            && !records.hot().tryLoadValue(row.address(), record))) {
                unloadedRows.add(new UnloadedRow(items.size(), row, sizeUnknown));
                record.shareValue(new byte[record.getValueLength()]);
            }
            advance(key, kind.entryDecoder().decode(record, key));
            if (sizeUnknown) {
                return false;
            }
        }
        return true;
    }

    /** Adds the cold rows before {@code endKey}, or all if that is null. Returns false if the pass must end first. */
    private boolean addColdRows(ColdCursor<T> cursor, @Nullable Key endKey) throws RocksDBException {
        while (coldKey != null && (endKey == null || coldKey.compareTo(endKey) < 0)) {
            if (remainingWeight <= 0) {
                return false;
            }
            RecordBuffer logged = readUnlistedEntry(coldKey);
            if (logged == null && kind.isPurgeCandidatesOnly() && isSnapshotOutdated()) {
                return false;
            }
            advance(
                    coldKey,
                    logged == null
                            ? cursor.readItem(coldKey)
                            : kind.entryDecoder().decode(logged, coldKey));
            coldKey = cursor.readNextKey();
        }
        return true;
    }

    /** A scan of purge candidates does not list the log's other entries, though each replaces the cold row of its key. */
    private @Nullable RecordBuffer readUnlistedEntry(Key key) {
        if (!kind.isPurgeCandidatesOnly()) {
            return null;
        }
        RecordBuffer record = RecordBuffer.of(key, null);
        return records.hot().readHeader(record, record) == HotStore.NOT_FOUND ? null : record;
    }

    /** Returns whether an entry that hid a row of the snapshot may have left the log. Call it after the lookup in the log. */
    private boolean isSnapshotOutdated() {
        return records.hot().getHeaders().getHead() != passHead
                || records.hot().getErasedRanges().getErasureCount() != passErasureCount;
    }

    /** Replaces the placeholders. A key whose entry has left the log meanwhile gets its present record, if any. */
    private void loadValues(Executor readThreads) throws IOException {
        ParallelReads.readEach(unloadedRows, readThreads, unloaded -> {
            if (unloaded.headerUpdate()
                    || !records.loadValue(
                            unloaded.row().address(), unloaded.row().record())) {
                records.read(unloaded.row().record(), VersionedValue.MAX_VALUE_BYTES);
            }
        });
        for (UnloadedRow unloaded : unloadedRows.reversed()) {
            T placeholder = items.get(unloaded.itemIndex());
            T item = kind.entryDecoder()
                    .decode(unloaded.row().record(), kind.keyGetter().apply(placeholder));
            remainingWeight += kind.weigher().applyAsInt(placeholder);
            if (item == null) {
                items.remove(unloaded.itemIndex());
            } else {
                items.set(unloaded.itemIndex(), item);
                remainingWeight -= kind.weigher().applyAsInt(item);
            }
        }
        unloadedRows.clear();
    }

    private void advance(Key key, @Nullable T item) {
        lastKey = key;
        if (item != null && kind.filter().test(item)) {
            items.add(item);
            remainingWeight -= kind.weigher().applyAsInt(item);
        }
    }
}
