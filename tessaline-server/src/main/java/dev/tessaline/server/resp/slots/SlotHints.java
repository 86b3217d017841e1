package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the slot map in step with membership and liveness. Confined to the control loop, except for {@link #getHistory}.
 *
 * <p>The map is computed when a client asks for it, and once the cluster has been unchanged for a while. Redirects begin
 * only then, so a redirected client gets the new map from whichever node it asks.
 *
 * <p>A client that loses a node reloads its map at once, before that node is DOWN. So the map also omits the peers to
 * which this node has just lost its own connection.
 */
public final class SlotHints {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

    private final EventLoop controlLoop;
    private final ClusterView cluster;
    private final Supplier<Set<NodeAddress>> disconnectedPeers;
    private final NodeId localId;
    private Set<NodeAddress> excludedAddresses = Set.of();
    private volatile HintHistory history = HintHistory.EMPTY;
    private @Nullable Inputs inputs;
    private @Nullable ClusterTopology topology;
    private Cancellable settlingTimer = () -> {};

    public SlotHints(
            EventLoop controlLoop, ClusterView cluster, Supplier<Set<NodeAddress>> disconnectedPeers, NodeId localId) {
        this.controlLoop = controlLoop;
        this.cluster = cluster;
        this.disconnectedPeers = disconnectedPeers;
        this.localId = localId;
    }

    /** Everything that the map depends on. */
    private record Inputs(long tokenMapDigest, Map<NodeId, NodeAddress> coordinatorAddresses) {}

    public void start() {
        cluster.addListener(this::handleClusterChange);
        handleClusterChange();
        // Clients may have loaded the present map from another node.
        getTopology();
    }

    /** Any thread may call this method. */
    public HintHistory getHistory() {
        return history;
    }

    public ClusterTopology getTopology() {
        if (!disconnectedPeers.get().equals(excludedAddresses)) {
            handleClusterChange();
        }
        if (topology == null) {
            List<Member> coordinators = selectCoordinators();
            SlotMap slotMap = SlotMap.compute(cluster.getTokenMap(), coordinators);
            history = history.withMap(slotMap, localId);
            topology = new ClusterTopology(slotMap, coordinators, getLocalMember());
        }
        return topology;
    }

    private void handleClusterChange() {
        excludedAddresses = disconnectedPeers.get();
        Inputs current = new Inputs(
                cluster.getTokenMap().getDigest(),
                selectCoordinators().stream().collect(Collectors.toMap(Member::id, Member::address)));
        if (!current.equals(inputs) || isExcludingUpMember()) {
            inputs = current;
            topology = null;
            history = history.withRedirectMap(null);
            scheduleRedirects();
        }
    }

    private void scheduleRedirects() {
        settlingTimer.cancel();
        settlingTimer = controlLoop.schedule(SETTLING_TIME, this::enableRedirects);
    }

    private void enableRedirects() {
        SlotMap slotMap = getTopology().getSlotMap();
        if (isExcludingUpMember()) {
            // Other nodes may not share this map, and would send a redirected client back.
            scheduleRedirects();
        } else {
            history = history.withRedirectMap(slotMap);
        }
    }

    private boolean isExcludingUpMember() {
        return cluster.getMembers().stream()
                .anyMatch(member -> excludedAddresses.contains(member.address()) && cluster.isUp(member.id()));
    }

    private List<Member> selectCoordinators() {
        List<Member> members = cluster.getMembers().stream()
                .filter(member -> member.state() == NodeState.NORMAL && cluster.isUp(member.id()))
                .filter(member -> !excludedAddresses.contains(member.address()))
                .toList();
        return members.isEmpty() ? List.of(getLocalMember()) : members;
    }

    private Member getLocalMember() {
        return Objects.requireNonNull(cluster.getMember(localId));
    }
}
