package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * DEL, DELEX and GETDEL. The number of the result is 1 if a value was deleted, and otherwise 0. Only under {@link
 * Condition#ALWAYS} does a key without a value get a tombstone, which rejects late reports.
 *
 * @param returnsOldValue whether the result has the value that the key had
 */
public record Delete(Condition condition, boolean returnsOldValue) implements KeyUpdate, Encodable {
    public static Delete decode(WireReader reader) {
        return new Delete(Condition.decode(reader), reader.readBoolean());
    }

    public static final Delete UNCONDITIONAL = new Delete(Condition.ALWAYS, false);

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (state.isHash() && (returnsOldValue || condition.comparesValue())) {
            return UpdateResult.WRONG_TYPE;
        }
        boolean deletes =
                state.hasValue() ? condition.isSatisfied(state.getValue()) : condition.kind() == Condition.Kind.ALWAYS;
        UpdateResult result = deletes
                ? UpdateResult.ofChange(state.withoutValue(time), state.hasValue() ? 1 : 0)
                : UpdateResult.ofNoChange(0);
        return returnsOldValue ? result.withValue(state.getValue()) : result;
    }

    @Override
    public boolean needsValue() {
        return returnsOldValue || condition.kind() != Condition.Kind.ALWAYS;
    }

    @Override
    public void encode(WireWriter writer) {
        condition.encode(writer);
        writer.writeBoolean(returnsOldValue);
    }
}
