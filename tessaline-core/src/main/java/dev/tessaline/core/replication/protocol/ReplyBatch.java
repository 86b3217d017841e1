package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Reusable, encoded replies to one coordinator. A state is written at its first use and referred to by its index afterwards.
 * Since feature level 3. Confined to one data loop.
 *
 * <pre>
 * flags:1 fenceMicros:varint? acknowledgedPosition:varint timeMillis:varint count:varint roundId:8*
 * (stateIndex:varint (stateLength:varint state)? body)*
 * </pre>
 */
public final class ReplyBatch implements Message {
    public static final int TYPE = 87;

    private static final int MAX_RETAINED_BYTES = 2 << 20;

    private static final int STORE_FLAG = 1;

    /** Since level 4: the highest {@link Reply#getFenceMicros} of the replies follows. */
    private static final int FENCE_FLAG = 2;

    private final List<StateCache.EncodedState> states = new ArrayList<>();
    private final WireWriter roundIds = new WireWriter();
    private WireWriter replies = new WireWriter();
    private int count;
    private boolean store;
    private long acknowledgedPosition;
    private long timeMillis;
    private long fenceMicros;

    @SuppressWarnings("ReferenceEquality") // Equal states are mostly one instance, and a repetition costs only bytes.
    public void addReply(Reply reply) {
        int stateIndex = 0;
        while (stateIndex < states.size() && states.get(stateIndex) != reply.getState()) {
            stateIndex++;
        }
        roundIds.writeLong(reply.getRoundId());
        replies.writeVarInt(stateIndex);
        if (stateIndex == states.size()) {
            states.add(reply.getState());
            replies.writeBytes(reply.getState().bytes());
        }
        reply.encodeBody(replies);
        fenceMicros = Math.max(fenceMicros, reply.getFenceMicros());
        count++;
    }

    public int getSizeBytes() {
        return replies.size();
    }

    /** Sends the replies that were added, and removes them. See {@link ReplyReceiver#finishReplies} for the parameters. */
    public void sendTo(Sender coordinator, RequestKind kind, long position, long advertisedTimeMillis) {
        store = kind == RequestKind.STORE;
        acknowledgedPosition = position;
        timeMillis = advertisedTimeMillis;
        coordinator.reply(this);
        states.clear();
        count = 0;
        fenceMicros = ReservationFence.NONE;
        roundIds.truncate(0);
        replies.truncate(0);
        if (replies.getBuffer().length > MAX_RETAINED_BYTES) {
            replies = new WireWriter();
        }
    }

    @Override
    public int getType() {
        return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
        boolean hasFence = fenceMicros != ReservationFence.NONE;
        writer.writeByte((store ? STORE_FLAG : 0) | (hasFence ? FENCE_FLAG : 0));
        if (hasFence) {
            writer.writeVarLong(fenceMicros);
        }
        writer.writeVarLong(acknowledgedPosition);
        writer.writeVarLong(timeMillis);
        writer.writeVarInt(count);
        writer.writeRaw(roundIds.getBuffer(), 0, roundIds.size());
        writer.writeRaw(replies.getBuffer(), 0, replies.size());
    }

    /** Decodes each reply of the message in {@code reader} into {@code reply}, and passes it to {@code receiver}. {@code roundIds} is scratch space. */
    public static void decode(
            WireReader reader, StateCache cache, Reply reply, long[] roundIds, ReplyReceiver receiver) {
        int flags = reader.readByte();
        RequestKind kind = (flags & STORE_FLAG) != 0 ? RequestKind.STORE : RequestKind.QUERY;
        reply.setFenceMicros((flags & FENCE_FLAG) != 0 ? reader.readVarLong() : ReservationFence.NONE);
        long position = reader.readVarLong();
        reply.setTimeMillis(reader.readVarLong());
        List<StateCache.EncodedState> states = new ArrayList<>();
        int count = reader.readVarInt(RequestBatch.MAX_REQUEST_COUNT);
        for (int index = 0; index < count; index++) {
            roundIds[index] = reader.readLong();
        }
        for (int index = 0; index < count; index++) {
            if (index % ReplyReceiver.PREFETCH_COUNT == 0) {
                receiver.expectReplies(roundIds, index, Math.min(count, index + ReplyReceiver.PREFETCH_COUNT));
            }
            int stateIndex = reader.readVarInt(states.size());
            if (stateIndex == states.size()) {
                states.add(cache.decodeState(reader));
            }
            reply.decodeBody(roundIds[index], states.get(stateIndex), reader);
            receiver.addReply(reply);
        }
        receiver.finishReplies(kind, position);
    }
}
