package dev.tessaline.server.storage;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DiskFullException;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.IoFutures;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.log.RingLog;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Appends to the log and keeps space free in it. The commit thread appends. Checkpoints run on the checkpoint thread,
 * early enough that an append waits for one only when the cold store is slower than the incoming writes.
 */
final class LogWriter {
    /** The headers of one frame may take this fraction of the memory for headers. */
    private static final int FRAME_HEADER_DIVISOR = 16;

    /** Preparing a smaller frame takes less time than waking two threads. */
    private static final int MIN_OVERLAPPED_BYTES = 64 << 10;

    /** Records leave this fraction of the log to range erasures, which must succeed while a full disk stops the checkpoints. */
    private static final int ERASURE_HEADROOM_DIVISOR = 256;

    private static final int MAX_ERASURE_HEADROOM_BYTES = 256 << 10;

    /** With all of the reserve used, an append waits twice as long as a checkpoint of its size takes. */
    private static final double DELAY_PER_RESERVE = 4;

    private final RecordDatabase records;
    private final RingLog log;
    private final DataDirectory directory;
    private final DiskSpace space;
    private final Executor checkpointThread;
    private final Executor syncThread;
    private final MemoryPopulator populator;
    private final LogSizer sizer;
    private final FrameBuilder frame;
    private final long maxHeaderBytes;
    private final int erasureHeadroomBytes;
    private final ReentrantLock appendLock = new ReentrantLock();
    private volatile CompletableFuture<Optional<IOException>> checkpoint =
            CompletableFuture.completedFuture(Optional.empty());
    private volatile boolean checkpointFailed;
    private volatile boolean reserveHalfUsed;
    private volatile double checkpointNanosPerByte;
    private boolean frameRequired;

    /** Adds entries to the writer. */
    @FunctionalInterface
    interface EntrySource {
        void addEntries() throws IOException;
    }

    LogWriter(RecordDatabase records, DataDirectory directory, Executor checkpointThread, Executor syncThread) {
        this.syncThread = syncThread;
        this.records = records;
        this.checkpointThread = checkpointThread;
        this.directory = directory;
        space = directory.getSpace();
        log = records.hot().getLog();
        populator = new MemoryPopulator(records, checkpointThread);
        sizer = new LogSizer(records, directory);
        maxHeaderBytes = records.settings().getMaxHeaderBytes();
        frame = new FrameBuilder(log, maxHeaderBytes / FRAME_HEADER_DIVISOR);
        erasureHeadroomBytes =
                (int) Math.min(records.settings().getLogBytes() / ERASURE_HEADROOM_DIVISOR, MAX_ERASURE_HEADROOM_BYTES);
    }

    /**
     * Makes the entries of {@code source} durable and then visible, in order, in as few frames as possible. They are either all
     * range erasures or none. Only {@code source} may call the methods that use the frame.
     */
    void append(EntrySource source) throws IOException {
        appendLock.lock();
        try {
            frame.clear();
            source.addEntries();
            // A failed frame may be on disk. It must be overwritten before any later mutation succeeds, even one that
            // changes nothing; otherwise a restart could replay a failed erasure over an acknowledged write.
            if (frame.getPayloadBytes() > 0 || frameRequired) {
                appendFrame();
            }
        } finally {
            appendLock.unlock();
        }
    }

    FrameBuilder getFrame() {
        return frame;
    }

    /** The parameters are those of {@link LogEntry#write}. */
    void addEntry(RecordBuffer record, byte[] valueSource, int valueOffset, boolean replacesSideRows)
            throws IOException {
        if (!frame.hasSpace(LogEntry.estimateSizeBytes(record))) {
            appendFrame();
        }
        frame.addEntry(record, valueSource, valueOffset, replacesSideRows);
    }

    /** Adds an entry that gives the present value of the key of {@code record} the header of that, whose value is empty. */
    void addHeaderUpdate(RecordBuffer record, boolean replacesSideRows) throws IOException {
        addEntry(record, record.getValueBytes(), 0, replacesSideRows);
        frame.markHeaderUpdate(record);
    }

    void addRangeErasure(TokenRange range) throws IOException {
        if (!frame.hasSpace(LogEntry.computeSizeBytes(0, 0))) {
            appendFrame();
        }
        frame.addRangeErasure(range);
    }

