package dev.tessaline.core.ring;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The sequence of token sets: a pure function of the token count and the index. Stored data depends on it, so it must
 * never change. Instances only memoize that function, and any thread may use them.
 *
 * <p>Set 0 divides the ring into equal arcs of whole hash slots. Each later set takes an equal share in as many arcs,
 * each from the start of an arc of the fullest donor. So sets 0 to n are balanced for every n, a slot has one
 * owner, and an arc's previous owner is the next node clockwise, where requests look for it during a join. Of the
 * donor's arcs it cuts the one that best evens out what each set would inherit from another.
 *
 * <p>A set has one token at the end of each arc, and no more arcs than its share has slots.
 * journal/replica-groups.md has the measurements.
 */
final class TokenLayout {
    static final int MAX_SET_COUNT = KeyTokens.SLOT_COUNT;

    /** A node whose set the other racks do not hold has two peers per donor. */
    private static final int MAX_DONOR_COUNT = 64;

    /** Favours the cut of a long arc, which would pass whole to one successor. */
    private static final int ARC_LENGTH_WEIGHT = 2;

    /** The sets whose successors are evened out. It bounds the table of {@link #inheritedSlotCounts}. */
    private static final int TRACKED_SET_COUNT = 512;

    private static final Map<Integer, TokenLayout> INSTANCES = new ConcurrentHashMap<>();

    private static final Comparator<SetArcs> FULLEST_FIRST =
            Comparator.<SetArcs>comparingInt(set -> -set.slotCount).thenComparingLong(SetArcs::computeTieBreaker);

    private final int arcCount;
    private final List<SetArcs> sets = new ArrayList<>();
    private final Queue<SetArcs> fullestSets = new PriorityQueue<>(FULLEST_FIRST);

    /** Element [a][b] is the number of slots that pass to set b if set a is vacant. */
    private final short[][] inheritedSlotCounts = new short[TRACKED_SET_COUNT][TRACKED_SET_COUNT];

    private TokenLayout(int arcCount) {
        this.arcCount = arcCount;
        SetArcs first = new SetArcs(0);
        for (int arcIndex = 1; arcIndex <= arcCount; arcIndex++) {
            int endSlot = arcIndex * KeyTokens.SLOT_COUNT / arcCount;
            first.addArc(endSlot - 1, endSlot - first.slotCount).insertBefore(first.arcs.getFirst());
        }
        first.arcs.forEach(arc -> countInheritance(arc, 1));
        addSet(first);
    }

    static TokenLayout getInstance(int tokenLimit) {
        return INSTANCES.computeIfAbsent(Math.min(tokenLimit, TokenSets.MAX_TOKENS_PER_SET), TokenLayout::new);
    }

    /** Returns the tokens of a set. Where several sets have a token in one slot, the highest index comes first. */
    synchronized long[] computeTokens(int setIndex) {
        while (sets.size() <= setIndex) {
            addSet(takeNextSet());
        }
        long offset = (long) setIndex * TokenChoices.MAX_TOKEN_COUNT;
        return sets.get(setIndex).arcs.stream()
                .mapToLong(arc -> KeyTokens.getSlotRange(arc.lastSlot).last() - offset)
                .toArray();
    }

    private SetArcs takeNextSet() {
        SetArcs set = new SetArcs(sets.size());
        Queue<SetArcs> donors = new PriorityQueue<>(FULLEST_FIRST);
        while (donors.size() < MAX_DONOR_COUNT && !fullestSets.isEmpty()) {
            donors.add(fullestSets.remove());
        }
        int fairSlotCount = KeyTokens.SLOT_COUNT / (sets.size() + 1);
        while (set.arcs.size() < arcCount && set.slotCount < fairSlotCount) {
            SetArcs donor = donors.remove();
            int slotCount = Math.ceilDiv(fairSlotCount - set.slotCount, arcCount - set.arcs.size());
            Arc arc = chooseArc(donor, set.setIndex, slotCount);
            moveSlots(arc, Math.min(arc.slotCount, slotCount), donor, set);
            donors.add(donor);
        }
        fullestSets.addAll(donors);
        return set;
    }

