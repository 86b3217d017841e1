package dev.tessaline.server.storage.log;

import dev.tessaline.server.storage.directory.CorruptionException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;

/**
 * Reads durable parts of a {@link RingLog} from its file. What it returns is valid only if the log still retains it
 * afterwards. Confined to one thread.
 */
public final class LogReader implements AutoCloseable {
    private final RingLog log;
    private final LogFile file;
    private final int readAheadBytes;
    private Arena arena = Arena.ofConfined();
    private MemorySegment buffer = MemorySegment.NULL;
    private long bufferPosition;
    private long bufferOffset;
    private long bufferedBytes;

    LogReader(RingLog log, LogFile file, int readAheadBytes) {
        this.log = log;
        this.file = file;
        this.readAheadBytes = readAheadBytes;
    }

    /**
     * Copies {@code length} bytes at {@code position} to {@code target}. Returns false if the log no longer retains them.
     *
     * @throws CorruptionException if their CRC32C is not {@code checksum}
     */
    public boolean tryRead(long position, byte[] target, int length, int checksum) throws IOException {
        if (!log.isRetained(position)) {
            return false;
        }
        MemorySegment bytes = readBytes(position, length);
        MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, 0, target, 0, length);
        return checkIfRetained(position, FrameHeader.computeChecksum(bytes, 0, length) == checksum);
    }

    /** Verifies the frames that start from {@code from} to before {@code to}, and returns the position after them. */
    public long verifyFrames(long from, long to) throws IOException {
        long position = from;
        while (position < to) {
            FrameHeader frame = log.decodeHeader(readBytes(position, FrameHeader.BYTES), position);
            boolean valid = frame != null && frame.hasPayload(readBytes(frame.getPayloadStart(), frame.payloadBytes()));
            if (!checkIfRetained(position, valid)) {
                break;
            }
            position = log.getNextPosition(Objects.requireNonNull(frame));
        }
        return position;
    }

    @Override
    public void close() {
        arena.close();
    }

    /** Returns whether the log retains {@code position}, in which case what was read there must be {@code valid}. */
    private boolean checkIfRetained(long position, boolean valid) throws CorruptionException {
        long offset = log.getOffset(position);
        boolean retained = log.isRetained(position);
        if (retained && !valid) {
            throw new CorruptionException(
                    file.getPath(), "the bytes from offset %d have changed on disk".formatted(offset));
        }
        return retained;
    }

    @SuppressWarnings("MustBeClosedChecker") // The next replacement or close() closes the arena.
    private MemorySegment readBytes(long position, int length) throws IOException {
        long offset = log.getOffset(position);
        long distance = position - bufferPosition;
        if (distance < 0 || distance + length > bufferedBytes || offset != bufferOffset + distance) {
            distance = offset % LogFile.BLOCK_BYTES;
            long sizeBytes = LogFile.alignUp(distance + Math.max(length, readAheadBytes), LogFile.BLOCK_BYTES);
            if (sizeBytes > buffer.byteSize()) {
                arena.close();
                arena = Arena.ofConfined();
                buffer = arena.allocate(sizeBytes, LogFile.BLOCK_BYTES);
            }
            bufferPosition = position - distance;
            bufferOffset = offset - distance;
            bufferedBytes = 0;
            file.readInto(buffer.asSlice(0, sizeBytes), bufferOffset);
            bufferedBytes = sizeBytes;
        }
        return buffer.asSlice(distance, length);
    }
}
