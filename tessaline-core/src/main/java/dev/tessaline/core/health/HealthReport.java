package dev.tessaline.core.health;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about itself.
 *
 * <p>The encoding is {@code release count (measureId zigzagValue)* requestLatencies problems}. A reader skips the measures that it does
 * not know, so a new measure or kind of problem needs no feature level.
 */
public record HealthReport(
        String release, Map<Measure, Long> measures, LatencyHistogram requestLatencies, List<Problem> problems)
        implements Encodable {
    /** Stands for the report of a member that does not answer. */
    public static final HealthReport EMPTY = new HealthReport("", Map.of(), LatencyHistogram.EMPTY, List.of());

    public static HealthReport decode(WireReader reader) {
        return new HealthReport(
                reader.readString(),
                decodeMeasures(reader),
                LatencyHistogram.decode(reader),
                reader.readList(Problem::decode));
    }

    private static Map<Measure, Long> decodeMeasures(WireReader reader) {
        Map<Measure, Long> measures = new EnumMap<>(Measure.class);
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            int wireId = reader.readVarInt();
            long zigzagValue = reader.readVarLong();
            for (Measure measure : Measure.values()) {
                if (measure.getWireId() == wireId) {
                    measures.put(measure, (zigzagValue >>> 1) ^ -(zigzagValue & 1));
                }
            }
        }
        return measures;
    }

    /** Returns the value of {@code measure}, or null if the node has none. */
    public @Nullable Long findMeasure(Measure measure) {
        return measures.get(measure);
    }

    public long getMeasureOrZero(Measure measure) {
        return measures.getOrDefault(measure, 0L);
    }

    /** Returns {@code count} divided by {@link Measure#WINDOW_MILLIS}. */
    public double getRatePerSecond(Measure count) {
        return getMeasureOrZero(count) * 1e3 / Math.max(1, getMeasureOrZero(Measure.WINDOW_MILLIS));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(release);
        writer.writeVarInt(measures.size());
        measures.forEach((measure, value) -> {
            writer.writeVarInt(measure.getWireId());
            writer.writeVarLong((value << 1) ^ (value >> (Long.SIZE - 1)));
        });
        requestLatencies.encode(writer);
        writer.writeList(problems);
    }
}
