package dev.tessaline.core.backup;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.persistence.RestoreMarker;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.protocol.RestoreStart;
import dev.tessaline.core.repair.protocol.UnfinishedRestore;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of a restore into an empty cluster, in which every replica loads its own ranges. Confined to the control
 * loop. After a restart the node serves the ranges that it had loaded, but a repeated restore loads them again, which changes nothing.
 */
public final class LocalRestore {
    /** A node that has loaded its ranges is idle while the others load theirs. */
    private static final Duration LOADED_IDLE_TIMEOUT = Duration.ofHours(1);

    private final PullContext context;
    private final RestoreMarker marker;
    private final DataPlaneBarrier barrier;
    private final List<RangeRestore> rangeRestores = new ArrayList<>();
    private final List<Completion> stopWaiters = new ArrayList<>();
    private int runningOperationCount;
    private boolean loadsStopped;

    LocalRestore(PullContext context, RestoreMarker marker, DataPlaneBarrier barrier) {
        this.context = context;
        this.marker = marker;
        this.barrier = barrier;
    }

    /** Returns the backup of the unfinished restore, if any. */
    public @Nullable String getBackupId() {
        String markedId = marker.getBackupId();
        return markedId != null && isOnlyPrepared()
                ? markedId.substring(UnfinishedRestore.PREPARED_PREFIX.length())
                : markedId;
    }

    /** Returns whether the unfinished restore has yet to {@link #begin} here. If that holds for every member, nothing was loaded. */
    public boolean isOnlyPrepared() {
        return marker.isOnlyPrepared();
    }

    /** Returns the {@code initialPurgedRound} of the unfinished restore, or 0 if there is none. */
    public long getInitialPurgedRound() {
        return marker.getInitialPurgedRound();
    }

    /** Returns the highest round whose tombstones this node may have erased. */
    public long getPurgedRound() {
        return context.copy().getBounds().getSnapshot().getIntervals(TokenRange.ALL).stream()
                .mapToLong(interval -> interval.value().purgedRound())
                .max()
                .orElseThrow();
    }

    /** Reports a restore that has yet to load ranges of this node, or that has not finished long after it loaded them. */
    public Optional<Problem> findProblem(String nodeName) {
        String id = getBackupId();
        if (id == null) {
            return Optional.empty();
        }
        boolean loaded = getLoadedRanges().containsAll(context.copy().findRanges(RangeSet.ALL, ReplicaState::voting));
        if (loaded && marker.wasActiveWithin(LOADED_IDLE_TIMEOUT)) {
            return Optional.empty();
        }
        return Optional.of(new Problem(
                ProblemKind.RESTORE_UNFINISHED,
                nodeName,
                "%s may hold only a part of backup %s".formatted(nodeName, id),
                "%srepeat `tessaline backup restore --id %s`, or accept the missing keys with `tessaline backup abandon-restore`"
                        .formatted(marker.isActive() ? "unless the restore is still running, " : "", id)));
    }

    /** Counts the verification of a file of {@code backupId} as progress of its restore. */
    public void recordVerification(String backupId) {
        if (backupId.equals(getBackupId())) {
            marker.recordActivity();
        }
    }

    /** Suspends or resumes purging for the {@code restore --match} with {@code id}. */
    public void setPurgesSuspended(long id, boolean suspended) {
        if (suspended) {
            marker.suspendPurges(id);
        } else {
            marker.resumePurges(id);
        }
    }

    /** Tells whether this node holds no record, not even a tombstone. */
    public void checkEmpty(Callback<Boolean> callback) {
        Consumer<Page<RecordHeader>> onPage =
                page -> callback.onSuccess(page.items().isEmpty());
        context.copy().getStore().scanHeaders(TokenRange.ALL, null, 1, Callback.of(onPage, callback::onFailure));
    }

    /** Returns the number of the latest restore that this node knows to have ended, or 0. */
    public long getEndedNumber() {
        return marker.getEndedNumber();
    }

    /** Returns when the latest restore that this node knows of ran. */
    public @Nullable RestoreStart getLastStart() {
        return marker.getLastStart();
    }

    /** Records when the command ran that has called {@link #begin}. Peers learn it from this node. */
    public void recordStart(RestoreStart start) {
        marker.recordStart(start);
    }

    /**
     * Like {@link #begin}, but allows no load, so another backup may still take the place of this one. It needs feature level 4. If the
     * restore of {@code backupId} has begun already, it stays so.
     */
    public void prepare(String backupId, long initialPurgedRound, long number, Completion onDurable) {
        boolean begun = getBackupId() != null && !isOnlyPrepared();
        setMarker(
                begun ? backupId : UnfinishedRestore.PREPARED_PREFIX + backupId, initialPurgedRound, number, onDurable);
    }

