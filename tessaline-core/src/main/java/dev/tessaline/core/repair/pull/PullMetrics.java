package dev.tessaline.core.repair.pull;

import dev.tessaline.core.runtime.Metrics;

/** The counters of this package. */
public record PullMetrics(
        Metrics.Counter checkedChanges,
        Metrics.Counter comparedKeys,
        Metrics.Counter refusedCursors,
        Metrics.Counter receivedFileBytes,
        Metrics.Counter repeatedFiles,
        Metrics.Counter importedExports) {
    static PullMetrics register(Metrics metrics) {
        return new PullMetrics(
                metrics.registerCounter("repair_checked_changes", "Writes of peers checked against the local copy"),
                metrics.registerCounter("repair_compared_keys", "Local keys hashed for full comparisons"),
                metrics.registerCounter("repair_refused_cursors", "Cursors that a peer's change log no longer reached"),
                metrics.registerCounter(
                        "streaming_received_file_bytes", "Bytes of files received for clones and moves"),
                metrics.registerCounter(
                        "streaming_repeated_files", "Files fetched again because they were corrupt or unreadable"),
                metrics.registerCounter("streaming_imports", "Parts of ranges that this node has received as files"));
    }
}
