package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.ResetEventTime;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import java.util.OptionalLong;

/** HSETNEWER: each field keeps the value with the latest event time, so order and repetition do not matter. */
public record ReportFields(long eventTimeMillis, List<FieldValue> fields) implements KeyUpdate, Encodable {
    public static ReportFields decode(WireReader reader) {
        return new ReportFields(reader.readVarLong(), reader.readList(FieldValue::decode));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (state.isString()) {
            return UpdateResult.WRONG_TYPE;
        }
        HashFields hash = state.readHash();
        boolean changed = false;
        boolean ignored = false;
        for (FieldValue field : fields) {
            boolean stored = hash.reportField(field.name(), field.value(), eventTimeMillis);
            changed |= stored;
            ignored |= !stored;
        }
        if (ignored && ResetEventTime.hasWrongFloor(state, time)) {
            return UpdateResult.ofError(ResetEventTime.describeWrongFloor(state.getWriteInfo()));
        }
        UpdateResult result = UpdateResult.ofNoChange(0);
        return changed ? HashChange.storeHash(state, hash, result, time) : result;
    }

    @Override
    public OptionalLong getEventTimeMillis() {
        return OptionalLong.of(eventTimeMillis);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(eventTimeMillis);
        writer.writeList(fields);
    }
}
