package dev.tessaline.core.repair.pull;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.repair.copy.KeyLookup;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.persistence.RestoreMarker;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.FetchRequest;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.RecordBatch;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.protocol.RestoreStatus;
import dev.tessaline.core.repair.protocol.ThrottledReply;
import dev.tessaline.core.repair.protocol.ThrottledRequest;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.Encodable;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at an exchange with one process of a peer. The first failure of any step ends the whole session, and no
 * callback runs after the end. The steps therefore need neither error handling nor checks for cancellation.
 */
public final class PeerSession implements LocalCopy.Writer {
    private static final long LOST_FENCE_LEAD_MICROS =
            ReplicationSettings.DEFAULT.maxEventTimeLead().toMillis() * 1000 + ClusterClock.MAX_WRITER_SKEW_MICROS;

    private static final int MAX_TIMEOUT_DOUBLINGS = 3;

    private final PullContext context;
    private final NodeId peer;
    private final RangeSet ranges;
    private final Priority priority;
    private final IntervalSnapshot<PurgeBounds> initialBounds;
    private final Duration timeout;
    private final int failureCount;
    private final boolean retry;
    private final Consumer<Exception> onFailure;
    private final Set<Throttle.Permit> permits = new LinkedHashSet<>();
    private final Set<RecordLoader> loaders = new LinkedHashSet<>();
    private final Set<Runnable> cleanups = new LinkedHashSet<>();

    private @Nullable Long peerProcessId;
    private @Nullable Long lastProgressNanos;
    private RangeSet rangesWithoutPurges = RangeSet.EMPTY;
    private long mergedBytes;
    private int throttledStepCount;
    private boolean open = true;

    /**
     * Creates a session that may write to {@code ranges} once {@link LocalCopy#addWriter} has accepted it. The timeout
     * grows with {@code failureCount}, so that a slow disk or link delays an exchange but does not prevent it.
     */
    public PeerSession(
            PullContext context,
            NodeId peer,
            RangeSet ranges,
            Priority priority,
            int failureCount,
            Consumer<Exception> onFailure) {
        this.context = context;
        this.peer = peer;
        this.ranges = ranges;
        this.priority = priority;
        this.initialBounds = context.copy().getBounds().getSnapshot();
        this.timeout =
                context.settings().requestTimeout().multipliedBy(1L << Math.min(failureCount, MAX_TIMEOUT_DOUBLINGS));
        this.failureCount = failureCount;
        this.retry = failureCount > 0;
        this.onFailure = onFailure;
    }

    public NodeId getPeer() {
        return peer;
    }

    @Override
    public RangeSet getRanges() {
        return ranges;
    }

    Priority getPriority() {
        return priority;
    }

    /** Returns the number of attempts that have failed since the last progress. */
    public int getFailureCount() {
        return failureCount;
    }

    /** Returns a session that can end without this one, and whose failure is that of this one. The caller closes it. */
    PeerSession openSubsession() {
        var subsession = new PeerSession(context, peer, ranges, priority, failureCount, this::abort);
        subsession.peerProcessId = peerProcessId;
        return subsession;
    }

    /** Runs {@code cleanup} at the end of this session, unless {@link #runCleanup} has. */
    void addCleanup(Runnable cleanup) {
        cleanups.add(cleanup);
    }

    void runCleanup(Runnable cleanup) {
        if (cleanups.remove(cleanup)) {
            cleanup.run();
        }
    }

    /** Counts bytes of files as progress. */
    void addMergedBytes(int byteCount) {
        mergedBytes += byteCount;
        lastProgressNanos = context.getTimeNanos();
    }

    public long getMergedBytes() {
        return mergedBytes;
    }

    /** Returns the time of the latest reply, or {@code defaultNanos}. Waiting for the throttle counts too, unless in a retry. */
    public long getLastProgressNanos(long defaultNanos) {
        if (open && !retry && throttledStepCount > 0) {
            return context.getTimeNanos();
        }
        return lastProgressNanos != null ? lastProgressNanos : defaultNanos;
    }

