package dev.tessaline.simulator.check;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@link Check#STALE_QUORUM} and {@link Check#LOST_PROMISE} by evaluating a read at every pair of owners that would
 * now form a quorum.
 */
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
            Version ballot = tracker.getRequiredPromise();
            if (ballot != null && !quorum.knowsBallot(tracker.getKey(), ballot)) {
                throw new CheckFailure(
                        Check.LOST_PROMISE,
                        "key %s has a stored proposal of %s, but an earlier store could get the votes of%s"
                                .formatted(tracker.getKey(), ballot, quorum));
            }
        }
    }

    private static boolean isFresh(KeyTracker tracker, @Nullable VersionedValue latest) {
        if (latest == null || latest.isTombstone()) {
            return tracker.mayBeAbsent();
        }
        return latest.version().withoutFlags().compareTo(tracker.getCompletedVersion()) >= 0;
    }
}
