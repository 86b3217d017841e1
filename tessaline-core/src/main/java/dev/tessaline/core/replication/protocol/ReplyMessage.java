package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * A replica's answer with the range state under which it ran the request. Layout: {@code roundId:8 stateLength:varint state
 * body timeMillis:varint?}.
 *
 * @param timeMillis the replica's advertised time since level 2, or {@link ClusterClock#NO_PEER_TIME}, which is not encoded
 */
public record ReplyMessage(long roundId, StateCache.EncodedState encodedState, ReplyBody body, long timeMillis)
        implements Message {
    public static final int TYPE = 83;

    public static ReplyMessage decode(WireReader reader, StateCache states) {
        return new ReplyMessage(
                reader.readLong(),
                states.decodeState(reader),
                ReplyBody.decode(reader),
                reader.getRemainingBytes() > 0 ? reader.readVarLong() : ClusterClock.NO_PEER_TIME);
    }

    public ReplyMessage withTime(long newTimeMillis) {
        return new ReplyMessage(roundId, encodedState, body, newTimeMillis);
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
        if (timeMillis != ClusterClock.NO_PEER_TIME) {
            writer.writeVarLong(timeMillis);
        }
    }
}
