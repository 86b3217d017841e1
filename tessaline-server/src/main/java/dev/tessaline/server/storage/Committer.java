package dev.tessaline.server.storage;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DiskFullException;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commit thread, which makes queued mutations durable in groups of one sync each. After an I/O error it fails
 * mutations for a short delay and then tries the disk again. On a full disk it refuses only records.
 *
 * <p>A metadata sync grows a file, so it waits for the file system's journal and for whatever else that commits. It runs on a
 * second thread, where it delays only the mutations of its own loop.
 */
final class Committer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Committer.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * A sync and its wake-ups cost as much CPU as a hundred writes, so after a large group the next one starts no sooner
     * than this. A few clients that wait for each reply are never delayed. See journal/storage-engine.md.
     */
    private static final long PACED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int MIN_PACED_KEY_COUNT = 32;
    private static final int NOT_COMMITTING = -1;

    /** The interval after a smaller group of which no client waits for replies before it sends. See journal/light-load.md. */
    private static final long BATCHING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final RecordDatabase records;
    private final RecordWriter recordWriter;
    private final Metrics.Timer commitTimer;
    private final MetadataDatabase metadata;
    private final DataDirectory directory;
    private final StorageHealth health;
    private final CommitQueue queue;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("storage-commit").unstarted(this::run);
    private final ThreadPoolExecutor metadataThread = StorageThreads.createPool("storage-metadata", 1);
    private volatile boolean idle;
    private volatile boolean closed;
    private volatile @Nullable StorageException lastFailure;
    private volatile boolean metadataFailed;
    private volatile long retryTimeNanos;

    /** The calls of {@link #checkStalled} since the running commit of records or of metadata began, or {@link #NOT_COMMITTING}. */
    private final AtomicInteger recordCommitAge = new AtomicInteger(NOT_COMMITTING);

    private final AtomicInteger metadataCommitAge = new AtomicInteger(NOT_COMMITTING);

    private final AtomicBoolean failedSinceCheck = new AtomicBoolean();

    Committer(
            DataDirectory directory,
            Databases databases,
            StorageHealth health,
            StorageSettings settings,
            Metrics metrics) {
        this.directory = directory;
        records = databases.records();
        metadata = databases.metadata();
        this.health = health;
        queue = new CommitQueue(settings.getMaxQueuedBytes(), settings.getMaxQueuedRequestCount());
        recordWriter = new RecordWriter(records, health);
        commitTimer = metrics.registerTimer("storage_sync_seconds", "Time to make one group of mutations durable.");
        metrics.registerGauge("storage_queued_bytes", "Writes that wait for the disk.", queue::getQueuedBytes);
        metrics.registerGauge(
                "storage_writable",
                "0 if the disk is full, the last write of some kind failed, or a block is unreadable; otherwise 1.",
                () -> isDiskWritable() ? 1 : 0);
        thread.start();
    }

    long getFreeBytes() {
        return health.getSpace().getFreeBytes();
    }

    /** Each kind of write counts as failing until one of its kind has succeeded. */
    boolean isDiskWritable() {
        return lastFailure == null
                && !metadataFailed
                && !areTablesFailing()
                && !health.getSpace().isFull()
                && !health.hasUnreadableBlock()
                && health.isReadable();
    }

    /** Returns whether the disk refuses writes or reads for another reason than a lack of space. */
    boolean isDiskFailing() {
        return !isDiskWritable() && !health.getSpace().isFull();
    }

    /** Returns whether a commit has failed since the previous call, for another reason than a lack of space. For one thread. */
    boolean checkFailed() {
        return failedSinceCheck.getAndSet(false);
    }

    /** Returns whether a commit has been running since the previous call. For one thread. */
    boolean checkStalled() {
        IntUnaryOperator increment = age -> age == NOT_COMMITTING ? age : age + 1;
        return Math.max(recordCommitAge.getAndUpdate(increment), metadataCommitAge.getAndUpdate(increment)) > 0;
    }

    boolean areTablesFailing() {
        return recordWriter.areTablesFailing();
    }

    /** Repeats a failed kind of write without content, so that an idle node also notices that its disk works again. */
    void retryFailedDisk() {
        if (metadataFailed && health.getSpace().isRetryWorthwhile()) {
            submit(new CommitQueue.Request(new Mutation.WriteMetadata(new MetadataBatch()), 0, Runnable::run, _ -> {}));
        } else if (lastFailure != null) {
            submit(new CommitQueue.Request(new Mutation.DeleteRanges(RangeSet.EMPTY), 0, Runnable::run, _ -> {}));
        }
    }

    /** Returns whether callers must refuse further values. */
    boolean isFull() {
        return queue.isFull();
    }

    boolean isCheckpointBehind() {
        return recordWriter.isCheckpointBehind();
    }

    void reportPurgeBacklog() {
        queue.reportPurgeBacklog();
    }

    Executor getCheckpointThread() {
        return recordWriter.getCheckpointThread();
    }

    void submit(CommitQueue.Request request) {
        queue.add(request);
        wakeThread();
    }

    private void wakeThread() {
        if (idle) {
            idle = false;
            LockSupport.unpark(thread);
        }
    }

    /** Waits for the group in progress. Requests that are still queued never complete. */
    @Override
    public void close() {
        closed = true;
        records.cold().cancelBackgroundWork();
        LockSupport.unpark(thread);
        try {
            thread.join();
            metadataThread.close();
            recordWriter.close();
        } catch (InterruptedException e) {
            throw new IllegalStateException("interrupted while waiting for the commit thread", e);
        }
    }

    private void run() {
        while (!closed) {
            idle = true;
            if (queue.isIdle()) {
                LockSupport.park(this);
            } else {
                idle = false;
                commitNextGroup();
            }
        }
    }

    private void commitNextGroup() {
        long startNanos = System.nanoTime();
        List<CommitQueue.Request> group = queue.takeGroup();
        if (group.isEmpty()) {
            LockSupport.parkNanos(this, queue.isThrottled() ? PACED_INTERVAL_NANOS : 0);
            return;
        }
        if (group.getFirst().mutation() instanceof Mutation.WriteMetadata) {
            commitInBackground(group);
            return;
        }
        int keyCount = countKeys(group);
        long previousPosition = records.getPosition();
        var failure = tryCommit(group);
        complete(group, failure);
        long elapsedNanos = System.nanoTime() - startNanos;
        // A group of records that are already stored needs no sync, and would hide a slow disk in the median.
        if (failure != null || records.getPosition() != previousPosition) {
            commitTimer.recordNanos(elapsedNanos);
        }
        if (keyCount >= MIN_PACED_KEY_COUNT && !queue.hasBacklog()) {
            LockSupport.parkNanos(this, PACED_INTERVAL_NANOS - elapsedNanos);
        } else if (!queue.hasBacklog() && isFromBatchingLoops(group)) {
            LockSupport.parkNanos(this, BATCHING_INTERVAL_NANOS - elapsedNanos);
        }
    }

    private static boolean isFromBatchingLoops(List<CommitQueue.Request> group) {
        for (CommitQueue.Request request : group) {
            if (!(request.loop() instanceof EventLoop loop && loop.isBatching())) {
                return false;
            }
        }
        return true;
    }

    private static int countKeys(List<CommitQueue.Request> group) {
        int keyCount = 0;
        for (CommitQueue.Request request : group) {
            keyCount += request.mutation() instanceof Mutation.OfRecords mutation ? mutation.getKeyCount() : 0;
        }
        return keyCount;
    }

    private void commitInBackground(List<CommitQueue.Request> group) {
        queue.suspendLoops(group);
        metadataThread.execute(() -> {
            complete(group, tryCommit(group));
            queue.resumeLoops(group);
            wakeThread();
        });
    }

    private @Nullable StorageException tryCommit(List<CommitQueue.Request> group) {
        StorageException permanentFailure = health.getPermanentFailure();
        if (permanentFailure != null) {
            return permanentFailure;
        }
        StorageException earlierFailure = lastFailure;
        if (earlierFailure != null && System.nanoTime() - retryTimeNanos < 0) {
            return earlierFailure;
        }
        AtomicInteger age =
                group.getFirst().mutation() instanceof Mutation.WriteMetadata ? metadataCommitAge : recordCommitAge;
        age.setRelease(0);
        try {
            commit(group);
        } catch (IOException e) {
            StorageException failure = health.reportFailure(e);
            if (failure.getCause() instanceof DiskFullException) {
                return failure;
            }
            if (earlierFailure == null && !closed) {
                LOGGER.error("Storage refuses writes until the disk accepts them: {}", e.getMessage());
            }
            retryTimeNanos = System.nanoTime() + RETRY_DELAY_NANOS;
            lastFailure = failure;
            failedSinceCheck.set(true);
            return failure;
        } finally {
            age.setRelease(NOT_COMMITTING);
        }
        // A metadata write does not show that the log works.
        if (earlierFailure != null && !(group.getFirst().mutation() instanceof Mutation.WriteMetadata)) {
            LOGGER.info("Storage accepts writes again");
            lastFailure = null;
        }
        return null;
    }

    private void commit(List<CommitQueue.Request> group) throws IOException {
        switch (group.getFirst().mutation()) {
            case Mutation.OfRecords _ ->
                recordWriter.commit(
                        getMutations(group, Mutation.OfRecords.class).toList());
            case Mutation.DeleteRanges _ ->
                health.getSpace()
                        .runWithReserve(() -> recordWriter.deleteRanges(getMutations(group, Mutation.DeleteRanges.class)
                                .map(Mutation.DeleteRanges::ranges)
                                .reduce(RangeSet.EMPTY, RangeSet::union)));
            case Mutation.WriteMetadata _ ->
                health.getSpace()
                        .runWithReserve(() -> writeMetadata(getMutations(group, Mutation.WriteMetadata.class)
                                .map(Mutation.WriteMetadata::batch)
                                .toList()));
        }
    }

    private void writeMetadata(List<MetadataBatch> batches) throws IOException {
        for (MetadataBatch batch : batches) {
            if (batch.getFeatureLevel() != FeatureLevel.LEVEL_1) {
                directory.upgradeFormat(batch.getFeatureLevel());
            }
        }
        try {
            metadata.write(batches, records);
        } catch (IOException e) {
            metadataFailed = true;
            throw e;
        }
        metadataFailed = false;
    }

    private static <T extends Mutation> Stream<T> getMutations(List<CommitQueue.Request> group, Class<T> type) {
        return group.stream().map(request -> type.cast(request.mutation()));
    }

    /** Wakes each event loop once for all its requests. */
    private static void complete(List<CommitQueue.Request> group, @Nullable StorageException failure) {
        Map<Executor, List<Completion>> completionsByLoop = new HashMap<>();
        for (CommitQueue.Request request : group) {
            completionsByLoop
                    .computeIfAbsent(request.loop(), _ -> new ArrayList<>())
                    .add(request.completion());
        }
        completionsByLoop.forEach((loop, completions) ->
                loop.execute(() -> completions.forEach(completion -> completion.onComplete(failure))));
    }
}
