package dev.tessaline.core.healing;

import java.time.Duration;

/**
 * The timing and limits of healing. The initiator and each witness apply their own, so the strictest prevail.
 *
 * @param delay how long a member must be unreachable before a spare replaces it
 * @param stopDelay the same for a member that has announced its stop, if that is longer
 * @param removalDelay how long a member without tokens must be DOWN before it is removed
 * @param concurrencyLimit the number of spares that may rebuild at a time
 * @param dailyLimit the number of members that may be excluded within a day
 */
public record HealingSettings(
        Duration delay, Duration stopDelay, Duration removalDelay, int concurrencyLimit, int dailyLimit) {
    public static final HealingSettings DEFAULT =
            new HealingSettings(Duration.ofMinutes(5), Duration.ofHours(1), Duration.ofDays(1), 2, 3);

    /** Spreading fills the other nodes of the rack, and a later replacement moves the data a second time. */
    private static final int SPREAD_DELAY_FACTOR = 12;

    /** Returns how long a limit that protects only bandwidth may keep healing from a member. */
    Duration getLimitTimeout() {
        return delay.multipliedBy(SPREAD_DELAY_FACTOR);
    }

    /** Returns how long a member must be unreachable before its ranges move to a spare, or {@code spread} over its rack. */
    public Duration getRequiredDelay(boolean stopAnnounced, boolean spread) {
        Duration required = spread ? delay.multipliedBy(SPREAD_DELAY_FACTOR) : delay;
        return stopAnnounced && stopDelay.compareTo(required) > 0 ? stopDelay : required;
    }
}
