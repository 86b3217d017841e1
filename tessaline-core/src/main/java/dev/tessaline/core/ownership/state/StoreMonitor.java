package dev.tessaline.core.ownership.state;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.MetadataStore;
import java.time.Duration;

/**
 * Decides whether this node can store the ranges that move to it. A pending node that cannot store costs its rack's vote on
 * every write, so it must neither stay pending nor become so again. Confined to the control loop.
 */
public final class StoreMonitor {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MEASUREMENT_INTERVAL = Duration.ofMillis(500);

    private final EventLoop loop;
    private final MetadataStore store;
    private final DataPlaneBarrier barrier;
    private boolean measuring;
    private long stalledNanos;
    private boolean receiving;

    /** The highest free space since the present handoffs began. */
    private long initialFreeBytes;

    private long requiredFreeBytes;

    public StoreMonitor(EventLoop loop, MetadataStore store, DataPlaneBarrier barrier) {
        this.loop = loop;
        this.store = store;
        this.barrier = barrier;
    }

    public boolean isStoring() {
        return store.isDiskWritable()
                && store.getFreeBytes() >= requiredFreeBytes
                && stalledNanos < STALL_TIMEOUT.toNanos();
    }

    /** Runs at the start of each cycle. {@code incomingBytes} is what the unfinished transfers have received. */
    public void updateState(boolean anyRangePending, long incomingBytes) {
        if (isStoring()) {
            requiredFreeBytes = 0;
        }
        if (anyRangePending) {
            initialFreeBytes = receiving ? Math.max(initialFreeBytes, store.getFreeBytes()) : store.getFreeBytes();
            measureStall();
            if (!store.isDiskWritable()) {
                // Discarding the partial copies frees space, which the same handoffs would fill again. They can succeed
                // with more
                // space than they had, or, if another program filled the disk, with much more than they took.
                requiredFreeBytes =
                        Math.max(requiredFreeBytes, (long) Math.min(1.1 * initialFreeBytes, 2.0 * incomingBytes));
            }
        }
        receiving = anyRangePending;
    }

    /** A disk or a data loop that hangs reports no failure. A pause of the whole process counts as one interval. */
    private void measureStall() {
        if (measuring) {
            return;
        }
        measuring = true;
        Cancellable timer =
                loop.scheduleRepeatedly(MEASUREMENT_INTERVAL, () -> stalledNanos += MEASUREMENT_INTERVAL.toNanos());
        barrier.runAfterPendingWrites(() -> {
            timer.cancel();
            stalledNanos = 0;
            loop.schedule(MEASUREMENT_INTERVAL, () -> measuring = false);
        });
    }
}
