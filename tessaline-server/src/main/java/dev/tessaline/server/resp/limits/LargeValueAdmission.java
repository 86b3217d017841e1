package dev.tessaline.server.resp.limits;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * Bounds the bytes of large values that all data loops of a node replicate or read at a time. Commands beyond the bound wait
 * in arrival order, before their timeout starts. Otherwise they would overflow the transport's buffers, which the loops share,
 * and time out on a healthy cluster. Each connection has at most one waiting command. Thread-safe.
 */
public final class LargeValueAdmission {
    /** Smaller commands need no admission, so they touch no shared state and never wait behind large ones. */
    public static final int MIN_BYTES = 256 << 10;

    private final long maxBytes;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private final TimeoutTracker timeouts = new TimeoutTracker();
    private long usedBytes;

    private record Waiter(long sizeBytes, long arrivalNanos, Executor loop, LongConsumer onAdmitted) {}

    public LargeValueAdmission(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Returns true if {@code sizeBytes} are admitted at once. Otherwise {@code onAdmitted} runs later on {@code loop}, with the
     * nanoseconds that the command has used of its timeout.
     */
    public synchronized boolean acquire(long sizeBytes, long arrivalNanos, Executor loop, LongConsumer onAdmitted) {
        if (usedBytes < maxBytes) {
            usedBytes += sizeBytes;
            return true;
        }
        waiters.add(new Waiter(sizeBytes, arrivalNanos, loop, onAdmitted));
        return false;
    }

    public synchronized void recordTimeout(long nowNanos) {
        timeouts.recordTimeout(nowNanos);
    }

    public synchronized void release(long sizeBytes) {
        usedBytes -= sizeBytes;
        while (usedBytes < maxBytes && !waiters.isEmpty()) {
            Waiter waiter = waiters.remove();
            usedBytes += waiter.sizeBytes;
            long elapsedNanos = timeouts.getElapsedNanos(waiter.arrivalNanos);
            waiter.loop.execute(() -> waiter.onAdmitted.accept(elapsedNanos));
        }
    }
}
