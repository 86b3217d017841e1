package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.CommandMix.chooseBelow;

import dev.tessaline.checker.hash.HashHistory;
import dev.tessaline.checker.hash.RandomHashCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The keys that get hash commands, changes of their expiry and MULTI blocks, and their histories. Thread-safe. */
final class HashKeys {
    private static final int ACTIVE_KEY_COUNT = 3;

    record HashKey(String name, HashHistory history, RandomHashCommands commands) {}

    private final LongSupplier clockMillis;
    private final List<HashKey> allKeys = new ArrayList<>();
    private final List<HashKey> activeKeys = new ArrayList<>();
    private final Map<String, Map<String, Long>> resultCounts = new TreeMap<>();

    private boolean upgrade;

    HashKeys(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    /** Returns one of the few keys that clients contend for. */
    synchronized HashKey chooseKey() {
        activeKeys.removeIf(key -> key.history.isFull());
        while (activeKeys.size() < ACTIVE_KEY_COUNT) {
            activeKeys.add(new HashKey(
                    "audit:hash:" + allKeys.size(),
                    new HashHistory(clockMillis),
                    new RandomHashCommands(new SplittableRandom(), clockMillis)));
            allKeys.add(activeKeys.getLast());
        }
        return activeKeys.get(chooseBelow(ACTIVE_KEY_COUNT));
    }

    /** Notes that some calls run on an earlier release. */
    synchronized void recordUpgrade() {
        upgrade = true;
    }

    synchronized boolean includesUpgrade() {
        return upgrade;
    }

    synchronized List<HashKey> getKeys() {
        return List.copyOf(allKeys);
    }

    synchronized void countResult(String command, String result) {
        resultCounts.computeIfAbsent(command, _ -> new TreeMap<>()).merge(result, 1L, Long::sum);
    }

    /** Returns the number of calls by command and result. */
    synchronized Map<String, Map<String, Long>> getResultCounts() {
        Map<String, Map<String, Long>> counts = new TreeMap<>(resultCounts);
        counts.replaceAll((_, results) -> new TreeMap<>(results));
        return counts;
    }
}
