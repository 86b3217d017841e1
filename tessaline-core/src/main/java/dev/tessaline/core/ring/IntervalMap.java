package dev.tessaline.core.ring;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Maps every token to an immutable value, and coalesces neighbours with equal values. Not thread-safe. */
public final class IntervalMap<V> {
    private final NavigableMap<Long, V> valuesByFirstToken = new TreeMap<>();

    public IntervalMap(V initialValue) {
        valuesByFirstToken.put(Long.MIN_VALUE, initialValue);
    }

    public V get(long token) {
        return Objects.requireNonNull(valuesByFirstToken.floorEntry(token)).getValue();
    }

    public void put(TokenRange range, V value) {
        if (range.last() != Long.MAX_VALUE) {
            V nextValue = get(range.last() + 1);
            if (nextValue.equals(value)) {
                valuesByFirstToken.remove(range.last() + 1);
            } else {
                valuesByFirstToken.put(range.last() + 1, nextValue);
            }
        }
        valuesByFirstToken.subMap(range.first(), true, range.last(), true).clear();
        if (range.first() == Long.MIN_VALUE || !get(range.first() - 1).equals(value)) {
            valuesByFirstToken.put(range.first(), value);
        }
    }

    /** Replaces the value of each token in {@code range} with the result of {@code function}. */
    public void update(TokenRange range, UnaryOperator<V> function) {
        for (Interval<V> interval : getIntervals(range)) {
            V newValue = function.apply(interval.value());
            if (!newValue.equals(interval.value())) {
                put(interval.range(), newValue);
            }
        }
    }

    /** Returns a copy of the intervals that cover {@code range}, clipped to it, in ascending order. */
    public List<Interval<V>> getIntervals(TokenRange range) {
        List<Interval<V>> intervals = new ArrayList<>();
        long first = range.first();
        V value = get(first);
        for (Map.Entry<Long, V> next :
                valuesByFirstToken.subMap(first, false, range.last(), true).entrySet()) {
            intervals.add(new Interval<>(new TokenRange(first, next.getKey() - 1), value));
            first = next.getKey();
            value = next.getValue();
        }
        intervals.add(new Interval<>(new TokenRange(first, range.last()), value));
        return intervals;
    }

    public int getIntervalCount() {
        return valuesByFirstToken.size();
    }

    /** Returns an immutable copy with each value converted by {@code mapper}, coalesced again. */
    public <R> IntervalSnapshot<R> createSnapshot(Function<V, R> mapper) {
        long[] firstTokens = new long[valuesByFirstToken.size()];
        List<R> values = new ArrayList<>();
        valuesByFirstToken.forEach((first, value) -> {
            R mapped = mapper.apply(value);
            if (values.isEmpty() || !values.getLast().equals(mapped)) {
                firstTokens[values.size()] = first;
                values.add(mapped);
            }
        });
        return new IntervalSnapshot<>(Arrays.copyOf(firstTokens, values.size()), values);
    }
}
