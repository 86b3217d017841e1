package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The slots that recent slot maps assigned to this node. Immutable. Bit 0 of a map mask stands for the newest map. */
public final class HintHistory {
    static final HintHistory EMPTY = new HintHistory(new char[KeyTokens.SLOT_COUNT], List.of(), 0, null, false, false);

    private static final int MAP_COUNT = Character.SIZE;

    private final char[] mapMaskBySlot;
    private final List<Double> evidenceBitsByMap;
    private final int version;
    private final @Nullable SlotMap newestMap;
    private final boolean hasLocalSlots;
    private final boolean settled;

    private HintHistory(
            char[] mapMaskBySlot,
            List<Double> evidenceBitsByMap,
            int version,
            @Nullable SlotMap newestMap,
            boolean hasLocalSlots,
            boolean settled) {
        this.mapMaskBySlot = mapMaskBySlot;
        this.evidenceBitsByMap = evidenceBitsByMap;
        this.version = version;
        this.newestMap = newestMap;
        this.hasLocalSlots = hasLocalSlots;
        this.settled = settled;
    }

    /** Adds the newest map and forgets the oldest. */
    HintHistory withMap(SlotMap slotMap, NodeId localId) {
        char[] masks = new char[KeyTokens.SLOT_COUNT];
        int localSlotCount = 0;
        for (int slot = 0; slot < masks.length; slot++) {
            int localBit = slotMap.getNode(slot).id().equals(localId) ? 1 : 0;
            masks[slot] = (char) (mapMaskBySlot[slot] << 1 | localBit);
            localSlotCount += localBit;
        }
        double evidenceBits = Math.log((double) KeyTokens.SLOT_COUNT / Math.max(1, localSlotCount)) / Math.log(2);
        return new HintHistory(
                masks,
                Stream.concat(Stream.of(evidenceBits), evidenceBitsByMap.stream())
                        .limit(MAP_COUNT)
                        .toList(),
                version + 1,
                slotMap,
                localSlotCount > 0,
                false);
    }

    /** The newest map is settled once every node is likely to have it. */
    HintHistory withSettled(boolean newValue) {
        return new HintHistory(mapMaskBySlot, evidenceBitsByMap, version, newestMap, hasLocalSlots, newValue);
    }

    public boolean isLocal(int slot) {
        return (mapMaskBySlot[slot] & 1) != 0;
    }

    public boolean hasLocalSlots() {
        return hasLocalSlots;
    }

    /** Returns whether all nodes are likely to name another node for {@code slot}. */
    public boolean hasMoved(int slot) {
        return settled && !isLocal(slot);
    }

    public NodeAddress getAddress(int slot) {
        return getSlotMap().getNode(slot).address();
    }

    SlotMap getSlotMap() {
        return Objects.requireNonNull(newestMap);
    }

    /** Returns whether any recent map assigned {@code slot} to this node. */
    public boolean wasLocal(int slot) {
        return getMapMask(slot) != 0;
    }

    /** Returns the number of maps added so far. */
    public int getVersion() {
        return version;
    }

    /** Returns the maps that assign {@code slot} to this node. */
    int getMapMask(int slot) {
        return mapMaskBySlot[slot];
    }

    /** Returns -log2 of the probability that a random slot is this node's, in the newest map of a non-empty mask. */
    double getEvidenceBits(int mapMask) {
        return evidenceBitsByMap.get(Integer.numberOfTrailingZeros(mapMask));
    }
}
