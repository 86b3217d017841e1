package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** Orders the writes of one key: by {@code timestampMicros}, then by the unique {@code writeId}. */
public record Version(long timestampMicros, long writeId) implements Comparable<Version>, Encodable {
    public static Version decode(WireReader reader) {
        return new Version(reader.readLong(), reader.readLong());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(timestampMicros);
        writer.writeLong(writeId);
    }

    @Override
    public int compareTo(Version other) {
        return timestampMicros != other.timestampMicros
                ? Long.compare(timestampMicros, other.timestampMicros)
                : Long.compare(writeId, other.writeId);
    }
}
