package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.NodeAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one connection needs MOVED. Confined to that connection's loop.
 *
 * <p>Cluster clients reload their slot map only on MOVED, and plain clients fail on it. Neither says which kind it is, and
 * cluster clients load the map over a separate connection. But they differ in the keys that they send: those of a
 * cluster client all fall in this node's slots of some recent map. So a connection counts as a cluster client's after an
 * unbroken run of such keys that chance would produce with a probability below 2^-32, or 2^-64 if an earlier run was
 * broken. Slots are counted by blocks that are longer than a node's runs of slots, so that neither repeated keys nor keys
 * in SCAN order add evidence.
 *
 * <p>Such a connection is redirected for a few of the slots that have moved. All other keys are served as usual.
 */
public final class RedirectPolicy {
    private static final int FIRST_RUN_EVIDENCE_BITS = 32;
    private static final int LATER_RUN_EVIDENCE_BITS = 64;
    private static final int SLOTS_PER_BLOCK = 64;
    /** redis-py reloads its map only on every fifth redirect. */
    private static final int MAX_REDIRECTED_SLOTS = 8;

    private static final int ALL_MAPS = -1;

    private final BitSet visitedBlocks = new BitSet();
    private final List<Integer> redirectedSlots = new ArrayList<>();
    private boolean enabled = true;
    private boolean followsSlotMap;
    private int requiredEvidenceBits = FIRST_RUN_EVIDENCE_BITS;
    private int historyVersion;
    /** The maps that are consistent with every key of the current run. */
    private int mapMask = ALL_MAPS;

    public void setEnabled(boolean newValue) {
        enabled = newValue;
    }

    /** Observes a command on {@code slot}, and returns whether the connection is one that can be redirected. */
    public boolean observeSlot(HintHistory history, int slot) {
        if (enabled && !followsSlotMap) {
            adoptHistory(history);
            gatherEvidence(history, slot, history.getMapMask(slot));
        }
        return canRedirect();
    }

    public boolean canRedirect() {
        return enabled && followsSlotMap;
    }

    /** Returns where to redirect a command on {@code slot}, or null to answer it here. */
    public @Nullable NodeAddress findRedirect(HintHistory history, int slot) {
        if (!canRedirect()) {
            return null;
        }
        adoptHistory(history);
        NodeAddress target = history.findNewNode(slot);
        return target != null && selectForRedirect(slot) ? target : null;
    }

    private void adoptHistory(HintHistory history) {
        if (historyVersion == history.getVersion()) {
            return;
        }
        if (mapMask != ALL_MAPS) {
            mapMask <<= Math.min(history.getVersion() - historyVersion, Integer.SIZE - 1);
        }
        historyVersion = history.getVersion();
        redirectedSlots.clear();
    }

    private void gatherEvidence(HintHistory history, int slot, int slotMapMask) {
        mapMask &= slotMapMask;
        if (mapMask == 0) {
            mapMask = ALL_MAPS;
            visitedBlocks.clear();
            requiredEvidenceBits = LATER_RUN_EVIDENCE_BITS;
        } else {
            visitedBlocks.set(slot / SLOTS_PER_BLOCK);
            followsSlotMap = visitedBlocks.cardinality() * history.getEvidenceBits(mapMask) >= requiredEvidenceBits;
        }
    }

    private boolean selectForRedirect(int slot) {
        if (!redirectedSlots.contains(slot) && redirectedSlots.size() < MAX_REDIRECTED_SLOTS) {
            redirectedSlots.add(slot);
        }
        return redirectedSlots.contains(slot);
    }
}
