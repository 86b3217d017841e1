package dev.tessaline.server.storage;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Reads single records from the disk in the background, and drops the reads whose deadline has passed. Thread-safe.
 *
 * <p>Large values have threads of their own, so that they delay no small one. Each of the two groups limits the bytes that it has
 * loaded and that no event loop has received yet.
 */
final class PointReader implements AutoCloseable {
    /** Each thread has one read in flight, so this is the queue depth of the disk. A depth of 8 does not saturate an SSD. */
    private static final int SMALL_THREAD_COUNT = 32;

    private static final int LARGE_THREAD_COUNT = 2;
    private static final int MAX_SMALL_VALUE_BYTES = 64 << 10;
    private static final int MAX_UNDELIVERED_SMALL_BYTES = 8 << 20;
    private static final int MAX_UNDELIVERED_LARGE_BYTES = 3 * VersionedValue.MAX_VALUE_BYTES;

    /** A loop that has stopped never receives its values, and a closing must not wait for it. */
    private static final long MAX_BUDGET_WAIT_SECONDS = 2;

    /** The parameters of {@link RecordStore#read(RecordBuffer, int, long, Completion)}, and the loop of its session. */
    record Request(RecordBuffer record, int maxValueBytes, long deadlineNanos, Executor loop, Completion completion) {}

    private record Lane(ThreadPoolExecutor threads, Semaphore budget) {}

    private final RecordDatabase records;
    private final StorageHealth health;
    private final Lane smallLane = new Lane(
            StorageThreads.createPool("storage-read", SMALL_THREAD_COUNT), new Semaphore(MAX_UNDELIVERED_SMALL_BYTES));
    private final Lane largeLane = new Lane(
            StorageThreads.createPool("storage-read-large", LARGE_THREAD_COUNT),
            new Semaphore(MAX_UNDELIVERED_LARGE_BYTES));

    PointReader(RecordDatabase records, StorageHealth health) {
        this.records = records;
        this.health = health;
    }

    void submit(Request request) {
        submit(request, smallLane, Math.min(request.maxValueBytes(), MAX_SMALL_VALUE_BYTES));
    }

    @Override
    public void close() {
        for (Lane lane : List.of(smallLane, largeLane)) {
            lane.threads().getQueue().clear();
            lane.threads().close();
        }
    }

    private void submit(Request request, Lane lane, int maxValueBytes) {
        try {
            lane.threads().execute(() -> runRead(request, lane, maxValueBytes));
        } catch (RejectedExecutionException e) {
            reportFailure(request, new StorageException("the read queue is full or closed", e));
        }
    }

    private void runRead(Request request, Lane lane, int maxValueBytes) {
        RecordBuffer record = request.record();
        int loadedBytes;
        try {
            loadedBytes = readWithinBudget(request, lane.budget(), maxValueBytes);
        } catch (StorageException e) {
            record.setAbsent();
            reportFailure(request, e);
            return;
        }
        if (record.getValueLength() > maxValueBytes && record.hasValueWithin(request.maxValueBytes())) {
            submit(request, largeLane, Math.min(request.maxValueBytes(), VersionedValue.MAX_VALUE_BYTES));
            return;
        }
        request.loop().execute(() -> {
            lane.budget().release(loadedBytes);
            request.completion().onComplete(null);
        });
    }

    /** Returns the size of the loaded value, which stays charged to {@code budget}. */
    private int readWithinBudget(Request request, Semaphore budget, int maxValueBytes) throws StorageException {
        checkStartable(request);
        acquireBytes(budget, maxValueBytes);
        int loadedBytes = 0;
        try {
            checkStartable(request);
            records.read(request.record(), maxValueBytes);
            loadedBytes = request.record().isValueLoaded() ? request.record().getValueLength() : 0;
            return loadedBytes;
        } catch (IOException e) {
            throw health.reportFailure(e);
        } finally {
            budget.release(maxValueBytes - loadedBytes);
        }
    }

    private void checkStartable(Request request) throws StorageException {
        health.awaitReadable();
        if (RecordStore.hasPassed(request.deadlineNanos(), System.nanoTime())) {
            throw StorageException.createDeadlineError();
        }
    }

    private static void acquireBytes(Semaphore budget, int sizeBytes) throws StorageException {
        try {
            if (!budget.tryAcquire(sizeBytes, MAX_BUDGET_WAIT_SECONDS, TimeUnit.SECONDS)) {
                throw new StorageException(
                        "the event loops have not received earlier values for %d s".formatted(MAX_BUDGET_WAIT_SECONDS));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StorageException("interrupted while waiting for memory", e);
        }
    }

    private static void reportFailure(Request request, StorageException failure) {
        request.loop().execute(() -> request.completion().onComplete(failure));
    }
}
