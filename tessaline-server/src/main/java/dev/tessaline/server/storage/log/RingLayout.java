package dev.tessaline.server.storage.log;

import dev.tessaline.server.storage.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * What all frames of a {@link RingLog} share.
 *
 * @param origin a position at offset 0
 */
record RingLayout(long origin, long salt, long capacityBytes) {
    /** Returns the layout of {@code file}, or nothing if it has no frame from the position {@code head} on. */
    static Optional<RingLayout> read(LogFile file, long head) throws IOException {
        try (Arena arena = Arena.ofShared()) {
            MemorySegment block = arena.allocate(LogFile.BLOCK_BYTES, LogFile.BLOCK_BYTES);
            file.readInto(block);
            FrameHeader first = FrameHeader.read(block, 0);
            return first != null ? Optional.of(of(first, 0)) : searchFile(file, head, arena);
        }
    }

    /** If the write that began a lap was torn, the frame at the head has the layout. If that frame is lost too, any later one. */
    private static Optional<RingLayout> searchFile(LogFile file, long head, Arena arena) throws IOException {
        MemorySegment memory = NativeMemory.allocate(LogFile.alignUp(file.getSizeBytes(), LogFile.BLOCK_BYTES), arena);
        file.readInto(memory);
        Optional<RingLayout> layout = Optional.empty();
        long lowestPosition = head + memory.byteSize();
        for (long offset = 0;
                offset + FrameHeader.BYTES <= memory.byteSize() && lowestPosition != head;
                offset += Long.BYTES) {
            long position = FrameHeader.readPosition(memory, offset);
            FrameHeader header =
                    position >= head && position < lowestPosition ? FrameHeader.read(memory, offset) : null;
            if (header != null) {
                lowestPosition = position;
                layout = Optional.of(of(header, offset));
            }
        }
        return layout;
    }

    private static RingLayout of(FrameHeader header, long offset) {
        return new RingLayout(header.position() - offset, header.salt(), header.capacityBytes());
    }
}