    /** Begins the restore that follows the last one of which this node knows. */
    public void begin(String backupId, long initialPurgedRound, Completion onDurable) {
        begin(backupId, initialPurgedRound, getEndedNumber() + 1, onDurable);
    }

    /**
     * Allows loads of {@code backupId}. Every member must have begun before any loads. The call may be repeated.
     *
     * @param initialPurgedRound the highest {@link #getPurgedRound} of the members while the cluster was empty. Three owners
     *     without a marker can purge beyond it, and a load would then restore the keys that clients have deleted.
     * @param number exceeds the {@link #getEndedNumber} of every member
     */
    public void begin(String backupId, long initialPurgedRound, long number, Completion onDurable) {
        setMarker(backupId, initialPurgedRound, number, onDurable);
    }

    private void setMarker(String markedId, long initialPurgedRound, long number, Completion onDurable) {
        String otherId = marker.getBackupId();
        if (getPurgedRound() > initialPurgedRound) {
            onDurable.onComplete(new RepairException("this node has purged tombstones since the restore began"));
        } else if (number <= getEndedNumber()) {
            onDurable.onComplete(new RepairException("the restore has ended"));
        } else if (otherId == null || otherId.equals(markedId) || isOnlyPrepared()) {
            if (otherId != null && !otherId.equals(markedId)) {
                marker.replaceBackupId(markedId);
            }
            loadsStopped = false;
            marker.set(new UnfinishedRestore(markedId, initialPurgedRound), number, false, onDurable);
        } else {
            onDurable.onComplete(new RepairException("the restore of backup %s is unfinished".formatted(otherId)));
        }
    }

    /** Returns a load that the caller must close. Its operations fail unless the restore of {@code backupId} has begun. The
     * caller must then obtain a {@linkplain WritePermits permit}, or requests that were delayed could load after an abandonment. */
    public RangeRestore openRange(String backupId, TokenRange range) {
        var restore = new RangeRestore(context, marker, barrier, range, this::trackOperation);
        RangeSet ranges = restore.getRanges();
        rangeRestores.removeIf(RangeRestore::isAborted);
        rangeRestores.add(restore);
        if (loadsStopped) {
            restore.abort(new RepairException("the restore was abandoned"));
        } else if (!marker.isDurable(backupId)) {
            restore.abort(new RepairException("the restore of backup %s has not begun here".formatted(backupId)));
        } else if (!context.copy().findRanges(ranges, ReplicaState::voting).equals(ranges)
                || !context.copy().addWriter(restore)) {
            restore.abort(new RepairException("this node does not vote on range %s".formatted(range)));
        }
        return restore;
    }

    /** Returns the ranges that this process has loaded for the unfinished restore, and not erased since. */
    public RangeSet getLoadedRanges() {
        return RangeSet.of(rangeRestores.stream()
                .filter(RangeRestore::isLoaded)
                .map(RangeRestore::getRange)
                .toList());
    }

    /**
     * Returns the loaded ranges that are not moving, since a new owner may have taken its snapshot before the load. A restore
     * is complete when these cover the ring in each rack.
     */
    public RangeSet getRestoredRanges() {
        return context.copy().findRanges(getLoadedRanges(), PurgeProtocol::isStable);
    }

    /** Aborts the unfinished loads, refuses new ones until the next {@link #begin}, and completes once none of their writes is in progress. */
    void stopLoads(Completion onStopped) {
        loadsStopped = true;
        rangeRestores.forEach(RangeRestore::close);
        if (runningOperationCount == 0) {
            onStopped.onComplete(null);
        } else {
            stopWaiters.add(onStopped);
        }
    }

    /** Returns a completion that ends an operation of a load, which {@link #stopLoads} waits for. */
    private Completion trackOperation(Completion completion) {
        runningOperationCount++;
        return failure -> {
            if (--runningOperationCount == 0) {
                List<Completion> waiters = List.copyOf(stopWaiters);
                stopWaiters.clear();
                waiters.forEach(waiter -> waiter.onComplete(null));
            }
            completion.onComplete(failure);
        };
    }

    /** Every replica must have loaded its ranges, or merged them by {@link RestoreAbandonment}. */
    public void finish(String backupId, Completion onDurable) {
        if (backupId.equals(getBackupId())) {
            // Clearing comes first, so that the aborted ranges stay readable.
            marker.clear(onDurable);
            rangeRestores.forEach(restore -> restore.abort(new RepairException("the restore has finished")));
            rangeRestores.clear();
        } else {
            onDurable.onComplete(null);
        }
    }
}
