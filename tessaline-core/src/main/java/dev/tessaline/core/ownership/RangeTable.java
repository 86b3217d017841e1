package dev.tessaline.core.ownership;

import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The disjoint ranges for which this node has state, in token order. Confined to the control loop. */
final class RangeTable {
    private final OwnershipContext context;
    private final NavigableMap<Long, LocalRange> rangesByFirstToken = new TreeMap<>();

    RangeTable(OwnershipContext context) {
        this.context = context;
    }

    /** Returns a live view of all ranges. */
    Collection<LocalRange> getRanges() {
        return rangesByFirstToken.values();
    }

    /** Returns ranges that cover exactly {@code tokens}: splits at both bounds, and fills gaps with empty ranges. */
    List<LocalRange> splitRanges(TokenRange tokens) {
        splitAt(tokens.first());
        if (tokens.last() != Long.MAX_VALUE) {
            splitAt(tokens.last() + 1);
        }
        List<LocalRange> parts = new ArrayList<>();
        long nextToken = tokens.first();
        do {
            parts.add(getOrCreateRange(nextToken, tokens.last()));
            nextToken = parts.getLast().getTokens().last() + 1;
        } while (nextToken != tokens.last() + 1);
        return parts;
    }

    /** Applies {@code action} to the ranges that cover exactly {@code tokens}, and marks them dirty. */
    void updateRanges(RangeSet tokens, Consumer<LocalRange> action) {
        for (TokenRange part : tokens.getRanges()) {
            for (LocalRange range : splitRanges(part)) {
                action.accept(range);
                range.dirty = true;
            }
        }
    }

    /** Returns whether every token of {@code tokens} is in a range that satisfies {@code predicate}. */
    boolean allMatch(TokenRange tokens, Predicate<LocalRange> predicate) {
        LocalRange range = findRange(tokens.first());
        while (range != null && predicate.test(range)) {
            if (range.getTokens().last() >= tokens.last()) {
                return true;
            }
            range = findRange(range.getTokens().last() + 1);
        }
        return false;
    }

    /** Joins idle neighbours with equal state, and drops idle ranges without state. */
    void coalesceRanges() {
        LocalRange previous = null;
        for (Iterator<LocalRange> iterator = getRanges().iterator(); iterator.hasNext(); ) {
            LocalRange range = iterator.next();
            boolean empty = range.isIdle() && range.getRecord().equals(RangeRecord.EMPTY);
            if (empty || (previous != null && previous.tryAppend(range))) {
                iterator.remove();
            } else {
                previous = range;
            }
        }
    }

    /** Returns the result of {@code mapper} for each range, and {@code absentValue} for all other tokens. */
    <V> IntervalSnapshot<V> createSnapshot(Function<LocalRange, V> mapper, V absentValue) {
        IntervalMap<V> values = new IntervalMap<>(absentValue);
        getRanges().forEach(range -> values.put(range.getTokens(), mapper.apply(range)));
        return values.createSnapshot(Function.identity());
    }

    private @Nullable LocalRange findRange(long token) {
        Map.Entry<Long, LocalRange> floor = rangesByFirstToken.floorEntry(token);
        return floor != null && floor.getValue().getTokens().contains(token) ? floor.getValue() : null;
    }

    private void splitAt(long token) {
        LocalRange range = findRange(token);
        if (range != null && range.getTokens().first() != token) {
            rangesByFirstToken.put(token, range.splitAt(token));
        }
    }

    private LocalRange getOrCreateRange(long firstToken, long maxLastToken) {
        LocalRange range = rangesByFirstToken.get(firstToken);
        if (range == null) {
            Long nextFirstToken = rangesByFirstToken.higherKey(firstToken);
            long lastToken = nextFirstToken == null ? maxLastToken : Math.min(maxLastToken, nextFirstToken - 1);
            range = new LocalRange(context, new TokenRange(firstToken, lastToken), RangeRecord.EMPTY);
            rangesByFirstToken.put(firstToken, range);
        }
        return range;
    }
}
