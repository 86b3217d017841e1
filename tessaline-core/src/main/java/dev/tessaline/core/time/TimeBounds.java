package dev.tessaline.core.time;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/** A closed interval that contains a time, or the difference between two clocks. */
public record TimeBounds(long earliestMicros, long latestMicros) implements Encodable {
    /** About 36,000 years, so that sums of a few values do not overflow. */
    static final long MAX_MICROS = 1L << 60;

    public static final TimeBounds UNKNOWN = new TimeBounds(-2 * MAX_MICROS, 2 * MAX_MICROS);

    public static TimeBounds ofExact(long micros) {
        return new TimeBounds(micros, micros);
    }

    static TimeBounds decode(WireReader reader) {
        long earliestMicros = Math.clamp(reader.readLong(), UNKNOWN.earliestMicros, UNKNOWN.latestMicros);
        return new TimeBounds(earliestMicros, Math.clamp(reader.readLong(), earliestMicros, UNKNOWN.latestMicros));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(earliestMicros);
        writer.writeLong(latestMicros);
    }

    /**
     * Returns the median of the lower bounds and that of the upper bounds, taking the outer value for an even count. The
     * result contains every value that at least half of {@code intervals} contain.
     */
    static TimeBounds findMedian(List<TimeBounds> intervals) {
        if (intervals.isEmpty()) {
            return UNKNOWN;
        }
        long[] earliest = intervals.stream()
                .mapToLong(TimeBounds::earliestMicros)
                .sorted()
                .toArray();
        long[] latest =
                intervals.stream().mapToLong(TimeBounds::latestMicros).sorted().toArray();
        return new TimeBounds(earliest[(earliest.length - 1) / 2], latest[latest.length / 2]);
    }

    public boolean isKnown() {
        return latestMicros != UNKNOWN.latestMicros;
    }

    public boolean isExact() {
        return earliestMicros == latestMicros;
    }

    public long getEarliestMillis() {
        return earliestMicros / 1000;
    }

    public long getLatestMillis() {
        return latestMicros / 1000;
    }

    long getWidthMicros() {
        return latestMicros - earliestMicros;
    }

    /** Returns the width of the gap between the two intervals, which is 0 if they overlap. */
    long getDistanceMicros(TimeBounds other) {
        return Math.max(0, Math.max(earliestMicros - other.latestMicros, other.earliestMicros - latestMicros));
    }

    long clampValue(long micros) {
        return Math.clamp(micros, earliestMicros, latestMicros);
    }

    TimeBounds clampBounds(TimeBounds other) {
        return new TimeBounds(clampValue(other.earliestMicros), clampValue(other.latestMicros));
    }

    TimeBounds extendTo(TimeBounds other) {
        return new TimeBounds(
                Math.min(earliestMicros, other.earliestMicros), Math.max(latestMicros, other.latestMicros));
    }

    TimeBounds addMicros(long micros) {
        return new TimeBounds(earliestMicros + micros, latestMicros + micros);
    }
}
