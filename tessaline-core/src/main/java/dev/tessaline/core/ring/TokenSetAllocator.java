package dev.tessaline.core.ring;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Decides which token sets the nodes of one rack should hold, from one node's view of the members. Nodes with equal views
 * compute equal results, so several can select at once without a conflict. The sets of a LEAVING node are free, which lets
 * its ranges move straight to a joiner.
 */
public final class TokenSetAllocator {
    private final List<Member> rackMembers;
    private final int tokenLimit;
    private final boolean rackGrouped;

    /** {@code defaultTokenLimit} applies only if no member of any rack has token sets. */
    public TokenSetAllocator(Collection<Member> members, int rack, int defaultTokenLimit) {
        this.rackMembers = members.stream()
                .filter(member -> member.rack() == rack && member.isActive())
                .sorted(Comparator.comparing(Placement::of, Placement.PRECEDENCE))
                .toList();
        this.tokenLimit = members.stream()
                .mapToInt(member -> member.tokens() instanceof TokenSets sets ? sets.tokenLimit() : 0)
                .filter(count -> count > 0)
                .max()
                .orElse(defaultTokenLimit);
        this.rackGrouped = (rackMembers.isEmpty() ? members : rackMembers)
                .stream().anyMatch(member -> member.tokens() instanceof TokenSets);
    }

    /** Returns whether any node of the rack has token sets, in which case all should. An empty rack follows the others. */
    public boolean isRackGrouped() {
        return rackGrouped;
    }

    /** Returns the lowest {@code weight} free sets, for a node that is not a member yet. */
    public TokenSets chooseSets(int weight) {
        return extendSets(List.of(), weight);
    }

    /** Returns the sets of {@code predecessor}, and further free ones if {@code weight} is higher than its weight. */
    public TokenSets inheritSets(Member predecessor, int weight) {
        return extendSets(listIndexes(predecessor), weight)
                .withPrecedence(predecessor.tokens().getPrecedence());
    }

    /** Returns whether {@code member} has a set that the rack would not use if it had no vacancy. */
    public boolean isAboveVacancies(Member member) {
        int totalWeight = listStayingMembers().stream()
                .mapToInt(other -> other.tokens().getWeight())
                .sum();
        return listIndexes(member).stream().anyMatch(index -> index >= totalWeight);
    }

    /** Returns the weights of the rack in the order of its sets, followed by {@code addedWeight}. */
    public List<Integer> listWeightsWith(int addedWeight) {
        Stream<Integer> weights = listStayingMembers().stream()
                .map(this::listIndexes)
                .filter(indexes -> !indexes.isEmpty())
                .sorted(Comparator.comparing(List::getFirst))
                .map(List::size);
        return Stream.concat(weights, Stream.of(addedWeight)).toList();
    }

    private TokenSets extendSets(List<Integer> indexes, int weight) {
        BitSet heldIndexes = new BitSet();
        listStayingMembers().forEach(member -> listIndexes(member).forEach(heldIndexes::set));
        return addFreeSets(indexes, weight, heldIndexes);
    }

    /**
     * Returns new sets for each member that has none, or that selects a set of a member with precedence.
     *
     * @param weights gives the number of sets that a member should hold
     */
    public Map<NodeId, TokenSets> resolveConflicts(ToIntFunction<Member> weights) {
        return reassignSets(weights, TokenLayout.MAX_SET_COUNT);
    }

    /** Like {@link #resolveConflicts}, but also moves the holders of the highest indexes to the vacant ones. */
    public Map<NodeId, TokenSets> fillVacancies(ToIntFunction<Member> weights) {
        return reassignSets(
                weights, listStayingMembers().stream().mapToInt(weights).sum());
    }

    private Map<NodeId, TokenSets> reassignSets(ToIntFunction<Member> weights, int indexLimit) {
        BitSet heldIndexes = new BitSet();
        Map<Member, List<Integer>> keptIndexes = new LinkedHashMap<>();
        for (Member member : listStayingMembers()) {
            List<Integer> indexes = listIndexes(member).stream()
                    .filter(index -> index < indexLimit && !heldIndexes.get(index))
                    .toList();
            indexes.forEach(heldIndexes::set);
            if (indexes.size() < weights.applyAsInt(member)) {
                keptIndexes.put(member, indexes);
            }
        }
        Map<NodeId, TokenSets> changes = new LinkedHashMap<>();
        keptIndexes.forEach((member, indexes) -> {
            int weight = weights.applyAsInt(member);
            // Concurrent joiners can together exceed the layout. The last ones then wait for a vacancy.
            if (heldIndexes.cardinality() + weight - indexes.size() <= TokenLayout.MAX_SET_COUNT) {
                changes.put(member.id(), addFreeSets(indexes, weight, heldIndexes));
            }
        });
        return changes;
    }

    private TokenSets addFreeSets(List<Integer> keptIndexes, int weight, BitSet heldIndexes) {
        List<Integer> indexes = new ArrayList<>(keptIndexes);
        while (indexes.size() < weight) {
            indexes.add(heldIndexes.nextClearBit(0));
            heldIndexes.set(indexes.getLast());
        }
        return new TokenSets(tokenLimit, indexes);
    }

    /** Sets of another size, which concurrent conversions can produce, belong to another layout and do not count. */
    private List<Integer> listIndexes(Member member) {
        return member.tokens() instanceof TokenSets sets && sets.tokenLimit() == tokenLimit
                ? sets.indexes()
                : List.of();
    }

    private List<Member> listStayingMembers() {
        return rackMembers.stream().filter(member -> member.state().isStaying()).toList();
    }
}
