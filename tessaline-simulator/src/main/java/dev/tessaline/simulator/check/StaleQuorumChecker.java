package dev.tessaline.simulator.check;

import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/** Checks {@link Check#STALE_QUORUM} by evaluating a read at every pair of owners that would now form a quorum. */
final class StaleQuorumChecker {
    private StaleQuorumChecker() {}

    static void checkKey(KeyTracker tracker) {
        for (Quorum quorum : tracker.getQuorums()) {
            VersionedValue latest = quorum.readLatest(tracker.getKey());
            if (!isFresh(tracker, latest)) {
                throw new CheckFailure(
                        tracker.isDeleted() ? Check.REVIVED_KEY : Check.STALE_QUORUM,
                        "key %s completed %s, but a read could return %s from%s"
                                .formatted(tracker.getKey(), tracker.getCompletedVersion(), latest, quorum));
            }
        }
    }

    private static boolean isFresh(KeyTracker tracker, @Nullable VersionedValue latest) {
        if (latest == null || latest.isTombstone()) {
            return tracker.mayBeAbsent();
        }
        return latest.version().compareTo(tracker.getCompletedVersion()) >= 0;
    }
}
