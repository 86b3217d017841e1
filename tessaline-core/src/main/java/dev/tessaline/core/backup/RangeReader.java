package dev.tessaline.core.backup;

import dev.tessaline.core.repair.copy.KeyLookup;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.copy.SharedRanges;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of the local copy for a backup. Confined to the control loop.
 *
 * <p>Invariant: after {@link #catchUp} has succeeded, the copy holds every write that was acknowledged before that call,
 * or a later one. A copy loses records only by a purge, which follows a later deletion, or by an erasure, which fails every
 * read that completes after it began. So the range may move away or lose its other replicas during the reads.
 */
public final class RangeReader implements LocalCopy.Writer {
    private static final double PAGE_SECONDS = 0.03;

    private final PullContext context;
    private final NodeId localId;
    private final SharedRanges sharedRanges;
    private final TokenRange range;
    private final RecordStore store;
    private @Nullable QuorumCatchUp catchUp;
    private Runnable onProgress = () -> {};
    private boolean open = true;
    private boolean caughtUp;

    RangeReader(PullContext context, NodeId localId, SharedRanges sharedRanges, TokenRange range) {
        this.context = context;
        this.localId = localId;
        this.sharedRanges = sharedRanges;
        this.range = range;
        this.store = context.copy().getStore().openBackgroundSession();
    }

    /** Merges each part of the range from one other voting owner. The first operation, which is long if it has to compare. */
    public void catchUp(Runnable progressListener, Completion outcome) {
        onProgress = progressListener;
        open = open && context.copy().addWriter(this);
        List<NodeId> peers = new ArrayList<>(sharedRanges.getRangesByPeer().keySet());
        Collections.shuffle(peers, context.environment().random());
        catchUpWithNextPeer(peers.iterator(), getRanges(), "this node and another replica must both vote", outcome);
    }

    /** Reads the next chunk of records. */
    public void scanRecords(@Nullable Key afterKey, Callback<Page<KeyedValue>> callback) {
        store.scan(range, afterKey, getChunkBytes(), checkAfterRead(callback));
    }

    public void scanHeaders(@Nullable Key afterKey, Callback<Page<RecordHeader>> callback) {
        store.scanHeaders(range, afterKey, context.settings().pageHeaderCount(), checkAfterRead(callback));
    }

    /** Reads the records of as many of {@code keys} as fill a chunk. */
    public void readRecords(List<Key> keys, Callback<KeyLookup.Result> callback) {
        KeyLookup.readRecords(store, keys, getChunkBytes(), checkAfterRead(callback));
    }

    public void close() {
        open = false;
        context.copy().removeWriter(this);
        if (catchUp != null) {
            catchUp.cancel();
        }
    }

    @Override
    public RangeSet getRanges() {
        return RangeSet.of(range);
    }

    @Override
    public void abort(Exception cause) {
        open = false;
    }

    /** Each page costs several wake-ups, and a seek in every level, so pages are larger than the chunks of a transfer. */
    private int getChunkBytes() {
        int chunkBytes = context.settings().chunkBytes();
        return Math.clamp(
                (long) (context.rate().getBytesPerSecond() * PAGE_SECONDS),
                Math.ceilDiv(chunkBytes, 4),
                chunkBytes * 4);
    }

    private void catchUpWithNextPeer(Iterator<NodeId> peers, RangeSet remaining, String problem, Completion outcome) {
        while (open && !remaining.isEmpty() && peers.hasNext()) {
            NodeId peer = peers.next();
            RangeSet shared = remaining.intersect(sharedRanges.getRanges(peer));
            if (!shared.isEmpty() && context.peers().cluster().isUp(peer)) {
                catchUp = new QuorumCatchUp(
                        context,
                        localId,
                        peer,
                        shared,
                        onProgress,
                        failure -> catchUpWithNextPeer(
                                peers,
                                failure == null ? remaining.subtract(shared) : remaining,
                                failure == null ? problem : String.valueOf(failure.getMessage()),
                                outcome));
                catchUp.start();
                return;
            }
        }
        caughtUp = remaining.isEmpty();
        outcome.onComplete(
                caughtUp ? null : new RepairException("no quorum for range %s: %s".formatted(range, problem)));
    }

    private <T> Callback<T> checkAfterRead(Callback<T> callback) {
        Consumer<T> onRead = result -> {
            if (context.copy().getLoadFence().refusesReads(getRanges())) {
                callback.onFailure(new RepairException("range %s has an unfinished restore".formatted(range)));
            } else if (open && caughtUp) {
                callback.onSuccess(result);
            } else {
                callback.onFailure(new RepairException("this node no longer holds range %s".formatted(range)));
            }
        };
        return Callback.of(onRead, callback::onFailure);
    }
}
