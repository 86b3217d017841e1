package dev.tessaline.server.storage.directory;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether the disk of a data directory is full. While it is, no new record may be written, and the {@link SpaceReserve} pays
 * for the writes that end that state: a start, the metadata of moves, and the erasure and compaction of ranges. It is
 * released in steps, since another program may take whatever is free. If the records have a volume of their own, each of
 * the two volumes has a reserve, and the disk is full if either is. Thread-safe.
 */
public final class DiskSpace {
    /** A write that may be repeated after a failure. */
    @FunctionalInterface
    public interface Operation<T> {
        T run() throws IOException;
    }

    /** An {@link Operation} with no result. */
    @FunctionalInterface
    public interface Action {
        void run() throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpace.class);

    /** Neither the JDK nor RocksDB's binding reports the error number. */
    private static final Pattern NO_SPACE_PATTERN = Pattern.compile("No space left on device|[Qq]uota exceeded");

    private static final long MIN_FREE_BYTES = 1L << 20;
    private static final long RESUMPTION_MARGIN_BYTES = 8L << 20;
    private static final long FIRST_RELEASE_BYTES = 256L << 10;
    private static final long MAX_GROWTH_STEP_BYTES = 32L << 20;

    /** With more free space than this beyond what a compaction needs, the reserve covers only metadata. */
    private static final long AMPLE_FREE_BYTES = 4L << 30;

    private static final long SMALL_RESERVE_BYTES = 4L << 20;
    private static final long MIN_LARGE_RESERVE_BYTES = 32L << 20;

    static final String RESERVE_NAME = "RESERVE";

    /** The first holds the records. */
    private final List<Volume> volumes;

    private volatile Path fullDirectory;
    private volatile boolean full;
    private volatile long measuredFreeBytes = Long.MAX_VALUE;
    private volatile boolean ample;
    private volatile boolean spaceToResume;

    /** One file system of the data directory. Its mutable fields are guarded by the lock of the {@link DiskSpace}. */
    private static final class Volume {
        final Path directory;
        final SpaceReserve reserve;
        long freeBytes;

        /** What the reserve has given up since the disk became full, which does not count as free. */
        long releasedBytes;

        Volume(Path directory) {
            this.directory = directory;
            reserve = new SpaceReserve(directory.resolve(RESERVE_NAME));
        }

        /** A file system with no limit, such as ramfs, reports a size of 0. */
        long readFreeBytes() {
            File file = directory.toFile();
            return file.getTotalSpace() == 0 ? Long.MAX_VALUE : file.getUsableSpace();
        }

        boolean isAmple(long compactionBytes) {
            return freeBytes > AMPLE_FREE_BYTES + 2 * compactionBytes;
        }

        void resizeReserve(long compactionBytes) throws IOException {
            long sizeBytes = reserve.getSizeBytes();
            long targetBytes =
                    isAmple(compactionBytes) ? SMALL_RESERVE_BYTES : Math.max(MIN_LARGE_RESERVE_BYTES, compactionBytes);
            if (sizeBytes > 2 * targetBytes) {
                reserve.release(sizeBytes - targetBytes);
            } else {
                reserve.growTo(Math.min(
                        targetBytes, sizeBytes + Math.min(MAX_GROWTH_STEP_BYTES, (freeBytes - sizeBytes) / 2)));
            }
        }
    }

    DiskSpace(Path dataDirectory, Path recordsDirectory) {
        fullDirectory = dataDirectory;
        volumes = isOnAnotherDevice(recordsDirectory, dataDirectory)
                ? List.of(new Volume(recordsDirectory), new Volume(dataDirectory))
                : List.of(new Volume(dataDirectory));
        // The first writes may precede the first refreshState.
        ample = volumes.getFirst().readFreeBytes() > AMPLE_FREE_BYTES;
    }

    public boolean isFull() {
        return full;
    }

    /** Returns the free space for records at the last {@link #refreshState}. */
    public long getFreeBytes() {
        return measuredFreeBytes;
    }

    /** Returns whether so much space was free at the last measurement that the log may grow. */
    public boolean isAmple() {
        return ample && !full;
    }

    /** Returns whether a failed write should be retried: the disk is not full, or had enough free bytes at the last measurement. */
    public boolean isRetryWorthwhile() {
        return !full || spaceToResume;
    }

