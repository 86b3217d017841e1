package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import java.util.BitSet;

/** The newest slot map, and the slots that recent maps assigned to this node. Immutable. Bit 0 of a map mask is the newest map. */
public final class HintHistory {
    private static final int MAP_COUNT = Long.SIZE;

    private final SlotMap slotMap;
    private final NodeId localId;
    /** Repeats bit 0 of the masks in 2 KiB, for the request path. */
    private final BitSet localSlots = new BitSet(KeyTokens.SLOT_COUNT);

    private final long[] mapMaskBySlot = new long[KeyTokens.SLOT_COUNT];
    private final double[] evidenceBitsByMap = new double[MAP_COUNT];
    private int version = 1;

    HintHistory(SlotMap slotMap, NodeId localId) {
        this.slotMap = slotMap;
        this.localId = localId;
        for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
            if (slotMap.getNode(slot).id().equals(localId)) {
                localSlots.set(slot);
                mapMaskBySlot[slot] = 1;
            }
        }
        // The last node of a replica group has all the keys that fail, which a plain client may repeat.
        evidenceBitsByMap[0] = slotMap.isLastOfAnyGroup(localId)
                ? 0
                : Math.log((double) KeyTokens.SLOT_COUNT / Math.max(1, localSlots.cardinality())) / Math.log(2);
    }

    /** Adds the newest map and forgets the oldest. A map that named only this node is forgotten too: any key would match it. */
    HintHistory withMap(SlotMap newMap) {
        HintHistory next = new HintHistory(newMap, localId);
        long keptMaps = slotMap.getNodeCount() == 1 ? ~1L : ~0L;
        for (int slot = 0; slot < KeyTokens.SLOT_COUNT; slot++) {
            next.mapMaskBySlot[slot] |= (mapMaskBySlot[slot] & keptMaps) << 1;
        }
        System.arraycopy(evidenceBitsByMap, 0, next.evidenceBitsByMap, 1, MAP_COUNT - 1);
        next.version = version + 1;
        return next;
    }

    public boolean isLocal(int slot) {
        return localSlots.get(slot);
    }

    public boolean hasLocalSlots() {
        return !localSlots.isEmpty();
    }

    /** Returns whether any recent map assigned {@code slot} to this node. */
    public boolean wasLocal(int slot) {
        return getMapMask(slot) != 0;
    }

    /** Returns whether the map of {@code firstVersion} or a later one assigned {@code slot} to this node. */
    boolean wasLocalSince(int slot, int firstVersion) {
        return Long.numberOfTrailingZeros(getMapMask(slot)) <= version - firstVersion;
    }

    public NodeAddress getAddress(int slot) {
        return slotMap.getNode(slot).address();
    }

    /** Returns the number of maps added so far. */
    public int getVersion() {
        return version;
    }

    NodeId getLocalId() {
        return localId;
    }

    SlotMap getSlotMap() {
        return slotMap;
    }

    /** Returns the maps that assign {@code slot} to this node. */
    long getMapMask(int slot) {
        return mapMaskBySlot[slot];
    }

    /** Returns -log2 of the probability that a random slot is this node's, in the newest map of a non-empty mask. */
    double getEvidenceBits(long mapMask) {
        return evidenceBitsByMap[Long.numberOfTrailingZeros(mapMask)];
    }
}
