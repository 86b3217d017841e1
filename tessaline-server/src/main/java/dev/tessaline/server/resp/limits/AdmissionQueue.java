package dev.tessaline.server.resp.limits;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * An asynchronous semaphore. It admits any size while some capacity is free, so an item larger than the capacity still runs.
 * Waiters are admitted in arrival order, urgent ones first. Thread-safe.
 */
public final class AdmissionQueue {
    /** How long a command may wait for room, in a queue or in the client buffers, before it is refused. */
    public static final Duration MAX_WAIT = Duration.ofSeconds(5);

    private final long capacity;
    private final SequencedSet<Waiter> urgentWaiters = new LinkedHashSet<>();
    private final SequencedSet<Waiter> otherWaiters = new LinkedHashSet<>();
    private long usedSize;

    public AdmissionQueue(long capacity) {
        this.capacity = capacity;
    }

    public synchronized boolean tryAcquire(long size) {
        // There are no waiters while capacity is free, so this overtakes nobody.
        boolean admitted = usedSize < capacity;
        if (admitted) {
            usedSize += size;
        }
        return admitted;
    }

    /**
     * Acquires {@code size}, or fails with OVERLOADED after {@code maxWait}. Call and cancel it on {@code loop}, where {@code
     * completion} runs in a later task unless it is cancelled first.
     */
    public synchronized Cancellable acquire(
            long size, boolean urgent, EventLoop loop, Duration maxWait, Completion completion) {
        Waiter waiter = new Waiter(size, loop, maxWait, completion);
        (urgent ? urgentWaiters : otherWaiters).add(waiter);
        admitWaiters();
        return waiter;
    }

    public synchronized void release(long size) {
        usedSize -= size;
        admitWaiters();
    }

    synchronized long getUsedSize() {
        return usedSize;
    }

    private void admitWaiters() {
        while (usedSize < capacity && !(urgentWaiters.isEmpty() && otherWaiters.isEmpty())) {
            Waiter waiter = (urgentWaiters.isEmpty() ? otherWaiters : urgentWaiters).removeFirst();
            usedSize += waiter.size;
            waiter.loop.execute(waiter::reportAdmission);
        }
    }

    private synchronized boolean removeWaiter(Waiter waiter) {
        return urgentWaiters.remove(waiter) || otherWaiters.remove(waiter);
    }

    /** Its methods run on its loop. */
    private final class Waiter implements Cancellable {
        private final long size;
        private final EventLoop loop;
        private final Completion completion;
        private final Cancellable timer;
        private boolean cancelled;

        Waiter(long size, EventLoop loop, Duration maxWait, Completion completion) {
            this.size = size;
            this.loop = loop;
            this.completion = completion;
            this.timer = loop.schedule(maxWait, this::reportTimeout);
        }

        @Override
        public void cancel() {
            cancelled = true;
            timer.cancel();
            removeWaiter(this);
        }

        private void reportAdmission() {
            timer.cancel();
            if (cancelled) {
                release(size);
            } else {
                completion.onComplete(null);
            }
        }

        private void reportTimeout() {
            if (removeWaiter(this)) {
                completion.onComplete(new RequestException(RequestException.Kind.OVERLOADED));
            }
        }
    }
}
