package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/**
 * HSET and HSETNX. The number of the result counts the new fields.
 *
 * @param onlyIfAbsent whether nothing changes if any of the fields exists
 */
public record SetFields(List<FieldValue> fields, boolean onlyIfAbsent) implements KeyUpdate, Encodable {
    public static SetFields decode(WireReader reader) {
        return new SetFields(reader.readList(FieldValue::decode), reader.readBoolean());
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (state.isString()) {
            return UpdateResult.WRONG_TYPE;
        }
        HashFields hash = state.readHash();
        int addedCount = 0;
        for (FieldValue field : fields) {
            addedCount += hash.setField(field.name(), field.value(), time.getMillis()) ? 1 : 0;
        }
        return onlyIfAbsent && addedCount < fields.size()
                ? UpdateResult.ofNoChange(0)
                : HashChange.storeHash(state, hash, UpdateResult.ofNoChange(addedCount), time);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeList(fields);
        writer.writeBoolean(onlyIfAbsent);
    }
}
