package dev.tessaline.server.storage.log;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Maps the positions of the two latest laps of a {@link RingLog} to offsets in its file.
 *
 * @param origin the position at offset 0 in the present lap
 * @param previousOrigin the position at offset 0 in the lap before
 * @param capacityBytes the size of the present lap
 */
record RingLayout(long origin, long previousOrigin, long salt, long capacityBytes) {
    /** Returns the layout of a lap that is as large as the one before. */
    static RingLayout create(long origin, long salt, long capacityBytes) {
        return new RingLayout(origin, origin - capacityBytes, salt, capacityBytes);
    }

    /** Returns the layout at the start of the file, or nothing if it has no frame there and none from {@code head} on. */
    static Optional<RingLayout> read(FileScanner scanner, long fileBytes, long head) throws IOException {
        MemorySegment bytes = MemorySegment.ofArray(new byte[FrameHeader.BYTES]);
        scanner.readInto(bytes, 0);
        FrameHeader first = FrameHeader.read(bytes, 0);
        return first != null ? Optional.of(of(first, 0)) : searchFile(scanner, fileBytes, head);
    }

    /** The offset of an older position is arbitrary, but not negative. */
    long getOffset(long position) {
        return position >= origin ? position - origin : Math.max(0, position - previousOrigin);
    }

    /** Returns the size of the lap before. It is arbitrary unless the head is in that lap. */
    long getPreviousCapacityBytes() {
        return origin - previousOrigin;
    }

    RingLayout withCapacity(long newCapacityBytes) {
        return new RingLayout(origin, previousOrigin, salt, newCapacityBytes);
    }

    RingLayout startLap(long position) {
        return new RingLayout(position, origin, salt, capacityBytes);
    }

    /** If the write that began a lap was torn, the frame at the head has the layout. If that frame is lost too, any later one. */
    private static Optional<RingLayout> searchFile(FileScanner scanner, long fileBytes, long head) throws IOException {
        NavigableMap<Long, RingLayout> lowest = new TreeMap<>();
        scanner.searchHeaders(
                0, fileBytes, (position, _) -> position >= head && position < head + fileBytes, (header, offset) -> {
                    lowest.putIfAbsent(header.position(), of(header, offset));
                    lowest.tailMap(lowest.firstKey(), false).clear();
                });
        return lowest.values().stream().findFirst();
    }

    private static RingLayout of(FrameHeader header, long offset) {
        return create(header.position() - offset, header.salt(), header.capacityBytes());
    }
}
