package dev.tessaline.core.node.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.node.status.Availability.UnsettledMember;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TestMembers;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** {@link Availability} computes with each member's deviation from the token map. The model looks at one token at a time. */
class AvailabilityModelTest {
    private static final int TOKEN_SAMPLE_COUNT = 20;

    @Property(seed = "1", tries = 100)
    void participantsAndReplicaCountsMatchModel(@ForAll long seed) {
        Model model = new Model(new SplittableRandom(seed));
        Member faultyMember = model.members.getFirst();
        Availability availability = new Availability(model.tokenMap, List.copyOf(model.unsettledById.values()));
        Availability verified = availability.withFaults(List.of(new ReplicaFault(faultyMember, null, "disk")));
        List<Member> workingMembers = model.members.stream()
                .filter(member -> !member.equals(faultyMember) && model.isWorking(member))
                .toList();

        for (long token : model.random.longs(TOKEN_SAMPLE_COUNT).toArray()) {
            assertThat(verified.findParticipants(RangeSet.of(new TokenRange(token, token)), Integer.MAX_VALUE))
                    .containsExactlyInAnyOrderElementsOf(workingMembers.stream()
                            .filter(member -> model.isVoting(member, token) || model.isReceiving(member, token))
                            .map(Member::id)
                            .toList());
            long rackCount = workingMembers.stream()
                    .filter(member -> model.isVoting(member, token))
                    .map(Member::rack)
                    .distinct()
                    .count();
            assertThat(verified.findUnderReplicatedRanges().contains(token)).isEqualTo(rackCount < 3);
            assertThat(verified.findUnavailableRanges().contains(token)).isEqualTo(rackCount < 2);
        }
    }

    @Property(seed = "2", tries = 20)
    void searchEndsAtMaxCount(@ForAll long seed) {
        Model model = new Model(new SplittableRandom(seed));
        Availability availability = new Availability(model.tokenMap, List.copyOf(model.unsettledById.values()));

        assertThat(availability.findParticipants(RangeSet.ALL, 3)).hasSize(3);
    }

    /** A cluster in which most members are unsettled: silent, or with arbitrary missing, surplus and incoming ranges. */
    private static final class Model {
        final SplittableRandom random;
        final List<Member> members;
        final TokenMap tokenMap;
        final Map<NodeId, UnsettledMember> unsettledById = new LinkedHashMap<>();

        Model(SplittableRandom random) {
            this.random = random;
            this.members = TestMembers.allocateMembers(15, 8, random);
            this.tokenMap = TokenMap.of(members);
            for (Member member : members) {
                RangeSet votingRanges = tokenMap.getTargetRanges(member.id())
                        .subtract(drawRanges())
                        .union(drawRanges());
                if (random.nextInt(4) > 0) {
                    unsettledById.put(
                            member.id(),
                            new UnsettledMember(
                                    member,
                                    random.nextInt(8) > 0,
                                    drawRanges(),
                                    false,
                                    random.nextInt(6) == 0 ? null : votingRanges));
                }
            }
        }

        private RangeSet drawRanges() {
            long first = random.nextLong();
            long last = random.nextLong();
            return first <= last ? RangeSet.of(new TokenRange(first, last)) : RangeSet.EMPTY;
        }

        boolean isWorking(Member member) {
            UnsettledMember node = unsettledById.get(member.id());
            return node == null || (node.diskWritable() && node.votingRanges() != null);
        }

        boolean isTarget(Member member, long token) {
            return tokenMap.getTarget(token, member.rack()).equals(member.id());
        }

        boolean isVoting(Member member, long token) {
            UnsettledMember node = unsettledById.get(member.id());
            return node == null
                    ? isTarget(member, token)
                    : node.getVotingRanges().contains(token);
        }

        boolean isReceiving(Member member, long token) {
            UnsettledMember node = unsettledById.get(member.id());
            if (node == null) {
                return false;
            }
            boolean hasSource = !node.receivingRanges().isEmpty()
                    || members.stream().anyMatch(other -> other.rack() == member.rack() && isVoting(other, token));
            return node.receivingRanges().contains(token) || (isTarget(member, token) && hasSource);
        }
    }
}
