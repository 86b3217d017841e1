package dev.tessaline.server.resp.diagnostics;

import dev.tessaline.core.store.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Counts the operations on the most frequent keys in bounded memory and amortized constant time (Misra and Gries, "Finding
 * repeated elements"). A key's count is never too high, and too low by at most the total divided by {@link #MAX_KEY_COUNT}.
 * Confined to one data loop.
 */
final class HotKeyCounter {
    static final int MAX_KEY_COUNT = 1024;
    private static final double NANOS_PER_SECOND = 1e9;

    private final Map<Key, Counts> countsByKey = new HashMap<>();
    private final Counts total = new Counts();

    private static final class Counts {
        long readCount;
        long writeCount;
        /** The operations minus the eviction rounds since the key was inserted. */
        long weight;

        void countOperation(boolean isWrite) {
            weight++;
            if (isWrite) {
                writeCount++;
            } else {
                readCount++;
            }
        }

        KeyRates.Rate computeRate(double seconds) {
            return new KeyRates.Rate(readCount / seconds, writeCount / seconds);
        }
    }

    void countOperation(Key key, boolean isWrite) {
        total.countOperation(isWrite);
        countsByKey
                .computeIfAbsent(new Key(key.getToken(), KeyText.truncateKey(key.getBytes())), _ -> new Counts())
                .countOperation(isWrite);
        if (countsByKey.size() > MAX_KEY_COUNT) {
            countsByKey.values().removeIf(counts -> --counts.weight == 0);
        }
    }

    KeyRates computeRates(long elapsedNanos) {
        double seconds = elapsedNanos / NANOS_PER_SECOND;
        return new KeyRates(
                total.computeRate(seconds),
                countsByKey.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().computeRate(seconds))));
    }
}
