package dev.tessaline.simulator.check;

import dev.tessaline.core.store.VersionedValue;
import org.jspecify.annotations.Nullable;

/** Checks {@link Check#STALE_QUORUM} by evaluating a read at every pair of owners that would now form a quorum. */
final class StaleQuorumChecker {
    private StaleQuorumChecker() {}

    static void checkKey(KeyLedger ledger) {
        for (Quorum quorum : ledger.getQuorums()) {
            VersionedValue latest = quorum.readLatest(ledger.getKey());
            if (!isFresh(ledger, latest)) {
                throw new CheckFailure(
                        ledger.isDeleted() ? Check.REVIVED_KEY : Check.STALE_QUORUM,
                        "key %s completed %s, but a read could return %s from%s"
                                .formatted(ledger.getKey(), ledger.getCompletedVersion(), latest, quorum));
            }
        }
    }

    private static boolean isFresh(KeyLedger ledger, @Nullable VersionedValue latest) {
        if (latest == null || latest.isTombstone()) {
            return ledger.mayBeAbsent();
        }
        return latest.version().compareTo(ledger.getCompletedVersion()) >= 0;
    }
}
