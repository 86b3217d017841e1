package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.server.transport.PeerReachability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the slot map in step with membership and liveness. Confined to the control loop, except for {@link #getHistory}.
 *
 * <p>The map is computed when a client asks for it, and once the cluster has been unchanged for a while. Redirects begin
 * only then, so a redirected client gets the new map from whichever node it asks.
 *
 * <p>A client that loses a node reloads its map at once, before that node is DOWN. So the map also omits the peers to
 * which this node has just lost its own connection, or that refuse a new one. It omits a restarted peer until that has
 * caught up and warmed up, or has had time to. It includes joining nodes, which coordinate as well as any other: the former owners would otherwise serve
 * all clients while they stream, and for ever more ranges that they no longer hold.
 */
public final class SlotHints {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(5);
    /** Applies to a peer that starts slowly, or that became ready while it could not reach this node. */
    private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(60);

    /** Limits a node to 200 probes per second, however often clients load the map. */
    private static final Duration PROBE_DELAY_PER_PEER = Duration.ofMillis(5);

    private final EventLoop controlLoop;
    private final ClusterView cluster;
    private final PeerReachability reachability;
    private final NodeId localId;
    private final Map<NodeId, Long> generations = new HashMap<>();
    private final Set<NodeId> restartingPeers = new HashSet<>();
    private final List<Runnable> probeWaiters = new ArrayList<>();
    private boolean probeAllowed = true;
    private boolean stopping;
    private Set<NodeAddress> excludedAddresses = Set.of();
    private volatile HintHistory history = HintHistory.EMPTY;
    private @Nullable Inputs inputs;
    private @Nullable ClusterTopology topology;
    private Cancellable settlingTimer = () -> {};

    public SlotHints(EventLoop controlLoop, ClusterView cluster, PeerReachability reachability, NodeId localId) {
        this.controlLoop = controlLoop;
        this.cluster = cluster;
        this.reachability = reachability;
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

    /** Gives slots to {@code peer}, which is about to become ready. A rolling restart would otherwise shrink the map. */
    public void includePeer(Member peer) {
        reachability.recordReachable(peer.address());
        if (restartingPeers.remove(peer.id())) {
            handleClusterChange();
        }
    }

    /** Makes a last map, without this node, and redirects by it. Call it once the peers know that this node is stopping. */
    public void excludeLocalNode() {
        stopping = true;
        settlingTimer.cancel();
        topology = null;
        getTopology();
        history = history.withSettled(true);
    }

    /** Passes the present topology to {@code action}, after a probe of its nodes unless one has just ended. */
    public void loadTopology(Consumer<ClusterTopology> action) {
        if (!probeAllowed) {
            action.accept(getTopology());
            return;
        }
        probeWaiters.add(() -> action.accept(getTopology()));
        if (probeWaiters.size() == 1) {
            probeCoordinators();
        }
    }

    private void probeCoordinators() {
        List<NodeAddress> peers = selectCoordinators().stream()
                .filter(member -> !member.id().equals(localId))
                .map(Member::address)
                .toList();
        reachability.probePeers(peers, () -> {
            probeAllowed = false;
            controlLoop.schedule(PROBE_DELAY_PER_PEER.multipliedBy(peers.size()), () -> probeAllowed = true);
            probeWaiters.forEach(Runnable::run);
            probeWaiters.clear();
        });
    }

    private ClusterTopology getTopology() {
        if (!reachability.getDisconnectedPeers().equals(excludedAddresses)) {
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
        if (stopping) {
            return;
        }
        excludedAddresses = reachability.getDisconnectedPeers();
        cluster.getMembers().forEach(this::detectRestart);
        Inputs current = new Inputs(
                cluster.getTokenMap().getDigest(),
                selectCoordinators().stream().collect(Collectors.toMap(Member::id, Member::address)));
        if (!current.equals(inputs) || isExcludingUpMember()) {
            inputs = current;
            topology = null;
            history = history.withSettled(false);
            scheduleRedirects();
        }
    }

    private void detectRestart(Member member) {
        Long previousGeneration = generations.put(member.id(), member.generation());
        if (previousGeneration != null
                && previousGeneration < member.generation()
                && !member.id().equals(localId)
                && restartingPeers.add(member.id())) {
            controlLoop.schedule(MAX_RESTART_DELAY, () -> {
                restartingPeers.remove(member.id());
                handleClusterChange();
            });
        }
    }

    private boolean isExcluded(Member member) {
        return (stopping && member.id().equals(localId))
                || excludedAddresses.contains(member.address())
                || (restartingPeers.contains(member.id()) && !isClusterRestarting());
    }

    /** Peers then tell only a few nodes that they are ready, and those few must not get all slots. */
    private boolean isClusterRestarting() {
        return 2 * restartingPeers.size() > cluster.getMembers().size();
    }

    private void scheduleRedirects() {
        settlingTimer.cancel();
        settlingTimer = controlLoop.schedule(SETTLING_TIME, this::enableRedirects);
    }

    private void enableRedirects() {
        getTopology();
        if (isExcludingUpMember()) {
            // Other nodes may not share this map, and would send a redirected client back.
            scheduleRedirects();
        } else {
            history = history.withSettled(true);
        }
    }

    private boolean isExcludingUpMember() {
        return cluster.getMembers().stream().anyMatch(member -> isExcluded(member) && cluster.isUp(member.id()));
    }

    private List<Member> selectCoordinators() {
        List<Member> members = cluster.getMembers().stream()
                .filter(member -> member.state() == NodeState.NORMAL || member.state() == NodeState.JOINING)
                .filter(member -> cluster.isUp(member.id()))
                .filter(member -> !isExcluded(member))
                .toList();
        return members.isEmpty() ? List.of(getLocalMember()) : members;
    }

    private Member getLocalMember() {
        return Objects.requireNonNull(cluster.getMember(localId));
    }
}