    /** Makes the entries that were added so far durable and visible. */
    void appendFrame() throws IOException {
        if (frame.hasKeys()) {
            space.checkNotFull();
        }
        if (frame.hasExtensions()) {
            directory.upgradeFormat(FeatureLevel.LEVEL_5);
        }
        long head = log.getHead();
        sizer.adjustSize(frame);
        waitForSpace();
        reserveHalfUsed = sizer.getReserveUsage() > 0.5;
        records.cold().getPacer().setUnlimited(reserveHalfUsed);
        if (sizer.isCheckpointDue() && !space.isFull()) {
            startCheckpoint(head);
        }
        delayAppend(sizer.getReserveUsage());
        populator.populateAhead();
        frameRequired = true;
        FrameHeader header = writeAndPrepareFrame();
        frameRequired = false;
        records.hot().publishFrame(header);
        records.hot().sweepIndex();
        frame.clear();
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
                log.truncateIfEmpty(records.settings().getLogBytes());
            } finally {
                appendLock.unlock();
            }
        }
    }

    /** Returns whether appends have used half of the reserve during the running checkpoint. For any thread. */
    boolean isCheckpointBehind() {
        return reserveHalfUsed && !checkpoint.isDone();
    }

    /** Returns whether the last checkpoint, or the last write to the tables, failed. For any thread. */
    boolean areTablesFailing() {
        return checkpointFailed || records.cold().hasFailedWrite();
    }

    /** Repeats the kind of write that failed, if any, since nothing else shows that the tables work again. For the checkpoint thread. */
    void retryFailedTables() throws IOException {
        if (!areTablesFailing() || !(space.isRetryWorthwhile() || records.cold().isClosed())) {
            return;
        }
        if (checkpointFailed) {
            advanceHead();
            checkpointFailed = false;
        } else {
            records.cold().write(List.of(), log.getHead());
            records.cold().flush();
        }
    }

    /** The sync thread writes a large frame while this thread copies it to memory. */
    private FrameHeader writeAndPrepareFrame() throws IOException {
        long position = log.getTail();
        int payloadBytes = frame.getPayloadBytes();
        var write = new FutureTask<>(() -> log.append(payloadBytes));
        if (payloadBytes >= MIN_OVERLAPPED_BYTES) {
            syncThread.execute(write);
        }
        records.hot().prepareFrame(position, frame.getPayloadOffset(), payloadBytes);
        // This has no effect if the sync thread has started the write.
        write.run();
        return IoFutures.getResult(write);
    }

    /**
     * Slows the appends to the rate of the checkpoints, as they use the second half of the reserve. Otherwise they would stop for
     * most of each checkpoint, which can take seconds, and so would every protocol that needs all three replicas.
     */
    private void delayAppend(double reserveUsage) {
        long delayNanos =
                (long) (DELAY_PER_RESERVE * (reserveUsage - 0.5) * checkpointNanosPerByte * frame.getPayloadBytes());
        if (delayNanos > 0) {
            var _ = checkpoint
                    .copy()
                    .completeOnTimeout(Optional.empty(), delayNanos, TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    private void waitForSpace() throws IOException {
        int headroomBytes = frame.hasKeys() ? erasureHeadroomBytes : 0;
        long headerLimitBytes = maxHeaderBytes + (frame.hasKeys() ? 0 : 2 * maxHeaderBytes / FRAME_HEADER_DIVISOR);
        for (long head = log.getHead();
                !log.hasSpace(frame.getPayloadBytes(), headroomBytes)
                        || records.hot().getHeaders().getUsedBytes() > headerLimitBytes;
                head = log.getHead()) {
            startCheckpoint(head);
            records.cold().getPacer().setUnlimited(true);
            if (checkpoint.join().orElse(null) instanceof DiskFullException failure) {
                throw failure;
            }
        }
    }

    /**
     * Starts a checkpoint unless one is running. If the last one failed, but not for space, it throws that failure instead, once.
     *
     * @param observedHead the head before the caller found a checkpoint necessary. If it has moved since, that finding is
     *     outdated, and a checkpoint could copy entries that are about to be overwritten.
     */
    private void startCheckpoint(long observedHead) throws IOException {
        if (!checkpoint.isDone() || log.getHead() != observedHead) {
            return;
        }
        Optional<IOException> failure = checkpoint.join();
        if (checkpointFailed && failure.isPresent() && !(failure.get() instanceof DiskFullException)) {
            checkpoint = CompletableFuture.completedFuture(Optional.empty());
            throw failure.get();
        }
        checkpoint = CompletableFuture.supplyAsync(this::runCheckpoint, checkpointThread);
    }

    private Optional<IOException> runCheckpoint() {
        try {
            advanceHead();
            checkpointFailed = false;
            return Optional.empty();
        } catch (IOException e) {
            checkpointFailed = true;
            return Optional.of(space.classifyFailure(e));
        }
    }

    private void advanceHead() throws IOException {
        long startNanos = System.nanoTime();
        long head = log.getHead();
        new Checkpoint(records).advanceTo(sizer.chooseCheckpointTarget());
        checkpointNanosPerByte = (double) (System.nanoTime() - startNanos)
                / Math.max(records.settings().getCheckpointBytes(), log.getHead() - head);
        records.cold().getTuner().refreshState();
    }
}
