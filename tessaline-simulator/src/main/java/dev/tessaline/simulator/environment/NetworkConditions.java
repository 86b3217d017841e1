package dev.tessaline.simulator.environment;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The random behaviour of every link. Each message draws its own delay, so messages overtake each other.
 *
 * @param longDelayProbability the share of messages that are delayed by up to {@code maxLongDelay} in addition
 */
public record NetworkConditions(
        Duration minDelay,
        Duration maxDelay,
        double lossProbability,
        double duplicationProbability,
        double longDelayProbability,
        Duration maxLongDelay) {
    /** A data centre network without faults. */
    public static final NetworkConditions RELIABLE =
            new NetworkConditions(Duration.ofNanos(100_000), Duration.ofNanos(500_000), 0, 0, 0, Duration.ZERO);

    public NetworkConditions withDelay(Duration newMinDelay, Duration newMaxDelay) {
        return new NetworkConditions(
                newMinDelay, newMaxDelay, lossProbability, duplicationProbability, longDelayProbability, maxLongDelay);
    }

    public NetworkConditions withLoss(double probability) {
        return new NetworkConditions(
                minDelay, maxDelay, probability, duplicationProbability, longDelayProbability, maxLongDelay);
    }

    public NetworkConditions withDuplication(double probability) {
        return new NetworkConditions(
                minDelay, maxDelay, lossProbability, probability, longDelayProbability, maxLongDelay);
    }

    public NetworkConditions withLongDelays(double probability, Duration newMaxLongDelay) {
        return new NetworkConditions(
                minDelay, maxDelay, lossProbability, duplicationProbability, probability, newMaxLongDelay);
    }

    long drawDelayNanos(RandomGenerator random) {
        long delayNanos = random.nextLong(minDelay.toNanos(), maxDelay.toNanos() + 1);
        return random.nextDouble() < longDelayProbability
                ? delayNanos + random.nextLong(maxLongDelay.toNanos() + 1)
                : delayNanos;
    }
}
