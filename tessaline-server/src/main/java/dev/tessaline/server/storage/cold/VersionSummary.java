package dev.tessaline.server.storage.cold;

import dev.tessaline.core.store.Version;

/** What is known about all versions that were ever written to some tables. One thread at a time adds to it; any may read it. */
final class VersionSummary {
    private volatile long maxTimestampMicros = Long.MIN_VALUE;
    private volatile boolean reportHistory;

    void addVersion(Version version) {
        addVersions(version.withoutPendingErasure().timestampMicros(), version.hasReportHistory());
    }

    void addVersions(long timestampMicros, boolean withReportHistory) {
        if (timestampMicros > maxTimestampMicros) {
            maxTimestampMicros = timestampMicros;
        }
        if (withReportHistory && !reportHistory) {
            reportHistory = true;
        }
    }

    long getMaxTimestampMicros() {
        return maxTimestampMicros;
    }

    boolean hasReportHistory() {
        return reportHistory;
    }

    boolean isEmpty() {
        return maxTimestampMicros == Long.MIN_VALUE;
    }

    /** Returns whether {@code version} supersedes every summarized version, and inherits nothing from any. */
    boolean isReplacedBy(Version version) {
        return version.timestampMicros() > maxTimestampMicros && !(reportHistory && version.canInheritReportHistory());
    }
}
