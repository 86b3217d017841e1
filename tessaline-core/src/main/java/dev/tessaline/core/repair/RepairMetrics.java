package dev.tessaline.core.repair;

import dev.tessaline.core.runtime.Metrics;

/** The counters of this package. */
record RepairMetrics(
        Metrics.Counter sentBytes,
        Metrics.Counter receivedBytes,
        Metrics.Counter receivedRecords,
        Metrics.Counter transferRetries,
        Metrics.Counter checkedChanges,
        Metrics.Counter comparedKeys,
        Metrics.Counter refusedCursors,
        Metrics.Counter purgedTombstones,
        Metrics.Counter abortedPurgeRounds) {
    static RepairMetrics register(Metrics metrics) {
        return new RepairMetrics(
                metrics.registerCounter("streaming_sent_bytes", "Record bytes sent for transfers and repair"),
                metrics.registerCounter("streaming_received_bytes", "Record bytes received by transfers and repair"),
                metrics.registerCounter("streaming_received_records", "Records received by transfers and repair"),
                metrics.registerCounter("streaming_retries", "Times that a transfer resumed after a failure"),
                metrics.registerCounter("repair_checked_changes", "Writes of peers checked against the local copy"),
                metrics.registerCounter("repair_compared_keys", "Local keys hashed for full comparisons"),
                metrics.registerCounter("repair_refused_cursors", "Cursors that a peer's change log no longer reached"),
                metrics.registerCounter("purged_tombstones", "Tombstones erased from the local copy"),
                metrics.registerCounter("purge_aborted_rounds", "Purge rounds that a replica refused or missed"));
    }
}
