package dev.tessaline.core.update;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/**
 * Like {@link ReadKey#RECORD}, but the record in the result has only the fields {@code names}. Its value is empty if the
 * key has none of them, or holds a string.
 */
public record ReadFields(List<byte[]> names) implements KeyUpdate, Encodable {
    static ReadFields decode(WireReader reader) {
        return new ReadFields(reader.readList(WireReader::readBytes));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        VersionedValue record = state.toRecord();
        var part = new VersionedValue(
                record.version(),
                state.hasValue() ? encodeFields(state) : null,
                record.expiresAtMillis(),
                record.extension());
        return UpdateResult.ofNoChange(time.getMicros()).withValue(part.toBytes());
    }

    private byte[] encodeFields(KeyState state) {
        var selected = new HashFields(HashFields.NO_TIME);
        if (!names.isEmpty()) {
            HashFields hash = state.readHash();
            for (byte[] name : names) {
                byte[] value = hash.findValue(name);
                if (value != null) {
                    var _ = selected.setField(name, value, HashFields.NO_TIME);
                }
            }
        }
        return selected.isEmpty() ? new byte[0] : selected.toBytes();
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(names.size());
        names.forEach(writer::writeBytes);
    }
}
