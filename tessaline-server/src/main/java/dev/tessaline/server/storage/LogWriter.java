package dev.tessaline.server.storage;

import dev.tessaline.server.storage.directory.DiskFullException;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.log.RingLog;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Appends to the log and keeps space free in it. The commit thread appends. Checkpoints run on the checkpoint thread,
 * early enough that an append waits for one only when the cold store is slower than the incoming writes.
 */
final class LogWriter {
    private static final int MAX_SHARED_FRAME_BYTES = 4 << 20;

    /** A checkpoint is due when less than this fraction of the log is free. */
    private static final int RESERVE_DIVISOR = 16;

    /** Records leave this fraction of the log to range erasures, which must succeed while a full disk stops the checkpoints. */
    private static final int ERASURE_HEADROOM_DIVISOR = 256;

    private static final int MAX_ERASURE_HEADROOM_BYTES = 256 << 10;

    private final RecordDatabase records;
    private final RingLog log;
    private final DiskSpace space;
    private final Executor checkpointThread;
    private final MemoryPopulator populator;
    private final long stepBytes;
    private final long maxUsedBytes;
    private final int erasureHeadroomBytes;
    private final ReentrantLock appendLock = new ReentrantLock();
    private volatile CompletableFuture<Optional<IOException>> checkpoint =
            CompletableFuture.completedFuture(Optional.empty());
    private volatile boolean reserveHalfUsed;
    private boolean frameRequired;

    LogWriter(RecordDatabase records, DiskSpace space, Executor checkpointThread) {
        this.space = space;
        this.records = records;
        this.checkpointThread = checkpointThread;
        log = records.hot().getLog();
        populator = new MemoryPopulator(records, checkpointThread);
        long usableBytes = log.getUsableBytes();
        stepBytes = StorageSettings.computeCheckpointBytes(usableBytes);
        erasureHeadroomBytes = (int) Math.min(usableBytes / ERASURE_HEADROOM_DIVISOR, MAX_ERASURE_HEADROOM_BYTES);
        maxUsedBytes = usableBytes - Math.max(stepBytes, usableBytes / RESERVE_DIVISOR);
    }

    /** Makes {@code changes} durable and then visible, in order, in as few frames as possible. */
    void append(List<LogChange> changes) throws IOException {
        appendLock.lock();
        try {
            int start = 0;
            int payloadBytes = 0;
            for (int index = 0; index < changes.size(); index++) {
                int sizeBytes = LogEntry.computeSizeBytes(changes.get(index));
                if (index > start && payloadBytes + sizeBytes > MAX_SHARED_FRAME_BYTES) {
                    appendFrame(changes.subList(start, index), payloadBytes);
                    start = index;
                    payloadBytes = 0;
                }
                payloadBytes += sizeBytes;
            }
            // A failed frame may be on disk. It must be overwritten before any later mutation succeeds, even one that
            // changes nothing; otherwise a restart could replay a failed erasure over an acknowledged write.
            if (payloadBytes > 0 || frameRequired) {
                appendFrame(changes.subList(start, changes.size()), payloadBytes);
            }
        } finally {
            appendLock.unlock();
        }
    }

    /** Makes the next append write a frame even if it has no changes. */
    void requireFrame() {
        frameRequired = true;
    }

    /** Empties the log and returns its disk space, unless an append intervenes. For the checkpoint thread. */
    void truncate() throws IOException {
        long end = records.getPosition();
        while (log.getHead() < end && records.getPosition() == end) {
            advanceHead();
        }
        if (appendLock.tryLock()) {
            try {
                log.truncateIfEmpty();
            } finally {
                appendLock.unlock();
            }
        }
    }

    /** Returns whether appends have used half of the reserve during the running checkpoint. For any thread. */
    boolean isCheckpointBehind() {
        return reserveHalfUsed && !checkpoint.isDone();
    }

    private void appendFrame(List<LogChange> changes, int payloadBytes) throws IOException {
        boolean hasRecords = !changes.isEmpty() && changes.getFirst() instanceof LogChange.OfKey;
        if (hasRecords) {
            space.checkNotFull();
        }
        while (!log.hasSpace(payloadBytes, hasRecords ? erasureHeadroomBytes : 0)) {
            startCheckpoint();
            records.cold().getPacer().setUnlimited(true);
            if (checkpoint.join().orElse(null) instanceof DiskFullException failure) {
                throw failure;
            }
        }
        long usedBytes = log.getUsedBytes(log.getTail());
        reserveHalfUsed = usedBytes > (maxUsedBytes + log.getUsableBytes()) / 2;
        records.cold().getPacer().setUnlimited(reserveHalfUsed);
        if (usedBytes > maxUsedBytes && !space.isFull()) {
            startCheckpoint();
        }
        long offset = log.getOffset(log.getTail()) + FrameHeader.BYTES;
        populator.populateAhead(offset);
        for (LogChange change : changes) {
            LogEntry.write(log.getMemory(), offset, change);
            offset += LogEntry.computeSizeBytes(change);
        }
        frameRequired = true;
        FrameHeader frame = log.append(payloadBytes);
        frameRequired = false;
        records.hot().publishFrame(frame);
        records.hot().sweepIndex();
    }

    /** Starts a checkpoint unless one is running. If the last one failed, but not for space, it throws that failure instead, once. */
    private void startCheckpoint() throws IOException {
        if (!checkpoint.isDone()) {
            return;
        }
        Optional<IOException> failure = checkpoint.join();
        if (failure.isPresent() && !(failure.get() instanceof DiskFullException)) {
            checkpoint = CompletableFuture.completedFuture(Optional.empty());
            throw failure.get();
        }
        checkpoint = CompletableFuture.supplyAsync(this::runCheckpoint, checkpointThread);
    }

    private Optional<IOException> runCheckpoint() {
        try {
            advanceHead();
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(space.classifyFailure(e));
        }
    }

    private void advanceHead() throws IOException {
        new Checkpoint(records).advanceTo(log.getHead() + stepBytes);
    }
}
