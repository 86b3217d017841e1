package dev.tessaline.simulator.client;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.environment.WallClockRange;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The expiries that the reports of one key may have. They follow from the client's arguments and the simulated wall clocks
 * alone: cluster time is never ahead of every wall clock, and at most {@link #MAX_TIME_LAG_MILLIS} behind every one.
 */
final class ReportExpiries {
    /** A clock reading may be this old when it is used, and a shorter suspend may go unnoticed. */
    private static final long MAX_TIME_LAG_MILLIS = 1000;

    private static final int HASH_BITS = 20;

    /** {@code trueExpiryMillis} counts from the true time of the first call. */
    private record ExpiringReport(long timeToLiveMillis, long trueExpiryMillis) {}

    private final WallClockRange clocks;
    private final NavigableMap<Version, ExpiringReport> reports = new TreeMap<>();

    ReportExpiries(WallClockRange clocks) {
        this.clocks = clocks;
    }

    /** Records that a report is being sent. A {@code timeToLiveMillis} of 0 means no expiry, here and below. */
    void recordCall(Version version, long timeToLiveMillis) {
        if (timeToLiveMillis != 0) {
            reports.putIfAbsent(
                    version, new ExpiringReport(timeToLiveMillis, clocks.getTrueMillis() + timeToLiveMillis));
        }
    }

    /** Returns the latest expiry of a report that has reached a coordinator by now. */
    long computeLatestExpiry(long timeToLiveMillis) {
        return timeToLiveMillis == 0 ? VersionedValue.NO_EXPIRY : clocks.getLatestMillis() + timeToLiveMillis;
    }

    /** Returns whether a report of at least {@code minVersion}, or any if that is null, may have expired by now. */
    boolean mayHaveExpired(@Nullable Version minVersion) {
        return (minVersion == null ? reports : reports.tailMap(findOrdinaryVersion(minVersion), true))
                .values().stream().anyMatch(report -> computeEarliestExpiry(report) <= clocks.getLatestMillis());
    }

    void checkExpiry(Key key, VersionedValue value) {
        ExpiringReport report = reports.get(findOrdinaryVersion(value.version()));
        long earliestMillis = report == null ? VersionedValue.NO_EXPIRY : computeEarliestExpiry(report);
        long latestMillis = computeLatestExpiry(report == null ? 0 : report.timeToLiveMillis());
        if (value.expiresAtMillis() < earliestMillis || value.expiresAtMillis() > latestMillis) {
            throw new CheckFailure(
                    Check.EXPIRY_TIME,
                    "the expiry of report %s of key %s must be in [%d, %d], got %d"
                            .formatted(value, key, earliestMillis, latestMillis, value.expiresAtMillis()));
        }
    }

    /**
     * On a key whose timestamp is far in the future, a write id holds the event time and the low bits of the hash. Returns the version that
     * such a report has on other keys, or else the lowest one at its time.
     */
    private Version findOrdinaryVersion(Version version) {
        if (!clocks.hasFutureTimestamps() || !version.isRestoredReport()) {
            return version;
        }
        long timestampMicros = ((version.writeId() & Long.MAX_VALUE) >> HASH_BITS) * 1000;
        return reports.keySet().stream()
                .filter(report -> report.timestampMicros() == timestampMicros
                        && ((report.writeId() ^ version.writeId()) & ((1 << HASH_BITS) - 1)) == 0)
                .findFirst()
                .orElse(new Version(timestampMicros, Long.MIN_VALUE));
    }

    private long computeEarliestExpiry(ExpiringReport report) {
        return report.trueExpiryMillis() + clocks.getMinSkewMillis() - MAX_TIME_LAG_MILLIS;
    }
}
