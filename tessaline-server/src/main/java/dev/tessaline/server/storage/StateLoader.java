package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds the present state of the keys that a group of mutations touches. Used by the commit thread. */
final class StateLoader {
    /** From this many keys of one mutation on, one seek that may show them all absent is worth trying. */
    private static final int MIN_RANGE_CHECK_KEY_COUNT = 32;

    /** Waking a thread costs about as much as this many reads from the page cache. */
    private static final int KEYS_PER_TASK = 16;

    private final RecordDatabase records;
    private final Executor readThreads;

    StateLoader(RecordDatabase records, Executor readThreads) {
        this.records = records;
        this.readThreads = readThreads;
    }

    /** Returns a mutable map with the state of every key in {@code mutations}. */
    Map<Key, KeyState> loadStates(List<Mutation.OfRecords> mutations) throws IOException {
        long[] tokens = collectTokens(mutations);
        records.hot().prefetchEntries(tokens);
        Map<Key, KeyState> states = HashMap.newHashMap(tokens.length);
        List<Key> coldKeys = new ArrayList<>();
        for (Mutation.OfRecords mutation : mutations) {
            int firstIndex = coldKeys.size();
            for (int index = 0; index < mutation.getKeyCount(); index++) {
                Key key = mutation.getKey(index);
                KeyState state = findStateInMemory(mutation, index);
                // A checkpoint can move a key between two lookups, and SUPERSEDED would hold only for the later one.
                states.putIfAbsent(key, Objects.requireNonNullElse(state, KeyState.ABSENT));
                if (state == null) {
                    coldKeys.add(key);
                }
            }
            if (coldKeys.size() - firstIndex >= MIN_RANGE_CHECK_KEY_COUNT) {
                clearIfAllAbsent(coldKeys.subList(firstIndex, coldKeys.size()));
            }
        }
        if (!coldKeys.isEmpty()) {
            states.putAll(readInParallel(coldKeys));
        }
        return states;
    }

    private @Nullable KeyState findStateInMemory(Mutation.OfRecords mutation, int index) {
        KeyState state = records.readStateFromLog(mutation.getKey(index));
        if (state == null) {
            state = records.cold().getReader().getCachedState(mutation.getKey(index));
        }
        if (state == null
                && mutation instanceof Mutation.Merge merge
                && records.cold()
                        .isReplacedBy(merge.records().get(index).value().version())) {
            return KeyState.SUPERSEDED;
        }
        return state;
    }

    private static long[] collectTokens(List<Mutation.OfRecords> mutations) {
        LongStream.Builder tokens = LongStream.builder();
        for (Mutation.OfRecords mutation : mutations) {
            for (int index = 0; index < mutation.getKeyCount(); index++) {
                tokens.add(mutation.getKey(index).getToken());
            }
        }
        return tokens.build().toArray();
    }

    /** A streamed range arrives in key order at a node that has none of it. */
    private void clearIfAllAbsent(List<Key> keys) throws IOException {
        var range = new TokenRange(
                Collections.min(keys).getToken(), Collections.max(keys).getToken());
        if (records.cold().isEmpty(RangeSet.of(range))) {
            keys.clear();
        }
    }

    private Map<Key, KeyState> readInParallel(List<Key> keys) throws IOException {
        Map<Key, KeyState> states = new ConcurrentHashMap<>(keys.size());
        List<CompletableFuture<Optional<IOException>>> tasks = new ArrayList<>();
        for (int start = 0; start < keys.size(); start += KEYS_PER_TASK) {
            int end = Math.min(keys.size(), start + KEYS_PER_TASK);
            List<Key> share = keys.subList(start, end);
            tasks.add(CompletableFuture.supplyAsync(
                    () -> readStates(share, states), end < keys.size() ? readThreads : Runnable::run));
        }
        for (CompletableFuture<Optional<IOException>> task : tasks) {
            Optional<IOException> failure = task.join();
            if (failure.isPresent()) {
                throw failure.get();
            }
        }
        return states;
    }

    private Optional<IOException> readStates(List<Key> keys, Map<Key, KeyState> states) {
        try {
            for (Key key : keys) {
                states.put(key, records.cold().getReader().readState(key));
            }
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(e);
        }
    }
}
