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

/** APPEND. A key without a value counts as empty, and the expiry is kept. The number of the result is the new length. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the array.
public record Append(byte[] suffix) implements KeyUpdate, Encodable {
    public static Append decode(WireReader reader) {
        return new Append(reader.readBytes(VersionedValue.MAX_VALUE_BYTES));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        byte[] prefix = Objects.requireNonNullElse(state.getValue(), new byte[0]);
        int newLength = prefix.length + suffix.length;
        if (newLength > VersionedValue.MAX_VALUE_BYTES) {
            return UpdateResult.ofError(
                    "string exceeds maximum allowed size (%d bytes)".formatted(VersionedValue.MAX_VALUE_BYTES));
        }
        byte[] newValue = Arrays.copyOf(prefix, newLength);
        System.arraycopy(suffix, 0, newValue, prefix.length, suffix.length);
        return UpdateResult.ofChange(state.withValue(newValue, state.getExpiresAtMillis(), time), newLength);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBytes(suffix);
    }
}
