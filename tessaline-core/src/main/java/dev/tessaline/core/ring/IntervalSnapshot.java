package dev.tessaline.core.ring;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** An immutable copy of an {@link IntervalMap}, for lookups from any thread. */
public final class IntervalSnapshot<V> {
    private final long[] firstTokens;
    private final List<V> values;

    IntervalSnapshot(long[] firstTokens, List<V> values) {
        this.firstTokens = firstTokens;
        this.values = values;
    }

    /** Returns the index of the last element of {@code sortedTokens} that is at most {@code token}, or -1. */
    static int findFloorIndex(long[] sortedTokens, long token) {
        // Tokens are hashes, so a branch on a comparison would be mispredicted half of the time.
        int index = -1;
        for (int count = sortedTokens.length + 1; count > 1; count -= count >> 1) {
            long candidate = sortedTokens[index + (count >> 1)];
            long difference = token - candidate;
            // All bits are set if token < candidate, also if the difference overflows.
            int lessMask = (int) ((difference ^ ((token ^ candidate) & (difference ^ token))) >> (Long.SIZE - 1));
            index += (count >> 1) & ~lessMask;
        }
        return index;
    }

    public V get(long token) {
        return values.get(findFloorIndex(firstTokens, token));
    }

    /** Returns the whole interval that contains {@code token}. */
    public Interval<V> getInterval(long token) {
        return clipInterval(findFloorIndex(firstTokens, token), TokenRange.ALL);
    }

    /** Returns the intervals that cover {@code range}, clipped to it, in ascending order. */
    public List<Interval<V>> getIntervals(TokenRange range) {
        List<Interval<V>> intervals = new ArrayList<>();
        int lastIndex = findFloorIndex(firstTokens, range.last());
        for (int index = findFloorIndex(firstTokens, range.first()); index <= lastIndex; index++) {
            intervals.add(clipInterval(index, range));
        }
        return intervals;
    }

    /** Returns the tokens whose value satisfies {@code predicate}. */
    public RangeSet findRanges(Predicate<V> predicate) {
        return RangeSet.of(getIntervals(TokenRange.ALL).stream()
                .filter(interval -> predicate.test(interval.value()))
                .map(Interval::range)
                .toList());
    }

    /** Returns a copy with {@code changes}, which are ascending and disjoint. It compares values only next to a change. */
    public IntervalSnapshot<V> withIntervals(List<Interval<V>> changes) {
        long[] newTokens = new long[firstTokens.length + 2 * changes.size()];
        List<V> newValues = new ArrayList<>(newTokens.length);
        long nextToken = Long.MIN_VALUE;
        for (Interval<V> change : changes) {
            if (change.range().first() != nextToken) {
                copyIntervals(new TokenRange(nextToken, change.range().first() - 1), newTokens, newValues);
            }
            appendInterval(change.range().first(), change.value(), newTokens, newValues);
            nextToken = change.range().last() + 1;
        }
        if (changes.isEmpty() || changes.getLast().range().last() != Long.MAX_VALUE) {
            copyIntervals(new TokenRange(nextToken, Long.MAX_VALUE), newTokens, newValues);
        }
        return new IntervalSnapshot<>(Arrays.copyOf(newTokens, newValues.size()), newValues);
    }

    private void copyIntervals(TokenRange range, long[] newTokens, List<V> newValues) {
        int firstIndex = findFloorIndex(firstTokens, range.first());
        int lastIndex = findFloorIndex(firstTokens, range.last());
        appendInterval(range.first(), values.get(firstIndex), newTokens, newValues);
        System.arraycopy(firstTokens, firstIndex + 1, newTokens, newValues.size(), lastIndex - firstIndex);
        newValues.addAll(values.subList(firstIndex + 1, lastIndex + 1));
    }

    private static <V> void appendInterval(long firstToken, V value, long[] newTokens, List<V> newValues) {
        if (newValues.isEmpty() || !newValues.getLast().equals(value)) {
            newTokens[newValues.size()] = firstToken;
            newValues.add(value);
        }
    }

    private Interval<V> clipInterval(int index, TokenRange bounds) {
        long last = index + 1 < firstTokens.length ? firstTokens[index + 1] - 1 : Long.MAX_VALUE;
        return new Interval<>(
                new TokenRange(Math.max(firstTokens[index], bounds.first()), Math.min(last, bounds.last())),
                values.get(index));
    }
}
