package dev.tessaline.core.repair.purge;

import dev.tessaline.core.store.RecordHeader;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how long the promises that one sweeper finds have been open. A promise's timestamp cannot tell: the ballot
 * of a report may be far in the past, and that of a coordinator with a wrong clock far in the future.
 */
final class OpenPromiseTracker {
    /** Further promises of a sweep are timed once earlier ones have been closed. */
    private static final int MAX_PROMISE_COUNT = 4096;

    /** For the fingerprint of each open promise of the previous sweep, when a sweep first found it. */
    private Map<Long, Long> previousSweep = Map.of();

    private Map<Long, Long> currentSweep = new HashMap<>();

    /** Records that the current sweep has found {@code header}, and returns the nanoseconds since one first did. */
    long measureOpenNanos(RecordHeader header, long nowNanos) {
        long fingerprint = header.computeFingerprint();
        long firstFoundNanos = previousSweep.getOrDefault(fingerprint, nowNanos);
        if (currentSweep.size() < MAX_PROMISE_COUNT) {
            currentSweep.put(fingerprint, firstFoundNanos);
        }
        return nowNanos - firstFoundNanos;
    }

    /** Forgets the promises that the current sweep has not found. */
    void finishSweep() {
        previousSweep = currentSweep;
        currentSweep = new HashMap<>();
    }
}
