package dev.tessaline.server.storage.log;

import static dev.tessaline.server.storage.log.LogFile.BLOCK_BYTES;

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
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A circular log of frames in a file.
 *
 * <p>A position counts bytes since the log began and is never reused; its offset in the file is its distance from the start
 * of its lap. A frame never wraps: once the largest frame would not fit, the next starts a lap at offset 0. The frames from
 * the head to the tail are valid. Their headers supply the {@link RingLayout} at the next opening, and the caller supplies
 * the head.
 *
 * <p>Each frame states the capacity, which decides whether it ends its lap. The capacity changes only while no frame lies ahead of
 * the tail in the file, and not before the lap's first frame. So the frame at offset 0 states the size of the previous lap.
 *
 * <p>To grow while frames of the previous lap lie ahead, the tail <b>skips</b> them: the lap continues after their end, with about
 * twice the capacity. The skipped positions hold no frame, but count as used until the head has passed them. So the head is
 * still at most one lap behind.
 *
 * <p>Only one frame is written at a time. An invalid frame is therefore a torn write if it is the last, and corruption
 * if a later one exists.
 *
 * <p>One thread at a time appends, and the checkpoint thread advances the head. Any thread may use a {@link LogReader}.
 */
public final class RingLog implements Closeable {
    static final int MAX_PAYLOAD_BYTES = VersionedValue.MAX_VALUE_BYTES + 2 * Key.MAX_BYTES;

    /** The end of the ring, in which frames may end but not start. */
    private static final long OVERHANG_BYTES = MAX_PAYLOAD_BYTES + 2L * BLOCK_BYTES;

    /** A skip leaves at least this fraction of the former capacity free. */
    private static final int SKIP_RESERVE_DIVISOR = 8;

    private final Arena arena = Arena.ofShared();
    private final LogFile file;
    private final boolean emptyAtOpening;

    /** The blocks of one write: the earlier bytes of its first block, the frame, and zeros. */
    private final MemorySegment frameBuffer;

    private final MemorySegment tailBlock = MemorySegment.ofArray(new byte[BLOCK_BYTES]);
    private volatile RingLayout layout;
    private volatile long head;
    private long tail;
    private boolean skipRequested;
    private LongConsumer syncListener = _ -> {};

    /** Opens the file; the caller must then call {@link #replayFrames}. {@code usableBytes} applies only if it is empty. */
    public RingLog(Path path, long head, long usableBytes) throws IOException {
        this.head = head;
        tail = head;
        try (var resources = new ResourceScope()) {
            resources.add(arena::close);
            file = resources.add(new LogFile(path));
            frameBuffer = NativeMemory.allocate(OVERHANG_BYTES + LogFile.GROWTH_BYTES, arena);
            try (var scanner = new FileScanner(file)) {
                Optional<RingLayout> storedLayout = RingLayout.read(scanner, file.getSizeBytes(), head);
                emptyAtOpening = storedLayout.isEmpty();
                layout = storedLayout.orElseGet(
                        () -> RingLayout.create(head, new SecureRandom().nextLong(), computeCapacity(usableBytes)));
            }
            resources.release();
        }
    }

    /** Receives a durable frame, whose payload is at {@code payloadOffset} of {@link #getFrameBuffer}. */
    @FunctionalInterface
    public interface FrameVisitor {
        /** Returns whether to continue. */
        boolean visit(FrameHeader frame, long payloadOffset) throws IOException;
    }

    /** Visits the frames from the head, and finds the tail. Returns false if {@code visitor} stopped that. */
    public boolean replayFrames(FrameVisitor visitor) throws IOException {
        try (var scanner = new FileScanner(file)) {
            for (FrameHeader frame = loadFrame(scanner); frame != null; frame = loadFrame(scanner)) {
                layout = layout.withCapacity(frame.capacityBytes());
                advanceTail(frame);
                if (!visitor.visit(frame, 0)) {
                    return false;
                }
            }
            checkNoFrameFollowsTail(scanner);
            if (getOffset(tail) > getUsableBytes()) {
                // The log is empty, so no frame tells whether its lap had grown or ended.
                layout = layout.startLap(tail);
            }
            scanner.readInto(tailBlock, getOffset(tail) & -BLOCK_BYTES);
            return true;
        }
    }

    /** Returns whether the file system of the log supports direct I/O. */
    public boolean isDirectIo() {
        return file.isDirectIo();
    }

