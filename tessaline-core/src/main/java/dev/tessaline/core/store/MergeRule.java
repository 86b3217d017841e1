package dev.tessaline.core.store;

/**
 * Decides which of two records of one key a replica keeps.
 *
 * <ol>
 *   <li>A sealed tombstone loses to every record with a report history. Replicas do not erase it at the same instant, so a
 *       remaining copy must not remove a report that was stored on those that have.
 *   <li>Otherwise the higher version wins, whether sealed or not.
 *   <li>Within one version the order is: sealed tombstone, tombstone, earlier expiry, later expiry. So repeating a report
 *       neither extends its expiry nor undoes it.
 *   <li>The winner inherits the loser's report history, which its query misses if the two writes are concurrent. That mark
 *       does not count in rules 2 and 3.
 * </ol>
 *
 * <p>Rule 1 makes the relation cyclic: a report can lose to a tombstone and beat its sealed form. Purge rounds keep the three
 * from coexisting: they seal a tombstone after all older records are gone, and erase it after all unsealed copies are gone.
 */
final class MergeRule {
    private MergeRule() {}

    static boolean supersedes(Version version, long endMillis, Version otherVersion, long otherEndMillis) {
        if (version.isSealed() != otherVersion.isSealed()) {
            return version.isSealed() ? !replacesSealed(otherVersion, version) : replacesSealed(version, otherVersion);
        }
        int order = version.toUnmarked().compareTo(otherVersion.toUnmarked());
        return order > 0 || (order == 0 && endMillis < otherEndMillis);
    }

    /** Returns the Unix time from which a record has no value. */
    static long getEndMillis(boolean tombstone, long expiresAtMillis) {
        if (tombstone) {
            return Long.MIN_VALUE;
        }
        return expiresAtMillis == VersionedValue.NO_EXPIRY ? Long.MAX_VALUE : expiresAtMillis;
    }

    private static boolean replacesSealed(Version version, Version sealed) {
        return version.hasReportHistory() || version.compareTo(sealed.toUnsealed()) > 0;
    }
}
