package dev.tessaline.core.time;

import dev.tessaline.core.ring.NodeId;
import java.util.ArrayList;
import java.util.List;

/**
 * A reading that {@code node} of {@code rack} took between two readings of the local monotonic clock. Its offsets are relative to
 * that clock, and a delay only widens them.
 */
record ClockSample(NodeId node, int rack, long requestMicros, ClockReading reading, long replyMicros) {
    TimeBounds getWallOffset() {
        return getOffset(reading.wallTimeMicros());
    }

    boolean hasClusterTime() {
        return reading.clusterTimeMicros().isPresent();
    }

    TimeBounds getClusterOffset() {
        return getOffset(reading.clusterTimeMicros().orElseThrow());
    }

    /** Returns the offsets of the node's {@linkplain RememberedTime#getTimesMicros remembered times}. */
    List<TimeBounds> getRememberedOffsets() {
        return reading.rememberedTimesMicros().stream().map(this::getOffset).toList();
    }

    /** Returns whether the wall clock has gone back to before the machine's start, as the node last dated that by an exact time. */
    boolean hasResetWallClock() {
        List<Long> timesMicros = reading.rememberedTimesMicros();
        if (timesMicros.isEmpty()) {
            return false;
        }
        long bootMicros = timesMicros.getFirst() - reading.bootTimeMicros();
        return Math.max(reading.wallTimeMicros(), timesMicros.getLast())
                < bootMicros - ClusterClock.MAX_WRITER_SKEW_MICROS;
    }

    /** Returns the offset of the node's cluster time, or else of the time that it remembers by its wall clock. */
    TimeBounds getKeptOffset() {
        if (hasClusterTime()) {
            return getClusterOffset();
        }
        return reading.rememberedTimesMicros().isEmpty()
                ? TimeBounds.UNKNOWN
                : getRememberedOffsets().getLast();
    }

    /** Returns the distance between the node's wall clock and its cluster time, which must be present. */
    long getWallClockErrorMicros() {
        return Math.abs(reading.wallTimeMicros() - reading.clusterTimeMicros().orElseThrow());
    }

    /** Returns the distance from {@code offsets} to the nearest of the node's wall clock, cluster time and remembered times. */
    long getDistanceMicros(TimeBounds offsets) {
        List<Long> timesMicros = new ArrayList<>(reading.rememberedTimesMicros());
        timesMicros.add(reading.wallTimeMicros());
        reading.clusterTimeMicros().ifPresent(timesMicros::add);
        return timesMicros.stream()
                .mapToLong(timeMicros -> getOffset(timeMicros).getDistanceMicros(offsets))
                .min()
                .orElseThrow();
    }

    private TimeBounds getOffset(long timeMicros) {
        return new TimeBounds(timeMicros - replyMicros, timeMicros - requestMicros);
    }
}
