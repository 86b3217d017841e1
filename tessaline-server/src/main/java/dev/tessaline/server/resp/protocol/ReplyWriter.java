package dev.tessaline.server.resp.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Serializes the replies of one connection and passes them to its channel no faster than the client reads them. The rest
 * waits on the heap, where the connection's account bounds it. Each call does a bounded amount of work. Confined to that connection's loop.
 */
public final class ReplyWriter {
    private static final int MAX_CHUNKS_PER_FLUSH = 8;
    private static final int INITIAL_CHUNK_BYTES = 4 << 10;

    private final Channel channel;
    private final BufferBudget.Account account;
    private final Queue<ByteBuf> backlog = new ArrayDeque<>(0);
    private final int chunkBytes;
    private Iterator<Reply> unwrittenElements = Collections.emptyIterator();
    private boolean resp3;
    private @Nullable ByteBuf chunk;
    private boolean progressed;

    /** The channel buffers up to about twice {@code chunkBytes}, outside {@code account}. */
    public ReplyWriter(Channel channel, BufferBudget.Account account, int chunkBytes) {
        this.channel = channel;
        this.account = account;
        this.chunkBytes = chunkBytes;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(chunkBytes / 2, chunkBytes));
    }

    /**
     * Appends a reply, or only its start if it has many elements; see {@link #continueReply}. The caller must call {@link #flush}
     * before it returns to the event loop.
     */
    public void writeReply(Reply reply, boolean useResp3) {
        resp3 = useResp3;
        if (reply instanceof Reply.Aggregate aggregate) {
            ReplyEncoder.writeAggregateHeader(prepareChunk(ReplyEncoder.MAX_FRAMING_BYTES), aggregate, resp3);
            unwrittenElements = aggregate.elements().iterator();
            continueReply();
        } else {
            writeWholeReply(reply);
        }
    }

    public boolean hasPartialReply() {
        return unwrittenElements.hasNext();
    }

    /** Appends about one more chunk of the partial reply. */
    public void continueReply() {
        int writtenBytes = 0;
        while (hasPartialReply() && writtenBytes < chunkBytes) {
            writtenBytes += writeWholeReply(unwrittenElements.next());
        }
        if (!hasPartialReply()) {
            // The exhausted iterator would keep the elements reachable.
            unwrittenElements = Collections.emptyIterator();
        }
    }

    /** Returns an upper bound of the bytes written. */
    private int writeWholeReply(Reply reply) {
        int maxSizeBytes = Math.toIntExact(ReplyEncoder.getMaxSizeBytes(reply));
        ReplyEncoder.writeReply(prepareChunk(maxSizeBytes), reply, resp3);
        return maxSizeBytes;
    }

    private ByteBuf prepareChunk(int byteCount) {
        if (chunk != null && chunk.readableBytes() + byteCount > chunkBytes) {
            submitChunk();
        }
        if (chunk == null) {
            int capacity = Math.max(byteCount, INITIAL_CHUNK_BYTES);
            // The channel counts the bytes of a chunk and not its capacity, so it must not collect many almost empty
            // ones.
            boolean channelEmpty = channel.bytesBeforeUnwritable() >= chunkBytes;
            boolean immediate = capacity <= chunkBytes && channelEmpty && !hasBacklog();
            chunk = immediate ? channel.alloc().directBuffer(capacity) : Unpooled.buffer(capacity);
        }
        return chunk;
    }

    /** Returns whether output remains that the channel would accept now. */
    public boolean canWriteMore() {
        return (hasBacklog() || hasPartialReply()) && channel.isWritable();
    }

    public void flush() {
        submitChunk();
        for (int count = 0; count < MAX_CHUNKS_PER_FLUSH && hasBacklog() && channel.isWritable(); count++) {
            ByteBuf head = backlog.element();
            writeToChannel(head.readRetainedSlice(Math.min(head.readableBytes(), chunkBytes)));
            if (!head.isReadable()) {
                account.release(head.capacity());
                backlog.remove().release();
            }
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
        var _ = channel.writeAndFlush(bytes, channel.voidPromise());
    }
}
