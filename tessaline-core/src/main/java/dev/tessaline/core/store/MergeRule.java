package dev.tessaline.core.store;

/**
 * Decides which of two records of one key a replica keeps.
 *
 * <ol>
 *   <li>A tombstone pending erasure replaces only the ordinary form of its own write, and loses to every other ordinary record. The
 *       records that it deleted are gone, and replicas do not erase it at the same instant. So an older record is a first report or
 *       was restored from a backup, and neither a remaining copy nor a delayed message may remove it.
 *   <li>Otherwise the higher version wins.
 *   <li>Within one version the order is: tombstone pending erasure, tombstone, earlier expiry, later expiry. So repeating a report
 *       neither extends its expiry nor undoes it. Between {@linkplain Version#isRestoredReport restored reports} with equal
 *       headers, the higher value wins, which {@link RecordBuffer#supersedes} decides.
 *   <li>The winner inherits the loser's report history, which its query misses if the two writes are concurrent. Inheriting it
 *       does not count in rules 2 and 3.
 *   <li>The winner keeps its {@link RecordExtension}, with the higher of the two promises. A {@linkplain
 *       VersionedValue#isPlaceholder placeholder} loses to every record, so it contributes only its promise.
 * </ol>
 *
 * <p>Rule 1 makes the relation cyclic: a record can lose to a tombstone and beat it once that is pending erasure. Purge rounds keep the three
 * from coexisting: they prepare an erasure after all older records are gone, and erase once every copy is pending erasure.
 */
final class MergeRule {
    private MergeRule() {}

    static boolean supersedes(Version version, long endMillis, Version otherVersion, long otherEndMillis) {
        if (version.isNone() || otherVersion.isNone()) {
            return !version.isNone();
        }
        if (version.isPendingErasure() != otherVersion.isPendingErasure()) {
            return version.isPendingErasure()
                    ? !replacesPendingErasure(otherVersion, version)
                    : replacesPendingErasure(version, otherVersion);
        }
        int order = version.withoutInheritedHistory().compareTo(otherVersion.withoutInheritedHistory());
        return order > 0 || (order == 0 && endMillis < otherEndMillis);
    }

    /** Returns the Unix time from which a record has no value. */
    static long getEndMillis(boolean tombstone, long expiresAtMillis) {
        if (tombstone) {
            return Long.MIN_VALUE;
        }
        return expiresAtMillis == VersionedValue.NO_EXPIRY ? Long.MAX_VALUE : expiresAtMillis;
    }

    private static boolean replacesPendingErasure(Version version, Version pendingErasure) {
        return version.hasReportHistory()
                || !version.equals(pendingErasure.withoutPendingErasure().withoutInheritedHistory());
    }
}
