package dev.tessaline.core.replication;

import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.wire.WireReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a key as GET does, but also returns a permanent tombstone. It needs a batch of its own: a read between two
 * writes of a batch gets the version of the last one, and a backup identifies a value by its version.
 */
enum ReadRecord implements KeyUpdate {
    INSTANCE;

    /** Returns the record that {@code request} has read, or null if the key has neither a value nor a report history. */
    static @Nullable VersionedValue decodeResult(KeyRequest request) {
        byte[] encoded = request.getUpdateResult().value();
        if (encoded == null) {
            return null;
        }
        VersionedValue record = new WireReader(encoded).read(VersionedValue::decode);
        Version version = request.getRecord().getVersion();
        WriteInfo info = Objects.requireNonNull(record.extension().writeInfo());
        return new VersionedValue(
                version,
                record.value(),
                record.expiresAtMillis(),
                new RecordExtension(
                        Version.NONE,
                        info.equals(WriteInfo.ofBlindWrite(version)) ? null : info,
                        null,
                        record.extension().valueType()));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        return UpdateResult.ofNoChange(0)
                .withValue(
                        state.hasValue() || state.hasReportHistory()
                                ? state.toRecord().toBytes()
                                : null);
    }

    @Override
    public boolean isExclusive() {
        return true;
    }
}
