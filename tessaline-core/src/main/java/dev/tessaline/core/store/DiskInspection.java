package dev.tessaline.core.store;

import dev.tessaline.core.ring.RangeSet;

/**
 * The state of the data directory when it was opened.
 *
 * @param salvagedRanges if the condition is CORRUPT, ranges that contain every record that storage has kept; otherwise empty
 * @param acknowledge tells storage, without blocking, that the consequences of {@code condition} and {@code freshness} are
 *     durable, so that the next opening may report INTACT and PROVED
 */
public record DiskInspection(
        DiskCondition condition,
        DiskFreshness freshness,
        RangeSet salvagedRanges,
        ClusterLabel label,
        Runnable acknowledge) {}
