package dev.tessaline.core.backup;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.repair.copy.SharedRanges;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of abandoning a restore. Confined to the control loop.
 *
 * <p>A record that only one replica has loaded would be missed by the query of a later write, and could then replace that write. So
 * every node first stops its loads, and then merges its unloaded ranges from both other replicas. Only then is the restore finished.
 */
public final class RestoreAbandonment {
    private final PullContext context;
    private final LocalProcess localProcess;
    private final SharedRanges sharedRanges;
    private final LocalRestore restore;
    private @Nullable Merge merge;
    private RangeSet mergedRanges = RangeSet.EMPTY;

    RestoreAbandonment(
            PullContext context, LocalProcess localProcess, SharedRanges sharedRanges, LocalRestore restore) {
        this.context = context;
        this.localProcess = localProcess;
        this.sharedRanges = sharedRanges;
        this.restore = restore;
    }

    /** The first step. It completes once no load can store a record any more. */
    public void stopLoads(Completion onStopped) {
        if (merge != null) {
            merge.cancel();
            merge = null;
        }
        mergedRanges = RangeSet.EMPTY;
        restore.stopLoads(onStopped);
    }

    /** Starts to merge what remains, unless a merge is running. Every member must have completed {@link #stopLoads}. */
    public void startMerge() {
        RangeSet ranges = sharedRanges.getVotingRanges().intersect(getUnmergedRanges());
        if (merge == null && !ranges.isEmpty()) {
            merge = new Merge(ranges);
            merge.mergeNextPeer();
        }
    }

    /**
     * Returns the ranges that hold every loaded record, and are not moving. The restore may be finished once these cover the ring
     * in each rack.
     */
    public RangeSet getMergedRanges() {
        return context.copy().findRanges(RangeSet.ALL.subtract(getUnmergedRanges()), PurgeProtocol::isStable);
    }

    private RangeSet getUnmergedRanges() {
        return context.copy().getLoadFence().getUnloadedRanges().subtract(mergedRanges);
    }

    /** Asks each peer once. A range counts if both of its other owners were merged. */
    private final class Merge {
        private final RangeSet ranges;
        private final Iterator<NodeId> peers =
                List.copyOf(sharedRanges.getRangesByPeer().keySet()).iterator();
        private final RangeSet[] mergedByRack = {RangeSet.EMPTY, RangeSet.EMPTY, RangeSet.EMPTY};
        private @Nullable QuorumCatchUp catchUp;

        Merge(RangeSet ranges) {
            this.ranges = ranges;
        }

        void mergeNextPeer() {
            while (peers.hasNext()) {
                NodeId peer = peers.next();
                Member member = context.peers().cluster().getMember(peer);
                RangeSet shared = ranges.intersect(sharedRanges.getRanges(peer));
                if (member != null && !shared.isEmpty()) {
                    catchUp = new QuorumCatchUp(context, localProcess.getNodeId(), peer, shared, () -> {}, failure -> {
                        if (failure == null) {
                            addMergedRanges(member.rack(), shared);
                        }
                        mergeNextPeer();
                    });
                    catchUp.start();
                    return;
                }
            }
            merge = null;
        }

        void cancel() {
            if (catchUp != null) {
                catchUp.cancel();
            }
        }

        private void addMergedRanges(int rack, RangeSet shared) {
            for (int otherRack = 0; otherRack < Member.RACK_COUNT; otherRack++) {
                if (otherRack != rack) {
                    mergedRanges = mergedRanges.union(shared.intersect(mergedByRack[otherRack]));
                }
            }
            mergedByRack[rack] = mergedByRack[rack].union(shared);
        }
    }
}
