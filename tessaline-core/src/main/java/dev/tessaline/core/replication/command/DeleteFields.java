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
 * HDEL. The number of the result counts the fields that existed. An absent field gets a marker too, or a late report
 * would revive it. If no field remains, the key gets a tombstone that keeps the markers.
 */
public record DeleteFields(List<byte[]> names) implements KeyUpdate, Encodable {
    public static DeleteFields decode(WireReader reader) {
        return new DeleteFields(reader.readList(WireReader::readBytes));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (state.isString()) {
            return UpdateResult.WRONG_TYPE;
        }
        HashFields hash = state.readHash();
        int deletedCount = 0;
        for (byte[] name : names) {
            deletedCount += hash.deleteField(name, time.getMillis()) ? 1 : 0;
        }
        UpdateResult result = HashChange.storeHash(state, hash, UpdateResult.ofNoChange(deletedCount), time);
        KeyState newState = result.newState();
        // A marker alone changes nothing that a restore could undo, so the key keeps the times by which that selects
        // it.
        return deletedCount > 0 || newState == null
                ? result
                : result.withState(
                        newState.withWriteInfo(newState.getWriteInfo().withTimesOf(state.getWriteInfo())));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(names.size());
        names.forEach(writer::writeBytes);
    }
}
