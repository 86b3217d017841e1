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
        return (minVersion == null ? reports : reports.tailMap(minVersion, true))
                .values().stream().anyMatch(report -> computeEarliestExpiry(report) <= clocks.getLatestMillis());
    }

    /** {@code version} is that of the SETNEWER which wrote {@code value}, or null if a RESTOREREPORT did. */
    void checkExpiry(Key key, @Nullable Version version, VersionedValue value) {
        ExpiringReport report = version == null ? null : reports.get(version);
        long earliestMillis = report == null ? VersionedValue.NO_EXPIRY : computeEarliestExpiry(report);
        long latestMillis = computeLatestExpiry(report == null ? 0 : report.timeToLiveMillis());
        if (value.expiresAtMillis() < earliestMillis || value.expiresAtMillis() > latestMillis) {
            throw new CheckFailure(
                    Check.EXPIRY_TIME,
                    "the expiry of report %s of key %s must be in [%d, %d], got %d"
                            .formatted(value, key, earliestMillis, latestMillis, value.expiresAtMillis()));
        }
    }

    private long computeEarliestExpiry(ExpiringReport report) {
        return report.trueExpiryMillis() + clocks.getMinSkewMillis() - MAX_TIME_LAG_MILLIS;
    }
}
