package dev.tessaline.core.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenChoices;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObserverRingTest {
    private final List<Member> members = createMembers();
    private final MemberTable table = MemberTable.EMPTY.withMembers(members);

    @Test
    void observersAreTwoPerRackOnDistinctOtherHosts() {
        ObserverRing ring = new ObserverRing(table, _ -> false);
        for (Member subject : members) {
            List<Member> observers = ring.findObservers(subject);

            assertThat(observers).extracting(Member::rack).containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2);
            assertThat(observers)
                    .extracting(observer -> observer.address().host())
                    .doesNotHaveDuplicates()
                    .doesNotContain(subject.address().host());
            assertThat(ring.findSubjects(observers.getLast().id())).contains(subject);
        }
    }

    @Test
    void suspectedObserversAreReplaced() {
        ObserverRing ring = new ObserverRing(table, id -> table.findMember(id).rack() == 0);

        assertThat(ring.findObservers(members.getFirst())).hasSize(6).noneMatch(observer -> observer.rack() == 0);
    }

    /** Returns 150 members on 15 hosts. */
    private static List<Member> createMembers() {
        Random random = new Random(1);
        return IntStream.range(0, 150)
                .mapToObj(index -> new Member(
                        new NodeId(random.nextLong()),
                        "n" + index,
                        index % 3,
                        new NodeAddress("host" + index % 15, 7000 + index),
                        NodeState.NORMAL,
                        TokenChoices.NONE,
                        1,
                        0,
                        index))
                .toList();
    }
}
