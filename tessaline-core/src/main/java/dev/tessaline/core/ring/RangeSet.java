package dev.tessaline.core.ring;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable set of tokens, held as ascending ranges that neither overlap nor touch. */
public final class RangeSet implements Encodable {
    public static final RangeSet EMPTY = new RangeSet(List.of());
    public static final RangeSet ALL = of(TokenRange.ALL);

    private final List<TokenRange> ranges;
    private final long[] firstTokens;

    private RangeSet(List<TokenRange> ranges) {
        this.ranges = List.copyOf(ranges);
        this.firstTokens = new long[ranges.size()];
        Arrays.setAll(firstTokens, index -> ranges.get(index).first());
    }

    public static RangeSet of(TokenRange range) {
        return new RangeSet(List.of(range));
    }

    /** Returns the union of {@code ranges}, which may overlap and be in any order. */
    public static RangeSet of(Collection<TokenRange> ranges) {
        List<TokenRange> sorted = new ArrayList<>(ranges);
        sorted.sort(Comparator.comparingLong(TokenRange::first));
        List<TokenRange> merged = new ArrayList<>();
        for (TokenRange range : sorted) {
            if (merged.isEmpty() || hasGap(merged.getLast(), range)) {
                merged.add(range);
            } else if (range.last() > merged.getLast().last()) {
                merged.add(new TokenRange(merged.removeLast().first(), range.last()));
            }
        }
        return new RangeSet(merged);
    }

    private static boolean hasGap(TokenRange previous, TokenRange next) {
        return previous.last() < next.first() && previous.last() + 1 != next.first();
    }

    public static RangeSet decode(WireReader reader) {
        return of(reader.readList(TokenRange::decode));
    }

    public List<TokenRange> getRanges() {
        return ranges;
    }

    public boolean isEmpty() {
        return ranges.isEmpty();
    }

    public boolean contains(long token) {
        int index = IntervalSnapshot.findFloorIndex(firstTokens, token);
        return index >= 0 && token <= ranges.get(index).last();
    }

    public boolean containsAll(RangeSet other) {
        return intersect(other).equals(other);
    }

    public RangeSet union(RangeSet other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        List<TokenRange> combined = new ArrayList<>(ranges);
        combined.addAll(other.ranges);
        return of(combined);
    }

    public RangeSet intersect(RangeSet other) {
        return new RangeSet(listOverlaps(other, Integer.MAX_VALUE));
    }

    public boolean intersects(RangeSet other) {
        return !listOverlaps(other, 1).isEmpty();
    }

    /** Returns the first {@code maxCount} common ranges. The cost follows the smaller set, since the larger may have 100,000 ranges. */
    private List<TokenRange> listOverlaps(RangeSet other, int maxCount) {
        if (ranges.size() > other.ranges.size()) {
            return other.listOverlaps(this, maxCount);
        }
        List<TokenRange> overlaps = new ArrayList<>();
        for (int index = 0; index < firstTokens.length && overlaps.size() < maxCount; index++) {
            TokenRange range = ranges.get(index);
            int otherIndex = Math.max(0, IntervalSnapshot.findFloorIndex(other.firstTokens, range.first()));
            while (otherIndex < other.firstTokens.length
                    && other.firstTokens[otherIndex] <= range.last()
                    && overlaps.size() < maxCount) {
                TokenRange overlap = range.intersect(other.ranges.get(otherIndex++));
                if (overlap != null) {
                    overlaps.add(overlap);
                }
            }
        }
        return overlaps;
    }

    public RangeSet subtract(RangeSet other) {
        return isEmpty() || other.isEmpty() ? this : intersect(other.complement());
    }

    public RangeSet complement() {
        List<TokenRange> gaps = new ArrayList<>();
        long nextToken = Long.MIN_VALUE;
        for (TokenRange range : ranges) {
            if (range.first() != nextToken) {
                gaps.add(new TokenRange(nextToken, range.first() - 1));
            }
            nextToken = range.last() + 1;
        }
        if (!contains(Long.MAX_VALUE)) {
            gaps.add(new TokenRange(nextToken, Long.MAX_VALUE));
        }
        return new RangeSet(gaps);
    }

    public double getRingFraction() {
        return ranges.stream().mapToDouble(TokenRange::getRingFraction).sum();
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeList(ranges);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RangeSet that && ranges.equals(that.ranges);
    }

    @Override
    public int hashCode() {
        return ranges.hashCode();
    }

    @Override
    public String toString() {
        return ranges.toString();
    }
}
