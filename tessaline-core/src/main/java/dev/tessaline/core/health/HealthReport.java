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
 * <p>The encoding is {@code release count (measureId zigzagValue)* problems}. A reader skips the measures that it does
 * not know, so a new measure or kind of problem needs no feature level.
 */
public record HealthReport(String release, Map<Measure, Long> measures, List<Problem> problems) implements Encodable {
    /** Stands for the report of a member that answers only the status poll of release 0.3.0. */
    public static final HealthReport RELEASE_0_3 =
            new HealthReport("0.3.0", Map.of(Measure.SUPPORTED_FEATURE_LEVEL, 1L), List.of());

    public static HealthReport decode(WireReader reader) {
        return new HealthReport(reader.readString(), decodeMeasures(reader), reader.readList(Problem::decode));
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

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(release);
        writer.writeVarInt(measures.size());
        measures.forEach((measure, value) -> {
            writer.writeVarInt(measure.getWireId());
            writer.writeVarLong((value << 1) ^ (value >> (Long.SIZE - 1)));
        });
        writer.writeList(problems);
    }
}