    /** Throws {@link CorruptionException} if the file was deleted, replaced or truncated. For any thread. */
    public void checkFileExists() throws IOException {
        file.checkLinked();
        file.checkSize();
    }

    /** Returns a reader of the frames that are durable now, which loads at least {@code readAheadBytes} at a time. */
    public LogReader openReader(int readAheadBytes) {
        return new LogReader(this, file, readAheadBytes);
    }

    public MemorySegment getFrameBuffer() {
        return frameBuffer;
    }

    /** Returns where the payload of the next frame belongs in {@link #getFrameBuffer}. For the appending thread. */
    public long getPayloadOffset() {
        return getOffset(tail) % BLOCK_BYTES + FrameHeader.BYTES;
    }

    public long getOffset(long position) {
        return layout.getOffset(position);
    }

    /** See {@link FrameHeader#salt}. For any thread. */
    public long getSalt() {
        return layout.salt();
    }

    /** Returns whether the opening found no frame, and so chose a new salt. */
    public boolean wasEmptyAtOpening() {
        return emptyAtOpening;
    }

    public long getHead() {
        return head;
    }

    /** Returns the position of the next frame. For the appending thread. */
    public long getTail() {
        return tail;
    }

    public long getUsableBytes() {
        return layout.capacityBytes() - OVERHANG_BYTES;
    }

    /** Returns about how much of the usable space lies between the head and {@code position}. */
    public long getUsedBytes(long position) {
        long usedBytes = position - head;
        return usedBytes > getOffset(position) ? usedBytes - OVERHANG_BYTES : usedBytes;
    }

    /** Allows the frames before {@code position} to be overwritten. */
    public void advanceHead(long position) {
        head = position;
    }

    /** Returns whether a frame fits, and unless the log is empty, whether further frames of {@code headroomBytes} would. */
    public boolean hasSpace(int payloadBytes, int headroomBytes) {
        long capacityBytes = layout.capacityBytes();
        long end = tail + FrameHeader.BYTES + payloadBytes;
        long requiredEnd = headroomBytes == 0 || head == tail
                ? end
                : skipOverhang(layout.origin(), capacityBytes, end + headroomBytes) + headroomBytes;
        return requiredEnd + BLOCK_BYTES - head <= capacityBytes;
    }

    /** Returns whether {@link #setUsableBytes} may be called. For the appending thread. */
    public boolean isResizable() {
        return tail > layout.origin() && !hasFramesAhead();
    }

    /** Returns whether {@link #requestSkip} may be called. For the appending thread. */
    public boolean canSkip() {
        return tail > layout.origin() && hasFramesAhead();
    }

    /** Makes the tail skip the previous lap after the next frame, unless the write of that fails. For the appending thread. */
    public void requestSkip() {
        skipRequested = true;
    }

    /** Returns the usable size of a lap of {@code usableBytes} after a skip. */
    public static long computeUsableBytesAfterSkip(long usableBytes) {
        return computeCapacityAfterSkip(computeCapacity(usableBytes)) - OVERHANG_BYTES;
    }

    /** Moves the end of the present lap, but not before the tail. The next frame makes that durable. */
    public void setUsableBytes(long usableBytes) {
        layout = layout.withCapacity(computeCapacity(Math.max(usableBytes, getOffset(tail))));
    }

    /** Removes up to {@code maxBytes} of the file that neither the lap nor one of {@code keptUsableBytes} needs. For the appending thread. */
    public void trimFile(long maxBytes, long keptUsableBytes) throws IOException {
        long keptBytes = Math.max(layout.capacityBytes(), computeCapacity(keptUsableBytes));
        if (file.getSizeBytes() > keptBytes) {
            file.truncate(Math.max(keptBytes, file.getSizeBytes() - maxBytes));
        }
    }

    /** Makes the frame at the tail durable. The caller has checked {@link #hasSpace} and put the payload in the buffer. */
    public FrameHeader append(int payloadBytes) throws IOException {
        long payloadOffset = getPayloadOffset();
        long start = payloadOffset - FrameHeader.BYTES;
        long end = payloadOffset + payloadBytes;
        int checksum = FrameHeader.computeChecksum(frameBuffer, payloadOffset, payloadBytes);
        var frame = new FrameHeader(
                tail, layout.salt(), layout.capacityBytes(), skipRequested && canSkip(), payloadBytes, checksum);
        skipRequested = false;
        MemorySegment.copy(tailBlock, 0, frameBuffer, 0, start);
        frame.write(frameBuffer, start);
        file.write(frameBuffer, end, getOffset(tail) - start, layout.capacityBytes());
        MemorySegment.copy(frameBuffer, end & -BLOCK_BYTES, tailBlock, 0, end % BLOCK_BYTES);
        advanceTail(frame);
        syncListener.accept(tail);
        return frame;
    }

