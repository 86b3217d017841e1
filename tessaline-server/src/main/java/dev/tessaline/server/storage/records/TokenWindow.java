package dev.tessaline.server.storage.records;

import java.util.Arrays;

/**
 * Collects the tokens of a range from an unordered source. It shortens the range whenever it holds too many, so that a
 * page of a scan need not sort all keys of a hash tag.
 */
final class TokenWindow {
    private static final int MAX_TOKEN_COUNT = 8192;
    private static final int INITIAL_CAPACITY = 64;

    private final long first;
    private long last;
    private long[] tokens = {};
    private int count;

    TokenWindow(long first, long last) {
        this.first = first;
        this.last = last;
    }

    /** One unsigned comparison is nearly always false, and so predictable, where two signed ones would not be. */
    boolean covers(long token) {
        return Long.compareUnsigned(token - first, last - first) <= 0;
    }

    void add(long token) {
        if (count == tokens.length) {
            tokens = Arrays.copyOf(tokens, Math.max(INITIAL_CAPACITY, 2 * count));
        }
        tokens[count++] = token;
        if (count == MAX_TOKEN_COUNT) {
            Arrays.sort(tokens);
            count /= 2;
            last = tokens[count - 1];
        }
    }

    /** Returns the last token of the range that the window still covers. */
    long getLast() {
        return last;
    }

    long[] getSortedTokens() {
        long[] sorted = Arrays.copyOf(tokens, count);
        Arrays.sort(sorted);
        return sorted;
    }
}
