package dev.tessaline.core.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/**
 * What a tombstone keeps of a hash without fields, so that an HDEL hides only the reports of the names that it was given.
 * Written from feature level 6, in the encoding of {@link HashFields}.
 *
 * @param floorMillis the floor of the names without a marker, or {@link HashFields#NO_TIME}
 * @param markers oldest first
 */
public record FieldFloors(long floorMillis, List<Marker> markers) implements Encodable {
    /** Limits the names and their overhead. They are part of the record's header, which stays in memory. */
    static final int MAX_MARKER_BYTES = 512;

    private static final int MAX_FIXED_BYTES = 16;

    /** An upper bound of the encoded size. */
    static final int MAX_BYTES = MAX_FIXED_BYTES + MAX_MARKER_BYTES;

    /** {@code name} has one character per byte. */
    public record Marker(String name, long floorMillis) implements Encodable {
        private static Marker decode(WireReader reader) {
            return new Marker(new String(reader.readBytes(), ISO_8859_1), HashFields.readTime(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeBytes(name.getBytes(ISO_8859_1));
            HashFields.writeTime(writer, floorMillis);
        }
    }

    static FieldFloors decode(WireReader reader) {
        var floors = new FieldFloors(HashFields.readTime(reader), reader.readList(Marker::decode));
        if (floors.estimateSizeBytes() > MAX_BYTES) {
            throw new WireFormatException("the field floors of a tombstone must have at most %d bytes, got %d"
                    .formatted(MAX_BYTES, floors.estimateSizeBytes()));
        }
        return floors;
    }

    int estimateSizeBytes() {
        return MAX_FIXED_BYTES
                + markers.stream()
                        .mapToInt(marker -> marker.name.length() + HashFields.MARKER_OVERHEAD_BYTES)
                        .sum();
    }

    @Override
    public void encode(WireWriter writer) {
        HashFields.writeTime(writer, floorMillis);
        writer.writeList(markers);
    }
}
