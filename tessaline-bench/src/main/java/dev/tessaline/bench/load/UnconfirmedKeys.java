package dev.tessaline.bench.load;

import dev.tessaline.checker.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The keys whose write is pending or was recently uncertain. Replicas may disagree about them, so that is where a
 * missing write-back or a premature reply shows. Confined to one generator thread.
 */
final class UnconfirmedKeys {
    private static final int MAX_PENDING_COUNT = 64;
    private static final int MAX_UNCERTAIN_COUNT = 16;

    private final List<Integer> pendingKeys = new ArrayList<>();
    private final List<Integer> uncertainKeys = new ArrayList<>();

    void recordWrite(int key) {
        appendBounded(pendingKeys, key, MAX_PENDING_COUNT);
    }

    void recordOutcome(int key, Outcome outcome) {
        pendingKeys.remove(Integer.valueOf(key));
        if (outcome == Outcome.UNCERTAIN) {
            appendBounded(uncertainKeys, key, MAX_UNCERTAIN_COUNT);
        }
    }

    int chooseKey(RandomGenerator random, int defaultKey) {
        List<Integer> keys = random.nextBoolean() ? pendingKeys : uncertainKeys;
        return keys.isEmpty() ? defaultKey : keys.get(random.nextInt(keys.size()));
    }

    private static void appendBounded(List<Integer> keys, int key, int maxCount) {
        keys.add(key);
        if (keys.size() > maxCount) {
            keys.removeFirst();
        }
    }
}
