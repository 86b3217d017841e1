package dev.tessaline.core.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemberHealingTest {
    private static final int MINUTE = 30_000_000;
    private static final int MINUTES_PER_DAY = 1440;

    private final Member node = createMember(1, NodeState.NORMAL, TokenChoices.of(new int[] {3, 1, 4}));
    private final Member spare = createMember(2, NodeState.SPARE, TokenChoices.NONE);

    @Test
    void successorOfASuccessorHasTheFirstNodesIndependentTokens() {
        Member secondSuccessor =
                createMember(3, NodeState.SPARE, TokenChoices.NONE).succeed(spare.succeed(node));

        Member decoded = new WireReader(secondSuccessor.toBytes()).read(Member::decode);

        assertThat(decoded).isEqualTo(secondSuccessor);
        assertThat(decoded.tokens().computeTokens(decoded.id()))
                .isEqualTo(node.tokens().computeTokens(node.id()));
    }

    @Test
    void successorBecomesTheTargetOnlyWithTheExclusion() {
        TokenMap tokenMap = TokenMap.of(List.of(node, spare.succeed(node)));

        assertThat(tokenMap.getTargetRanges(node.id())).isEqualTo(RangeSet.ALL);
        assertThat(tokenMap.withMember(node.exclude(MINUTE)).getTargetRanges(spare.id()))
                .isEqualTo(RangeSet.ALL);
    }

    @Test
    void changeThatRacesWithTheExclusionDoesNotUndoIt() {
        Member excluded = node.exclude(MINUTE);

        assertThat(excluded.withState(NodeState.NORMAL).state()).isEqualTo(NodeState.OUT);
        assertThat(excluded.withTokens(node.tokens()).tokens()).isEqualTo(TokenChoices.NONE);
    }

    @Test
    void memberThatAcceptsOneExclusionOutranksAConcurrentOneAndKeepsItsPause() {
        Member paused = node.withHealing(HealingRecord.NONE.withPause(7, true));

        Member accepted = paused.withPlacementOf(node.exclude(MINUTE));

        assertThat(accepted.state()).isEqualTo(NodeState.OUT);
        assertThat(accepted.healing().paused()).isTrue();
        assertThat(accepted.version()).isGreaterThan(paused.exclude(MINUTE + 1).version());
    }

    @Test
    void exclusionsCountForADay() {
        HealingRecord healing = node.exclude(MINUTE).exclude(MINUTE + 1).healing();

        assertThat(healing.countRecentExclusions(MINUTE + MINUTES_PER_DAY)).isEqualTo(2);
        assertThat(healing.countRecentExclusions(MINUTE + 1 + MINUTES_PER_DAY)).isZero();
    }

    @Test
    void generationWithoutASuccessorIsRejected() {
        byte[] bytes = node.withProcess(node.address(), Long.MAX_VALUE, 1).toBytes();

        assertThatThrownBy(() -> new WireReader(bytes).read(Member::decode)).isInstanceOf(WireFormatException.class);
    }

    private static Member createMember(long id, NodeState state, NodeTokens tokens) {
        return new Member(
                new NodeId(id),
                "n" + id,
                2,
                new NodeAddress("n" + id, 7379),
                state,
                tokens,
                1,
                Member.FIRST_VERSION,
                id);
    }
}
