package dev.tessaline.server.storage.log;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.memory.NativeMemory;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A circular log of frames, with the same bytes in a file and in memory.
 *
 * <p>A position counts bytes since the log began and is never reused; its offset in the ring is its distance from the
 * origin, modulo the capacity. A frame never wraps: once the largest frame would not fit, the next starts at offset 0.
 * The frames from the head to the tail are valid. Their headers supply the {@link RingLayout} at the next opening, and
 * the caller supplies the head.
 *
 * <p>Only one frame is written at a time. An invalid frame is therefore a torn write if it is the last, and corruption
 * if a later one exists.
 *
 * <p>One thread at a time appends, and the checkpoint thread advances the head. Other threads read the memory without a
 * lock, and then use {@link #isRetained} to learn whether it may have been overwritten meanwhile.
 */
public final class RingLog implements Closeable {
    static final int MAX_PAYLOAD_BYTES = VersionedValue.MAX_VALUE_BYTES + 2 * Key.MAX_BYTES;

    /** The end of the ring, in which frames may end but not start. */
    private static final long OVERHANG_BYTES = MAX_PAYLOAD_BYTES + 2L * LogFile.BLOCK_BYTES;

    private final Arena arena = Arena.ofShared();
    private final LogFile file;
    private final MemorySegment memory;
    private final long capacityBytes;
    private final long salt;
    private volatile long origin;
    private volatile long head;
    private long tail;
    private LongConsumer syncListener = _ -> {};

    /** Loads the file and finds its tail. {@code usableBytes} applies only if the file is empty. */
    public RingLog(Path path, long head, long usableBytes) throws IOException {
        this.head = head;
        try (var resources = new ResourceScope()) {
            resources.add(arena::close);
            file = resources.add(new LogFile(path));
            RingLayout layout = RingLayout.read(file, head)
                    .orElseGet(() -> new RingLayout(head, new SecureRandom().nextLong(), computeCapacity(usableBytes)));
            origin = layout.origin();
            salt = layout.salt();
            capacityBytes = layout.capacityBytes();
            memory = NativeMemory.allocate(capacityBytes, arena);
            file.readInto(memory);
            tail = findTail();
            checkNoFrameFollowsTail();
            resources.release();
        }
    }

    /** Returns whether the file system of the log supports direct I/O. */
    public boolean isDirectIo() {
        return file.isDirectIo();
    }

    public MemorySegment getMemory() {
        return memory;
    }

    public long getOffset(long position) {
        return Math.floorMod(position - origin, capacityBytes);
    }

    public long getHead() {
        return head;
    }

    /** Returns the position of the next frame. For the appending thread. */
    public long getTail() {
        return tail;
    }

    public long getUsableBytes() {
        return capacityBytes - OVERHANG_BYTES;
    }

    public boolean hasUsableBytes(long usableBytes) {
        return capacityBytes == computeCapacity(usableBytes);
    }

    /** Returns about how much of the usable space lies between the head and {@code position}. */
    public long getUsedBytes(long position) {
        long usedBytes = position - head;
        return usedBytes > getOffset(position) ? usedBytes - OVERHANG_BYTES : usedBytes;
    }

    /** Returns whether what this thread has read so far, at {@code position} or later, was intact. */
    public boolean isRetained(long position) {
        VarHandle.loadLoadFence();
        return position >= head;
    }

    /** Allows the frames before {@code position} to be overwritten. */
    public void advanceHead(long position) {
        head = position;
    }

    /** Returns the header of the frame that starts at {@code position}, or null if there is none. */
    public @Nullable FrameHeader readHeader(long position) {
        long offset = getOffset(position);
        FrameHeader header = offset <= getUsableBytes() ? FrameHeader.read(memory, offset) : null;
        return header != null && header.position() == position && header.salt() == salt && isRetained(position)
                ? header
                : null;
    }

    public long getNextPosition(FrameHeader frame) {
        return skipOverhang(frame.getPayloadEnd());
    }

    /** Returns whether a frame fits, and unless the log is empty, whether further frames of {@code headroomBytes} would. */
    public boolean hasSpace(int payloadBytes, int headroomBytes) {
        long end = tail + FrameHeader.BYTES + payloadBytes;
        long requiredEnd = headroomBytes == 0 || head == tail
                ? end
                : Math.max(skipOverhang(end), skipOverhang(end + headroomBytes)) + headroomBytes;
        return requiredEnd + LogFile.BLOCK_BYTES - head <= capacityBytes;
    }

    /** Makes the frame at the tail durable. The caller has checked {@link #hasSpace} and put the payload in memory. */
    public FrameHeader append(int payloadBytes) throws IOException {
        long offset = getOffset(tail);
        int checksum = FrameHeader.computeChecksum(memory, offset + FrameHeader.BYTES, payloadBytes);
        var frame = new FrameHeader(tail, salt, capacityBytes, payloadBytes, checksum);
        frame.write(memory, offset);
        file.write(memory, offset, offset + FrameHeader.BYTES + payloadBytes);
        tail = getNextPosition(frame);
        syncListener.accept(tail);
        return frame;
    }

    /** Sets the listener that learns the tail after each append, before any reader does. Call it during the opening. */
    public void setSyncListener(LongConsumer listener) {
        syncListener = listener;
    }

    /**
     * Compares about {@code maxBytes} of the frames between two durable positions with the file, and returns the position
     * after them. For any thread.
     */
    public long verifyFrames(long from, long to, int maxBytes) throws IOException {
        long start = Math.max(from, head);
        long offset = getOffset(start);
        long end = start;
        long next = start;
        while (next == end && next < Math.min(to, start + maxBytes)) {
            FrameHeader frame = readHeader(next);
            if (frame == null) {
                return next;
            }
            end = frame.getPayloadEnd();
            next = getNextPosition(frame);
        }
        if (end > start && !file.matches(memory, offset, offset + end - start) && isRetained(start)) {
            throw new CorruptionException(
                    file.getPath(), "the frames from offset %d have changed on disk".formatted(offset));
        }
        return next;
    }

    /** Returns the disk space of the log if it holds no frame. For the appending thread. */
    public void truncateIfEmpty() throws IOException {
        if (head == tail) {
            origin = tail;
            file.truncate();
        }
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            file.close();
        }
    }

    private static long computeCapacity(long usableBytes) {
        return LogFile.alignUp(usableBytes, LogFile.BLOCK_BYTES) + OVERHANG_BYTES;
    }

    /** Returns the first position from {@code position} on at which a frame may start. */
    private long skipOverhang(long position) {
        long offset = getOffset(position);
        return position + (offset > getUsableBytes() ? capacityBytes - offset : 0);
    }

    private long findTail() {
        long position = head;
        for (FrameHeader frame = readHeader(position); frame != null; frame = readHeader(position)) {
            long payloadOffset = getOffset(frame.getPayloadStart());
            if (frame.payloadChecksum() != FrameHeader.computeChecksum(memory, payloadOffset, frame.payloadBytes())) {
                break;
            }
            position = getNextPosition(frame);
        }
        return position;
    }

    private void checkNoFrameFollowsTail() throws CorruptionException {
        long tailOffset = getOffset(tail);
        long freeEnd = tailOffset + capacityBytes - (tail - head);
        if (origin > tail
                || containsLaterFrame(tailOffset, freeEnd)
                || containsLaterFrame(0, freeEnd - capacityBytes)) {
            throw new CorruptionException(
                    file.getPath(), "the frame at offset %d is invalid, but later frames exist".formatted(tailOffset));
        }
    }

    private boolean containsLaterFrame(long startOffset, long endOffset) {
        long limit = Math.min(endOffset, Math.min(file.getSizeBytes(), getUsableBytes() + 1));
        for (long offset = startOffset; offset < limit; offset += Long.BYTES) {
            if (FrameHeader.readSalt(memory, offset) == salt) {
                FrameHeader header = FrameHeader.read(memory, offset);
                if (header != null && header.position() > tail) {
                    return true;
                }
            }
        }
        return false;
    }
}
