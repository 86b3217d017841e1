package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeId;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Recognizes a connection whose keys belong to only a few nodes of one map. That is a cluster client that has lost some nodes and
 * sends their slots anywhere. Confined to the connection's loop.
 */
final class NodeSubsetDetector {
    private static final int REQUIRED_EVIDENCE_BITS = 40;
    private static final int MAX_NODE_COUNT = 8;
    private static final int MAX_SLOT_COUNT = KeyTokens.SLOT_COUNT * 7 / 8;
    /** Keys in SCAN order are close to their predecessors, and add no evidence. */
    private static final int MIN_SLOT_DISTANCE = 1024;

    private final Set<NodeId> nodes = new HashSet<>();
    /** The holders of each observed slot that this node holds too. */
    private final Set<List<NodeId>> localGroups = new HashSet<>();

    private final BitSet visitedBlocks = new BitSet();
    private int slotCount;
    private int previousSlot;

    /**
     * Starts again for a new map, unless the connection has shown that it avoids no node. The keys of such a plain client can still
     * depend on placement, as when it repeats those that have failed.
     */
    void reset() {
        if (hasRefutation()) {
            return;
        }
        nodes.clear();
        localGroups.clear();
        visitedBlocks.clear();
        slotCount = 0;
    }

    /** Returns whether chance would produce the slots since the last reset with a probability below 2^-40. */
    boolean observeSlot(SlotMap slotMap, NodeId localId, int slot) {
        if (hasRefutation()) {
            return false;
        }
        NodeId node = slotMap.getNode(slot).id();
        if (nodes.add(node)) {
            slotCount += slotMap.getSlotCount(node);
        }
        List<NodeId> holders = slotMap.getHolders(slot);
        if (holders.contains(localId)) {
            localGroups.add(holders);
        }
        if (hasRefutation()) {
            localGroups.clear();
        }
        if (Math.abs(slot - previousSlot) >= MIN_SLOT_DISTANCE) {
            visitedBlocks.set(slot / RedirectPolicy.SLOTS_PER_BLOCK);
        }
        previousSlot = slot;
        double subsetCount = Math.pow(slotMap.getNodeCount(), nodes.size());
        double probability = Math.pow((double) slotCount / KeyTokens.SLOT_COUNT, visitedBlocks.cardinality());
        return subsetCount * probability < Math.scalb(1.0, -REQUIRED_EVIDENCE_BITS)
                && splitsLocalGroup(slotMap, localId);
    }

    /** The keys that a plain client repeats after an outage are those of whole replica groups. */
    private boolean splitsLocalGroup(SlotMap slotMap, NodeId localId) {
        return nodes.contains(localId)
                && localGroups.stream().anyMatch(holders -> !nodes.containsAll(slotMap.listMainCoordinators(holders)));
    }

    private boolean hasRefutation() {
        return nodes.size() > MAX_NODE_COUNT || slotCount > MAX_SLOT_COUNT;
    }
}
