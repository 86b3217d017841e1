package dev.tessaline.core.health;

/** A number in a {@link HealthReport}. Rates and latencies cover the last few seconds. */
public enum Measure {
    /** The number of the highest feature level that the node's release supports. */
    SUPPORTED_FEATURE_LEVEL(1),
    /** The node's wall clock minus cluster time. */
    CLOCK_OFFSET_MILLIS(2),
    /** An estimate of the live keys of which the node is a voting replica. */
    KEY_COUNT(3),
    /** The size of the log and the tables. */
    STORED_BYTES(4),
    DISK_FREE_BYTES(5),
    DISK_SIZE_BYTES(6),
    /** The period that the counts of requests cover. */
    WINDOW_MILLIS(7),
    READ_COUNT(8),
    WRITE_COUNT(9),
    /** The client requests that found no majority. */
    QUORUM_FAILURE_COUNT(10),
    /** The typical duration of a sync of the log. */
    SYNC_MICROS(11),
    /** The share of the time in which the process did not run. */
    PAUSED_PERMILLE(12),
    /** The typical round trip to the node's fastest peer. */
    ROUND_TRIP_MICROS(13),
    OVERLOAD_REFUSAL_COUNT(14),
    /** The proxies that follow the node's view. */
    PROXY_COUNT(30),
    /** The reports that a proxy has refused for their event times. */
    REPORT_REFUSAL_COUNT(31),

    /** The share of the ring that {@link #KEY_COUNT} covers. */
    COUNTED_RING_BILLIONTHS(15),
    /** The completed share of the node's join, leave or catch-up. */
    MOVED_MILLIONTHS(16),
    MOVED_BYTES(17),
    MOVE_SECONDS_LEFT(18),
    /** 1 if the process started on a blank, corrupt or outdated data directory, and otherwise 0. */
    STARTED_STALE(19);

    private final int wireId;

    Measure(int wireId) {
        this.wireId = wireId;
    }

    int getWireId() {
        return wireId;
    }
}
