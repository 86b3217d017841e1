package dev.tessaline.server.resp.protocol;

import dev.tessaline.server.system.HeapPages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.DataInputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The encoded replies of one connection that its channel has not accepted yet. The oldest may be in the {@link SpillFile}. The others
 * are arrays on the heap, which the connection's account counts. Confined to the connection's loop.
 */
final class ReplyBacklog {
    private static final long ENTRY_OVERHEAD_BYTES = 32;

    /** The file's thread serves other connections between two batches. */
    private static final long SPILL_BATCH_BYTES = 2 << 20;

    private final Channel channel;
    private final BufferBudget.Account account;
    private final Spiller spiller;
    private final int chunkBytes;
    private Queue<byte[]> entries = new ArrayDeque<>(0);
    /** The bytes of the first entry that the channel already has. */
    private int entryOffset;

    private long heapBytes;
    private SpillFile.@Nullable ByteQueue spilledQueue;
    /** What is written to the file and not passed to the channel yet. */
    private long spilledBytes;

    /** While the first entries are being written to the file, they stay in {@code entries}, and are not sent. */
    private boolean spilling;

    private boolean loading;
    private boolean closed;

    ReplyBacklog(Channel channel, BufferBudget.Account account, Spiller spiller, int chunkBytes) {
        this.channel = channel;
        this.account = account;
        this.spiller = spiller;
        this.chunkBytes = chunkBytes;
    }

    boolean isEmpty() {
        return heapBytes == 0 && spilledBytes == 0;
    }

    boolean holdsHeap() {
        return heapBytes > 0;
    }

    long getSpilledBytes() {
        return spilledBytes;
    }

    /** Nobody may modify {@code bytes}. */
    void add(byte[] bytes) {
        account.reserve(getEntryBytes(bytes));
        entries.add(bytes);
        heapBytes += bytes.length;
    }

    /** Returns whether {@link #sendChunk} may be called. Otherwise the backlog is empty, or the file will report progress. */
    boolean canSend() {
        return spilledBytes > 0 ? !loading : heapBytes > 0 && !spilling;
    }

    /** Passes the first chunk to {@code sender}, at once or when the file has returned it. */
    void sendChunk(Consumer<ByteBuf> sender) {
        if (spilledBytes > 0) {
            loadChunk(sender);
            return;
        }
        int length = (int) Math.min(heapBytes, chunkBytes);
        ByteBuf chunk = channel.alloc().directBuffer(length, length);
        heapBytes -= length;
        while (chunk.isWritable()) {
            byte[] first = entries.element();
            int byteCount = Math.min(first.length - entryOffset, chunk.writableBytes());
            chunk.writeBytes(first, entryOffset, byteCount);
            entryOffset += byteCount;
            if (entryOffset == first.length) {
                removeFirstEntry();
            }
        }
        sender.accept(chunk);
    }

    /** Starts to move the first entries to the file, unless it is full or that is in progress. A failure leaves them on the heap. */
    void spillBatch() {
        if (spilling || heapBytes == 0) {
            return;
        }
        List<byte[]> batch = new ArrayList<>();
        int offset = entryOffset;
        long byteCount = -offset;
        for (var iterator = entries.iterator(); iterator.hasNext() && byteCount < SPILL_BATCH_BYTES; ) {
            batch.add(iterator.next());
            byteCount += batch.getLast().length;
        }
        if (spilledQueue == null) {
            spilledQueue = spiller.openQueue();
        }
        long batchBytes = byteCount;
        spilling = spilledQueue.tryReserve(batchBytes);
        if (spilling) {
            spilledQueue.write(
                    stream -> {
                        for (int index = 0; index < batch.size(); index++) {
                            int start = index == 0 ? offset : 0;
                            stream.write(batch.get(index), start, batch.get(index).length - start);
                        }
                    },
                    succeeded -> finishSpill(succeeded, batch.size(), batchBytes));
        }
    }

    /** Frees the capacity that the queue needed earlier. */
    void trimQueue() {
        entries = new ArrayDeque<>(entries);
    }

    void close() {
        closed = true;
        entries.clear();
        heapBytes = 0;
        spilledBytes = 0;
        if (spilledQueue != null) {
            spilledQueue.close();
        }
    }

    private void finishSpill(boolean succeeded, int entryCount, long byteCount) {
        spilling = false;
        if (closed) {
            return;
        }
        if (succeeded) {
            for (int count = 0; count < entryCount; count++) {
                removeFirstEntry();
            }
            heapBytes -= byteCount;
            spilledBytes += byteCount;
        } else {
            Objects.requireNonNull(spilledQueue).release(byteCount);
        }
        spiller.onProgress().run();
    }

    private void loadChunk(Consumer<ByteBuf> sender) {
        SpillFile.ByteQueue queue = Objects.requireNonNull(spilledQueue);
        byte[] chunk = new byte[(int) Math.min(spilledBytes, chunkBytes)];
        loading = true;
        queue.read(stream -> new DataInputStream(stream).readFully(chunk), succeeded -> {
            if (closed || !succeeded) {
                // The replies are lost, and loading stays true, so that no later one is sent in their place.
                var _ = channel.close();
                return;
            }
            loading = false;
            spilledBytes -= chunk.length;
            queue.release(chunk.length);
            sender.accept(Unpooled.wrappedBuffer(chunk));
            spiller.onProgress().run();
        });
    }

    private void removeFirstEntry() {
        account.release(getEntryBytes(entries.remove()));
        entryOffset = 0;
    }

    private static long getEntryBytes(byte[] entry) {
        return HeapPages.getPaddedBytes(entry.length) + ENTRY_OVERHEAD_BYTES;
    }
}