    public void checkNotFull() throws DiskFullException {
        if (full) {
            throw new DiskFullException(fullDirectory, null);
        }
    }

    /** Returns {@code failure}, unless it shows that the disk is full: it then notes that and returns a {@link DiskFullException}. */
    public IOException classifyFailure(IOException failure) {
        if (!isOutOfSpace(failure)) {
            return failure;
        }
        markFull();
        return new DiskFullException(fullDirectory, failure);
    }

    public void runWithReserve(Action action) throws IOException {
        var _ = callWithReserve(() -> {
            action.run();
            return true;
        });
    }

    /** Repeats {@code operation} with more of the reserve while it fails for lack of space. */
    public <T> T callWithReserve(Operation<T> operation) throws IOException {
        for (long stepBytes = FIRST_RELEASE_BYTES; ; stepBytes *= 2) {
            try {
                return operation.run();
            } catch (IOException e) {
                if (!isOutOfSpace(e) || !releaseReserve(stepBytes)) {
                    throw classifyFailure(e);
                }
            }
        }
    }

    /**
     * Measures the free space and adjusts the reserve, which never takes more than it leaves.
     *
     * @param pendingBytes the space that the next checkpoint and the pending compactions may need
     * @param compactionBytes the space that the compaction of an erased range may need
     * @param tablesFailing whether the last write to the tables failed. A full disk then stays so, because free bytes do not show
     *     that it has free inodes or quota.
     */
    public synchronized void refreshState(long pendingBytes, long compactionBytes, boolean tablesFailing) {
        volumes.forEach(volume -> volume.freeBytes = volume.readFreeBytes());
        Volume recordsVolume = volumes.getFirst();
        measuredFreeBytes = recordsVolume.freeBytes;
        ample = recordsVolume.isAmple(compactionBytes);
        if (volumes.stream().anyMatch(volume -> volume.freeBytes < MIN_FREE_BYTES)) {
            markFull();
        }
        spaceToResume = volumes.stream()
                .allMatch(volume -> volume.freeBytes - volume.releasedBytes
                        >= (volume == recordsVolume ? pendingBytes : 0) + RESUMPTION_MARGIN_BYTES);
        if (full && (!spaceToResume || tablesFailing)) {
            return;
        }
        for (Volume volume : volumes) {
            try {
                volume.resizeReserve(volume == recordsVolume ? compactionBytes : 0);
            } catch (IOException e) {
                LOGGER.debug("Cannot resize the reserve of {}", volume.directory, e);
                // The free space of the file system does not show an exhausted quota.
                if (classifyFailure(e) instanceof DiskFullException) {
                    return;
                }
            }
        }
        if (full) {
            LOGGER.info("The disk of {} has space again, so storage accepts records", fullDirectory);
            full = false;
            volumes.forEach(volume -> volume.releasedBytes = 0);
        }
    }

    /** Releases up to {@code maxBytes} on each volume, since a failure does not tell which one is full. */
    private synchronized boolean releaseReserve(long maxBytes) throws IOException {
        markFull();
        boolean released = false;
        for (Volume volume : volumes) {
            long byteCount = volume.reserve.release(maxBytes);
            volume.releasedBytes += byteCount;
            released |= byteCount > 0;
        }
        return released;
    }

    private synchronized void markFull() {
        fullDirectory = volumes.stream()
                .min(Comparator.comparingLong(Volume::readFreeBytes))
                .orElseThrow()
                .directory;
        if (!full) {
            full = true;
            LOGGER.error(
                    "The disk of {} is full, so storage refuses records; free disk space, add a node to this rack, or let this node leave",
                    fullDirectory);
        }
    }

    private static boolean isOnAnotherDevice(Path path, Path otherPath) {
        try {
            return !Files.getAttribute(path, "unix:dev").equals(Files.getAttribute(otherPath, "unix:dev"));
        } catch (IOException e) {
            // The opening creates a missing directory, and reports any other failure.
            return false;
        }
    }

    static boolean isOutOfSpace(IOException failure) {
        return failure instanceof DiskFullException
                || NO_SPACE_PATTERN
                        .matcher(String.valueOf(failure.getMessage()))
                        .find();
    }
}
