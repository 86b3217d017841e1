package dev.tessaline.core.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TestMembers;
import dev.tessaline.core.ring.TokenMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** With independent tokens a move unsettles most members, and a status poll searches once per member. */
class ParticipantSearchTest {
    private final List<Member> members = TestMembers.allocateMembers(30, 16, new SplittableRandom(1));
    private final TokenMap tokenMap = TokenMap.of(members);
    private final Availability availability = new Availability(
            tokenMap,
            members.stream()
                    .map(member -> new Availability.UnsettledMember(
                            member, true, RangeSet.EMPTY, false, tokenMap.getTargetRanges(member.id())))
                    .toList(),
            List.of());

    @Test
    void searchAmongUnsettledMembersEndsAtMaxCount() {
        assertThat(availability.findParticipants(RangeSet.ALL, 5)).hasSize(5);
    }

    @Test
    void searchWithoutALimitFindsEveryUnsettledMember() {
        assertThat(availability.findParticipants(RangeSet.ALL, Integer.MAX_VALUE))
                .containsExactlyInAnyOrderElementsOf(
                        members.stream().map(Member::id).toList());
    }
}
