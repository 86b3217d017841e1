package dev.tessaline.simulator.check;

import dev.tessaline.core.store.VersionedValue;

/** Checks {@link Check#STALE_QUORUM} by evaluating a read at every pair of owners that would now form a quorum. */
final class StaleQuorumChecker {
    private StaleQuorumChecker() {}

    static void checkKey(KeyLedger ledger) {
        Vote.forEachQuorum(ledger.getVotes(), (first, second) -> checkQuorum(ledger, first, second));
    }

    private static void checkQuorum(KeyLedger ledger, Vote first, Vote second) {
        VersionedValue firstValue = first.node().getStoredValue(ledger.getKey());
        VersionedValue secondValue = second.node().getStoredValue(ledger.getKey());
        VersionedValue latest = firstValue != null && firstValue.supersedes(secondValue) ? firstValue : secondValue;
        boolean fresh = (latest == null || latest.isTombstone())
                ? ledger.mayBeAbsent()
                : latest.version().compareTo(ledger.getCompletedVersion()) >= 0;
        if (!fresh) {
            throw new CheckFailure(
                    ledger.mayBeAbsent() ? Check.REVIVED_KEY : Check.STALE_QUORUM,
                    "key %s completed %s, but a read could return %s from%n  %s%n  %s"
                            .formatted(ledger.getKey(), ledger.getCompletedVersion(), latest, first, second));
        }
    }
}