    /** Returns the donor's arc with the lowest cost, among those that can give the most of {@code slotCount} slots. */
    private Arc chooseArc(SetArcs donor, int newSetIndex, int slotCount) {
        return Collections.min(
                donor.arcs,
                Comparator.<Arc>comparingInt(arc -> -Math.min(arc.slotCount, slotCount))
                        .thenComparingLong(arc -> computeCost(arc, newSetIndex, slotCount))
                        .thenComparingLong(arc -> arc.tieBreaker));
    }

    /** Returns half the change in the sum of squares of {@link #inheritedSlotCounts}, less a bonus for length. */
    private long computeCost(Arc arc, int newSetIndex, long slotCount) {
        if (arc.previous.setIndex == newSetIndex) {
            return Long.MAX_VALUE;
        }
        if (newSetIndex >= TRACKED_SET_COUNT) {
            return -arc.slotCount;
        }
        short[] previousCounts = inheritedSlotCounts[arc.previous.setIndex];
        long previousSlotCount = arc.previous.slotCount;
        return previousSlotCount * (previousCounts[newSetIndex] - previousCounts[arc.setIndex] + previousSlotCount)
                - slotCount
                        * (inheritedSlotCounts[arc.setIndex][arc.next.setIndex] + ARC_LENGTH_WEIGHT * arc.slotCount);
    }

    private void moveSlots(Arc arc, int slotCount, SetArcs donor, SetArcs recipient) {
        Arc previous = arc.previous;
        Stream.of(previous, arc).distinct().forEach(changed -> countInheritance(changed, -1));
        arc.slotCount -= slotCount;
        donor.slotCount -= slotCount;
        recipient.addArc(arc.lastSlot - arc.slotCount, slotCount).insertBefore(arc);
        Stream.of(previous, arc.previous, arc).distinct().forEach(changed -> countInheritance(changed, 1));
    }

    private void countInheritance(Arc arc, int sign) {
        if (sets.size() < TRACKED_SET_COUNT) {
            inheritedSlotCounts[arc.setIndex][arc.next.setIndex] += (short) (sign * arc.slotCount);
        }
    }

    private void addSet(SetArcs set) {
        sets.add(set);
        fullestSets.add(set);
    }

    /** XXH3 of 8 bytes is a bijection, so different arguments never tie. */
    private static long hashPair(int first, int second) {
        return Hashing.xxh3_64().hashLongToLong((long) first << Integer.SIZE | second);
    }

    /** The {@code slotCount} slots up to {@code lastSlot} that the sets computed so far have left to one token. */
    private static final class Arc {
        final int setIndex;
        final int lastSlot;
        final long tieBreaker;
        int slotCount;
        Arc previous = this;
        Arc next = this;

        Arc(int setIndex, int lastSlot, int slotCount) {
            this.setIndex = setIndex;
            this.lastSlot = lastSlot;
            this.tieBreaker = hashPair(setIndex, lastSlot);
            this.slotCount = slotCount;
        }

        void insertBefore(Arc successor) {
            previous = successor.previous;
            next = successor;
            previous.next = this;
            successor.previous = this;
        }
    }

    /** The arcs of one set. */
    private static final class SetArcs {
        final int setIndex;
        final List<Arc> arcs = new ArrayList<>();
        int slotCount;

        SetArcs(int setIndex) {
            this.setIndex = setIndex;
        }

        Arc addArc(int lastSlot, int arcSlotCount) {
            arcs.add(new Arc(setIndex, lastSlot, arcSlotCount));
            slotCount += arcSlotCount;
            return arcs.getLast();
        }

        long computeTieBreaker() {
            return hashPair(setIndex, slotCount);
        }
    }
}
