package dev.tessaline.server.resp.protocol;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One temporary file that takes the requests and replies of slow clients off the heap. It has no name, and exists only while it holds
 * data. It is never synced. Thread-safe; all I/O runs in order on one thread, which owns the file and its blocks.
 */
public final class SpillFile {
    private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int BLOCKS_PER_SPACE_CHECK = 256;
    private static final int BYTES_PER_BUFFER_BYTE = 16;
    private static final long MAX_FILE_BYTES = 4L << 30;
    private static final long MIN_FREE_BYTES = 1L << 30;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** Runs on the file's thread. */
    @FunctionalInterface
    interface IoAction<T> {
        void run(T stream) throws IOException;
    }

    /** Runs on the loop of a queue. */
    @FunctionalInterface
    interface Callback {
        void onComplete(boolean succeeded);
    }

    private final Path directory;
    private final long maxBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    /** The owner of each {@link ByteQueue} submits at most one read and one write at a time, which bounds the tasks. */
    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            RETRY_DELAY.toSeconds(),
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("client-spill").daemon().factory());

    private volatile long retryNanos = System.nanoTime();
    private final BitSet usedBlocks = new BitSet();
    private @Nullable FileChannel file;

    /** {@code bufferBytes} is the size of the {@link BufferBudget}. */
    public SpillFile(Path directory, long bufferBytes) {
        this.directory = directory;
        this.maxBytes = Math.min(BYTES_PER_BUFFER_BYTE * bufferBytes, MAX_FILE_BYTES);
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    /** Returns whether the file may take data that will go on growing. Its other half is for that growth, and for replies that exist. */
    public boolean acceptsGrowingData() {
        return reservedBytes.get() < maxBytes / 2 && isAvailable();
    }

    private boolean isAvailable() {
        return System.nanoTime() - retryNanos >= 0;
    }

    ByteQueue openQueue(Executor loop) {
        return new ByteQueue(loop);
    }

    private int allocateBlock() throws IOException {
        int block = usedBlocks.nextClearBit(0);
        if (block % BLOCKS_PER_SPACE_CHECK == 0 && block == usedBlocks.length()) {
            long usableBytes = directory.toFile().getUsableSpace();
            if (usableBytes < MIN_FREE_BYTES) {
                throw new IOException(
                        "its volume has %d free bytes, fewer than %d".formatted(usableBytes, MIN_FREE_BYTES));
            }
        }
        if (file == null) {
            file = FileChannel.open(
                    directory.resolve("tessaline-spill-" + UUID.randomUUID()),
                    Set.of(
                            StandardOpenOption.CREATE_NEW,
                            StandardOpenOption.READ,
                            StandardOpenOption.WRITE,
                            StandardOpenOption.DELETE_ON_CLOSE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        }
        usedBlocks.set(block);
        return block;
    }

    private void closeIfEmpty() throws IOException {
        FileChannel emptyFile = file;
        if (emptyFile != null && usedBlocks.isEmpty()) {
            file = null;
            emptyFile.close();
        }
    }

    private void recordFailure(IOException cause) {
        if (isAvailable()) {
            LOG.warn("Cannot keep the data of slow clients in {}, so others may wait: {}", directory, cause.toString());
        }
        retryNanos = System.nanoTime() + RETRY_DELAY.toNanos();
    }

    /** The bytes of one connection, first in and first out. Its methods are confined to that connection's loop. */
    final class ByteQueue {
        private final Executor loop;
        private long ownReservedBytes;

        /** These three belong to the file's thread. The offsets count from the start of the first block. */
        private final Deque<Integer> blocks = new ArrayDeque<>(0);

        private long readOffset;
        private long writeOffset;

        private ByteQueue(Executor loop) {
            this.loop = loop;
        }

        long getReservedBytes() {
            return ownReservedBytes;
        }

        /** The caller may write only what it has reserved. */
        boolean tryReserve(long byteCount) {
            long previousBytes = reservedBytes.getAndUpdate(old -> old + byteCount > maxBytes ? old : old + byteCount);
            boolean reserved = previousBytes + byteCount <= maxBytes;
            ownReservedBytes += reserved ? byteCount : 0;
            if (reserved && !isAvailable()) {
                release(byteCount);
                return false;
            }
            return reserved;
        }

        void release(long byteCount) {
            ownReservedBytes -= byteCount;
            reservedBytes.addAndGet(-byteCount);
        }

        /** Appends what {@code action} writes. After a failure, the queue is as it was before. */
        void write(IoAction<OutputStream> action, Callback callback) {
            submit(
                    _ -> {
                        long startOffset = writeOffset;
                        try {
                            action.run(new BlockOutput());
                        } catch (IOException e) {
                            truncate(startOffset);
                            throw e;
                        }
                    },
                    callback);
        }

        /** Removes what {@code action} reads. It sees all earlier writes. */
        void read(IoAction<InputStream> action, Callback callback) {
            submit(_ -> action.run(new BlockInput()), callback);
        }

        /** Discards the bytes, once the submitted actions have run. Their callbacks still follow. */
        void close() {
            long byteCount = ownReservedBytes;
            ownReservedBytes = 0;
            submit(
                    _ -> {
                        reservedBytes.addAndGet(-byteCount);
                        truncate(readOffset);
                    },
                    _ -> {});
        }

        private void submit(IoAction<ByteQueue> action, Callback callback) {
            thread.execute(() -> {
                boolean succeeded = false;
                try {
                    action.run(this);
                    succeeded = true;
                } catch (IOException e) {
                    recordFailure(e);
                } finally {
                    boolean result = succeeded;
                    loop.execute(() -> callback.onComplete(result));
                }
            });
        }

        private void truncate(long endOffset) throws IOException {
            writeOffset = endOffset;
            if (readOffset == writeOffset) {
                readOffset = 0;
                writeOffset = 0;
            }
            while (blocks.size() > Math.ceilDiv(writeOffset, BLOCK_BYTES)) {
                usedBlocks.clear(blocks.removeLast());
            }
            closeIfEmpty();
        }

        private final class BlockOutput extends OutputStream {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int end = offset + length; offset < end; ) {
                    int blockOffset = (int) (writeOffset % BLOCK_BYTES);
                    if (blockOffset == 0) {
                        blocks.add(allocateBlock());
                    }
                    int byteCount = Objects.requireNonNull(file)
                            .write(
                                    ByteBuffer.wrap(bytes, offset, Math.min(end - offset, BLOCK_BYTES - blockOffset)),
                                    (long) blocks.getLast() * BLOCK_BYTES + blockOffset);
                    offset += byteCount;
                    writeOffset += byteCount;
                }
            }
        }

        private final class BlockInput extends InputStream {
            @Override
            public int read() throws IOException {
                byte[] value = new byte[1];
                return read(value, 0, 1) < 0 ? -1 : value[0] & 0xff;
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                if (readOffset == writeOffset) {
                    return length == 0 ? 0 : -1;
                }
                int maxCount = (int) Math.min(length, Math.min(writeOffset, BLOCK_BYTES) - readOffset);
                int byteCount = Objects.requireNonNull(file)
                        .read(
                                ByteBuffer.wrap(bytes, offset, maxCount),
                                (long) blocks.getFirst() * BLOCK_BYTES + readOffset);
                if (byteCount < 0) {
                    throw new EOFException("the file ends within block " + blocks.getFirst());
                }
                readOffset += byteCount;
                if (readOffset == writeOffset) {
                    truncate(readOffset);
                } else if (readOffset == BLOCK_BYTES) {
                    usedBlocks.clear(blocks.removeFirst());
                    readOffset = 0;
                    writeOffset -= BLOCK_BYTES;
                }
                return byteCount;
            }
        }
    }
}
