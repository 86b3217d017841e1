package dev.tessaline.server.resp.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Serializes the replies of one connection and passes them to its channel no faster than the client reads them. The rest
 * waits on the heap, where the connection's account bounds it. Confined to that connection's loop.
 */
public final class ReplyWriter {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int INITIAL_CHUNK_BYTES = 4 << 10;

    private final Channel channel;
    private final BufferBudget.Account account;
    private final Queue<ByteBuf> backlog = new ArrayDeque<>(0);
    private @Nullable ByteBuf chunk;
    private boolean progressed;

    public ReplyWriter(Channel channel, BufferBudget.Account account) {
        this.channel = channel;
        this.account = account;
    }

    /** Appends a reply. The caller must call {@link #flush} before it returns to the event loop. */
    public void writeReply(Reply reply, boolean resp3) {
        int maxSizeBytes = Math.toIntExact(ReplyEncoder.getMaxSizeBytes(reply));
        if (chunk != null && chunk.readableBytes() + maxSizeBytes > CHUNK_BYTES) {
            submitChunk();
        }
        if (chunk == null) {
            int capacity = Math.max(maxSizeBytes, INITIAL_CHUNK_BYTES);
            boolean immediate = capacity <= CHUNK_BYTES && !isBlocked();
            chunk = immediate ? channel.alloc().directBuffer(capacity) : Unpooled.buffer(capacity);
        }
        ReplyEncoder.writeReply(chunk, reply, resp3);
    }

    public void flush() {
        submitChunk();
        channel.flush();
        while (!backlog.isEmpty() && channel.isWritable()) {
            ByteBuf head = backlog.element();
            writeToChannel(head.readRetainedSlice(Math.min(head.readableBytes(), CHUNK_BYTES)));
            if (!head.isReadable()) {
                account.release(head.capacity());
                backlog.remove().release();
            }
            channel.flush();
        }
    }

    public void discardBacklog() {
        backlog.forEach(ByteBuf::release);
        backlog.clear();
    }

    public boolean hasBacklog() {
        return !backlog.isEmpty();
    }

    /** Returns whether replies are waiting for the client to read. */
    public boolean isBlocked() {
        return hasBacklog() || !channel.isWritable();
    }

    /** Returns whether the channel has accepted any bytes since the last call. */
    public boolean pollProgress() {
        boolean result = progressed;
        progressed = false;
        return result;
    }

    private void submitChunk() {
        ByteBuf full = chunk;
        chunk = null;
        if (full == null) {
            return;
        }
        if (full.isDirect()) {
            writeToChannel(full);
        } else {
            account.reserve(full.capacity());
            backlog.add(full);
        }
    }

    private void writeToChannel(ByteBuf bytes) {
        progressed = true;
        var _ = channel.write(bytes, channel.voidPromise());
    }
}
