package dev.tessaline.server.storage;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.system.HeapPages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The mutations that wait for the commit thread. Any thread may add to it; only the commit thread takes from it. */
final class CommitQueue {
    /**
     * A mutation and where to report its outcome.
     *
     * @param bulkKeyCount the number of keys if this is background work, and otherwise 0
     * @param loop identifies the submitter, whose requests keep their order
     */
    record Request(
            Mutation mutation,
            long sizeBytes,
            int bulkKeyCount,
            long deadlineNanos,
            Executor loop,
            Completion completion) {
        Request(Mutation mutation, long sizeBytes, Executor loop, Completion completion) {
            this(mutation, sizeBytes, 0, RecordStore.NO_DEADLINE, loop, completion);
        }

        /** Returns what the array of large records takes beyond {@code sizeBytes}: its spare capacity, and the rest of its last page. */
        long getPaddingBytes() {
            if (mutation instanceof Mutation.Merge(PackedRecords records)) {
                int paddingBytes = HeapPages.getPaddingBytes(records.getCapacityBytes());
                return paddingBytes == 0
                        ? 0
                        : (long) paddingBytes + records.getCapacityBytes() - records.getSizeBytes();
            }
            return 0;
        }

        /** Returns a request that only reports the missed deadline, in the order of this one. */
        Request expire() {
            return new Request(
                    new Mutation.Merge(List.of()),
                    0,
                    loop,
                    _ -> completion.onComplete(StorageException.createDeadlineError()));
        }
    }

    /** A group takes no further bulk request once it has this many keys from such requests. */
    static final int MAX_BULK_KEY_COUNT = 1024;

    private static final long MAX_GROUP_BYTES = 2L << 20;

    private final long maxQueuedBytes;
    private final int maxQueuedCount;
    private final Queue<Request> incoming = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicInteger queuedCount = new AtomicInteger();
    private final Deque<Request> waiting = new ArrayDeque<>();
    private final Set<Executor> suspendedLoops = ConcurrentHashMap.newKeySet();
    private final ExpiryThrottle throttle = new ExpiryThrottle(System.nanoTime());
    private boolean throttled;

    CommitQueue(long maxQueuedBytes, int maxQueuedCount) {
        this.maxQueuedBytes = maxQueuedBytes;
        this.maxQueuedCount = maxQueuedCount;
    }

    void add(Request request) {
        queuedBytes.addAndGet(request.sizeBytes() + request.getPaddingBytes());
        queuedCount.incrementAndGet();
        incoming.add(request);
    }

    /** See {@link RecordStore#reportPurgeBacklog}. For any thread. */
    void reportPurgeBacklog() {
        throttle.reportBacklog(System.nanoTime());
    }

    /** Returns whether the last group left requests behind that only time can admit. */
    boolean isThrottled() {
        return throttled;
    }

    long getQueuedBytes() {
        return queuedBytes.get();
    }

    boolean isFull() {
        return queuedBytes.get() >= maxQueuedBytes || queuedCount.get() >= maxQueuedCount;
    }

    /** Returns whether the last group left requests behind that could be taken now. */
    boolean hasBacklog() {
        for (Request request : waiting) {
            if (!suspendedLoops.contains(request.loop())) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@link #takeGroup} would find nothing to do. */
    boolean isIdle() {
        return incoming.isEmpty() && !hasBacklog();
    }

    /** Holds back the later requests of the loops in {@code group}, which another thread commits. */
    void suspendLoops(List<Request> group) {
        group.forEach(request -> suspendedLoops.add(request.loop()));
    }

    /** Ends {@link #suspendLoops}. For any thread. */
    void resumeLoops(List<Request> group) {
        group.stream().map(Request::loop).distinct().forEach(suspendedLoops::remove);
    }

    /**
     * Removes the oldest request that is not suspended, if any, and the later ones that can share its sync without overtaking
     * one of their loop. Those whose deadline has passed lose their records.
     */
    List<Request> takeGroup() {
        for (Request request = incoming.poll(); request != null; request = incoming.poll()) {
            waiting.add(request);
        }
        List<Request> group = new ArrayList<>();
        List<Request> deferred = new ArrayList<>();
        Set<Executor> blockedLoops = new HashSet<>(suspendedLoops);
        long nowNanos = System.nanoTime();
        long groupBytes = 0;
        long paddingBytes = 0;
        int bulkKeyCount = 0;
        throttled = false;
        // Visiting the whole backlog for each group would slow the commit thread most when it is behind.
        while (groupBytes < MAX_GROUP_BYTES && !waiting.isEmpty()) {
            Request request = waiting.remove();
            if ((bulkKeyCount < MAX_BULK_KEY_COUNT || request.bulkKeyCount() == 0)
                    && (group.isEmpty() || canShareSync(group.getFirst().mutation(), request.mutation()))
                    && !blockedLoops.contains(request.loop())
                    && tryAdmitRequest(request, nowNanos)) {
                group.add(RecordStore.hasPassed(request.deadlineNanos(), nowNanos) ? request.expire() : request);
                groupBytes += request.sizeBytes();
                paddingBytes += request.getPaddingBytes();
                bulkKeyCount += request.bulkKeyCount();
            } else {
                deferred.add(request);
                blockedLoops.add(request.loop());
            }
        }
        deferred.reversed().forEach(waiting::addFirst);
        queuedBytes.addAndGet(-groupBytes - paddingBytes);
        queuedCount.addAndGet(-group.size());
        return group;
    }

    /** Returns false if the throttle delays {@code request}. It delays only the writes of clients, which alone have a deadline. */
    private boolean tryAdmitRequest(Request request, long nowNanos) {
        if (request.mutation() instanceof Mutation.Purge purge) {
            throttle.recordPurges(purge.getKeyCount(), nowNanos);
        } else if (request.mutation() instanceof Mutation.Merge merge
                && request.deadlineNanos() != RecordStore.NO_DEADLINE
                && !RecordStore.hasPassed(request.deadlineNanos(), nowNanos)
                && !throttle.tryAdmit(merge.records(), nowNanos)) {
            throttled = true;
            return false;
        }
        return true;
    }

    private static boolean canShareSync(Mutation first, Mutation other) {
        return first instanceof Mutation.OfRecords
                ? other instanceof Mutation.OfRecords
                : first.getClass() == other.getClass();
    }
}
