package dev.tessaline.core.ring;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A cluster view that a test changes directly. Members get the ids 1, 2 and so on, in alternating racks. */
public final class TestClusterView implements ClusterView, SlotReports {
    private final List<Member> members = new ArrayList<>();
    private final Set<NodeId> downNodes = new HashSet<>();
    private final Set<NodeId> stoppedNodes = new HashSet<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private final Map<NodeId, SlotReport> slotReports = new HashMap<>();
    private final Map<NodeId, Integer> missedPollCounts = new HashMap<>();
    private TokenMap tokenMap = TokenMap.EMPTY;

    /** Creates a view of {@code nodeCount} NORMAL members. */
    public TestClusterView(int nodeCount) {
        IntStream.range(0, nodeCount).forEach(_ -> addMember(NodeState.NORMAL));
    }

    /** Adds a member with the full number of tokens, whose port is 7000 plus its index. */
    public Member addMember(NodeState state) {
        return addMember(
                "n" + members.size(),
                new NodeAddress("127.0.0.1", 7000 + members.size()),
                state,
                TokenChoices.MAX_TOKEN_COUNT);
    }

    public Member addMember(String name, NodeAddress address, NodeState state, int tokenCount) {
        NodeId id = new NodeId(members.size() + 1L);
        int rack = members.size() % Member.RACK_COUNT;
        TokenSets tokens = new TokenSetAllocator(members, rack, tokenCount).chooseSets(1);
        members.add(new Member(id, name, rack, address, state, tokens, 1, 1, 1));
        tokenMap = tokenMap.withMember(members.getLast());
        listeners.forEach(Runnable::run);
        return members.getLast();
    }

    public void markDown(int memberIndex) {
        downNodes.add(members.get(memberIndex).id());
    }

    public void markUp(int memberIndex) {
        downNodes.remove(members.get(memberIndex).id());
    }

    public void announceStop(int memberIndex) {
        markDown(memberIndex);
        stoppedNodes.add(members.get(memberIndex).id());
    }

    @Override
    public boolean hasAnnouncedStop(NodeId id) {
        return stoppedNodes.contains(id);
    }

    public void setMissedPollCount(int memberIndex, int count) {
        missedPollCounts.put(members.get(memberIndex).id(), count);
    }

    @Override
    public int getMissedPollCount(NodeId id) {
        return missedPollCounts.getOrDefault(id, 0);
    }

    public void setSlotReport(int memberIndex, SlotReport report) {
        slotReports.put(members.get(memberIndex).id(), report);
    }

    @Override
    public SlotReport findSlotReport(NodeId id) {
        return slotReports.getOrDefault(id, SlotReport.getDefault(getMember(id)));
    }

    @Override
    public boolean isReportedDown(NodeId id) {
        return !isUp(id);
    }

    @Override
    public Member getMember(NodeId id) {
        return members.stream()
                .filter(member -> member.id().equals(id))
                .findFirst()
                .orElse(null);
    }

    @Override
    public List<Member> getMembers() {
        return List.copyOf(members);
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
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }
}
