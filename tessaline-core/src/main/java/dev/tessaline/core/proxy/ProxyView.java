package dev.tessaline.core.proxy;

import dev.tessaline.core.gossip.GossipTable;
import dev.tessaline.core.proxy.ProxyMessages.Liveness;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.ring.TokenMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The members as nodes have described them to a proxy. A member's state only advances, whichever node reports it, so a
 * departure is permanent. The control loop writes; any thread reads.
 */
final class ProxyView implements ClusterView {
    private final List<Runnable> listeners = new ArrayList<>();
    private volatile Snapshot snapshot = new Snapshot(Map.of(), List.of(), TokenMap.EMPTY);
    private volatile Liveness liveness = Liveness.ALL_UP;

    /** The members whose last poll has failed, since the last view of a node that was not isolated. */
    private final Set<NodeId> silentIds = new HashSet<>();

    private record Snapshot(Map<NodeId, Member> membersById, List<Member> members, TokenMap tokenMap) {}

    void applyUpdate(NodeId sourceId, List<Member> members, Liveness newLiveness) {
        Snapshot previous = snapshot;
        List<Member> changed = members.stream().filter(this::isNewer).toList();
        if (!changed.isEmpty()) {
            Map<NodeId, Member> merged = new HashMap<>(previous.membersById);
            changed.forEach(member -> merged.put(member.id(), member));
            snapshot = new Snapshot(
                    merged,
                    merged.values().stream()
                            .sorted(Comparator.comparing(Member::id))
                            .toList(),
                    previous.tokenMap.withMembers(changed));
        }
        silentIds.removeIf(id -> id.equals(sourceId) || !newLiveness.isolated());
        setLiveness(newLiveness, !changed.isEmpty());
    }

    void recordSilence(NodeAddress address) {
        getMembers().stream()
                .filter(member -> member.address().equals(address))
                .forEach(member -> silentIds.add(member.id()));
        setLiveness(liveness, false);
    }

    /** Returns whether the last source heard no peer, so that only the proxy's own polls tell which members are DOWN. */
    boolean isSourceIsolated() {
        return liveness.isolated();
    }

    private void setLiveness(Liveness reported, boolean membersChanged) {
        Set<NodeId> previousDownIds = liveness.downIds();
        liveness = reported.isolated() ? new Liveness(true, Set.copyOf(silentIds), Map.of()) : reported;
        if (membersChanged || !previousDownIds.equals(liveness.downIds())) {
            listeners.forEach(Runnable::run);
        }
    }

    private boolean isNewer(Member member) {
        Member known = getMember(member.id());
        return known == null || (!known.equals(member) && GossipTable.isNewer(member, known));
    }

    @Override
    public TokenMap getTokenMap() {
        return snapshot.tokenMap;
    }

    @Override
    public @Nullable Member getMember(NodeId id) {
        return snapshot.membersById.get(id);
    }

    @Override
    public List<Member> getMembers() {
        return snapshot.members;
    }

    @Override
    public boolean isUp(NodeId id) {
        Member member = getMember(id);
        return member != null
                && !member.state().isDeparted()
                && !liveness.downIds().contains(id);
    }

    boolean isUpReplica(Member member) {
        return isUp(member.id()) && !member.state().isStandby();
    }

    @Override
    public @Nullable SlotReport findSlotReport(NodeId id) {
        return liveness.slotReports().get(id);
    }

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }
}
