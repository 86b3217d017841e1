package dev.tessaline.core.replication;

import dev.tessaline.core.time.TimeBounds;

/**
 * The cluster time at which a {@link KeyUpdate} runs.
 *
 * @param now is known, and exact if the update has a relative expiry or the key a report history
 * @param maxValidFloorMillis no coordinator has accepted a later event time, so a later floor stems from wrong clocks
 */
public record UpdateTime(TimeBounds now, long maxValidFloorMillis) {
    public long getMicros() {
        return now.earliestMicros();
    }

    public long getMillis() {
        return now.getEarliestMillis();
    }
}
