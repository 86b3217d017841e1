package dev.tessaline.core.ownership.state;

import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The disjoint ranges for which this node has state, in token order. Confined to the control loop. */
public final class RangeTable {
    private final OwnershipContext context;
    private final NavigableMap<Long, LocalRange> rangesByFirstToken = new TreeMap<>();
    private final Set<LocalRange> activeRanges = new LinkedHashSet<>();

    public RangeTable(OwnershipContext context) {
        this.context = context;
    }

    /** Returns a live view of all ranges. */
    public Collection<LocalRange> getRanges() {
        return rangesByFirstToken.values();
    }

    /** Returns a live view of the ranges that a commit cycle must visit. All others are idle and committed. */
    public Collection<LocalRange> getActiveRanges() {
        return activeRanges;
    }

    /** A range must be active before it is changed. */
    public void activateRange(LocalRange range) {
        activeRanges.add(range);
    }

    /** Returns active ranges that cover exactly {@code tokens}: splits at both bounds, and fills the gaps. */
    public List<LocalRange> splitRanges(TokenRange tokens) {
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
        activeRanges.addAll(parts);
        return parts;
    }

    /** Applies {@code action} to the ranges that cover exactly {@code tokens}, and marks them dirty. */
    public void updateRanges(RangeSet tokens, Consumer<LocalRange> action) {
        for (TokenRange part : tokens.getRanges()) {
            for (LocalRange range : splitRanges(part)) {
                action.accept(range);
                range.dirty = true;
            }
        }
    }

    /** Returns whether every token of {@code tokens} is in a range that satisfies {@code predicate}. */
    public boolean allMatch(TokenRange tokens, Predicate<LocalRange> predicate) {
        LocalRange range = findRange(tokens.first());
        while (range != null && predicate.test(range)) {
            if (range.getTokens().last() >= tokens.last()) {
                return true;
            }
            range = findRange(range.getTokens().last() + 1);
        }
        return false;
    }

    /** Deactivates the idle ranges: drops those without state, and joins the others with equal neighbours. */
    void deactivateIdleRanges() {
        for (LocalRange range :
                getActiveRanges().stream().filter(LocalRange::isIdle).toList()) {
            if (activeRanges.remove(range)) {
                coalesceRange(range);
            }
        }
    }

    private void coalesceRange(LocalRange range) {
        if (range.getRecord().equals(RangeRecord.EMPTY)) {
            removeRange(range);
            return;
        }
        Map.Entry<Long, LocalRange> next =
                rangesByFirstToken.higherEntry(range.getTokens().first());
        if (next != null && range.tryAppend(next.getValue())) {
            removeRange(next.getValue());
        }
        Map.Entry<Long, LocalRange> previous =
                rangesByFirstToken.lowerEntry(range.getTokens().first());
        if (previous != null && previous.getValue().tryAppend(range)) {
            removeRange(range);
        }
    }

    private void addRange(LocalRange range) {
        rangesByFirstToken.put(range.getTokens().first(), range);
        activeRanges.add(range);
    }

    private void removeRange(LocalRange range) {
        rangesByFirstToken.remove(range.getTokens().first());
        activeRanges.remove(range);
    }

    private @Nullable LocalRange findRange(long token) {
        Map.Entry<Long, LocalRange> floor = rangesByFirstToken.floorEntry(token);
        return floor != null && floor.getValue().getTokens().contains(token) ? floor.getValue() : null;
    }

    private void splitAt(long token) {
        LocalRange range = findRange(token);
        if (range != null && range.getTokens().first() != token) {
            addRange(range.splitAt(token));
        }
    }

    private LocalRange getOrCreateRange(long firstToken, long maxLastToken) {
        LocalRange range = rangesByFirstToken.get(firstToken);
        if (range == null) {
            Long nextFirstToken = rangesByFirstToken.higherKey(firstToken);
            long lastToken = nextFirstToken == null ? maxLastToken : Math.min(maxLastToken, nextFirstToken - 1);
            range = new LocalRange(context, new TokenRange(firstToken, lastToken), RangeRecord.EMPTY);
            addRange(range);
        }
        return range;
    }
}
