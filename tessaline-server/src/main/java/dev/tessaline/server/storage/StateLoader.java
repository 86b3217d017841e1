package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.hot.HotStore;
import dev.tessaline.server.storage.hot.Prefetcher;
import dev.tessaline.server.storage.records.ParallelReads;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Finds the present record of each key that a group of mutations touches. Confined to the commit thread. */
final class StateLoader {
    /** From this many keys of one mutation on, one seek that may show them all absent is worth trying. */
    private static final int MIN_RANGE_CHECK_KEY_COUNT = 32;

    private final Prefetcher prefetcher;
    private final RecordDatabase records;
    private final HotStore hot;
    private final Executor readThreads;
    private final RecordBuffer record = new RecordBuffer();

    /** The states that the cold store had for keys of the group that were not in the log. Each is used at most once. */
    private Map<Key, KeyState> coldStates = Map.of();

    private long[] tokens = new long[CommitQueue.MAX_BULK_KEY_COUNT];

    StateLoader(RecordDatabase records, Executor readThreads) {
        this.records = records;
        this.readThreads = readThreads;
        hot = records.hot();
        prefetcher = hot.createPrefetcher();
    }

    /** Overlaps the cache misses and the disk reads that {@link #readState} would need for {@code mutations}. */
    void preloadStates(List<Mutation.OfRecords> mutations) throws IOException {
        coldStates = Map.of();
        List<Key> coldKeys = new ArrayList<>();
        for (Mutation.OfRecords mutation : mutations) {
            int firstIndex = coldKeys.size();
            switch (mutation) {
                case Mutation.Merge merge -> collectColdKeys(merge.records(), coldKeys);
                case Mutation.Purge purge ->
                    purge.headers().stream()
                            .map(RecordHeader::key)
                            .filter(key -> isCold(key.getToken()) && !isCached(key))
                            .forEach(coldKeys::add);
            }
            if (coldKeys.size() > firstIndex && coldStates.isEmpty()) {
                coldStates = new ConcurrentHashMap<>();
            }
            if (coldKeys.size() - firstIndex >= MIN_RANGE_CHECK_KEY_COUNT) {
                resolveIfAllAbsent(coldKeys.subList(firstIndex, coldKeys.size()));
            }
        }
        if (!coldKeys.isEmpty()) {
            Map<Key, KeyState> states = coldStates;
            ParallelReads.readEach(
                    coldKeys,
                    readThreads,
                    key -> states.put(key, records.cold().getReader().readState(key)));
        }
    }

    /**
     * Reads the header of the stored record with the key of {@code incoming} into {@code present}. A cold record counts as
     * absent if {@code incoming} has a record that is known to replace it, and to inherit nothing.
     *
     * @return whether the cold store may hold side rows for the key
     */
    boolean readState(RecordBuffer incoming, RecordBuffer present) throws IOException {
        long address = hot.readHeader(incoming, present);
        if (address != HotStore.NOT_FOUND) {
            // A checkpoint may be copying this entry, so the cold store may have the side rows of it or of its
            // predecessors.
            return RowCodec.needsSideRows(present)
                    || hot.getHeaders().replacesSideRows(address)
                    || !hot.getHeaders().isRetained(address);
        }
        KeyState state = readColdState(incoming);
        present.setHeader(state.header());
        return state.sideRows();
    }

    private KeyState readColdState(RecordBuffer incoming) throws IOException {
        // Once the group has written the key, a checkpoint can make the preloaded state outdated.
        KeyState state = coldStates.isEmpty() ? null : coldStates.remove(incoming.toKey());
        if (state == null) {
            if (!records.mayBeCold(incoming.getToken()) || replacesColdRecord(incoming)) {
                return KeyState.ABSENT;
            }
            Key key = incoming.toKey();
            state = records.cold().getReader().getCachedState(key);
            state = state != null ? state : records.cold().getReader().readState(key);
        }
        if (!state.hasPromise() && supersedesColdRecord(incoming)) {
            records.cold().recordPromiseMiss(incoming.getToken());
        }
        return state;
    }

    private void collectColdKeys(PackedRecords packed, List<Key> coldKeys) {
        if (tokens.length < packed.getCount()) {
            tokens = new long[2 * packed.getCount()];
        }
        packed.copyTokens(tokens);
        prefetcher.prefetchHeaders(tokens, packed.getCount());
        if (!records.cold().mayHoldRecords()) {
            return;
        }
        for (int index = 0, offset = 0; index < packed.getCount(); index++, offset = packed.getNextOffset(offset)) {
            if (isCold(tokens[index])) {
                var _ = packed.readHeader(offset, record);
                if (!replacesColdRecord(record) && !isCached(record.toKey())) {
                    coldKeys.add(record.toKey());
                }
            }
        }
    }

    private boolean isCold(long token) {
        return !hot.mayContain(token) && records.mayBeCold(token);
    }

    private boolean isCached(Key key) {
        return records.cold().getReader().getCachedState(key) != null;
    }

    private boolean replacesColdRecord(RecordBuffer incoming) {
        return supersedesColdRecord(incoming) && !records.cold().mayHoldPromise(incoming.getToken());
    }

    private boolean supersedesColdRecord(RecordBuffer incoming) {
        return !incoming.isAbsent() && records.cold().isReplacedBy(incoming.getVersion());
    }

    /** A streamed range arrives in key order at a node that has none of it. */
    private void resolveIfAllAbsent(List<Key> keys) throws IOException {
        var range = new TokenRange(
                Collections.min(keys).getToken(), Collections.max(keys).getToken());
        if (records.cold().isEmpty(RangeSet.of(range))) {
            keys.forEach(key -> coldStates.put(key, KeyState.ABSENT));
            keys.clear();
        }
    }
}
