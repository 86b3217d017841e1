package dev.tessaline.core.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenAllocatorTest {
    @ParameterizedTest
    @ValueSource(ints = {6, 12, 99})
    void balancesNodesThatJoinInTurn(int nodeCount) {
        assertThat(computeFullestOverMean(TestMembers.allocateMembers(nodeCount, 256, new Random(1))))
                .isLessThan(1.04);
    }

    @Test
    void staysBalancedThroughRoundsOfFiftyConcurrentJoinsAndTwentyLeaves() {
        Random random = new Random(2);
        List<Member> members = TestMembers.allocateMembers(999, 256, random);
        for (int round = 0; round < 3; round++) {
            TokenMap mapBeforeChurn = TokenMap.of(members);
            // The oldest nodes leave, because they are the likeliest to hold long segments.
            members.subList(0, 20).clear();
            for (int index = 0; index < 50; index++) {
                members.add(TestMembers.allocateMember(mapBeforeChurn, random.nextLong(), index % 3, 256));
            }
            assertThat(computeFullestOverMean(members)).isLessThan(1.10);
        }
    }

    @Test
    void rejectsTokenCountOutOfRange() {
        assertThatThrownBy(() -> TokenAllocator.chooseTokens(TokenMap.EMPTY, new NodeId(1), 0, 257))
                .hasMessage("tokenCount must be in [1, 256], got 257");
    }

    private static double computeFullestOverMean(List<Member> members) {
        TokenMap map = TokenMap.of(members);
        return members.stream()
                .mapToDouble(member -> map.getOwnership(member.id()) * map.getNodeCount(member.rack()))
                .max()
                .orElseThrow();
    }
}
