package dev.tessaline.core.replication.routing;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.protocol.StateCache;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes that a round asks. Confined to one data loop.
 *
 * <p>Beside a vacancy, or a node that is alone with its index, two of a range's owners share a group and the third has many such
 * pairs as peers. Small batches from all of them would exhaust its link's packets. So the pair forms the quorum while both answer
 * promptly, and the third, the minor owner, gets its stores in large, delayed batches.
 */
public final class Router {
    private static final int MAX_ROUTE_COUNT = 8192;
    private static final double MIN_GROUP_SHARE = 0.5;
    private static final double MAX_MINOR_SHARE = 0.2;
    private static final long SHARE_UPDATE_INTERVAL_NANOS =
            Duration.ofSeconds(1).toNanos();

    private final Outbox outbox;
    private final LocalProcess localProcess;
    private final ClusterView cluster;
    private final PublishedRanges ranges;
    private final StateCache states;
    private final OwnerHints hints = new OwnerHints();
    private final Map<NodeId, Peer> peers = new HashMap<>();
    private final IdentityHashMap<RangeDescriptor, Route> routesByDescriptor = new IdentityHashMap<>();
    private final Map<List<NodeId>, Route> routesByOwners = new HashMap<>();

    /** The fraction of this node's tokens that each node owns too. */
    private final Map<NodeId, Double> shares = new HashMap<>();

    private List<Member> members = List.of();
    private @Nullable IntervalSnapshot<ReplicaState> shareSnapshot;
    private long shareUpdateNanos;
    private long refreshNanos;
    private int localRack;

    /** The rack that queries prefer. Proxies outside the racks spread over all three. */
    private int preferredRack;

    public Router(
            Outbox outbox, LocalProcess localProcess, ClusterView cluster, PublishedRanges ranges, StateCache states) {
        this.outbox = outbox;
        this.localProcess = localProcess;
        this.cluster = cluster;
        this.ranges = ranges;
        this.states = states;
    }

