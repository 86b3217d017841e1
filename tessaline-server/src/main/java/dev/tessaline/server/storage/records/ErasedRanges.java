package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The range erasures that are still in the log. Whatever the cold store holds in these ranges is older than the erasure,
 * or is in the log as well, so readers ignore it. Thread-safe.
 */
public final class ErasedRanges {
    private final NavigableMap<Long, List<TokenRange>> rangesByPosition = new TreeMap<>();
    private volatile RangeSet union = RangeSet.EMPTY;
    private RangeSet unreclaimed = RangeSet.EMPTY;

    public RangeSet getUnion() {
        return union;
    }

    synchronized void add(long position, List<TokenRange> ranges) {
        rangesByPosition.put(position, ranges);
        union = union.union(RangeSet.of(ranges));
        unreclaimed = unreclaimed.union(RangeSet.of(ranges));
    }

    /** Forgets the erasures before {@code position}, which a checkpoint has applied to the cold store. */
    synchronized void removeBefore(long position) {
        if (rangesByPosition.lowerKey(position) != null) {
            rangesByPosition.headMap(position).clear();
            union = RangeSet.of(
                    rangesByPosition.values().stream().flatMap(List::stream).toList());
        }
    }

    /** Returns the ranges that were erased since the last call. */
    public synchronized RangeSet takeUnreclaimed() {
        RangeSet ranges = unreclaimed;
        unreclaimed = RangeSet.EMPTY;
        return ranges;
    }
}
