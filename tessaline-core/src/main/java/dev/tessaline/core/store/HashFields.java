package dev.tessaline.core.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The decoded value of a hash, in the order in which its fields were added. Mutable, and not thread-safe.
 *
 * <p>Each field has a floor of its own, up to which it ignores reports. A deleted field keeps it in a marker. The floor
 * of the hash applies to all other names: it starts as that of the key, and rises when old markers are evicted.
 *
 * <pre>
 * hash    floor count:varint field* count:varint marker*
 * field   name value floor eventTime
 * marker  name floor
 * </pre>
 *
 * Times are varints of Unix milliseconds plus one. An event time is 0 for none, or else its distance below the floor plus one.
 */
public final class HashFields implements Encodable {
    public static final int MAX_FIELD_COUNT = 4096;

    /** The limit of the names and values together. Every change rewrites all of them on each replica. */
    public static final int MAX_BYTES = 1 << 20;

    /** Stands for no floor, and for no event time. */
    public static final long NO_TIME = -1;

    private static final int MAX_MARKER_BYTES = 8192;
    static final int MARKER_OVERHEAD_BYTES = 16;

    /** The keys have one character per byte. Strings are comparable, so colliding names cannot make a lookup linear. */
    private final Map<String, Field> fields = new LinkedHashMap<>();

    private final Map<String, Long> floorsByDeletedName = new LinkedHashMap<>();
    private long floorMillis;

    /** {@code eventTimeMillis} is at most {@code floorMillis}, and {@link #NO_TIME} unless a report has set the value. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
    public record Field(byte[] name, byte[] value, long floorMillis, long eventTimeMillis) {}

    /** Creates a hash without fields that ignores reports up to {@code floorMillis}. */
    public HashFields(long floorMillis) {
        this.floorMillis = floorMillis;
    }

    /** Decodes the first {@code length} bytes of {@code source}, or raises {@link WireFormatException}. */
    public static HashFields fromBytes(byte[] source, int length) {
        var reader = new WireReader(source, 0, length);
        var hash = new HashFields(readTime(reader));
        for (int count = reader.readVarInt(MAX_FIELD_COUNT); count > 0; count--) {
            byte[] name = reader.readBytes();
            byte[] value = reader.readBytes();
            long fieldFloorMillis = readTime(reader);
            long distanceMillis = readTime(reader);
            if (distanceMillis > fieldFloorMillis) {
                throw new WireFormatException("the event time of a field must not be negative");
            }
            hash.putField(new Field(
                    name,
                    value,
                    fieldFloorMillis,
                    distanceMillis == NO_TIME ? NO_TIME : fieldFloorMillis - distanceMillis));
        }
        for (int count = reader.readVarInt(MAX_MARKER_BYTES / MARKER_OVERHEAD_BYTES); count > 0; count--) {
            hash.floorsByDeletedName.put(toText(reader.readBytes()), readTime(reader));
        }
        if (hash.isEmpty() || reader.getRemainingBytes() > 0) {
            throw new WireFormatException("a hash must have at least one field, and end after its markers");
        }
        return hash;
    }

    public static HashFields fromBytes(byte[] source) {
        return fromBytes(source, source.length);
    }

    /** Returns a hash without fields that has {@code floors}. */
    public static HashFields fromFloors(FieldFloors floors) {
        var hash = new HashFields(floors.floorMillis());
        floors.markers().forEach(marker -> hash.floorsByDeletedName.put(marker.name(), marker.floorMillis()));
        return hash;
    }

    /** Evicts the markers for which a tombstone has no room, and returns the floors of this hash, which has no fields. */
    public FieldFloors reduceToFloors() {
        evictMarkers(FieldFloors.MAX_MARKER_BYTES);
        return new FieldFloors(
                floorMillis,
                floorsByDeletedName.entrySet().stream()
                        .map(marker -> new FieldFloors.Marker(marker.getKey(), marker.getValue()))
                        .toList());
    }

    public boolean isEmpty() {
        return fields.isEmpty();
    }

    public int getFieldCount() {
        return fields.size();
    }

    public List<Field> getFields() {
        return List.copyOf(fields.values());
    }

    public byte @Nullable [] findValue(byte[] name) {
        Field field = fields.get(toText(name));
        return field == null ? null : field.value;
    }

    /** Returns the highest floor of any name. */
    public long getMaxFloorMillis() {
        long maxMillis = floorMillis;
        for (Field field : fields.values()) {
            maxMillis = Math.max(maxMillis, field.floorMillis);
        }
        for (long markerMillis : floorsByDeletedName.values()) {
            maxMillis = Math.max(maxMillis, markerMillis);
        }
        return maxMillis;
    }

    /** Returns the highest floor that is not the event time of its field. */
    public long getMaxWriteFloorMillis() {
        long maxMillis = floorsByDeletedName.values().stream().reduce(floorMillis, Math::max);
        for (Field field : fields.values()) {
            maxMillis = field.floorMillis == field.eventTimeMillis ? maxMillis : Math.max(maxMillis, field.floorMillis);
        }
        return maxMillis;
    }

    /** Returns {@link #NO_TIME} if no field holds a report. */
    public long getMaxEventTimeMillis() {
        return fields.values().stream().mapToLong(Field::eventTimeMillis).max().orElse(NO_TIME);
    }

    /** Returns the message of an error if the hash is too large to be stored. */
    public @Nullable String findLimitViolation() {
        if (fields.size() > MAX_FIELD_COUNT) {
            return "a hash must have at most %d fields, got %d".formatted(MAX_FIELD_COUNT, fields.size());
        }
        long sizeBytes = fields.values().stream()
                .mapToLong(field -> (long) field.name.length + field.value.length)
                .sum();
        return sizeBytes > MAX_BYTES
                ? "the names and values of a hash must have at most %d bytes, got %d".formatted(MAX_BYTES, sizeBytes)
                : null;
    }

