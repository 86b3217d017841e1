package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;

/** SETRANGE. A gap is filled with zeros, and the expiry is kept. The number of the result is the new length. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
public record SetRange(long offset, byte[] bytes) implements KeyUpdate, Encodable {
    public static SetRange decode(WireReader reader) {
        return new SetRange(reader.readVarLong(), reader.readBytes(VersionedValue.MAX_VALUE_BYTES));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (offset < 0) {
            return UpdateResult.ofError("offset is out of range");
        }
        if (state.isHash()) {
            return UpdateResult.WRONG_TYPE;
        }
        byte[] value = state.getValue();
        return bytes.length == 0
                ? UpdateResult.ofNoChange(value == null ? 0 : value.length)
                : overwriteBytes(state, offset, bytes, time);
    }

    @Override
    public int getPaddedValueBytes() {
        return offset > 0 && offset < VersionedValue.MAX_VALUE_BYTES ? (int) offset : 0;
    }

    static UpdateResult overwriteBytes(KeyState state, long offset, byte[] bytes, UpdateTime time) {
        if (offset > VersionedValue.MAX_VALUE_BYTES - bytes.length) {
            return UpdateResult.ofError(
                    "string exceeds maximum allowed size (%d bytes)".formatted(VersionedValue.MAX_VALUE_BYTES));
        }
        byte[] oldValue = Objects.requireNonNullElse(state.getValue(), new byte[0]);
        byte[] newValue = Arrays.copyOf(oldValue, Math.max(oldValue.length, (int) offset + bytes.length));
        System.arraycopy(bytes, 0, newValue, (int) offset, bytes.length);
        return UpdateResult.ofChange(state.withValue(newValue, state.getExpiresAtMillis(), time), newValue.length);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(offset);
        writer.writeBytes(bytes);
    }
}
