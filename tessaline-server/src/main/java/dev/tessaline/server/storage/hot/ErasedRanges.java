package dev.tessaline.server.storage.hot;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The range erasures that the cold store has not applied yet. Whatever it holds in these ranges is older than the
 * erasure, or is in the log as well, so readers ignore it. Thread-safe.
 */
public final class ErasedRanges {
    private final NavigableMap<Long, List<TokenRange>> rangesByPosition = new TreeMap<>();
    private volatile RangeSet union = RangeSet.EMPTY;
    private volatile long erasureCount;
    private RangeSet unreclaimed = RangeSet.EMPTY;

    public RangeSet getUnion() {
        return union;
    }

    /** Returns the number of erasures since the opening. It rises after {@link #getUnion}, and before the log drops their keys. */
    public long getErasureCount() {
        return erasureCount;
    }

    synchronized void add(long position, List<TokenRange> ranges) {
        rangesByPosition.put(position, ranges);
        union = union.union(RangeSet.of(ranges));
        erasureCount++;
    }

    public synchronized RangeSet getUnionBefore(long position) {
        return RangeSet.of(rangesByPosition.headMap(position).values().stream()
                .flatMap(List::stream)
                .toList());
    }

    /** Forgets the erasures before {@code position}, which have removed the cold rows of {@code occupiedRanges}. */
    public synchronized void markApplied(long position, RangeSet occupiedRanges) {
        rangesByPosition.headMap(position).clear();
        union = getUnionBefore(Long.MAX_VALUE);
        unreclaimed = unreclaimed.union(occupiedRanges);
    }

    /** Returns the ranges whose cold rows were removed since the last call. */
    public synchronized RangeSet takeUnreclaimed() {
        RangeSet ranges = unreclaimed;
        unreclaimed = RangeSet.EMPTY;
        return ranges;
    }
}
