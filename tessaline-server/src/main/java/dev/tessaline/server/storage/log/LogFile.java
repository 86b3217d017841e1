package dev.tessaline.server.storage.log;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tessaline.server.storage.directory.DurableFiles;
import dev.tessaline.server.storage.directory.ResourceScope;
import dev.tessaline.server.storage.memory.NativeMemory;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file of the log. It is read and written in whole blocks, past the page cache, and each write is synced. */
public final class LogFile implements Closeable {
    public static final int BLOCK_BYTES = 4096;

    private static final Logger LOGGER = LoggerFactory.getLogger(LogFile.class);

    /** A sync that grows the file also commits the file system's journal, so the file grows in steps of many writes. */
    private static final long GROWTH_BYTES = 256L << 10;

    /** A longer read would hold up the syncs of other processes on the same disk. */
    private static final long READ_CHUNK_BYTES = NativeMemory.HUGE_PAGE_BYTES;

    private final Path path;
    private final FileChannel channel;
    private final boolean directIo;
    private long sizeBytes;

    LogFile(Path path) throws IOException {
        this.path = path;
        try (var resources = new ResourceScope()) {
            if (!Files.exists(path)) {
                DurableFiles.syncParentDirectory(Files.createFile(path));
            }
            FileChannel directChannel = tryOpenDirectChannel(path);
            directIo = directChannel != null;
            channel = resources.add(directChannel != null ? directChannel : FileChannel.open(path, READ, WRITE, DSYNC));
            // A killed process may have left its last write in the disk's volatile cache.
            channel.force(true);
            sizeBytes = channel.size();
            resources.release();
        }
    }

    public static long alignUp(long value, long alignment) {
        return (value + alignment - 1) & -alignment;
    }

    Path getPath() {
        return path;
    }

    boolean isDirectIo() {
        return directIo;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Reads the start of the file, as far as it fits, into {@code memory}. */
    void readInto(MemorySegment memory) throws IOException {
        long end = Math.min(sizeBytes, memory.byteSize());
        try {
            IntStream.range(0, (int) Math.ceilDiv(end, READ_CHUNK_BYTES))
                    .parallel()
                    .forEach(index ->
                            read(memory, index * READ_CHUNK_BYTES, Math.min(end, (index + 1) * READ_CHUNK_BYTES)));
        } catch (UncheckedIOException e) {
            throw new IOException("cannot read %s: %s".formatted(path, e.getMessage()), e);
        }
    }

    /** Durably writes at least the bytes from {@code start} to {@code end} of {@code memory}, at the same offsets. */
    void write(MemorySegment memory, long start, long end) throws IOException {
        long alignedStart = start & -BLOCK_BYTES;
        long alignedEnd = Math.min(alignUp(end, end > sizeBytes ? GROWTH_BYTES : BLOCK_BYTES), memory.byteSize());
        ByteBuffer buffer =
                memory.asSlice(alignedStart, alignedEnd - alignedStart).asByteBuffer();
        try {
            while (buffer.hasRemaining()) {
                channel.write(buffer, alignedStart + buffer.position());
            }
        } catch (IOException e) {
            throw new IOException("cannot write %s: %s".formatted(path, e.getMessage()), e);
        }
        sizeBytes = Math.max(sizeBytes, alignedEnd);
    }

    /** Returns whether the file has the bytes from {@code start} to {@code end} of {@code memory}. For any thread. */
    boolean matches(MemorySegment memory, long start, long end) throws IOException {
        long alignedStart = start & -BLOCK_BYTES;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment stored = arena.allocate(alignUp(end, BLOCK_BYTES) - alignedStart, BLOCK_BYTES);
            return tryRead(stored.asByteBuffer(), alignedStart, end)
                    && MemorySegment.mismatch(memory, start, end, stored, start - alignedStart, end - alignedStart) < 0;
        }
    }

    void truncate() throws IOException {
        sizeBytes = 0;
        channel.truncate(0);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void read(MemorySegment memory, long start, long end) {
        NativeMemory.populatePage(memory, start);
        ByteBuffer buffer =
                memory.asSlice(start, alignUp(end, BLOCK_BYTES) - start).asByteBuffer();
        try {
            if (!tryRead(buffer, start, end)) {
                throw new IOException("the file ends before offset " + end);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns false if the file ends before {@code end}. */
    private boolean tryRead(ByteBuffer buffer, long start, long end) throws IOException {
        while (buffer.position() < end - start) {
            if (channel.read(buffer, start + buffer.position()) < 0) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable FileChannel tryOpenDirectChannel(Path path) throws IOException {
        try {
            if (BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
                return FileChannel.open(path, READ, WRITE, DSYNC, getDirectOption());
            }
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
            LOGGER.debug("Cannot open {} for direct I/O", path, e);
        }
        LOGGER.info("The file system of {} has no direct I/O in 4 KiB blocks; using the page cache", path);
        return null;
    }

    /** A plain reference to this option draws a compiler warning that cannot be suppressed. */
    private static OpenOption getDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }
}
