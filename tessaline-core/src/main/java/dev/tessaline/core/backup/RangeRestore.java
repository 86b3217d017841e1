package dev.tessaline.core.backup;

import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.persistence.RestoreMarker;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordLoader;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Merges the records of a backup into one range that this node votes on. Confined to the control loop, with one operation
 * at a time.
 *
 * <p>To clients, a loaded record is a write that has reached one replica. Three rules make that true of a {@link
 * RecordLoader}, whose records bypass the log:
 *
 * <ul>
 *   <li>The {@link RestoreMarker} suspends purging, so the tombstone of a key that a client deletes outlasts every load.
 *   <li>The {@link LoadFence} keeps older writes out during a commit, so a record that was visible is never hidden again.
 *   <li>Cursors are refused from before a commit until its gap is durable, so no peer mistakes the log for the whole copy.
 * </ul>
 */
public final class RangeRestore implements LocalCopy.Writer {
    private final PullContext context;
    private final RestoreMarker marker;
    private final long markerEpoch;
    private final DataPlaneBarrier barrier;
    private final TokenRange range;
    private final UnaryOperator<Completion> operationTracker;
    private @Nullable Load load;
    private @Nullable Exception abortCause;
    private boolean finished;

    /** A run of ascending records that become visible together. */
    private static final class Load {
        final RecordLoader loader;
        final long startNanos;
        final long firstToken;
        Key lastKey;
        long sizeBytes;
        long maxTimestampMicros;

        Load(RecordLoader loader, long startNanos, Key firstKey) {
            this.loader = loader;
            this.startNanos = startNanos;
            this.firstToken = firstKey.getToken();
            this.lastKey = firstKey;
        }
    }

    RangeRestore(
            PullContext context,
            RestoreMarker marker,
            DataPlaneBarrier barrier,
            TokenRange range,
            UnaryOperator<Completion> operationTracker) {
        this.operationTracker = operationTracker;
        this.context = context;
        this.marker = marker;
        this.markerEpoch = marker.getEpoch();
        this.barrier = barrier;
        this.range = range;
    }

    /** Adds {@code backupRecords}, which are in the range, in key order and not empty. It is fastest if they follow the earlier ones. */
    public void append(List<KeyedValue> backupRecords, Completion outcome) {
        Completion completion = operationTracker.apply(outcome);
        marker.recordActivity();
        List<KeyedValue> records = BackupRecords.toLoadedRecords(backupRecords);
        if (records.isEmpty()) {
            completion.onComplete(abortCause);
        } else if (load != null
                && (records.getFirst().key().compareTo(load.lastKey) <= 0
                        || context.settings()
                                .isLoadComplete(load.sizeBytes, context.getTimeNanos() - load.startNanos))) {
            commitLoad(Completions.continueWith(completion, () -> storeRecords(records, completion)));
        } else {
            storeRecords(records, completion);
        }
    }

    /** The last operation. Success means that every record is durable, and the range then counts as loaded. */
    public void finish(Completion outcome) {
        Completion completion = operationTracker.apply(outcome);
        commitLoad(Completions.continueWith(completion, () -> {
            finished = true;
            if (isAborted()) {
                completion.onComplete(abortCause);
            } else {
                marker.addLoadedRanges(getRanges(), completion);
            }
        }));
    }

    /** Discards what is not committed. A finished range stays registered, so that its erasure is noticed. */
    public void close() {
        if (!finished) {
            abort(new RepairException("the load was closed"));
        }
    }

    @Override
    public RangeSet getRanges() {
        return RangeSet.of(range);
    }

    @Override
    public void abort(Exception cause) {
        abortCause = cause;
        closeLoad();
        context.copy().removeWriter(this);
    }

    TokenRange getRange() {
        return range;
    }

    boolean isAborted() {
        if (abortCause == null && marker.getEpoch() != markerEpoch) {
            abort(new RepairException("the restore was abandoned"));
        }
        return abortCause != null;
    }

    boolean isLoaded() {
        return finished && !isAborted();
    }

    private void storeRecords(List<KeyedValue> records, Completion completion) {
        if (isAborted()) {
            completion.onComplete(abortCause);
            return;
        }
        long sizeBytes = 0;
        long maxTimestampMicros = 0;
        for (KeyedValue record : records) {
            sizeBytes += record.getSizeBytes();
            maxTimestampMicros =
                    Math.max(maxTimestampMicros, record.value().version().timestampMicros());
        }
        if (load == null && sizeBytes >= context.settings().chunkBytes() / 2) {
            RecordLoader loader = context.copy().getLoads().tryOpenLoader(range);
            load = loader == null
                    ? null
                    : new Load(
                            loader, context.getTimeNanos(), records.getFirst().key());
        }
        if (load == null) {
            context.copy().getStore().writeAll(records, completion);
            return;
        }
        load.lastKey = records.getLast().key();
        load.sizeBytes += sizeBytes;
        load.maxTimestampMicros = Math.max(load.maxTimestampMicros, maxTimestampMicros);
        load.loader.append(records, completion);
    }

    private void commitLoad(Completion completion) {
        Load committed = load;
        if (committed == null) {
            completion.onComplete(abortCause);
            return;
        }
        TokenRange tokens = new TokenRange(committed.firstToken, committed.lastKey.getToken());
        Cancellable fence = context.copy().getLoadFence().refuseOlderWrites(tokens, committed.maxTimestampMicros);
        context.copy().getLoads().openGap(tokens);
        Completion onCommitted = failure -> {
            fence.cancel();
            closeLoad();
            context.copy().getLoads().closeGap(tokens, () -> completion.onComplete(failure));
        };
        Completion onWritesDrained = _ -> {
            if (isAborted()) {
                onCommitted.onComplete(abortCause);
            } else {
                committed.loader.commit(onCommitted);
            }
        };
        barrier.runAfterPendingWrites(() -> context.copy().getStore().writeAll(List.of(), onWritesDrained));
    }

    private void closeLoad() {
        if (load != null) {
            load.loader.close();
            load = null;
        }
    }
}
