package dev.tessaline.core.replication;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyMessage;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes that a round asks first, and delivers requests to them. Its choices affect latency only. Confined
 * to one data loop.
 */
final class Router {
    private final Transport transport;
    private final LocalProcess localProcess;
    private final ClusterView cluster;
    private final PublishedRanges ranges;
    private final Replica localReplica;
    private final PeerLatencies latencies;
    private final OwnerHints hints = new OwnerHints();

    Router(
            Transport transport,
            LocalProcess localProcess,
            ClusterView cluster,
            PublishedRanges ranges,
            Replica localReplica,
            PeerLatencies latencies) {
        this.transport = transport;
        this.localProcess = localProcess;
        this.cluster = cluster;
        this.ranges = ranges;
        this.localReplica = localReplica;
        this.latencies = latencies;
    }

    /** Returns the target of {@code token} in each rack that has a node. */
    static List<NodeId> getTargets(TokenMap tokenMap, long token) {
        List<NodeId> targets = new ArrayList<>(Member.RACK_COUNT);
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            if (tokenMap.getNodeCount(rack) > 0) {
                targets.add(tokenMap.getTarget(token, rack));
            }
        }
        return targets;
    }

    /** Returns the probable owners of {@code token} in rack order: by the local descriptor if this node has a role. */
    List<NodeId> guessOwners(long token) {
        ReplicaState state = ranges.getState(token);
        return state.role() == Role.NONE
                ? hints.getOwners(cluster.getTokenMap(), token)
                : getOwners(state.descriptor());
    }

    /** Improves later guesses with the {@code descriptor} that a quorum has confirmed. */
    void recordOwners(long token, RangeDescriptor descriptor) {
        if (ranges.getState(token).role() == Role.NONE) {
            hints.recordOwners(cluster.getTokenMap(), token, getOwners(descriptor));
        }
    }

    private static List<NodeId> getOwners(RangeDescriptor descriptor) {
        List<NodeId> owners = new ArrayList<>(Member.RACK_COUNT);
        for (Entry entry : descriptor.entries()) {
            owners.add(entry.owner());
        }
        return owners;
    }

    /**
     * Returns the probable owners without the least responsive one. Among equals it keeps the local rack and the next,
     * which spreads the load evenly and concentrates this node's queries on few connections.
     */
    List<NodeId> chooseQueryNodes(long token) {
        List<NodeId> owners = guessOwners(token);
        Member local = cluster.getMember(localProcess.getNodeId());
        if (local == null || owners.size() < Member.RACK_COUNT) {
            return owners;
        }
        int worstRack = 0;
        long worstPenalty = 0;
        for (int offset = 0; offset < Member.RACK_COUNT; offset++) {
            int rack = (local.rack() + offset) % Member.RACK_COUNT;
            long penalty = getPenalty(owners.get(rack), token);
            if (penalty >= worstPenalty) {
                worstRack = rack;
                worstPenalty = penalty;
            }
        }
        NodeId first = owners.get((worstRack + 1) % Member.RACK_COUNT);
        NodeId second = owners.get((worstRack + 2) % Member.RACK_COUNT);
        // The local replica comes first, so that the other one need not send a value that it has already returned.
        return isLocal(second) ? List.of(second, first) : List.of(first, second);
    }

    private long getPenalty(NodeId node, long token) {
        boolean available = isLocal(node) ? ranges.getState(token).voting() : cluster.isUp(node);
        return available ? latencies.getPenaltyNanos(node) : Long.MAX_VALUE;
    }

    List<NodeId> getClockwiseNodes(long token, int rack, int limit) {
        return cluster.getTokenMap().getClockwiseNodes(token, rack, limit);
    }

    /** Returns null for a node that has departed or that gossip has not reported yet. */
    @Nullable
    Member findActiveMember(NodeId node) {
        Member member = cluster.getMember(node);
        return member == null || member.state().isDeparted() ? null : member;
    }

    boolean isDeparted(NodeId node) {
        Member member = cluster.getMember(node);
        return member != null && member.state().isDeparted();
    }

    FeatureLevel getMessageFormat() {
        return localProcess.isActive(FeatureLevel.LEVEL_2) ? FeatureLevel.LEVEL_2 : FeatureLevel.LEVEL_1;
    }

    boolean isLocalRack(int rack) {
        Member local = cluster.getMember(localProcess.getNodeId());
        return local != null && local.rack() == rack;
    }

    long getLocalProcessId() {
        return localProcess.getProcessId();
    }

    boolean isLocal(NodeId node) {
        return node.equals(localProcess.getNodeId());
    }

    /** Sends {@code request}. The local replica answers through {@code onLocalReply}, possibly before this returns. */
    void sendRequest(Member destination, ReplicaRequest request, Consumer<ReplyMessage> onLocalReply) {
        if (isLocal(destination.id())) {
            localReplica.serveRequest(request, onLocalReply);
        } else {
            transport.send(Lane.DATA, destination.address(), request);
        }
    }
}
