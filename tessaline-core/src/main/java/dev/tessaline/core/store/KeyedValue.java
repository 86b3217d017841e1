package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** One stored record. */
public record KeyedValue(Key key, VersionedValue value) implements Encodable {
    private static final int OVERHEAD_BYTES = 40;

    public static KeyedValue decode(WireReader reader) {
        return new KeyedValue(Key.decode(reader), VersionedValue.decode(reader));
    }

    /** Returns an upper bound of the encoded size. */
    public int getSizeBytes() {
        return OVERHEAD_BYTES
                + key.getBytes().length
                + value.getValueLength()
                + value.extension().estimateSizeBytes();
    }

    public RecordHeader getHeader() {
        return new RecordHeader(key, value.version(), value.isTombstone(), value.expiresAtMillis(), value.extension());
    }

    @Override
    public void encode(WireWriter writer) {
        key.encode(writer);
        value.encode(writer);
    }
}
