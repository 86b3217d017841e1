package dev.tessaline.core.time;

/**
 * A reading that a node of {@code rack} took between two readings of the local monotonic clock. Its offsets are relative to
 * that clock, and a delay only widens them.
 */
record ClockSample(int rack, long requestMicros, ClockReading reading, long replyMicros) {
    TimeBounds getWallOffset() {
        return getOffset(reading.wallTimeMicros());
    }

    boolean hasClusterTime() {
        return reading.clusterTimeMicros().isPresent();
    }

    TimeBounds getClusterOffset() {
        return getOffset(reading.clusterTimeMicros().orElseThrow());
    }

    /** Returns the distance between the node's wall clock and its cluster time, which must be present. */
    long getWallClockErrorMicros() {
        return Math.abs(reading.wallTimeMicros() - reading.clusterTimeMicros().orElseThrow());
    }

    private TimeBounds getOffset(long timeMicros) {
        return new TimeBounds(timeMicros - replyMicros, timeMicros - requestMicros);
    }
}
