package dev.tessaline.core.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tessaline.core.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenSetsTest {
    @Test
    void tokenCountIsTheNumberOfTokensOnTheRing() {
        assertThat(new TokenSets(16, List.of(0, 1)).computeTokens(NodeId.NONE)).hasSize(32);
        assertThat(new TokenSets(256, List.of(0)).computeTokens(NodeId.NONE)).hasSize(80);
        // The share of the 333rd set is 16,384 / 333 slots.
        assertThat(new TokenSets(256, List.of(332)).computeTokens(NodeId.NONE)).hasSize(49);
    }

    @Test
    void everyRackSizeIsBalanced() {
        TokenMap map = TokenMap.EMPTY;
        for (Member member : createRack(340)) {
            map = map.withMember(member);
            assertThat(computeMaxOwnershipRatio(map, 340)).as(member.name()).isLessThan(1.025);
        }
    }

    @Test
    void vacancySpreadsOverTheRack() {
        List<Member> members = createRack(133);
        TokenMap map = TokenMap.of(members);

        for (Member member : members) {
            assertThat(computeMaxOwnershipRatio(map.withMember(member.withState(NodeState.REMOVED)), 133))
                    .isLessThan(1.05);
        }
    }

    @Test
    void previousOwnerIsTheNextNodeClockwiseFromAJoiner() {
        List<Member> members = createRack(200);
        TokenMap before = TokenMap.of(members.subList(0, 199));
        TokenMap after = TokenMap.of(members);

        assertThat(after.getTargetRanges(members.getLast().id()).getRanges())
                .isNotEmpty()
                .allSatisfy(range -> assertThat(after.getClockwiseNodes(range.first(), 0, 2))
                        .containsExactly(members.getLast().id(), before.getTarget(range.first(), 0)));
    }

    /** Nodes that compute other tokens from one member table would disagree about every range. */
    @Test
    void layoutNeverChanges() {
        long[] tokens = IntStream.of(1, 16, 256)
                .boxed()
                .flatMap(count -> IntStream.range(0, 400).mapToObj(index -> new TokenSets(count, List.of(index))))
                .flatMapToLong(sets -> Arrays.stream(sets.computeTokens(NodeId.NONE)))
                .toArray();

        assertThat(Arrays.hashCode(tokens)).isEqualTo(-1057383457);
    }

    @Test
    void weightGivesAProportionalShare() {
        List<Member> members =
                new ArrayList<>(List.of(createMember(1, NodeState.NORMAL, 0, 1), createMember(2, NodeState.NORMAL, 3)));
        TokenSets sets = createAllocator(members).chooseSets(2);
        members.add(TestMembers.createMember(3, 0, NodeState.JOINING, sets));

        assertThat(sets.indexes()).containsExactly(2, 4);
        assertThat(new WireReader(sets.toBytes()).read(NodeTokens::decode)).isEqualTo(sets);
        assertThat(TokenMap.of(members).getOwnership(new NodeId(2))).isCloseTo(0.2, within(0.005));
        assertThat(TokenMap.of(members).getOwnership(new NodeId(3))).isCloseTo(0.4, within(0.005));
    }

    @Test
    void incumbentKeepsItsSetAndLosersClaimDistinctOnes() {
        List<Member> members = List.of(
                createMember(1, NodeState.JOINING, 0),
                createMember(2, NodeState.JOINING, 0),
                createMember(3, NodeState.NORMAL, 0));
        TokenMap map = TokenMap.of(members);

        assertThat(map.getTargetRanges(new NodeId(3))).isEqualTo(RangeSet.ALL);
        assertThat(members).map(member -> map.hasLostTokens(member.id())).containsExactly(true, true, false);
        assertThat(createAllocator(members).resolveConflicts(_ -> 1))
                .isEqualTo(Map.of(new NodeId(1), createSets(1), new NodeId(2), createSets(2)));
    }

    @Test
    void joinerTakesExactlyTheRangesOfALeaver() {
        List<Member> members = new ArrayList<>(createRack(3));
        RangeSet leaverRanges =
                TokenMap.of(members).getTargetRanges(members.get(1).id());
        members.set(1, members.get(1).withState(NodeState.LEAVING));
        members.add(TestMembers.createMember(
                9, 0, NodeState.JOINING, createAllocator(members).chooseSets(1)));

        assertThat(TokenMap.of(members).getTargetRanges(new NodeId(9))).isEqualTo(leaverRanges);
    }

    @Test
    void onlyARebalanceMovesAMemberToAVacancy() {
        TokenSetAllocator allocator = createAllocator(createRack(4).subList(1, 4));

        assertThat(allocator.resolveConflicts(_ -> 1)).isEmpty();
        assertThat(allocator.fillVacancies(_ -> 1)).isEqualTo(Map.of(new NodeId(4), createSets(0)));
    }

    @ParameterizedTest
    @ValueSource(ints = {133, 166})
    void retiringTheOldestNodesKeepsTheRackBalanced(int otherRackSize) {
        Map<NodeId, Member> members = new HashMap<>();
        createRack(166).forEach(member -> members.put(member.id(), member));
        for (int index = 0; index < 2 * otherRackSize; index++) {
            Member member =
                    TestMembers.createMember(1000 + index, 1 + index % 2, NodeState.NORMAL, createSets(index / 2));
            members.put(member.id(), member);
        }

        for (int id = 1; id <= 33; id++) {
            members.computeIfPresent(new NodeId(id), (_, member) -> member.withState(NodeState.LEAVING));
            VacancyPlanner.planMoves(members.values(), 0)
                    .forEach((moverId, sets) ->
                            members.computeIfPresent(moverId, (_, member) -> member.withTokens(sets)));
            members.remove(new NodeId(id));

            assertThat(computeMaxOwnershipRatio(TokenMap.of(members.values()), 166))
                    .isLessThanOrEqualTo(1.10);
        }
    }

    @Test
    void singleVacancyAmongCompleteGroupsWaitsForAJoiner() {
        List<Member> members = IntStream.range(1, 12)
                .mapToObj(id -> TestMembers.createMember(id, id % 3, NodeState.NORMAL, createSets(id / 3)))
                .toList();

        assertThat(VacancyPlanner.planMoves(members, 0)).isEmpty();
    }

    @Test
    void refusesOnlyWeightsThatTheSlotsCannotDivide() {
        assertThat(RackBalance.findWeightRefusal("a", Collections.nCopies(133, 16)))
                .isEmpty();
        assertThat(RackBalance.findWeightRefusal("a", Collections.nCopies(333, 16))
                        .orElseThrow())
                .contains("--weight", "rack a", "5328");
        assertThat(RackBalance.findWeightRefusal("a", Collections.nCopies(1025, 16))
                        .orElseThrow())
                .contains("16400", "smaller weights");
    }

    @Test
    void rejectsAnIndexOutOfRange() {
        assertThatThrownBy(() -> createSets(16_384)).hasMessageContainingAll("token set index", "16384");
    }

    private static double computeMaxOwnershipRatio(TokenMap map, int maxId) {
        return map.getNodeCount(0)
                * IntStream.rangeClosed(1, maxId)
                        .mapToDouble(id -> map.getOwnership(new NodeId(id)))
                        .max()
                        .orElseThrow();
    }

    private static List<Member> createRack(int nodeCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> createMember(index + 1, NodeState.NORMAL, index))
                .toList();
    }

    private static Member createMember(int id, NodeState state, Integer... indexes) {
        return TestMembers.createMember(id, 0, state, createSets(indexes));
    }

    private static TokenSets createSets(Integer... indexes) {
        return new TokenSets(TokenChoices.MAX_TOKEN_COUNT, List.of(indexes));
    }

    private static TokenSetAllocator createAllocator(List<Member> members) {
        return new TokenSetAllocator(members, 0, TokenChoices.MAX_TOKEN_COUNT);
    }
}
