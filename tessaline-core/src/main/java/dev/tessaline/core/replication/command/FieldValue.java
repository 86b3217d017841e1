package dev.tessaline.core.replication.command;

import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** A name and a value in the arguments of a hash command. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
public record FieldValue(byte[] name, byte[] value) implements Encodable {
    static FieldValue decode(WireReader reader) {
        return new FieldValue(
                reader.readBytes(VersionedValue.MAX_VALUE_BYTES), reader.readBytes(VersionedValue.MAX_VALUE_BYTES));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBytes(name);
        writer.writeBytes(value);
    }
}
