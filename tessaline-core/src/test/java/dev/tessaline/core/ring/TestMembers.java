package dev.tessaline.core.ring;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Builds members for tests. */
public final class TestMembers {
    private TestMembers() {}

    public static Member createMember(long id, int rack, NodeState state, NodeTokens tokens) {
        String name = "n" + Long.toHexString(id);
        return new Member(new NodeId(id), name, rack, new NodeAddress(name, 7379), state, tokens, 1, 0, id);
    }

    /** Returns a NORMAL member whose tokens are balanced against {@code map}. */
    public static Member allocateMember(TokenMap map, long id, int rack, int tokenCount) {
        return createMember(
                id, rack, NodeState.NORMAL, TokenAllocator.chooseTokens(map, new NodeId(id), rack, tokenCount));
    }

    /** Returns members that joined in turn, the racks alternating. */
    public static List<Member> allocateMembers(int nodeCount, int tokenCount, RandomGenerator random) {
        List<Member> members = new ArrayList<>();
        TokenMap map = TokenMap.EMPTY;
        for (int index = 0; index < nodeCount; index++) {
            members.add(allocateMember(map, random.nextLong(), index % Member.RACK_COUNT, tokenCount));
            map = map.withMember(members.getLast());
        }
        return members;
    }
}
