package dev.tessaline.core.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenSets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberTableTest {
    /** The multiples of the second and third step have equal hashes in their low bits. */
    @ParameterizedTest
    @ValueSource(longs = {1, 1 << 16, 0x1_0000_0001L, 0x9e37_79b9_7f4a_7c15L})
    void findsExactlyItsMembersAtEverySize(long idStep) {
        MemberTable table = MemberTable.EMPTY;
        for (int count = 1; count <= 70; count++) {
            Member added = createMember(new NodeId(count * idStep));
            assertThat(table.findMember(added.id())).isNull();

            Member changed = added.withState(NodeState.LEAVING);
            table = table.withMembers(List.of(added)).withMembers(List.of(changed));

            assertThat(table.findMember(added.id())).isEqualTo(changed);
            assertThat(table.getMembers()).hasSize(count).extracting(Member::id).isSorted();
            for (int index = 0; index < count; index++) {
                assertThat(table.findIndex(table.getMembers().get(index).id())).isEqualTo(index);
            }
        }
    }

    private static Member createMember(NodeId id) {
        TokenSets tokens = new TokenSets(1, List.of(0));
        return new Member(id, "n" + id, 0, new NodeAddress("n" + id, 7379), NodeState.NORMAL, tokens, 1, 0, 1);
    }
}
