package dev.tessaline.core.store;

import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** Encodes the timestamps of a {@link RecordExtension}, which are mostly close, as zigzag differences from an origin. */
final class RelativeTimes {
    private RelativeTimes() {}

    static void writeTime(WireWriter writer, long timeMicros, long originMicros) {
        long difference = timeMicros - originMicros;
        writer.writeVarLong((difference << 1) ^ (difference >> (Long.SIZE - 1)));
    }

    static long readTime(WireReader reader, long originMicros) {
        long encoded = reader.readVarLong();
        return originMicros + ((encoded >>> 1) ^ -(encoded & 1));
    }

    static void writeVersion(WireWriter writer, Version version, long originMicros) {
        writeTime(writer, version.timestampMicros(), originMicros);
        writer.writeLong(version.writeId());
    }

    static Version readVersion(WireReader reader, long originMicros) {
        return new Version(readTime(reader, originMicros), reader.readLong());
    }
}
