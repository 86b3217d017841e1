package dev.tessaline.server.storage.log;

import dev.tessaline.server.storage.directory.IoFutures;
import dev.tessaline.server.storage.memory.NativeMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Reads a {@link LogFile} that nobody writes, while other threads load the chunks that follow. Confined to one thread. */
final class FileScanner implements AutoCloseable {
    /** A longer read would hold up the syncs of other processes on the same disk. */
    private static final int CHUNK_BYTES = 1 << 20;

    private static final int CHUNK_COUNT = 8;
    private static final int THREAD_COUNT = 2;

    /** Receives the valid frame headers of a file. */
    @FunctionalInterface
    interface HeaderVisitor {
        void visit(FrameHeader header, long offset) throws IOException;
    }

    /** Selects the candidates for a frame header by two of their fields, which is cheaper than their checksum. */
    @FunctionalInterface
    interface HeaderFilter {
        boolean test(long position, long salt);
    }

    private record Chunk(long number, Future<MemorySegment> contents) {}

    private final LogFile file;
    private final Arena arena = Arena.ofShared();
    private final MemorySegment memory;
    private final ExecutorService readThreads = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().daemon().name("storage-replay").factory());
    private final Deque<Chunk> chunks = new ArrayDeque<>();

    FileScanner(LogFile file) throws IOException {
        this.file = file;
        memory = NativeMemory.allocate((long) CHUNK_COUNT * CHUNK_BYTES, arena);
    }

    /** Fills {@code target} from {@code offset} of the file, with zeros after its end. */
    void readInto(MemorySegment target, long offset) throws IOException {
        long copiedBytes = 0;
        while (copiedBytes < target.byteSize()) {
            long start = (offset + copiedBytes) % CHUNK_BYTES;
            long length = Math.min(CHUNK_BYTES - start, target.byteSize() - copiedBytes);
            MemorySegment.copy(loadChunk((offset + copiedBytes) / CHUNK_BYTES), start, target, copiedBytes, length);
            copiedBytes += length;
        }
    }

    /** Visits the headers between two offsets that {@code filter} accepts. */
    void searchHeaders(long startOffset, long endOffset, HeaderFilter filter, HeaderVisitor visitor)
            throws IOException {
        long limit = Math.min(endOffset, file.getSizeBytes());
        try (Arena searchArena = Arena.ofConfined()) {
            MemorySegment buffer = searchArena.allocate(CHUNK_BYTES + FrameHeader.BYTES);
            for (long start = startOffset; start < limit; start += CHUNK_BYTES) {
                readInto(buffer, start);
                int length = (int) Math.min(CHUNK_BYTES, limit - start);
                for (int distance = 0; distance < length; distance += Long.BYTES) {
                    boolean accepted = filter.test(
                            FrameHeader.readPosition(buffer, distance), FrameHeader.readSalt(buffer, distance));
                    FrameHeader header = accepted ? FrameHeader.read(buffer, distance) : null;
                    if (header != null) {
                        visitor.visit(header, start + distance);
                    }
                }
            }
        }
    }

    @Override
    public void close() {
        readThreads.close();
        arena.close();
    }

    private MemorySegment loadChunk(long number) throws IOException {
        while (!chunks.isEmpty() && chunks.getFirst().number() != number) {
            var _ = IoFutures.getResult(chunks.removeFirst().contents());
        }
        for (long next = number + chunks.size();
                next == number || (next < number + CHUNK_COUNT && next * CHUNK_BYTES < file.getSizeBytes());
                next++) {
            long offset = next * CHUNK_BYTES;
            MemorySegment contents = memory.asSlice(offset % memory.byteSize(), CHUNK_BYTES);
            chunks.add(new Chunk(next, readThreads.submit(() -> {
                file.readInto(contents, offset);
                return contents;
            })));
        }
        return IoFutures.getResult(chunks.getFirst().contents());
    }
}
