package dev.tessaline.core.store;

import dev.tessaline.core.ring.RangeSet;

/**
 * The state of the data directory when it was opened.
 *
 * @param salvagedRanges if the condition is CORRUPT, ranges that contain every record that storage has kept; otherwise empty
 * @param lostRanges the ranges whose records storage has erased because of a bad block, whatever the condition
 * @param acknowledge tells storage, without blocking, that the consequences of the other fields are durable, so that the
 *     next opening may report INTACT and PROVED, and no lost range
 */
public record DiskInspection(
        DiskCondition condition,
        DiskFreshness freshness,
        RangeSet salvagedRanges,
        RangeSet lostRanges,
        ClusterLabel label,
        Runnable acknowledge) {}