    /** Returns whether both hashes have the same names, values and event times. */
    public boolean hasSameFields(HashFields other) {
        return fields.size() == other.fields.size() && fields.values().stream().allMatch(other::hasField);
    }

    /** Returns whether this hash has the name, value and event time of {@code field}. */
    public boolean hasField(Field field) {
        Field present = fields.get(toText(field.name));
        return present != null
                && present.eventTimeMillis == field.eventTimeMillis
                && Arrays.equals(present.value, field.value);
    }

    /** Sets a field, which then ignores reports up to {@code nowMillis}. Returns whether it is new. */
    public boolean setField(byte[] name, byte[] value, long nowMillis) {
        return putField(new Field(name, value, Math.max(getFloorMillis(name), nowMillis), NO_TIME));
    }

    /** Deletes a field, which then ignores reports up to {@code nowMillis}, and returns whether it existed. */
    public boolean deleteField(byte[] name, long nowMillis) {
        long markerMillis = Math.max(getFloorMillis(name), nowMillis);
        String text = toText(name);
        floorsByDeletedName.remove(text);
        floorsByDeletedName.put(text, markerMillis);
        evictMarkers(MAX_MARKER_BYTES);
        return fields.remove(text) != null;
    }

    /** Stores a report that is above the floor of its field, and returns whether it did. The higher value wins a tie. */
    public boolean reportField(byte[] name, byte[] value, long eventTimeMillis) {
        Field present = fields.get(toText(name));
        boolean later = eventTimeMillis > getFloorMillis(name)
                || (present != null
                        && present.floorMillis == eventTimeMillis
                        && present.eventTimeMillis == eventTimeMillis
                        && Arrays.compareUnsigned(value, present.value) > 0);
        if (later) {
            putField(new Field(name, value, eventTimeMillis, eventTimeMillis));
        }
        return later;
    }

    /** Stores a report unless the field has a later value, and returns whether it did. The floor does not fall. */
    public boolean restoreField(byte[] name, byte[] value, long eventTimeMillis) {
        Field present = fields.get(toText(name));
        boolean later = present == null
                || (present.eventTimeMillis == NO_TIME
                        ? eventTimeMillis > present.floorMillis
                        : eventTimeMillis >= present.eventTimeMillis);
        if (later) {
            putField(new Field(name, value, Math.max(getFloorMillis(name), eventTimeMillis), eventTimeMillis));
        }
        return later;
    }

    /** Lowers every floor and event time that is above {@code maxMillis} to it. */
    public void lowerTimes(long maxMillis) {
        floorMillis = Math.min(floorMillis, maxMillis);
        floorsByDeletedName.replaceAll((_, markerMillis) -> Math.min(markerMillis, maxMillis));
        fields.replaceAll((_, field) -> new Field(
                field.name,
                field.value,
                Math.min(field.floorMillis, maxMillis),
                Math.min(field.eventTimeMillis, maxMillis)));
    }

    /** Gives every name the floor {@code newFloorMillis}. */
    public void replaceFloors(long newFloorMillis) {
        floorMillis = newFloorMillis;
        floorsByDeletedName.clear();
        fields.replaceAll((_, field) ->
                new Field(field.name, field.value, newFloorMillis, Math.min(field.eventTimeMillis, newFloorMillis)));
    }

    @Override
    public void encode(WireWriter writer) {
        writeTime(writer, floorMillis);
        writer.writeVarInt(fields.size());
        for (Field field : fields.values()) {
            writer.writeBytes(field.name);
            writer.writeBytes(field.value);
            writeTime(writer, field.floorMillis);
            writeTime(writer, field.eventTimeMillis == NO_TIME ? NO_TIME : field.floorMillis - field.eventTimeMillis);
        }
        writer.writeVarInt(floorsByDeletedName.size());
        floorsByDeletedName.forEach((name, markerMillis) -> {
            writer.writeBytes(name.getBytes(ISO_8859_1));
            writeTime(writer, markerMillis);
        });
    }

    private long getFloorMillis(byte[] name) {
        String text = toText(name);
        Field field = fields.get(text);
        return field != null ? field.floorMillis : floorsByDeletedName.getOrDefault(text, floorMillis);
    }

    private boolean putField(Field field) {
        String text = toText(field.name);
        floorsByDeletedName.remove(text);
        return fields.put(text, field) == null;
    }

    private void evictMarkers(int maxBytes) {
        long markerBytes = 0;
        for (String name : floorsByDeletedName.keySet()) {
            markerBytes += name.length() + MARKER_OVERHEAD_BYTES;
        }
        var markers = floorsByDeletedName.entrySet().iterator();
        while (markerBytes > maxBytes) {
            Map.Entry<String, Long> oldest = markers.next();
            markerBytes -= oldest.getKey().length() + MARKER_OVERHEAD_BYTES;
            floorMillis = Math.max(floorMillis, oldest.getValue());
            markers.remove();
        }
    }

    private static String toText(byte[] name) {
        return new String(name, ISO_8859_1);
    }

    static long readTime(WireReader reader) {
        long timeMillis = reader.readVarLong() - 1;
        if (timeMillis < NO_TIME || timeMillis > Long.MAX_VALUE / 1000) {
            throw new WireFormatException("a time of a hash must be in [-1, 2^63 / 1000], got " + timeMillis);
        }
        return timeMillis;
    }

    static void writeTime(WireWriter writer, long timeMillis) {
        writer.writeVarLong(timeMillis + 1);
    }
}
