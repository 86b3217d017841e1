package dev.tessaline.core.repair.pacing;

import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.DataPlaneBarrier;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Lowers the streaming rate of a node while its clients wait. The signal is the time that the {@link DataPlaneBarrier}
 * takes: it passes through the queue of every data loop and of storage, as a client's write does, and costs the request
 * path nothing. The rate falls multiplicatively and rises additively, and is sampled only while chunks flow.
 */
public final class StreamingRate {
    private static final Duration SAMPLE_DELAY = Duration.ofMillis(20);
    private static final long TARGET_LATENCY_NANOS = Duration.ofMillis(4).toNanos();
    private static final double DECREASE_FACTOR = 0.85;
    private static final double INCREASE_STEP = 0.005;

    /** Moves restore redundancy and add capacity, so they go on however busy the node is. */
    private static final double MIN_FRACTION = 0.25;

    private final Environment environment;
    private final DataPlaneBarrier barrier;
    private final BooleanSupplier clientActivity;
    private final long maxBytesPerSecond;
    private double fraction = 1;
    private boolean sampling;
    private boolean servingClients;

    public StreamingRate(
            Environment environment, DataPlaneBarrier barrier, BooleanSupplier clientActivity, long maxBytesPerSecond) {
        this.environment = environment;
        this.barrier = barrier;
        this.clientActivity = clientActivity;
        this.maxBytesPerSecond = maxBytesPerSecond;
    }

    public double getBytesPerSecond() {
        return fraction * (double) maxBytesPerSecond;
    }

    /** Returns whether the node was serving clients at the latest sample. */
    public boolean isServingClients() {
        return servingClients;
    }

    /** Returns the time that {@code byteCount} takes at the present rate. */
    long chargeBytes(long byteCount) {
        if (!sampling && byteCount > 0) {
            sampling = true;
            environment.loop().schedule(SAMPLE_DELAY, this::takeSample);
        }
        return (long) ((double) byteCount * 1e9 / getBytesPerSecond());
    }

    private void takeSample() {
        long startNanos = environment.clock().getTimeNanos();
        barrier.runAfterPendingWrites(() -> {
            servingClients = clientActivity.getAsBoolean();
            boolean slow = servingClients && environment.clock().getTimeNanos() - startNanos > TARGET_LATENCY_NANOS;
            fraction = Math.clamp(slow ? fraction * DECREASE_FACTOR : fraction + INCREASE_STEP, MIN_FRACTION, 1);
            sampling = false;
        });
    }
}
