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
                .isLessThan(1.03);
    }

    @Test
    void staysBalancedWhenFiftyJoinConcurrentlyAndTwentyLeave() {
        Random random = new Random(2);
        List<Member> members = TestMembers.allocateMembers(999, 256, random);
        assertThat(computeFullestOverMean(members)).isLessThan(1.03);

        TokenMap mapBeforeChurn = TokenMap.of(members);
        for (int index = 0; index < 20; index++) {
            members.remove(random.nextInt(members.size()));
        }
        for (int index = 0; index < 50; index++) {
            members.add(TestMembers.allocateMember(mapBeforeChurn, random.nextLong(), index % 3, 256));
        }
        assertThat(computeFullestOverMean(members)).isLessThan(1.10);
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