    /** Makes the peer's records in {@code peerRanges} count as read before any purge round, although its bounds there are unknown. */
    public void setRangesWithoutPurges(RangeSet peerRanges) {
        rangesWithoutPurges = peerRanges;
    }

    public boolean isOpen() {
        return open;
    }

    public <Q extends Encodable, R extends Encodable> void call(
            RpcMethod<Q, R> method, Q request, Consumer<R> onReply) {
        call(method, request, timeout, reply -> {
            lastProgressNanos = context.getTimeNanos();
            onReply.accept(reply);
        });
    }

    /** Like {@link #call}, and repeats the request for as long as the peer's throttle defers it. */
    <Q extends Encodable, R extends Encodable> void callUntilServed(
            RpcMethod<ThrottledRequest<Q>, ThrottledReply<R>> method, Q request, Consumer<R> onResult) {
        call(method, new ThrottledRequest<>(priority, request), reply -> {
            if (reply.result() != null) {
                onResult.accept(reply.result());
            } else {
                callUntilServed(method, request, onResult);
            }
        });
    }

    /** Like {@link #call}, for a request that the peer answers from memory, so that its timeout need not grow. */
    public void requestDescription(RangeSet describedRanges, Consumer<CopyProtocol.Description> onReply) {
        call(CopyProtocol.DESCRIBE, describedRanges, context.settings().requestTimeout(), description -> {
            RestoreMarker marker = context.copy().getRestoreMarker();
            RestoreStatus status = description.restoreStatus();

            if (status != null) {
                marker.recordEndedRestore(status.endedNumber());
                marker.recordStart(status.lastStart());
            }
            Completion onRecorded = failure -> continueIfOpen(failure, () -> inheritFence(description, onReply));
            if (status != null && status.restore() != null && priority == Priority.TRANSFER) {
                // A copy of a partly restored range is partial too, so it must not vote without the marker.
                // A copy of a loaded range must not purge, or the restore could not be repeated.
                marker.set(status.restore(), status.number(), description.unfinishedRestore() == null, onRecorded);
            } else {
                onRecorded.onComplete(null);
            }
        });
    }

    /**
     * A transfer precedes a vote, which below level 5 must report every fence that a store quorum of the range has
     * acknowledged.
     */
    private void inheritFence(CopyProtocol.Description description, Consumer<CopyProtocol.Description> onDurable) {
        context.copy()
                .getReservationFence()
                .inheritFence(
                        priority == Priority.TRANSFER && !context.localProcess().isActive(FeatureLevel.LEVEL_5)
                                ? computeFenceMicros(description)
                                : ReservationFence.NONE,
                        failure -> continueIfOpen(failure, () -> onDurable.accept(description)));
    }

    /** A copy that has lost its metadata has lost its fence too. Jobs reserve no time beyond the limit on event times. */
    private long computeFenceMicros(CopyProtocol.Description description) {
        TimeBounds now = context.clusterClock().getTime();
        boolean lostFence = description.states().stream()
                        .anyMatch(state -> state.value().bounds().isUnknown())
                || Intervals.select(context.copy().getBounds().getSnapshot(), getRanges()).stream()
                        .anyMatch(bounds -> bounds.value().isUnknown());
        return lostFence && now.isKnown()
                ? Math.max(description.reservationFenceMicros(), now.latestMicros() + LOST_FENCE_LEAD_MICROS)
                : description.reservationFenceMicros();
    }

    /** Runs {@code step} when the throttle allows. The end of the session releases the permit if the step has not. */
    void runThrottled(Consumer<Throttle.Permit> step) {
        runThrottled(context.receiveThrottle(), step);
    }

    void runThrottled(Throttle throttle, Consumer<Throttle.Permit> step) {
        throttledStepCount++;
        throttle.submit(priority, permit -> {
            throttledStepCount--;
            if (open) {
                if (!retry) {
                    lastProgressNanos = context.getTimeNanos();
                }
                permits.removeIf(Throttle.Permit::isReleased);
                permits.add(permit);
                step.accept(permit);
            } else {
                permit.release(0);
            }
        });
    }

