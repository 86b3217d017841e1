package dev.tessaline.core.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TokenMapTest {
    @Property(tries = 60, seed = "1")
    void matchesBruteForceModelAfterRandomChurn(@ForAll long seed) {
        Random random = new Random(seed);
        Map<NodeId, Member> members = new TreeMap<>();
        TokenMap map = TokenMap.EMPTY;
        for (int step = random.nextInt(1, 25); step > 0; step--) {
            Member member = createRandomMember(random, 0);
            members.put(member.id(), member);
            map = map.withMember(member);
        }
        members.values().removeIf(member -> member.state().isDeparted());

        TokenMap rebuilt = TokenMap.of(members.values());
        assertThat(map.getDigest()).isEqualTo(rebuilt.getDigest());
        assertThat(map.getPendingRangesDigest()).isEqualTo(rebuilt.getPendingRangesDigest());
        for (Member member : members.values()) {
            assertThat(map.getOwnership(member.id()))
                    .isCloseTo(map.getTargetRanges(member.id()).getRingFraction(), within(1e-9));
            for (long token : listBoundaryTokens(member)) {
                assertMatchesModel(map, members.values(), token);
            }
        }
    }

    @Property(tries = 100, seed = "1")
    void dependsOnlyOnTheLatestRecordOfEachId(@ForAll long seed) {
        Random random = new Random(seed);
        Map<NodeId, Member> members = new TreeMap<>();
        TokenMap map = TokenMap.EMPTY;
        for (int step = 0; step < 15; step++) {
            List<Member> batch = Stream.generate(() -> createRandomMember(random, random.nextInt(Member.RACK_COUNT)))
                    .limit(random.nextInt(1, 4))
                    .toList();
            batch.forEach(member -> members.put(member.id(), member));
            map = map.withMembers(batch);

            List<Member> shuffled = new ArrayList<>(members.values());
            Collections.shuffle(shuffled, random);
            TokenMap rebuilt = TokenMap.of(shuffled);
            assertThat(map.getDigest()).isEqualTo(rebuilt.getDigest());
            assertThat(map.getPendingRanges()).isEqualTo(rebuilt.getPendingRanges());
            for (NodeId id : members.keySet()) {
                assertThat(map.getTargetRanges(id)).isEqualTo(rebuilt.getTargetRanges(id));
            }
        }
    }

    @Test
    void restartKeepsTheSameInstanceAndStateChangeAltersTheDigest() {
        List<Member> members = TestMembers.allocateMembers(6, 16, new Random(1));
        TokenMap map = TokenMap.of(members);

        assertThat(map.withMember(members.getFirst().withState(NodeState.NORMAL)))
                .isSameAs(map);
        assertThat(map.withMember(members.getFirst().withState(NodeState.LEAVING))
                        .getDigest())
                .isNotEqualTo(map.getDigest());
    }

    @Test
    void emptyRackHasNoTarget() {
        assertThat(TokenMap.EMPTY.getClockwiseNodes(5, 0, 3)).isEmpty();
        assertThatThrownBy(() -> TokenMap.EMPTY.getTarget(5, 1)).hasMessageContaining("rack 1");
    }

    private static Member createRandomMember(Random random, int rack) {
        int[] choices = random.ints(random.nextInt(1, 9), 0, TokenChoices.CANDIDATE_COUNT)
                .toArray();
        NodeState state = List.of(NodeState.values()).get(random.nextInt(NodeState.values().length));
        NodeTokens tokens = random.nextBoolean()
                ? TokenChoices.of(choices)
                : new TokenSets(
                        4, random.ints(random.nextInt(1, 3), 0, 4).boxed().toList());
        return TestMembers.createMember(random.nextInt(1, 8), rack, state, tokens);
    }

    private static long[] listBoundaryTokens(Member member) {
        LongStream neighbours = LongStream.of(Placement.of(member).computeTokens())
                .flatMap(token -> LongStream.of(token - 1, token, token + 1));
        return LongStream.concat(neighbours, LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE))
                .toArray();
    }

    private static void assertMatchesModel(TokenMap map, Collection<Member> members, long token) {
        List<Member> clockwise = walkClockwise(members, token);
        NodeId target = findFirstExcept(clockwise, NodeState.LEAVING);
        NodeId source = findFirstExcept(clockwise, NodeState.JOINING);

        assertThat(map.getTarget(token, 0)).isEqualTo(target);
        assertThat(map.getClockwiseNodes(token, 0, 3))
                .isEqualTo(clockwise.stream().map(Member::id).limit(3).toList());
        assertThat(members.stream()
                        .map(Member::id)
                        .filter(id -> map.getTargetRanges(id).contains(token)))
                .containsExactly(target);
        assertThat(map.getTokenRanges(clockwise.getFirst().id()).contains(token))
                .isTrue();
        assertThat(visitTargets(map, TokenRange.ALL, token)).containsExactly(target);
        assertThat(visitTargets(map, new TokenRange(token, token), token)).containsExactly(target);
        assertThat(map.getPendingRanges().stream()
                        .filter(pending -> pending.range().contains(token))
                        .map(pending -> List.of(pending.source(), pending.target()))
                        .toList())
                .isEqualTo(source.equals(target) ? List.of() : List.of(List.of(source, target)));
    }

    private static List<NodeId> visitTargets(TokenMap map, TokenRange bounds, long token) {
        List<NodeId> targets = new ArrayList<>();
        map.forEachTarget(bounds, 0, (range, id) -> {
            assertThat(bounds.intersect(range)).isEqualTo(range);
            if (range.contains(token)) {
                targets.add(id);
            }
        });
        return targets;
    }

    private static List<Member> walkClockwise(Collection<Member> members, long token) {
        Map<Long, List<Member>> membersByDistance = new TreeMap<>(Long::compareUnsigned);
        Comparator<Member> precedence = Comparator.comparing((Member member) -> member.state() == NodeState.JOINING)
                .thenComparing(Member::id);
        for (Member member : members.stream().sorted(precedence).toList()) {
            for (long memberToken : Placement.of(member).computeTokens()) {
                membersByDistance
                        .computeIfAbsent(memberToken - token, _ -> new ArrayList<>())
                        .add(member);
            }
        }
        return membersByDistance.values().stream()
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private static NodeId findFirstExcept(List<Member> clockwise, NodeState skippedState) {
        return clockwise.stream()
                .filter(member -> member.state() != skippedState)
                .findFirst()
                .orElse(clockwise.getFirst())
                .id();
    }
}
