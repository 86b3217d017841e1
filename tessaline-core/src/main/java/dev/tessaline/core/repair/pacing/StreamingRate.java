package dev.tessaline.core.repair.pacing;

import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.DataPlaneBarrier;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Lowers the streaming rate of a node while its clients wait. The signal is the time that the {@link DataPlaneBarrier}
 * takes: it passes through the queue of every data loop and of storage, as a client's write does, and costs the request
 * path nothing. The rate falls multiplicatively and rises additively, and is sampled only while chunks flow.
 */
public final class StreamingRate {
    private static final Duration SAMPLE_DELAY = Duration.ofMillis(20);
    private static final long TARGET_LATENCY_NANOS = Duration.ofMillis(4).toNanos();
    private static final double DECREASE_FACTOR = 0.85;

    /** How far some work gives way to clients. The share of slow samples at which its rate settles is proportional to its step. */
    public enum Policy {
        /** Moves and loads restore redundancy, capacity or data, so they go on however busy the node is. */
        URGENT(0.25, 0.005),
        /** Nothing waits for a backup, so it leaves clients their tail latency. */
        DEFERRABLE(0.1, 0.001);

        private final double minFraction;
        private final double increaseStep;

        Policy(double minFraction, double increaseStep) {
            this.minFraction = minFraction;
            this.increaseStep = increaseStep;
        }
    }

    private final Environment environment;
    private final DataPlaneBarrier barrier;
    private final BooleanSupplier clientActivity;
    private final long maxBytesPerSecond;
    private final Map<Policy, Double> fractions = new EnumMap<>(Policy.class);
    private boolean sampling;
    private boolean servingClients;

    public StreamingRate(
            Environment environment, DataPlaneBarrier barrier, BooleanSupplier clientActivity, long maxBytesPerSecond) {
        this.environment = environment;
        this.barrier = barrier;
        this.clientActivity = clientActivity;
        this.maxBytesPerSecond = maxBytesPerSecond;
        Stream.of(Policy.values()).forEach(policy -> fractions.put(policy, 1.0));
    }

    public double getBytesPerSecond(Policy policy) {
        return Objects.requireNonNull(fractions.get(policy)) * (double) maxBytesPerSecond;
    }

    /** Returns whether the node was serving clients at the latest sample. */
    public boolean isServingClients() {
        return servingClients;
    }

    /** Returns the time that {@code byteCount} takes at the present rate. */
    long chargeBytes(long byteCount, Policy policy) {
        if (!sampling && byteCount > 0) {
            sampling = true;
            environment.loop().schedule(SAMPLE_DELAY, this::takeSample);
        }
        return (long) ((double) byteCount * 1e9 / getBytesPerSecond(policy));
    }

    private void takeSample() {
        long startNanos = environment.clock().getTimeNanos();
        barrier.runAfterPendingWrites(() -> {
            servingClients = clientActivity.getAsBoolean();
            boolean slow = servingClients && environment.clock().getTimeNanos() - startNanos > TARGET_LATENCY_NANOS;
            fractions.replaceAll((policy, fraction) -> Math.clamp(
                    slow ? fraction * DECREASE_FACTOR : fraction + policy.increaseStep, policy.minFraction, 1));
            sampling = false;
        });
    }
}
