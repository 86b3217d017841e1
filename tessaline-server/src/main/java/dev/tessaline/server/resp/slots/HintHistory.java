package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The slots that recent slot maps assigned to this node. Immutable. Bit 0 of a map mask stands for the newest map. */
public final class HintHistory {
    static final HintHistory EMPTY = new HintHistory(new char[KeyTokens.SLOT_COUNT], List.of(), 0, null);

    private static final int MAP_COUNT = Character.SIZE;

    private final char[] mapMaskBySlot;
    private final List<Double> evidenceBitsByMap;
    private final int version;
    private final @Nullable SlotMap redirectMap;

    private HintHistory(
            char[] mapMaskBySlot, List<Double> evidenceBitsByMap, int version, @Nullable SlotMap redirectMap) {
        this.mapMaskBySlot = mapMaskBySlot;
        this.evidenceBitsByMap = evidenceBitsByMap;
        this.version = version;
        this.redirectMap = redirectMap;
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
                null);
    }

    /** {@code slotMap} is the newest map once every node is likely to have it, and null until then. */
    HintHistory withRedirectMap(@Nullable SlotMap slotMap) {
        return new HintHistory(mapMaskBySlot, evidenceBitsByMap, version, slotMap);
    }

    /** Returns the other node that serves {@code slot}, or null if it is this node's or redirects have not begun. */
    public @Nullable NodeAddress findNewNode(int slot) {
        return redirectMap != null && (mapMaskBySlot[slot] & 1) == 0
                ? redirectMap.getNode(slot).address()
                : null;
    }

    /** Returns whether any recent map assigned {@code slot} to this node. */
    public boolean wasLocal(int slot) {
        return getMapMask(slot) != 0;
    }

    /** Returns the number of maps added so far. */
    int getVersion() {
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
