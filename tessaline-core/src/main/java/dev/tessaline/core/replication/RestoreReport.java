package dev.tessaline.core.replication;

import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * RESTOREREPORT: a value yields to the report only if it is earlier, but a deleted or expired key always does. The
 * floor never falls, so every report that a tombstone rejected stays rejected. The number is 1 if the key then holds
 * the report.
 */
public record RestoreReport(EventTimeWrite report) implements KeyUpdate, Encodable {
    public static RestoreReport decode(WireReader reader) {
        return new RestoreReport(new EventTimeWrite(
                reader.readVarLong(), reader.readBytes(VersionedValue.MAX_VALUE_BYTES), Expiry.decode(reader)));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        VersionedValue record = report.toRecord(time.getMillis());
        WriteInfo info = state.getWriteInfo();
        byte[] present = state.getValue();
        boolean later = present == null || info.admitsReport(record.version());
        if (!later && info.eventTimeMillis().isPresent()) {
            int order = Long.compare(
                    report.eventTimeMillis(), info.eventTimeMillis().getAsLong());
            int valueOrder = Arrays.compareUnsigned(report.value(), present);
            if (order == 0 && valueOrder == 0) {
                return UpdateResult.ofNoChange(1);
            }
            // A report that was restored below the floor has no version to break a tie, so the values do.
            later = order > 0
                    || (order == 0
                            && valueOrder > 0
                            && info.floor().timestampMicros() > record.version().timestampMicros());
        } else if (!later && state.isString()) {
            later = report.eventTimeMillis() > info.getRestoredValueTimeMillis().orElse(Long.MAX_VALUE);
        }
        return later
                ? UpdateResult.ofChange(state.withReport(record), 1)
                : ResetEventTime.refuseBelowWrongFloor(state, time, UpdateResult.ofNoChange(0));
    }

    @Override
    public Expiry getExpiry() {
        return report.expiry();
    }

    @Override
    public OptionalLong getEventTimeMillis() {
        return OptionalLong.of(report.eventTimeMillis());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(report.eventTimeMillis());
        writer.writeBytes(report.value());
        report.expiry().encode(writer);
    }
}
