package dev.tessaline.server.resp.protocol;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.system.HeapPages;
import dev.tessaline.server.transport.DirectSocketChannel;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.AbstractNioChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serializes the replies of one connection and passes them to its channel no faster than the client reads them. The rest waits in a
 * backlog on the heap, which the connection's account bounds and which refers to large payloads instead of copying them. Each call
 * does a bounded amount of work. Confined to that connection's loop.
 */
public final class ReplyWriter {
    private static final int MAX_CHUNKS_PER_FLUSH = 8;
    private static final int MAX_COPIED_PAYLOAD_BYTES = 4 << 10;
    private static final long BACKLOG_ENTRY_OVERHEAD_BYTES = 32;

    /** A client that reads less than this per interval is a slow reader. A faster one frees the largest value within a second. */
    private static final long MIN_BYTES_PER_RATE_CHECK = 2 << 20;

    private static final long RATE_CHECK_INTERVAL_MILLIS = 250;

    /** An array of this size has no padding in any heap. */
    private static final int SPLIT_ENTRY_BYTES = 128 << 10;

    private static final long MAX_SPLIT_BYTES_PER_RATE_CHECK = 16 << 20;

    private final Channel channel;
    private final BufferBudget.Account account;
    private final ReplyEncoder encoder;
    private Queue<byte[]> backlog = new ArrayDeque<>(0);
    private final int chunkBytes;
    private long backlogBytes;
    private long writtenBytes;
    /** The bytes of the backlog's first array that the channel already has. */
    private int backlogOffset;

    private @Nullable Iterator<Reply> unwrittenElements;
    private boolean resp3;
    private boolean progressed;
    private boolean rateCheckScheduled;

    /**
     * The channel buffers up to about twice {@code chunkBytes}, outside {@code account}. The writers of a loop share {@code encoder},
     * so each must {@link #flush} before another one writes.
     */
    public ReplyWriter(Channel channel, BufferBudget.Account account, ReplyEncoder encoder, int chunkBytes) {
        this.channel = channel;
        this.account = account;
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
            encoder.writeAggregateHeader(aggregate, resp3);
            unwrittenElements = aggregate.elements().iterator();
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
        return unwrittenElements != null;
    }

    /** Appends about one more chunk of the partial reply. */
    public void continueReply() {
        Iterator<Reply> elements = Objects.requireNonNull(unwrittenElements);
        long appendedBytes = 0;
        while (elements.hasNext() && appendedBytes < chunkBytes) {
            Reply element = elements.next();
            writeWholeReply(element);
            appendedBytes += ReplyEncoder.getMaxSizeBytes(element);
        }
        if (!elements.hasNext()) {
            unwrittenElements = null;
        }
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
            addToBacklog(payload);
        }
    }

    /** Returns whether output remains that the channel would accept now. */
    public boolean canWriteMore() {
        return (hasBacklog() || hasPartialReply()) && channel.isWritable();
    }

    public void flush() {
        submitOutput();
        for (int count = 0; count < MAX_CHUNKS_PER_FLUSH && hasBacklog() && channel.isWritable(); count++) {
            writeToChannel(takeBacklogChunk());
        }
        if (hasBacklog() && !rateCheckScheduled) {
            scheduleRateCheck();
        }
    }

    private void scheduleRateCheck() {
        rateCheckScheduled = true;
        long startBytes = writtenBytes;
        Runnable check = () -> {
            rateCheckScheduled = false;
            boolean slow =
                    hasBacklog() && !channel.isWritable() && writtenBytes - startBytes < MIN_BYTES_PER_RATE_CHECK;
            account.setSlowReader(slow);
            if (slow && backlog.stream().skip(1).anyMatch(ReplyWriter::hasPadding)) {
                splitPaddedEntries();
            }
            if (slow) {
                account.notifyOwner();
            }
            if (hasBacklog()) {
                scheduleRateCheck();
            }
        };
        var _ = channel.eventLoop().schedule(check, RATE_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * Replaces padded arrays by smaller copies, except the first entry, which {@code backlogOffset} refers to. With its padding, the
     * reply of one slow reader could exceed what the budget exempts.
     */
    private void splitPaddedEntries() {
        long splitBytes = 0;
        backlog.add(backlog.remove());
        for (int remainingCount = backlog.size() - 1; remainingCount > 0; remainingCount--) {
            byte[] entry = backlog.remove();
            if (!hasPadding(entry) || splitBytes >= MAX_SPLIT_BYTES_PER_RATE_CHECK) {
                backlog.add(entry);
                continue;
            }
            for (int offset = 0; offset < entry.length; offset += SPLIT_ENTRY_BYTES) {
                addToBacklog(Arrays.copyOfRange(entry, offset, Math.min(entry.length, offset + SPLIT_ENTRY_BYTES)));
            }
            backlogBytes -= entry.length;
            splitBytes += entry.length;
            account.release(getEntryBytes(entry));
        }
    }

    private static boolean hasPadding(byte[] entry) {
        return HeapPages.getPaddingBytes(entry.length) > 0;
    }

    public void discardBacklog() {
        backlog.clear();
        backlogBytes = 0;
        unwrittenElements = null;
    }

    /** Frees the capacity that the backlog needed earlier. */
    public void trimQueue() {
        backlog = new ArrayDeque<>(backlog);
    }

    public boolean hasBacklog() {
        return backlogBytes > 0;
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
        boolean accepted =
                buffer.isEmpty() || buffer.totalPendingWriteBytes() - buffer.currentProgress() < pendingBytes;
        if (accepted) {
            account.recordTransfer();
        }
        return accepted;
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
            addToBacklog(encoder.copyOutput());
            encoder.clear();
        }
    }

    private void addToBacklog(byte[] bytes) {
        account.reserve(getEntryBytes(bytes));
        backlog.add(bytes);
        backlogBytes += bytes.length;
    }

    private static long getEntryBytes(byte[] entry) {
        return HeapPages.getPaddedBytes(entry.length) + BACKLOG_ENTRY_OVERHEAD_BYTES;
    }

    private ByteBuf takeBacklogChunk() {
        int length = (int) Math.min(backlogBytes, chunkBytes);
        ByteBuf chunk = channel.alloc().directBuffer(length, length);
        backlogBytes -= length;
        account.recordTransfer();
        while (chunk.isWritable()) {
            byte[] first = backlog.element();
            int byteCount = Math.min(first.length - backlogOffset, chunk.writableBytes());
            chunk.writeBytes(first, backlogOffset, byteCount);
            backlogOffset += byteCount;
            if (backlogOffset == first.length) {
                account.release(getEntryBytes(backlog.remove()));
                backlogOffset = 0;
            }
        }
        return chunk;
    }

    private void writeToChannel(ByteBuf bytes) {
        progressed = true;
        writtenBytes += bytes.readableBytes();
        var _ = channel.writeAndFlush(bytes, channel.voidPromise());
    }
}
