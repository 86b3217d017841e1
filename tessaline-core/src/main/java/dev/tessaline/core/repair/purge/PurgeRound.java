package dev.tessaline.core.repair.purge;

import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.repair.protocol.PurgeProtocol.Reply;
import dev.tessaline.core.repair.protocol.PurgeProtocol.Request;
import dev.tessaline.core.repair.protocol.PurgeProtocol.Step;
import dev.tessaline.core.repair.protocol.RecordBatch;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Takes the three owners of some ranges through the steps of {@link PurgeProtocol}, each only after all three have
 * accepted the previous one. Any replica may run a round, and rounds may overlap.
 *
 * <p>The steps run twice. After a pass, no replica holds or admits a record that the pass's tombstones supersede. The first
 * pass thus eliminates the deleted values. The second stores the tombstones as pending erasure and eliminates the ordinary
 * ones, which could otherwise spread from a replica that missed the erasure, and remove a report that the others accepted
 * as the first of a new key.
 */
final class PurgeRound {
    /** A step waits for the writes of all rounds on an overloaded replica, and a timeout wastes the steps before it. */
    private static final int TIMEOUT_FACTOR = 5;

    private final PurgeContext context;
    private final Metrics.Counter abortedRounds;
    private final List<NodeId> owners;
    private final RangeSet ranges;
    private final long descriptorsHash;
    private List<KeyedValue> erasableTombstones = List.of();
    private long round;

    PurgeRound(
            PurgeContext context,
            Metrics.Counter abortedRounds,
            List<NodeId> owners,
            List<Interval<ReplicaState>> states) {
        this.context = context;
        this.abortedRounds = abortedRounds;
        this.owners = owners;
        this.ranges = Intervals.getRanges(states);
        this.descriptorsHash = PurgeProtocol.hashDescriptors(states);
    }

    /**
     * Starts the first pass for those of {@code candidates} that are purgeable by all three clocks, so that one clock running
     * ahead cannot delete values early. It fails if that leaves none. No candidate may have an open promise.
     */
    void prepare(List<RecordHeader> candidates, IntervalSnapshot<PurgeBounds> boundsBeforeRead, Completion outcome) {
        runStep(Step.INSPECT, RecordBatch.EMPTY, outcome, replies -> {
            long clusterTimeMicros =
                    replies.stream().mapToLong(Reply::clusterTimeMicros).min().orElseThrow();
            long dueByMillis = context.settings().purging().getDueByMillis(clusterTimeMicros);
            List<KeyedValue> tombstones = candidates.stream()
                    .filter(header -> header.getPurgeDueMillis() <= dueByMillis)
                    .map(header -> createTombstone(header, header.version()))
                    .toList();
            erasableTombstones = tombstones.stream()
                    .filter(tombstone -> !tombstone.getHeader().isPermanentTombstone())
                    .toList();
            if (tombstones.isEmpty()) {
                outcome.onComplete(new RepairException("nothing is purgeable by the slowest clock"));
            } else {
                startPass(RecordBatch.createPurgeBatch(tombstones, boundsBeforeRead), replies, outcome);
            }
        });
    }

    /**
     * Ends the first pass and starts the second. {@link #prepare} must have succeeded. Tombstones that were pending erasure are
     * not stored again, or overlapping rounds could undo each other's erasures forever.
     */
    void prepareErasure(Completion outcome) {
        List<KeyedValue> unprepared = erasableTombstones.stream()
                .filter(tombstone -> !tombstone.value().version().isPendingErasure())
                .toList();
        runStep(
                Step.PURGE,
                RecordBatch.EMPTY,
                outcome,
                replies -> startPass(createErasureBatch(unprepared), replies, outcome));
    }

    /** Ends the second pass on all replicas, and only then erases. {@link #prepareErasure} must have succeeded. */
    void eraseTombstones(Completion outcome) {
        runStep(
                Step.PURGE,
                RecordBatch.EMPTY,
                outcome,
                _ -> runStep(
                        Step.PURGE, createErasureBatch(erasableTombstones), outcome, _ -> outcome.onComplete(null)));
    }

    /** Returns false if {@link #prepare} only turned expired reports into permanent tombstones, which ends the round. */
    boolean hasErasableTombstones() {
        return !erasableTombstones.isEmpty();
    }

    long getSizeBytes() {
        return erasableTombstones.stream().mapToLong(KeyedValue::getSizeBytes).sum();
    }

    /** A tombstone pending erasure supersedes no other write, so it may be sent under any replicated round. */
    private RecordBatch createErasureBatch(List<KeyedValue> tombstones) {
        List<KeyedValue> pendingErasure = tombstones.stream()
                .map(tombstone -> createTombstone(
                        tombstone.getHeader(), tombstone.value().version().withPendingErasure()))
                .toList();
        return RecordBatch.createPurgeBatch(pendingErasure, context.bounds().getSnapshot());
    }

    static Duration getStepTimeout(PurgeContext context) {
        return context.settings().streaming().requestTimeout().multipliedBy(TIMEOUT_FACTOR);
    }

    /** Keeps the extension, whose floor and changes a later command of the key needs. */
    private static KeyedValue createTombstone(RecordHeader header, Version version) {
        return new KeyedValue(
                header.key(), VersionedValue.createTombstone(version).withExtension(header.extension()));
    }

    private void startPass(RecordBatch tombstones, List<Reply> latestReplies, Completion outcome) {
        round = latestReplies.stream().mapToLong(Reply::promise).max().orElseThrow() + 1;
        for (KeyedValue tombstone : tombstones.getRecords()) {
            round = Math.max(
                    round, tombstone.value().version().withoutPendingErasure().timestampMicros());
        }
        runStep(Step.PREPARE, tombstones, outcome, _ -> {
            if (erasableTombstones.isEmpty()) {
                outcome.onComplete(null);
            } else {
                runStep(Step.RAISE_REPLICATED_ROUND, RecordBatch.EMPTY, outcome, _ -> outcome.onComplete(null));
            }
        });
    }

    private void runStep(Step step, RecordBatch batch, Completion outcome, Consumer<List<Reply>> onAccepted) {
        List<Reply> replies = new ArrayList<>();
        Completion onAnswer = Completions.joinAll(owners.size(), failure -> {
            if (failure == null) {
                onAccepted.accept(replies);
            } else {
                abortedRounds.increment();
                outcome.onComplete(failure);
            }
        });
        Request request = new Request(step, round, ranges, descriptorsHash, batch);
        Duration timeout = getStepTimeout(context);
        for (NodeId owner : owners) {
            BiConsumer<ProcessStamp, Reply> onReply = (_, reply) -> {
                replies.add(reply);
                onAnswer.onComplete(
                        reply.accepted()
                                ? null
                                : new RepairException("node %s refused step %s".formatted(owner, step)));
            };
            context.peers().call(PurgeProtocol.RUN_STEP, owner, request, timeout, onReply, onAnswer::onComplete);
        }
    }
}
