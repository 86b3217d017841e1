package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * A replica's answer with the range state under which it ran the request. Layout: {@code roundId:8 stateLength:varint state
 * body}.
 */
public record ReplyMessage(long roundId, StateCache.EncodedState encodedState, ReplyBody body) implements Message {
    public static final int TYPE = 83;

    public static ReplyMessage decode(WireReader reader, StateCache states) {
        return new ReplyMessage(reader.readLong(), states.decodeState(reader), ReplyBody.decode(reader));
    }

    @Override
    public int getType() {
        return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(roundId);
        writer.writeBytes(encodedState.bytes());
        body.encode(writer);
    }
}
