package dev.tessaline.core.health;

/** A number in a {@link HealthReport}. Rates and latencies cover the last few seconds. */
public enum Measure {
    /** The number of the highest feature level that the node's release supports. */
    SUPPORTED_FEATURE_LEVEL(1),
    /** The node's wall clock minus cluster time. */
    CLOCK_OFFSET_MILLIS(2),
    /** An estimate of the keys of which the node stores a value. */
    KEY_COUNT(3),
    /** An estimate of the size of those keys and values. */
    DATA_BYTES(4),
    DISK_FREE_BYTES(5),
    DISK_SIZE_BYTES(6),
    /** The period that {@link #READ_COUNT}, {@link #WRITE_COUNT} and {@link #FAILURE_COUNT} cover. */
    WINDOW_MILLIS(7),
    READ_COUNT(8),
    WRITE_COUNT(9),
    /** The client requests that failed through no fault of the client. */
    FAILURE_COUNT(10),
    /** The typical duration of a sync of the log. */
    SYNC_MICROS(11),
    /** The share of the time in which the process did not run. */
    PAUSED_PERMILLE(12),
    /** The typical round trip to the node's fastest peer. */
    ROUND_TRIP_MICROS(13),
    STREAMED_BYTES_PER_SECOND(14);

    private final int wireId;

    Measure(int wireId) {
        this.wireId = wireId;
    }

    int getWireId() {
        return wireId;
    }
}
