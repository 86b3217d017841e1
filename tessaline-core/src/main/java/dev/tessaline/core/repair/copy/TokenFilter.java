package dev.tessaline.core.repair.copy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.Arrays;

/** Tests many tokens against one {@link RangeSet}. A table of token prefixes spares most of them the binary search. */
final class TokenFilter {
    private static final int PREFIX_BITS = 12;
    private static final byte CONTAINED = 1;
    private static final byte AT_BOUNDARY = 2;

    private final RangeSet ranges;
    private final byte[] prefixStates = new byte[1 << PREFIX_BITS];

    TokenFilter(RangeSet ranges) {
        this.ranges = ranges;
        for (TokenRange range : ranges.getRanges()) {
            Arrays.fill(prefixStates, getPrefix(range.first()), getPrefix(range.last()), CONTAINED);
            prefixStates[getPrefix(range.first())] = AT_BOUNDARY;
            prefixStates[getPrefix(range.last())] = AT_BOUNDARY;
        }
    }

    boolean contains(long token) {
        byte state = prefixStates[getPrefix(token)];
        return state == CONTAINED || (state == AT_BOUNDARY && ranges.contains(token));
    }

    private static int getPrefix(long token) {
        return (int) ((token ^ Long.MIN_VALUE) >>> (Long.SIZE - PREFIX_BITS));
    }
}
