package dev.tessaline.core.repair.pacing;

import java.util.Arrays;

/** The latest values of a series. */
final class SampleHistory {
    private final long[] values;
    private long count;

    SampleHistory(int capacity) {
        values = new long[capacity];
    }

    void add(long value) {
        values[(int) (count++ % values.length)] = value;
    }

    /** Returns the number of values that were ever added. */
    long getCount() {
        return count;
    }

    /** Returns the value that {@code fraction} of the retained ones do not exceed. There must be at least one. */
    long findQuantile(double fraction) {
        long[] sorted = Arrays.copyOf(values, (int) Math.min(count, values.length));
        Arrays.sort(sorted);
        return sorted[(int) (fraction * (sorted.length - 1))];
    }
}
