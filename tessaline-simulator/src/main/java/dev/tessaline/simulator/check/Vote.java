package dev.tessaline.simulator.check;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** The state with which a node would answer a request for one token at one instant. */
record Vote(SimulatedNode node, NodeId nodeId, ReplicaState state) {

    /** Returns the present answers of the nodes that accept stores for {@code token}. */
    static List<Vote> collectVotes(NodeRegistry nodes, long token) {
        List<Vote> votes = new ArrayList<>();
        for (SimulatedNode node : nodes.getAllNodes()) {
            ReplicaState state = getState(node, token);
            if (state.acceptsStores()) {
                votes.add(new Vote(
                        node, node.getHost().getProcess().getLocalProcess().getNodeId(), state));
            }
        }
        return votes;
    }

    /** Returns whether {@code votes} still has the present answer of {@code node} for {@code token}. */
    static boolean isCurrent(List<Vote> votes, SimulatedNode node, long token) {
        ReplicaState state = getState(node, token);
        for (Vote vote : votes) {
            if (vote.node.equals(node)) {
                return vote.state.equals(state);
            }
        }
        return !state.acceptsStores();
    }

    /** Only its lease keeps a node without its volume from answering, so its replies are checked and not its state. */
    private static ReplicaState getState(SimulatedNode node, long token) {
        return node.getDisk().isDetached() ? ReplicaState.NONE : node.getState(token);
    }

    Entry getEntry() {
        return state.descriptor().getEntry(node.getRack());
    }

    /** Returns whether this is a voting owner whose entry {@code other} neither supersedes nor fences. */
    boolean countsWith(Vote other) {
        Entry entry = getEntry();
        RangeDescriptor descriptor = other.state.descriptor();
        Entry known = descriptor.getEntry(node.getRack());
        if (!state.voting() || !(entry.epoch().isAbove(known.epoch()) || entry.equals(known))) {
            return false;
        }
        for (Claim claim : descriptor.claims()) {
            if (claim.rack() == node.getRack()
                    && claim.term().isAbove(entry.epoch().term())) {
                return false;
            }
        }
        return true;
    }

    @Override
    public String toString() {
        return "%s %s %s".formatted(node, state.role(), state.descriptor());
    }
}
