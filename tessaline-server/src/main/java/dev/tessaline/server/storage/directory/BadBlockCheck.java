package dev.tessaline.server.storage.directory;

import static dev.tessaline.server.storage.directory.DirectIo.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Decides whether a failed read met a bad block, as a drive or a file system with checksums reports it. The proof is that the same
 * read fails in {@link #CONFIRMING_ATTEMPT_COUNT} consecutive attempts, while the disk takes a synced write and reads another block
 * of that kind of file. An outage of the whole disk proves nothing, and may strike several racks at once. Confined to one thread,
 * except for {@link #hasFailedAgain}.
 */
public final class BadBlockCheck {
    public static final Duration ATTEMPT_INTERVAL = Duration.ofSeconds(1);

    private static final int CONFIRMING_ATTEMPT_COUNT = 10;
    private static final int MAX_CONTROL_FILE_COUNT = 8;

    private static final int MAX_ATTEMPT_COUNT = 3 * CONFIRMING_ATTEMPT_COUNT;

    private final ReadFailureException failure;
    private int confirmingCount;
    private volatile boolean failedAgain;

    private enum ReadResult {
        SUCCEEDED,
        FAILED,
        NOT_OPENED
    }

    public BadBlockCheck(ReadFailureException failure) {
        this.failure = failure;
    }

    /** Runs {@code operation}. If one of its reads fails, this waits for the verdict, and throws corruption for a bad block. */
    public static <T> T callAndClassify(DiskSpace.Operation<T> operation) throws IOException {
        try {
            return operation.run();
        } catch (ReadFailureException e) {
            var check = new BadBlockCheck(e);
            while (!check.retryRead() && check.confirmingCount > 0) {
                LockSupport.parkNanos(ATTEMPT_INTERVAL.toNanos());
            }
            throw e;
        }
    }

    /**
     * Repeats the failed read until it succeeds or its block is proved bad, and returns whether it is bad.
     *
     * @throws ReadFailureException if neither happens within {@link #MAX_ATTEMPT_COUNT} attempts, as on a wholly failed disk
     */
    public static boolean awaitVerdict(ReadFailureException failure) throws ReadFailureException {
        var check = new BadBlockCheck(failure);
        try {
            for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
                LockSupport.parkNanos(ATTEMPT_INTERVAL.toNanos());
                if (check.retryRead()) {
                    return false;
                }
            }
        } catch (CorruptionException e) {
            return true;
        }
        throw failure;
    }

    public boolean hasFailedAgain() {
        return failedAgain;
    }

    /**
     * Makes one attempt, and returns whether the read has succeeded or its file is gone. Call it every {@link #ATTEMPT_INTERVAL}.
     *
     * @throws CorruptionException once the block is proved bad
     */
    public boolean retryRead() throws CorruptionException {
        Path file = failure.getFile();
        ReadResult result = readBlocks(file, failure.getOffset(), failure.getLengthBytes());
        if (result == ReadResult.SUCCEEDED || Files.notExists(file)) {
            return true;
        }
        failedAgain = true;
        confirmingCount = result == ReadResult.FAILED && isDiskWorking(file) ? confirmingCount + 1 : 0;
        if (confirmingCount >= CONFIRMING_ATTEMPT_COUNT) {
            throw new CorruptionException(
                    file,
                    "the %d bytes from offset %d stay unreadable while the rest of the disk works: %s"
                            .formatted(failure.getLengthBytes(), failure.getOffset(), failure.getMessage()));
        }
        return false;
    }

    private static boolean isDiskWorking(Path file) {
        Path probeFile = file.resolveSibling("WRITE_PROBE");
        try (Stream<Path> siblings = Files.list(Objects.requireNonNull(file.getParent()))) {
            boolean readable = siblings.filter(Files::isRegularFile)
                    // It is tiny and freshly written, so it shows nothing about the reads of the log.
                    .filter(sibling -> !sibling.getFileName().toString().startsWith(EpochFile.NAME))
                    .filter(sibling -> isTableFile(sibling) == isTableFile(file)
                            && sibling.toFile().length() > 0)
                    .limit(MAX_CONTROL_FILE_COUNT)
                    .anyMatch(BadBlockCheck::hasReadableEnd);
            Files.write(probeFile, new byte[BLOCK_BYTES], CREATE, WRITE, DSYNC, DELETE_ON_CLOSE);
            return readable;
        } catch (IOException | UncheckedIOException e) {
            return false;
        }
    }

    private static boolean isTableFile(Path file) {
        return file.toString().endsWith(".sst") || file.toString().endsWith(".blob");
    }

    private static boolean hasReadableEnd(Path file) {
        return readBlocks(file, 0, 1) == ReadResult.SUCCEEDED
                || readBlocks(file, Math.max(0, file.toFile().length() - 1), 1) == ReadResult.SUCCEEDED;
    }

    /** Reads past the page cache if possible, since a cached block says nothing about the disk. */
    private static ReadResult readBlocks(Path file, long offset, long lengthBytes) {
        FileChannel directChannel = DirectIo.tryOpenChannel(file, READ);
        try (FileChannel channel = directChannel != null ? directChannel : FileChannel.open(file, READ);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer block = arena.allocate(BLOCK_BYTES, BLOCK_BYTES).asByteBuffer();
            long end = Math.min(channel.size(), offset + lengthBytes);
            try {
                for (long start = offset & -BLOCK_BYTES; start < end; start += BLOCK_BYTES) {
                    channel.read(block.clear(), start);
                }
                return ReadResult.SUCCEEDED;
            } catch (IOException e) {
                return ReadResult.FAILED;
            }
        } catch (IOException e) {
            return ReadResult.NOT_OPENED;
        }
    }
}
