package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.ownership.ReplicaState;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** A replica's answer with the range state under which it ran the request. Layout: {@code roundId:8 state body}. */
record ReplyMessage(long roundId, ReplicaState state, ReplyBody body) implements Message {
    static final int TYPE = 83;

    static ReplyMessage decode(WireReader reader) {
        return new ReplyMessage(reader.readLong(), ReplicaState.decode(reader), ReplyBody.decode(reader));
    }

    @Override
    public int getType() {
        return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(roundId);
        state.encode(writer);
        body.encode(writer);
    }
}