    /** Returns the target of {@code token} in each rack that has a node. */
    public static List<NodeId> getTargets(TokenMap tokenMap, long token) {
        List<NodeId> targets = new ArrayList<>(Member.RACK_COUNT);
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            if (tokenMap.getNodeCount(rack) > 0) {
                targets.add(tokenMap.getTarget(token, rack));
            }
        }
        return targets;
    }

    /** Returns the probable replicas of {@code token}: by the local descriptor if this node has a role. */
    public Route guessRoute(long token) {
        ReplicaState state = ranges.getState(token);
        if (state.role() != Role.NONE) {
            return getRoute(states.encodeState(state).state().descriptor());
        }
        refreshRoutes();
        return routesByOwners.computeIfAbsent(
                hints.getOwners(cluster.getTokenMap(), token),
                owners -> new Route(findPeers(owners), findPeers(owners), null, null));
    }

    public Route getRoute(RangeDescriptor descriptor) {
        refreshRoutes();
        Route route = routesByDescriptor.get(descriptor);
        if (route == null) {
            route = createRoute(descriptor);
            routesByDescriptor.put(descriptor, route);
        }
        return route;
    }

    /** Improves later guesses with the {@code descriptor} that a quorum has confirmed. */
    public void recordOwners(long token, RangeDescriptor descriptor) {
        if (ranges.getState(token).role() == Role.NONE) {
            hints.recordOwners(cluster.getTokenMap(), token, getOwners(descriptor));
        }
    }

    /**
     * Returns the least responsive of three owners, which a query leaves out at first. Among equals it keeps the local rack and
     * the next, which spreads the load evenly and concentrates this node's queries on few connections.
     *
     * @param read whether to leave out an owner that is handing the range off, whose reply would cost the read a write-back
     */
    public @Nullable Peer chooseSpareOwner(Route route, long token, boolean read) {
        Peer[] owners = route.owners();
        Peer worst = null;
        long worstPenalty = 0;
        for (int offset = 0; owners.length == Member.RACK_COUNT && offset < Member.RACK_COUNT; offset++) {
            Peer owner = owners[(preferredRack + offset) % Member.RACK_COUNT];
            long penalty = Math.max(getPenaltyNanos(owner, token), rankQueryCost(route, owner, read));
            if (penalty >= worstPenalty) {
                worst = owner;
                worstPenalty = penalty;
            }
        }
        return worst;
    }

    /** Returns the owner whose store may wait for a larger batch, if any. */
    public @Nullable Peer chooseDelayedOwner(Route route, long token) {
        Peer minor = route.minorOwner();
        if (minor != null) {
            for (Peer owner : route.owners()) {
                if (!owner.equals(minor) && (getPenaltyNanos(owner, token) > 0 || isSlowOwner(route, owner))) {
                    return null;
                }
            }
        }
        return minor;
    }

    public List<NodeId> getClockwiseNodes(long token, int rack, int limit) {
        return cluster.getTokenMap().getClockwiseNodes(token, rack, limit);
    }

    public boolean isLocalRack(int rack) {
        return rack == localRack;
    }

    /** Returns null for a node that has departed or that gossip has not reported yet. */
    public @Nullable Peer findActivePeer(NodeId node) {
        Member member = cluster.getMember(node);
        if (member == null || member.state().isDeparted()) {
            peers.remove(node);
            return null;
        }
        Peer peer = peers.computeIfAbsent(node, _ -> new Peer(outbox, member, node.equals(localProcess.getNodeId())));
        peer.setMember(member);
        return peer;
    }

    /** Returns null unless a round has asked {@code node}. */
    public @Nullable Peer findKnownPeer(NodeId node) {
        return peers.get(node);
    }

    /** Returns 0 for an owner that a query has no reason to avoid, and otherwise less than any penalty for a timeout. */
    private int rankQueryCost(Route route, Peer owner, boolean read) {
        if (isSlowOwner(route, owner)) {
            return 2;
        }
        return owner.equals(route.minorOwner()) || (read && owner.equals(route.handoffOwner())) ? 1 : 0;
    }

    private boolean isSlowOwner(Route route, Peer owner) {
        for (Peer other : route.owners()) {
            if (owner.isSlowerThan(other, outbox.getTimeNanos())) {
                return true;
            }
        }
        return false;
    }

    private long getPenaltyNanos(Peer owner, long token) {
        return owner.isLocal() && !ranges.getState(token).voting()
                ? Long.MAX_VALUE
                : owner.getPenaltyNanos(cluster, outbox.getTimeNanos());
    }

    /** Discards the routes if their inputs have changed. It checks that once per turn. */
    @SuppressWarnings("ReferenceEquality") // Both snapshots are one instance until they change.
    private void refreshRoutes() {
        long nowNanos = outbox.getTimeNanos();
        if (nowNanos == refreshNanos && shareSnapshot != null) {
            return;
        }
        refreshNanos = nowNanos;
        boolean outdated = routesByDescriptor.size() + routesByOwners.size() > MAX_ROUTE_COUNT;
        if (members != cluster.getMembers()) {
            members = cluster.getMembers();
            List.copyOf(peers.keySet()).forEach(this::findActivePeer);
            Member local = cluster.getMember(localProcess.getNodeId());
            localRack = local == null ? localProcess.getProxyRack().orElse(Member.RACK_COUNT) : local.rack();
            preferredRack = localRack < Member.RACK_COUNT
                    ? localRack
                    : Math.floorMod(localProcess.getProcessId(), Member.RACK_COUNT);
            outdated = true;
        }
        if (shareSnapshot == null
                || (shareSnapshot != ranges.getSnapshot()
                        && nowNanos - shareUpdateNanos >= SHARE_UPDATE_INTERVAL_NANOS)) {
            shareUpdateNanos = nowNanos;
            updateShares(ranges.getSnapshot());
            outdated = true;
        }
        if (outdated) {
            routesByDescriptor.clear();
            routesByOwners.clear();
        }
    }

    private void updateShares(IntervalSnapshot<ReplicaState> snapshot) {
        shareSnapshot = snapshot;
        shares.clear();
        for (Interval<ReplicaState> interval : snapshot.getIntervals(TokenRange.ALL)) {
            if (interval.value().role() == Role.OWNER) {
                double tokenCount = (double) interval.range().last()
                        - (double) interval.range().first();
                getOwners(interval.value().descriptor()).forEach(owner -> shares.merge(owner, tokenCount, Double::sum));
            }
        }
        double ownTokenCount = Math.max(1, shares.getOrDefault(localProcess.getNodeId(), 0.0));
        shares.replaceAll((_, tokenCount) -> tokenCount / ownTokenCount);
    }

    private Route createRoute(RangeDescriptor descriptor) {
        List<NodeId> nodes = new ArrayList<>(getOwners(descriptor));
        Peer[] owners = findPeers(nodes);
        Peer handoffOwner = null;
        for (Entry entry : descriptor.entries()) {
            if (entry.pending() != null) {
                handoffOwner = findActivePeer(entry.owner());
                nodes.add(entry.pending().node());
            }
        }
        descriptor.claims().forEach(claim -> nodes.add(claim.node()));
        return new Route(
                owners, findPeers(nodes), nodes.size() == owners.length ? findMinorOwner(owners) : null, handoffOwner);
    }

    private @Nullable Peer findMinorOwner(Peer[] owners) {
        List<Peer> others = Stream.of(owners)
                .filter(owner -> !owner.isLocal())
                .sorted(Comparator.comparingDouble(this::getShare))
                .toList();
        return others.size() == 2
                        && getShare(others.getFirst()) < MAX_MINOR_SHARE
                        && getShare(others.getLast()) > MIN_GROUP_SHARE
                ? others.getFirst()
                : null;
    }

    private double getShare(Peer peer) {
        return shares.getOrDefault(peer.getNode(), 0.0);
    }

    private Peer[] findPeers(List<NodeId> nodes) {
        return nodes.stream()
                .distinct()
                .map(this::findActivePeer)
                .filter(Objects::nonNull)
                .toArray(Peer[]::new);
    }

    private static List<NodeId> getOwners(RangeDescriptor descriptor) {
        return descriptor.entries().stream().map(Entry::owner).toList();
    }
}
