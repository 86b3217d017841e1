package dev.tessaline.server.storage.log;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The start of a frame, the unit in which the log is written and checked. Integers are little-endian.
 *
 * <pre>
 * position (8) | salt (8) | capacity in blocks (4) | payloadBytes (4) | CRC32C of the payload (4) | CRC32C of the rest (4)
 * </pre>
 *
 * @param salt a random number that all frames of a log share, so that no stored value can pass for a frame
 * @param capacityBytes the size of the lap, unless a later frame of it states another
 * @param skipping whether the lap continues at the offset {@code capacityBytes}. This is the sign bit of the capacity, since data format 6.
 */
public record FrameHeader(
        long position, long salt, long capacityBytes, boolean skipping, int payloadBytes, int payloadChecksum) {
    public static final int BYTES = 32;
    public static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    public static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private static final int SALT_OFFSET = 8;
    private static final int CAPACITY_OFFSET = 16;
    private static final int PAYLOAD_BYTES_OFFSET = 20;
    private static final int PAYLOAD_CHECKSUM_OFFSET = 24;
    private static final int CHECKSUM_OFFSET = 28;
    private static final int SKIPPING_FLAG = Integer.MIN_VALUE;

    /** Returns the header at {@code offset}, or null if its checksum is wrong. */
    static @Nullable FrameHeader read(MemorySegment memory, long offset) {
        if (memory.get(INT, offset + CHECKSUM_OFFSET) != computeChecksum(memory, offset, CHECKSUM_OFFSET)) {
            return null;
        }
        int capacityField = memory.get(INT, offset + CAPACITY_OFFSET);
        return new FrameHeader(
                readPosition(memory, offset),
                readSalt(memory, offset),
                (long) (capacityField & ~SKIPPING_FLAG) * LogFile.BLOCK_BYTES,
                (capacityField & SKIPPING_FLAG) != 0,
                memory.get(INT, offset + PAYLOAD_BYTES_OFFSET),
                memory.get(INT, offset + PAYLOAD_CHECKSUM_OFFSET));
    }

    static long readPosition(MemorySegment memory, long offset) {
        return memory.get(LONG, offset);
    }

    static long readSalt(MemorySegment memory, long offset) {
        return memory.get(LONG, offset + SALT_OFFSET);
    }

    static int computeChecksum(MemorySegment memory, long offset, int length) {
        var checksum = new CRC32C();
        checksum.update(memory.asSlice(offset, length).asByteBuffer());
        return (int) checksum.getValue();
    }

    public long getPayloadStart() {
        return position + BYTES;
    }

    public long getPayloadEnd() {
        return position + BYTES + payloadBytes;
    }

    boolean hasPayload(MemorySegment payload) {
        return payloadChecksum == computeChecksum(payload, 0, payloadBytes);
    }

    void write(MemorySegment memory, long offset) {
        memory.set(LONG, offset, position);
        memory.set(LONG, offset + SALT_OFFSET, salt);
        memory.set(
                INT,
                offset + CAPACITY_OFFSET,
                (int) (capacityBytes / LogFile.BLOCK_BYTES) | (skipping ? SKIPPING_FLAG : 0));
        memory.set(INT, offset + PAYLOAD_BYTES_OFFSET, payloadBytes);
        memory.set(INT, offset + PAYLOAD_CHECKSUM_OFFSET, payloadChecksum);
        memory.set(INT, offset + CHECKSUM_OFFSET, computeChecksum(memory, offset, CHECKSUM_OFFSET));
    }
}