    /** Runs {@code step} after {@code delay}, unless the session has ended by then. */
    public void schedule(Duration delay, Runnable step) {
        context.environment().loop().schedule(delay, () -> continueIfOpen(null, step));
    }

    <T extends @Nullable Object> Callback<T> createCallback(Consumer<T> nextStep) {
        return Callback.<T>of(
                result -> {
                    if (open) {
                        nextStep.accept(result);
                    }
                },
                this::abort);
    }

    /** Passes {@code batch} to {@code sink}, charges it to {@code permit}, and runs {@code onStored}. */
    void mergeRecords(RecordBatch batch, LocalCopy.RecordSink sink, Throttle.Permit permit, Runnable onStored) {
        if (!open) {
            return;
        }
        long sizeBytes = batch.getSizeBytes();
        context.copy().mergeRecords(batch.withInitialRound(rangesWithoutPurges), initialBounds, sink, failure -> {
            permit.release(sizeBytes);
            continueIfOpen(failure, () -> {
                mergedBytes += sizeBytes;
                onStored.run();
            });
        });
    }

    /** Returns a loader that the end of the session closes, or null if {@code range} cannot be loaded now. */
    @Nullable
    RecordLoader tryOpenLoader(TokenRange range) {
        RecordLoader loader = context.copy().getLoads().tryOpenLoader(range);
        if (loader != null) {
            loaders.add(loader);
        }
        return loader;
    }

    void commitLoader(RecordLoader loader, Runnable onDurable) {
        loader.commit(failure -> continueIfOpen(failure, () -> {
            closeLoader(loader);
            onDurable.run();
        }));
    }

    void closeLoader(RecordLoader loader) {
        loaders.remove(loader);
        loader.close();
    }

    /** Merges the peer's present records of {@code keys}, and runs {@code onDurable}. */
    void fetchRecords(List<Key> keys, Runnable onDurable) {
        if (keys.isEmpty()) {
            onDurable.run();
            return;
        }
        FetchRequest request = new FetchRequest(
                keys.subList(0, Math.min(keys.size(), KeyLookup.MAX_KEY_COUNT)),
                context.settings().chunkBytes());
        runThrottled(permit -> callUntilServed(CopyProtocol.FETCH, request, reply -> {
            List<Key> remainder = keys.subList(Math.min(reply.keyCount(), keys.size()), keys.size());
            mergeRecords(
                    reply.batch(),
                    context.copy().getStore()::writeAll,
                    permit,
                    () -> fetchRecords(remainder, onDurable));
        }));
    }

    @Override
    public void abort(Exception cause) {
        if (open) {
            close();
            onFailure.accept(cause);
        }
    }

    public void close() {
        open = false;
        permits.forEach(permit -> permit.release(0));
        loaders.forEach(RecordLoader::close);
        loaders.clear();
        List.copyOf(cleanups).forEach(this::runCleanup);
        context.copy().removeWriter(this);
    }

    private void continueIfOpen(@Nullable Exception failure, Runnable nextStep) {
        if (failure != null) {
            abort(failure);
        } else if (open) {
            nextStep.run();
        }
    }

    private <Q extends Encodable, R extends Encodable> void call(
            RpcMethod<Q, R> method, Q request, Duration callTimeout, Consumer<R> onReply) {
        if (open) {
            BiConsumer<ProcessStamp, R> replyHandler = (stamp, reply) -> {
                checkSender(stamp);
                createCallback(onReply).onSuccess(reply);
            };
            context.peers().call(method, peer, request, callTimeout, replyHandler, this::abort);
        }
    }

    private void checkSender(ProcessStamp stamp) {
        if (peerProcessId == null) {
            peerProcessId = stamp.processId();
        }
        if (stamp.processId() != peerProcessId) {
            abort(new RepairException("another process answered for node %s".formatted(peer)));
        }
    }
}
