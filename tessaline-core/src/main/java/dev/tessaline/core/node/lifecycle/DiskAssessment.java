package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.node.identity.IdentityRecord;
import dev.tessaline.core.node.identity.Progress;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.DiskFreshness;
import dev.tessaline.core.store.DiskInspection;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far a starting process trusts its data directory, from the evidence of storage and of peers.
 *
 * @param identity null if the directory is blank
 * @param durablePosition the position of storage before this process wrote anything
 */
record DiskAssessment(@Nullable IdentityRecord identity, long durablePosition, DiskInspection disk, EventLog log) {
    Progress getProgress() {
        return identity == null ? Progress.NONE : new Progress(identity.member().generation(), durablePosition);
    }

    /** Returns whether the directory has everything that its last process made durable. */
    boolean isProved() {
        return identity != null
                && identity.startMode() != StartMode.STALE
                && disk.condition() != DiskCondition.CORRUPT
                && disk.freshness() == DiskFreshness.PROVED;
    }

    /** Returns the start mode, given the highest progress that reachable peers have {@code seen} from this node. */
    StartMode chooseStartMode(Progress seen) {
        if (identity == null || identity.startMode() == StartMode.STALE || disk.condition() == DiskCondition.CORRUPT) {
            return StartMode.STALE;
        }
        if (disk.freshness() == DiskFreshness.OUTDATED) {
            log.warn("data directory is stale: it lacks writes that its last process on this machine made");
            return StartMode.STALE;
        }
        Progress local = getProgress();
        boolean proved = disk.freshness() == DiskFreshness.PROVED;
        // A later generation than that of a proved directory belongs to a clone. If the clone has voted on a
        // range, both witnesses hold its entry, and either deposes this process there.
        boolean seenFromClone = proved && seen.generation() > local.generation();
        if (seen.isAheadOf(local) && !seenFromClone) {
            log.warn(
                    "data directory is stale: it is at generation %d position %d, and peers saw generation %d position %d"
                            .formatted(
                                    local.generation(),
                                    local.durablePosition(),
                                    seen.generation(),
                                    seen.durablePosition()));
            return StartMode.STALE;
        }
        if (disk.freshness() == DiskFreshness.DISPUTED) {
            return StartMode.DISPUTED;
        }
        return proved ? StartMode.INTACT : StartMode.UNPROVED;
    }
}
