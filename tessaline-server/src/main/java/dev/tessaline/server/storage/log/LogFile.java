package dev.tessaline.server.storage.log;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DirectIo;
import dev.tessaline.server.storage.directory.DurableFiles;
import dev.tessaline.server.storage.directory.ReadFailureException;
import dev.tessaline.server.storage.directory.ResourceScope;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file of the log. It is read and written in whole blocks, past the page cache, and each write is synced. */
public final class LogFile implements Closeable {
    public static final int BLOCK_BYTES = DirectIo.BLOCK_BYTES;

    private static final Logger LOGGER = LoggerFactory.getLogger(LogFile.class);

    /** A sync that grows the file also commits the file system's journal, so the file grows in steps of many writes. */
    static final long GROWTH_BYTES = 256L << 10;

    /** Longer writes grow the file by their own size. The zeros would save few commits, and take 25-70% more of the bandwidth. */
    private static final long MAX_PADDED_BYTES = 32L << 10;

    private final Path path;
    private final FileChannel channel;
    private final boolean directIo;
    private final Object fileKey;
    private volatile long sizeBytes;

    LogFile(Path path) throws IOException {
        this.path = path;
        try (var resources = new ResourceScope()) {
            if (!Files.exists(path)) {
                DurableFiles.syncParentDirectory(Files.createFile(path));
            }
            FileChannel directChannel = DirectIo.tryOpenChannel(path, READ, WRITE, DSYNC);
            directIo = directChannel != null;
            if (!directIo) {
                LOGGER.info("The file system of {} has no direct I/O in 4 KiB blocks; using the page cache", path);
            }
            channel = resources.add(directChannel != null ? directChannel : FileChannel.open(path, READ, WRITE, DSYNC));
            // A killed process may have left its last write in the disk's volatile cache.
            channel.force(true);
            sizeBytes = channel.size();
            fileKey = DataDirectory.readFileKey(path);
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

    /** Fills {@code blocks} from the aligned {@code offset}, with zeros after the end of the file. For any thread. */
    void readInto(MemorySegment blocks, long offset) throws IOException {
        ByteBuffer buffer = blocks.asByteBuffer();
        try {
            boolean ended = false;
            while (buffer.hasRemaining() && !ended) {
                ended = channel.read(buffer, offset + buffer.position()) < 0
                        || (directIo && buffer.position() % BLOCK_BYTES != 0);
            }
        } catch (IOException e) {
            throw new ReadFailureException(
                    path, offset, blocks.byteSize(), "cannot read %s: %s".formatted(path, e.getMessage()), e);
        }
        blocks.asSlice(buffer.position()).fill((byte) 0);
    }

    /** Durably writes the first {@code length} bytes of {@code blocks} at the aligned {@code offset}, and zeros up to at most {@code maxEnd}. */
    void write(MemorySegment blocks, long length, long offset, long maxEnd) throws IOException {
        long end = offset + length;
        long alignedEnd = Math.min(
                alignUp(end, end > sizeBytes && length < MAX_PADDED_BYTES ? GROWTH_BYTES : BLOCK_BYTES), maxEnd);
        blocks.asSlice(length, alignedEnd - end).fill((byte) 0);
        ByteBuffer buffer = blocks.asSlice(0, alignedEnd - offset).asByteBuffer();
        // This write could give a truncated file its size again, and leave a hole that only the scrub would find.
        // Other writes omit the check, after which Linux updates the inode's times at once. See journal/commit-cost.md.
        if (alignedEnd >= sizeBytes) {
            checkSize();
        }
        try {
            while (buffer.hasRemaining()) {
                channel.write(buffer, offset + buffer.position());
            }
        } catch (IOException e) {
            throw new IOException("cannot write %s: %s".formatted(path, e.getMessage()), e);
        }
        sizeBytes = Math.max(sizeBytes, alignedEnd);
    }

    /** Throws {@link CorruptionException} if the next opening would not find this file at its path. For any thread. */
    void checkLinked() throws IOException {
        try {
            if (!fileKey.equals(DataDirectory.readFileKey(path))) {
                throw CorruptionException.createForMissingFile(path, "the file was replaced while it was open");
            }
        } catch (NoSuchFileException e) {
            throw CorruptionException.createForMissingFile(path, "the file was deleted while it was open");
        }
    }

    /** Throws {@link CorruptionException} if another program has shortened the file. For any thread. */
    synchronized void checkSize() throws IOException {
        long expectedBytes = sizeBytes;
        long actualBytes = channel.size();
        if (actualBytes < expectedBytes) {
            throw new CorruptionException(
                    path, "the file has %d bytes, but %d were written".formatted(actualBytes, expectedBytes));
        }
    }

    synchronized void truncate(long newSizeBytes) throws IOException {
        if (newSizeBytes > 0) {
            checkSize();
        }
        sizeBytes = newSizeBytes;
        channel.truncate(newSizeBytes);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
