package dev.tessaline.core.repair.purge;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.persistence.RestoreMarker;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.repair.protocol.PurgeProtocol.Reply;
import dev.tessaline.core.repair.protocol.PurgeProtocol.Request;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's side of purge rounds. It takes a step only while it votes under exactly the round's descriptors. Any
 * restart, handoff or takeover changes those first, so a round never spans two copies of one rack, and every later copy
 * inherits its result. A refused, lost or repeated step only leaves the tombstones to a later round.
 */
public final class PurgeParticipant {
    private final PurgeContext context;
    private final DataPlaneBarrier barrier;
    private final RestoreMarker restoreMarker;
    private final Metrics.Counter purgedTombstones;

    /** When each running step began, oldest first. */
    private final Deque<Long> stepStartNanos = new ArrayDeque<>();

    public PurgeParticipant(PurgeContext context, DataPlaneBarrier barrier, RestoreMarker restoreMarker) {
        this.context = context;
        this.barrier = barrier;
        this.restoreMarker = restoreMarker;
        this.purgedTombstones = context.environment()
                .metrics()
                .registerCounter("purged_tombstones", "Tombstones erased from the local copy");
    }

    public void registerHandler() {
        context.peers()
                .rpc()
                .register(
                        PurgeProtocol.RUN_STEP,
                        (_, request, reply) ->
                                admitStep(request, failure -> reply.accept(createReply(request, failure == null))));
    }

    /** A running step holds its tombstones, and sweepers retry forever. So none is admitted behind one that has timed out. */
    private void admitStep(Request request, Completion outcome) {
        long nowNanos = context.environment().clock().getTimeNanos();
        if (!stepStartNanos.isEmpty()
                && nowNanos - stepStartNanos.getFirst()
                        > PurgeRound.getStepTimeout(context).toNanos()) {
            refuseStep(request, outcome);
            return;
        }
        stepStartNanos.addLast(nowNanos);
        runStep(request, failure -> {
            stepStartNanos.removeFirstOccurrence(nowNanos);
            outcome.onComplete(failure);
        });
    }

    private void runStep(Request request, Completion outcome) {
        long round = request.round();
        switch (request.step()) {
            case INSPECT -> runIfAllowed(request, _ -> true, outcome, () -> outcome.onComplete(null));
            case PREPARE ->
                runIfAllowed(
                        request, bounds -> bounds.promise() < round, outcome, () -> storeTombstones(request, outcome));
            case RAISE_REPLICATED_ROUND ->
                runIfAllowed(
                        request,
                        bounds -> bounds.promise() >= round,
                        outcome,
                        () -> saveBounds(request, bounds -> bounds.raiseReplicatedRound(round), outcome));
            case PURGE ->
                runIfAllowed(
                        request,
                        bounds -> bounds.replicatedRound() >= round,
                        outcome,
                        () -> raisePurgedRound(request, outcome));
        }
    }

    private void runIfAllowed(Request request, Predicate<PurgeBounds> condition, Completion outcome, Runnable action) {
        List<Interval<ReplicaState>> states =
                Intervals.select(context.publishedRanges().getSnapshot(), request.ranges());
        if (states.stream().map(Interval::value).allMatch(PurgeProtocol::isStable)
                && PurgeProtocol.hashDescriptors(states) == request.descriptorsHash()
                && restoreMarker.allowsPurges()
                && getBounds(request).allMatch(condition)) {
            action.run();
        } else {
            refuseStep(request, outcome);
        }
    }

    private void storeTombstones(Request request, Completion outcome) {
        List<KeyedValue> tombstones = request.tombstones().selectAdmissibleRecords(context.bounds());
        if (tombstones.size() < request.tombstones().getRecords().size()) {
            refuseStep(request, outcome);
            return;
        }
        long round = request.round();
        Runnable raisePromise = () -> saveBounds(request, bounds -> bounds.raisePromise(round), outcome);
        Completion onChecked = Completions.continueWith(
                outcome, () -> runIfAllowed(request, bounds -> bounds.promise() < round, outcome, raisePromise));
        context.store()
                .writeAll(
                        tombstones, Completions.continueWith(outcome, () -> checkNoReportHistory(request, onChecked)));
    }

    /**
     * Refuses to prepare the erasure of a tombstone whose key has a report history here, because the others must not erase theirs while that
     * record can still reach them. The first pass has ended, so no tombstone inherits a history after this check.
     */
    private void checkNoReportHistory(Request request, Completion outcome) {
        List<KeyedValue> pendingErasure = request.tombstones().getRecords().stream()
                .filter(tombstone -> tombstone.value().version().isPendingErasure())
                .toList();
        if (pendingErasure.isEmpty()) {
            outcome.onComplete(null);
            return;
        }
        Completion onChecked = Completions.joinAll(pendingErasure.size(), outcome);
        Consumer<@Nullable RecordHeader> onHeader = header -> {
            if (header != null
                    && !header.version().isPendingErasure()
                    && header.version().hasReportHistory()) {
                refuseStep(request, onChecked);
            } else {
                onChecked.onComplete(null);
            }
        };
        for (KeyedValue tombstone : pendingErasure) {
            context.store()
                    .readHeader(tombstone.key(), Callback.<@Nullable RecordHeader>of(onHeader, onChecked::onComplete));
        }
    }

    /** A store that the old purged round admitted must meet the tombstone, so the barrier precedes the erasure. */
    private void raisePurgedRound(Request request, Completion outcome) {
        saveBounds(
                request,
                bounds -> bounds.raisePurgedRound(request.round()),
                Completions.continueWith(
                        outcome, () -> barrier.runAfterPendingWrites(() -> eraseTombstones(request, outcome))));
    }

    private void eraseTombstones(Request request, Completion outcome) {
        List<RecordHeader> headers = request.tombstones().getRecords().stream()
                .map(KeyedValue::getHeader)
                .toList();
        runIfAllowed(
                request,
                bounds -> bounds.purgedRound() >= request.round(),
                outcome,
                () -> context.store().purge(headers, Completions.continueWith(outcome, () -> {
                    purgedTombstones.add(headers.size());
                    outcome.onComplete(null);
                })));
    }

    private void saveBounds(Request request, UnaryOperator<PurgeBounds> update, Completion onDurable) {
        context.bounds().update(request.ranges(), update);
        context.bounds().save(onDurable);
    }

    private static void refuseStep(Request request, Completion outcome) {
        outcome.onComplete(
                new RepairException("refused step %s of round %d".formatted(request.step(), request.round())));
    }

    private Stream<PurgeBounds> getBounds(Request request) {
        return Intervals.select(context.bounds().getSnapshot(), request.ranges()).stream()
                .map(Interval::value);
    }

    private Reply createReply(Request request, boolean accepted) {
        long promise = getBounds(request).mapToLong(PurgeBounds::promise).max().orElse(0);
        return new Reply(accepted, promise, context.clusterClock().getTime().earliestMicros());
    }
}
