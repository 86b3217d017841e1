package dev.tessaline.server.resp;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenAllocator;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.server.resp.slots.SlotMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A cluster view that a test changes directly. */
public final class TestCluster implements ClusterView {
    public final List<Member> members = new ArrayList<>();
    final Set<NodeId> downNodes = new HashSet<>();
    private TokenMap tokenMap = TokenMap.EMPTY;

    public TestCluster(int nodeCount) {
        IntStream.range(0, nodeCount).forEach(_ -> addNode(NodeState.NORMAL));
    }

    Member addNode(NodeState state) {
        int index = members.size();
        NodeId id = new NodeId(index + 1L);
        int rack = index % Member.RACK_COUNT;
        TokenChoices tokens = TokenAllocator.chooseTokens(tokenMap, id, rack, TokenChoices.MAX_TOKEN_COUNT);
        members.add(
                new Member(id, "n" + index, rack, new NodeAddress("127.0.0.1", 7000 + index), state, tokens, 1, 1, 1));
        tokenMap = tokenMap.withMember(members.getLast());
        return members.getLast();
    }

    public SlotMap computeSlotMap() {
        return SlotMap.compute(tokenMap, List.copyOf(members));
    }

    @Override
    public Member getMember(NodeId id) {
        return members.get((int) id.value() - 1);
    }

    @Override
    public List<Member> getMembers() {
        return members;
    }

    @Override
    public TokenMap getTokenMap() {
        return tokenMap;
    }

    @Override
    public boolean isUp(NodeId id) {
        return !downNodes.contains(id);
    }

    @Override
    public void addListener(Runnable listener) {}
}