    /** Sets the listener that learns the tail after each append, before any reader does. Call it during the opening. */
    public void setSyncListener(LongConsumer listener) {
        syncListener = listener;
    }

    /** If the log holds no frame, returns its disk space and gives it {@code usableBytes}. For the appending thread. */
    public void truncateIfEmpty(long usableBytes) throws IOException {
        if (head == tail) {
            layout = layout.startLap(tail).withCapacity(computeCapacity(usableBytes));
            file.truncate(0);
        }
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            file.close();
        }
    }

    /** Returns whether what this thread has read so far, at {@code position} or later, was intact. */
    boolean isRetained(long position) {
        VarHandle.loadLoadFence();
        return position >= head;
    }

    /** Returns the header at the start of {@code bytes}, or null unless it is that of the frame at {@code position}. */
    @Nullable
    FrameHeader decodeHeader(MemorySegment bytes, long position) {
        FrameHeader header = FrameHeader.read(bytes, 0);
        return header != null && header.position() == position && header.salt() == layout.salt() ? header : null;
    }

    long getNextPosition(FrameHeader frame) {
        long origin = frame.position() - getOffset(frame.position());
        return frame.skipping()
                ? origin + frame.capacityBytes()
                : skipOverhang(origin, frame.capacityBytes(), frame.getPayloadEnd());
    }

    private boolean hasFramesAhead() {
        return head < layout.origin() && getOffset(tail) < layout.getPreviousCapacityBytes();
    }

    private static long computeCapacityAfterSkip(long capacityBytes) {
        return LogFile.alignUp(2 * capacityBytes + capacityBytes / SKIP_RESERVE_DIVISOR, BLOCK_BYTES);
    }

    private static long computeCapacity(long usableBytes) {
        return LogFile.alignUp(usableBytes, BLOCK_BYTES) + OVERHANG_BYTES;
    }

    /** Returns the first position from {@code position} on that is not in the overhang of the lap at {@code origin}. */
    private static long skipOverhang(long origin, long capacityBytes, long position) {
        return position - origin > capacityBytes - OVERHANG_BYTES
                ? Math.max(position, origin + capacityBytes)
                : position;
    }

    private void advanceTail(FrameHeader frame) {
        tail = getNextPosition(frame);
        if (frame.skipping()) {
            layout = layout.withCapacity(computeCapacityAfterSkip(frame.capacityBytes()));
        } else if (tail == layout.origin() + layout.capacityBytes()) {
            layout = layout.startLap(tail);
        }
    }

    /** Loads the payload of the frame at the tail into the start of the buffer. Returns null unless that frame is valid. */
    private @Nullable FrameHeader loadFrame(FileScanner scanner) throws IOException {
        scanner.readInto(frameBuffer.asSlice(0, FrameHeader.BYTES), getOffset(tail));
        FrameHeader frame = decodeHeader(frameBuffer, tail);
        if (frame == null) {
            return null;
        }
        MemorySegment payload = frameBuffer.asSlice(0, frame.payloadBytes());
        scanner.readInto(payload, getOffset(tail) + FrameHeader.BYTES);
        return frame.hasPayload(payload) ? frame : null;
    }

    private void checkNoFrameFollowsTail(FileScanner scanner) throws IOException {
        long salt = layout.salt();
        FileScanner.HeaderFilter isLater = (position, headerSalt) -> headerSalt == salt && position > tail;
        FileScanner.HeaderVisitor reportCorruption = (_, _) -> {
            throw createLaterFrameError();
        };
        if (layout.origin() > tail) {
            throw createLaterFrameError();
        } else if (head < layout.origin()) {
            scanner.searchHeaders(getOffset(tail), getOffset(head), isLater, reportCorruption);
            scanner.searchHeaders(layout.getPreviousCapacityBytes(), Long.MAX_VALUE, isLater, reportCorruption);
        } else {
            scanner.searchHeaders(getOffset(tail), Long.MAX_VALUE, isLater, reportCorruption);
            scanner.searchHeaders(0, getOffset(head), isLater, reportCorruption);
        }
    }

    private CorruptionException createLaterFrameError() {
        return new CorruptionException(
                file.getPath(), "the frame at offset %d is invalid, but later frames exist".formatted(getOffset(tail)));
    }
}
