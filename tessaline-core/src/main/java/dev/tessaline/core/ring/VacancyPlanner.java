package dev.tessaline.core.ring;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which vacancies of a rack do not wait for a joiner. The holder of the rack's highest set moves to a vacancy if that
 * takes it from no group into a complete one, or while several vacancies leave a node above {@link
 * RackBalance#MAX_SHARE_RATIO}. Other vacancies remain, because each such move streams one more node's data. Nodes with equal
 * views compute equal plans. journal/replica-groups.md has the measurements.
 */
public final class VacancyPlanner {
    private final Map<NodeId, TokenSets> setsById = new HashMap<>();
    private final NavigableMap<Integer, NodeId> holdersByIndex = new TreeMap<>();
    private final Map<Integer, Set<Integer>> otherRacksByIndex = new HashMap<>();
    private final Set<Integer> leavingIndexes = new HashSet<>();
    private boolean selectionPending;
    /** A move only lowers an index, so the ring of the first check covers all later ones. */
    private @Nullable TokenSetRing ring;

    private VacancyPlanner() {}

    /** Returns the new sets of the members of {@code rack} that should move. It is empty while a member has yet to select sets. */
    public static Map<NodeId, TokenSets> planMoves(Collection<Member> members, int rack) {
        VacancyPlanner planner = new VacancyPlanner();
        members.forEach(member -> planner.addMember(member, rack));
        return planner.selectionPending || planner.setsById.isEmpty() ? Map.of() : planner.fillVacancies();
    }

    private void addMember(Member member, int rack) {
        boolean staying = member.state().isStaying();
        if (!(member.tokens() instanceof TokenSets sets)) {
            selectionPending |= staying && member.rack() == rack;
        } else if (staying && member.rack() == rack) {
            setsById.put(member.id(), sets);
            sets.indexes().forEach(index -> selectionPending |= holdersByIndex.put(index, member.id()) != null);
        } else if (staying) {
            sets.indexes()
                    .forEach(index -> otherRacksByIndex
                            .computeIfAbsent(index, _ -> new HashSet<>())
                            .add(member.rack()));
        } else if (member.rack() == rack) {
            leavingIndexes.addAll(sets.indexes());
        }
    }

    private Map<NodeId, TokenSets> fillVacancies() {
        // The data of a LEAVING node has not spread yet, so it moves once if its set is taken now.
        Deque<Integer> vacancies = IntStream.range(0, holdersByIndex.lastKey())
                .boxed()
                .filter(index -> !holdersByIndex.containsKey(index))
                .sorted(Comparator.comparingInt(this::countOtherRacks)
                        .thenComparing(leavingIndexes::contains)
                        .reversed())
                .collect(Collectors.toCollection(ArrayDeque::new));
        Map<NodeId, TokenSets> changes = new TreeMap<>();
        while (!vacancies.isEmpty()
                && (completesGroup(vacancies.getFirst()) || (vacancies.size() > 1 && isUnbalanced()))) {
            int vacancy = vacancies.removeFirst();
            Map.Entry<Integer, NodeId> highest = Objects.requireNonNull(holdersByIndex.pollLastEntry());
            TokenSets sets =
                    Objects.requireNonNull(setsById.get(highest.getValue())).replaceIndex(highest.getKey(), vacancy);
            holdersByIndex.put(vacancy, highest.getValue());
            setsById.put(highest.getValue(), sets);
            changes.put(highest.getValue(), sets);
            vacancies.removeIf(index -> index > holdersByIndex.lastKey());
        }
        return changes;
    }

    private boolean completesGroup(int vacancy) {
        return countOtherRacks(holdersByIndex.lastKey()) == 0 && countOtherRacks(vacancy) == Member.RACK_COUNT - 1;
    }

    private boolean isUnbalanced() {
        if (ring == null) {
            ring = new TokenSetRing(setsById.values().iterator().next().tokenLimit(), holdersByIndex.lastKey() + 1);
        }
        return ring.computeMaxShareRatio(setsById.values()) > RackBalance.MAX_SHARE_RATIO;
    }

    private int countOtherRacks(int index) {
        return otherRacksByIndex.getOrDefault(index, Set.of()).size();
    }
}
