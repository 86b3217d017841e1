package dev.tessaline.server.resp.slots;

import java.time.Duration;
import java.util.BitSet;

/**
 * Decides whether one connection can follow MOVED. Confined to that connection's loop.
 *
 * <p>Cluster clients reload their slot map only on MOVED, and plain clients fail on it. Neither says which kind it is, and
 * cluster clients load the map over a separate connection. But they differ in the keys that they send: those of a
 * cluster client all fall in this node's slots of some recent map. So a connection counts as a cluster client's after an
 * unbroken run of such keys that chance would produce with a probability below 2^-34, or 2^-64 if an earlier run was
 * broken. Slots are counted by blocks that are longer than a node's runs of slots, so that neither repeated keys nor keys
 * in SCAN order add evidence.
 */
public final class RedirectPolicy {
    private static final int FIRST_RUN_EVIDENCE_BITS = 34;
    private static final int LATER_RUN_EVIDENCE_BITS = 64;
    static final int SLOTS_PER_BLOCK = 64;
    private static final long ALL_MAPS = -1;

    /** Outlasts the 5 s between reloads of the slot map that docs/clients.md recommends, and the spread of a new map. */
    private static final long RELOAD_TIMEOUT_NANOS = Duration.ofSeconds(8).toNanos();

    /** A run of this many commands on local slots shows that the client has reloaded its map. */
    private static final int RELOADED_RUN_LENGTH = 1024;

    private final BitSet visitedBlocks = new BitSet();
    private final NodeSubsetDetector subsetDetector = new NodeSubsetDetector();
    private boolean enabled = true;
    private boolean followsSlotMap;
    private boolean hadFailure;
    private boolean jedis;
    private boolean nodeRedis;
    private boolean redisPy;
    private boolean mayBeIoredis = true;
    private boolean synchronous;
    /** The map that was newest at {@code outdatedSinceNanos}, when the wait for a reload began, or 0. */
    private int outdatedVersion;

    private long outdatedSinceNanos;
    private int localRunLength;
    private int requiredEvidenceBits = FIRST_RUN_EVIDENCE_BITS;
    private int historyVersion;
    /** The maps that are consistent with every key of the current run. */
    private long mapMask = ALL_MAPS;

    public void setEnabled(boolean newValue) {
        enabled = newValue;
    }

    /** Observes a command on {@code slot}, and returns whether the connection is one that can be redirected. */
    public boolean observeSlot(HintHistory history, int slot) {
        if (enabled && !followsSlotMap && !(hadFailure && requiredEvidenceBits == LATER_RUN_EVIDENCE_BITS)) {
            adoptHistory(history);
            gatherEvidence(history, slot, history.getMapMask(slot));
            followsSlotMap |=
                    mayBeIoredis && subsetDetector.observeSlot(history.getSlotMap(), history.getLocalId(), slot);
        }
        if (outdatedVersion != 0) {
            localRunLength = history.isLocal(slot) ? localRunLength + 1 : 0;
            if (localRunLength == RELOADED_RUN_LENGTH) {
                outdatedVersion = 0;
                localRunLength = 0;
            }
        }
        return enabled && followsSlotMap;
    }

    /** Returns whether the connection is a cluster client's, or has sent only keys that a cluster client could have sent. */
    public boolean mayFollowSlotMap() {
        return followsSlotMap || (requiredEvidenceBits == FIRST_RUN_EVIDENCE_BITS && !visitedBlocks.isEmpty());
    }

    /**
     * Records that a command has failed. A plain client may then repeat the keys of one replica group, which look like those of a
     * cluster client. So a connection whose keys have contradicted every map gathers no more evidence.
     */
    public void recordFailure() {
        hadFailure = true;
    }

    public boolean hadFailure() {
        return hadFailure;
    }

    /** Records the library that {@code CLIENT SETINFO} names. */
    public void setLibraryName(String name) {
        jedis = name.startsWith("jedis");
        nodeRedis = name.startsWith("node-redis");
        redisPy = name.startsWith("redis-py");
        mayBeIoredis = name.startsWith("ioredis") || name.startsWith("iovalkey");
        synchronous = jedis || redisPy || name.startsWith("go-redis");
    }

    /**
     * Returns whether this may be a cluster client with too few keys to be recognized, which only a lost connection makes reload its
     * map. redis-py has no periodic reload, and in plain mode it takes the loss for one more failure.
     */
    public boolean mayNeedDisconnection() {
        return enabled && redisPy && hadFailure && !followsSlotMap && mayFollowSlotMap();
    }

    /** Returns whether the library reads all replies of a connection before it sends the next call or pipeline. */
    public boolean isSynchronous() {
        return synchronous;
    }

    /** A pipeline of Jedis throws on MOVED, and does not reload its map. */
    public boolean canRedirectPipeline() {
        return !jedis;
    }

    /** An explicit pipeline of node-redis, whose commands share a slot, throws on MOVED. Its other commands follow one. */
    public boolean canRedirectBatchOfOneSlot() {
        return !nodeRedis;
    }

    /**
     * Returns whether the client may still learn by itself that {@code slot} is not local. That ends once it has missed
     * its periodic reload, and evidently has none.
     */
    public boolean isAwaitingReload(HintHistory history, int slot, long nowNanos) {
        boolean waited = nowNanos - outdatedSinceNanos >= RELOAD_TIMEOUT_NANOS;
        if (outdatedVersion == 0 || (waited && history.wasLocalSince(slot, outdatedVersion))) {
            outdatedVersion = history.getVersion();
            outdatedSinceNanos = nowNanos;
            return true;
        }
        return !waited;
    }

    private void adoptHistory(HintHistory history) {
        if (historyVersion == history.getVersion()) {
            return;
        }
        if (mapMask != ALL_MAPS) {
            int versionCount = history.getVersion() - historyVersion;
            mapMask = versionCount < Long.SIZE ? mapMask << versionCount : 0;
        }
        historyVersion = history.getVersion();
        subsetDetector.reset();
    }

    private void gatherEvidence(HintHistory history, int slot, long slotMapMask) {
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
}
