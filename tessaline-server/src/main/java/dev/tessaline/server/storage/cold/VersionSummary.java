package dev.tessaline.server.storage.cold;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;

/** What is known about all versions that were ever written to some tables. One thread at a time adds to it; any may read it. */
final class VersionSummary {
    private volatile long maxTimestampMicros = Long.MIN_VALUE;
    private volatile boolean reportHistory;
    private volatile boolean promise;

    void addRecord(VersionedValue record) {
        Version version = record.version();
        addVersions(
                version.withoutPendingErasure().timestampMicros(),
                version.hasReportHistory(),
                !record.extension().promise().isNone());
    }

    void addVersions(VersionSummary other) {
        addVersions(other.maxTimestampMicros, other.reportHistory, other.promise);
    }

    void addVersions(long timestampMicros, boolean withReportHistory, boolean withPromise) {
        if (withPromise && !promise) {
            promise = true;
        }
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

    boolean hasPromise() {
        return promise;
    }

    boolean isEmpty() {
        return maxTimestampMicros == Long.MIN_VALUE;
    }

    /** Returns whether {@code version} supersedes every summarized version, and inherits no report history. */
    boolean isReplacedBy(Version version) {
        return version.timestampMicros() > maxTimestampMicros && !(reportHistory && version.canInheritReportHistory());
    }
}
