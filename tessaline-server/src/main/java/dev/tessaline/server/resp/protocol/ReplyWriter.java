package dev.tessaline.server.resp.protocol;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.transport.DirectSocketChannel;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.AbstractNioChannel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Serializes the replies of one connection and passes them to its channel no faster than the client reads them. The rest waits in a
 * {@link ReplyBacklog}, which refers to large payloads instead of copying them. Each call
 * does a bounded amount of work. Confined to that connection's loop.
 */
public final class ReplyWriter {
    private static final int MAX_CHUNKS_PER_FLUSH = 8;
    private static final int MAX_COPIED_PAYLOAD_BYTES = 4 << 10;
    private static final int AGGREGATE_HEADER_BYTES = 8;

    private final Channel channel;
    private final ReplyEncoder encoder;
    private final ReplyBacklog backlog;
    private final int chunkBytes;
    private long writtenBytes;

    /** The rest of each aggregate that has begun, with the innermost last. */
    private final List<Iterator<Reply>> unwrittenElements = new ArrayList<>(0);

    private boolean resp3;
    private boolean progressed;

    /**
     * The channel buffers up to about twice {@code chunkBytes}, outside {@code account}. The writers of a loop share {@code encoder},
     * so each must {@link #flush} before another one writes.
     */
    public ReplyWriter(
            Channel channel, BufferBudget.Account account, Spiller spiller, ReplyEncoder encoder, int chunkBytes) {
        this.channel = channel;
        this.backlog = new ReplyBacklog(channel, account, spiller, chunkBytes);
        this.encoder = encoder;
        this.chunkBytes = chunkBytes;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(chunkBytes / 2, chunkBytes));
    }

    /** Selects the protocol of all following replies. */
    public void selectProtocol(boolean useResp3) {
        resp3 = useResp3;
    }

    /** Appends a reply, or only its start if it has many elements; see {@link #continueReply}. */
    public void writeReply(Reply reply) {
        if (reply instanceof Reply.Aggregate aggregate) {
            beginAggregate(aggregate);
            continueReply();
        } else {
            writeWholeReply(reply);
        }
    }

    /** Appends the start of an array, whose elements the caller appends next. */
    public void writeArrayHeader(int elementCount) {
        encoder.writeHeader('*', elementCount);
    }

    /** Appends the value of {@code record}, or nil. The caller may reuse {@code record} afterwards. */
    public void writeValue(RecordBuffer record) {
        if (!record.isString()) {
            writeWholeReply(Reply.NULL);
        } else if (record.isValueShared()) {
            writeBulk(record.getValueBytes());
        } else {
            encoder.writeBulk(record.getValueBytes(), record.getValueLength());
        }
        submitOutputIfFull();
    }

    public boolean hasPartialReply() {
        return !unwrittenElements.isEmpty();
    }

    /** Appends about one more chunk of the partial reply. */
    public void continueReply() {
        long appendedBytes = 0;
        while (hasPartialReply()) {
            Iterator<Reply> elements = unwrittenElements.getLast();
            if (!elements.hasNext()) {
                unwrittenElements.removeLast();
            } else if (appendedBytes >= chunkBytes) {
                return;
            } else {
                appendedBytes += writeElement(elements.next());
            }
        }
    }

    /** Returns about how many bytes it has appended. */
    private long writeElement(Reply element) {
        if (element instanceof Reply.Aggregate aggregate) {
            beginAggregate(aggregate);
            return AGGREGATE_HEADER_BYTES;
        }
        writeWholeReply(element);
        return ReplyEncoder.getMaxSizeBytes(element);
    }

    private void beginAggregate(Reply.Aggregate aggregate) {
        encoder.writeAggregateHeader(aggregate, resp3);
        unwrittenElements.add(aggregate.elements().iterator());
    }

    private void writeWholeReply(Reply reply) {
        if (reply instanceof Reply.Encoded encoded) {
            writePayload(resp3 ? encoded.resp3Bytes() : encoded.resp2Bytes());
        } else if (reply instanceof Reply.Bulk bulk) {
            writeBulk(bulk.bytes());
        } else if (reply instanceof Reply.Verbatim text) {
            encoder.writeVerbatimHeader(text.bytes().length, resp3);
            writePayload(text.bytes());
            encoder.writeTerminator();
        } else {
            encoder.writeReply(reply, resp3);
        }
        submitOutputIfFull();
    }

    private void writeBulk(byte[] payload) {
        encoder.writeHeader('$', payload.length);
        writePayload(payload);
        encoder.writeTerminator();
    }

    /** Nobody may modify {@code payload}. */
    private void writePayload(byte[] payload) {
        if (payload.length <= MAX_COPIED_PAYLOAD_BYTES) {
            encoder.writeBytes(payload);
        } else {
            moveOutputToBacklog();
            backlog.add(payload);
        }
    }

    /** Returns whether output remains that the channel would accept now. */
    public boolean canWriteMore() {
        return (hasBacklog() ? backlog.canSend() : hasPartialReply()) && channel.isWritable();
    }

    public void flush() {
        submitOutput();
        for (int count = 0; count < MAX_CHUNKS_PER_FLUSH && backlog.canSend() && channel.isWritable(); count++) {
            backlog.sendChunk(this::writeToChannel);
        }
    }

    /** Starts to move a part of the backlog from the heap to the {@link SpillFile}. */
    public void spillBacklog() {
        backlog.spillBatch();
    }

    public long getSpilledBytes() {
        return backlog.getSpilledBytes();
    }

    public void discardBacklog() {
        backlog.close();
        unwrittenElements.clear();
    }

    /** Frees the capacity that the backlog needed earlier. */
    public void trimQueue() {
        backlog.trimQueue();
    }

    public boolean hasBacklog() {
        return !backlog.isEmpty();
    }

    public boolean hasBacklogOnHeap() {
        return backlog.holdsHeap();
    }

    /** Returns whether replies are waiting for the client to read. */
    public boolean isBlocked() {
        return hasBacklog() || !channel.isWritable();
    }

    /** Returns all the bytes that were passed to the channel. */
    public long getWrittenBytes() {
        return writtenBytes;
    }

    /** Returns whether the channel or the kernel has accepted any bytes since the last call. */
    public boolean pollProgress() {
        boolean result = progressed || tryWriteToKernel();
        progressed = false;
        return result;
    }

    /** Linux reports a socket as writable only once a third of its buffer is free, which takes a slow reader many seconds. */
    private boolean tryWriteToKernel() {
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        if (buffer == null || buffer.isEmpty() || !(channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket)) {
            return false;
        }
        long pendingBytes = buffer.totalPendingWriteBytes() - buffer.currentProgress();
        socket.forceFlush();
        return buffer.isEmpty() || buffer.totalPendingWriteBytes() - buffer.currentProgress() < pendingBytes;
    }

    private void submitOutputIfFull() {
        if (encoder.getLength() >= chunkBytes) {
            submitOutput();
        }
    }

    private void submitOutput() {
        int length = encoder.getLength();
        if (length == 0 || length > chunkBytes + 2 * MAX_COPIED_PAYLOAD_BYTES || hasBacklog()) {
            moveOutputToBacklog();
            return;
        }
        int sentBytes =
                channel instanceof DirectSocketChannel direct ? direct.trySendBytes(encoder.getOutput(), length) : 0;
        // The channel counts the bytes of a buffer and not its capacity, so it must not collect many small ones.
        if (sentBytes == 0 && channel.bytesBeforeUnwritable() < chunkBytes) {
            moveOutputToBacklog();
            return;
        }
        progressed = true;
        writtenBytes += sentBytes;
        if (sentBytes == length) {
            encoder.clear();
            return;
        }
        ByteBuf chunk = channel.alloc()
                .directBuffer(length - sentBytes)
                .writeBytes(encoder.getOutput(), sentBytes, length - sentBytes);
        encoder.clear();
        writeToChannel(chunk);
    }

    private void moveOutputToBacklog() {
        if (encoder.getLength() > 0) {
            backlog.add(encoder.copyOutput());
            encoder.clear();
        }
    }

    private void writeToChannel(ByteBuf bytes) {
        progressed = true;
        writtenBytes += bytes.readableBytes();
        var _ = channel.writeAndFlush(bytes, channel.voidPromise());
    }
}
