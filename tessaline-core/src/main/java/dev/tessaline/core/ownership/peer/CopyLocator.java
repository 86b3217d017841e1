package dev.tessaline.core.ownership.peer;

import dev.tessaline.core.messaging.MemberPoll;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.message.CopyReport;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.wire.Empty;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Asks every member once which ranges it holds records of, on behalf of all ranges that this node recovers. A member whose tokens have
 * changed is not near its old ranges, and asking all members per range would not scale. Confined to the control loop.
 */
public final class CopyLocator {
    private final OwnershipContext context;
    private final MemberPoll<Empty, CopyReport> poll;
    private final Map<NodeId, RangeSet> copiesById = new TreeMap<>();
    private final List<ProcessRef> answeringProcesses = new ArrayList<>();
    private final Map<TokenRange, List<NodeId>> holdersByRange = new HashMap<>();
    private boolean polling;

    public CopyLocator(OwnershipContext context, Rpc rpc) {
        this.context = context;
        this.poll = new MemberPoll<>(
                context.environment(),
                rpc,
                OwnershipRpc.LIST_COPIES,
                context.settings().requestTimeout());
    }

    /** Forgets the answers, so that every member is asked again. */
    public void reset() {
        copiesById.clear();
        answeringProcesses.clear();
        holdersByRange.clear();
    }

    /** Asks the members that have not answered yet, and returns them. */
    public List<NodeId> pollMissingMembers() {
        List<Member> missingMembers = listPeers()
                .filter(member -> !copiesById.containsKey(member.id()))
                .toList();
        if (!polling && !missingMembers.isEmpty()) {
            polling = true;
            poll.collectResponses(missingMembers, Empty.INSTANCE, responses -> {
                polling = false;
                for (MemberPoll.Response<CopyReport> response : responses) {
                    copiesById.put(response.member().id(), response.reply().copies());
                    answeringProcesses.add(new ProcessRef(
                            response.member().id(), response.stamp().processId()));
                }
                holdersByRange.clear();
            });
        }
        return missingMembers.stream().map(Member::id).toList();
    }

    /** Returns the processes that have answered since the last reset. */
    public List<ProcessRef> getAnsweringProcesses() {
        return answeringProcesses;
    }

    /** Returns the members of {@code rack} that may hold a part of {@code tokens}. */
    public List<NodeId> listHolders(TokenRange tokens, int rack) {
        return holdersByRange.computeIfAbsent(tokens, this::findHolders).stream()
                .filter(id -> !context.isInOtherRack(id, rack))
                .toList();
    }

    private List<NodeId> findHolders(TokenRange tokens) {
        return copiesById.entrySet().stream()
                .filter(entry ->
                        !entry.getValue().intersect(RangeSet.of(tokens)).isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }

    private Stream<Member> listPeers() {
        return context.clusterView().getMembers().stream()
                .filter(member -> !member.state().isDeparted() && !context.isLocal(member.id()));
    }
}
