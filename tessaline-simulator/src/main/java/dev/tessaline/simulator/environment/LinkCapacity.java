package dev.tessaline.simulator.environment;

import java.time.Duration;

/**
 * What a host's link carries in each direction.
 *
 * @param packetsPerSecond a packet holds up to 64 KiB of the messages that one host sends to another on one lane at one instant
 * @param maxQueueDelay a message that would wait longer is dropped
 */
public record LinkCapacity(double bytesPerSecond, double packetsPerSecond, Duration maxQueueDelay) {
    private static final Duration DEFAULT_MAX_QUEUE_DELAY = Duration.ofSeconds(2);

    public static LinkCapacity ofBytesPerSecond(double bytesPerSecond) {
        return new LinkCapacity(bytesPerSecond, Double.POSITIVE_INFINITY, DEFAULT_MAX_QUEUE_DELAY);
    }

    public static LinkCapacity ofPacketsPerSecond(double packetsPerSecond) {
        return new LinkCapacity(Double.POSITIVE_INFINITY, packetsPerSecond, DEFAULT_MAX_QUEUE_DELAY);
    }
}
