package dev.tessaline.simulator.check;

import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that no proposal brings an earlier revision of one key back. A client would notice that only if it held exactly
 * that revision, and used it before the next change.
 */
final class RevisionChecker {
    private final Map<Version, Version> revisionsByBallot = new HashMap<>();
    private Version acknowledgedBallot = Version.NONE;
    private Version acknowledgedRevision = Version.NONE;

    /** A key without a record of a change has no revision, and the purged round protects its watchers. */
    void checkStore(KeyedValue record) {
        ChangeHistory history = record.value().extension().history();
        if (history == null || record.value().version().isPendingErasure()) {
            return;
        }
        Version ballot = record.value().version().withoutFlags();
        Version revision = history.getRevision();
        revisionsByBallot.put(ballot, revision);
        if (ballot.compareTo(acknowledgedBallot) > 0
                && !revision.isNone()
                && revision.compareTo(acknowledgedRevision) < 0) {
            throw new CheckFailure(
                    Check.RESTORED_REVISION,
                    "proposal %s of key %s has revision %s, after a write with revision %s was acknowledged"
                            .formatted(ballot, record.key(), revision, acknowledgedRevision));
        }
    }

    void recordAcknowledgedWrite(Version version) {
        Version revision = revisionsByBallot.get(version);
        if (revision != null && version.compareTo(acknowledgedBallot) > 0) {
            acknowledgedBallot = version;
            acknowledgedRevision = revision;
        }
    }
}
