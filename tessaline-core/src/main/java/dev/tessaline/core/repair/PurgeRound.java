package dev.tessaline.core.repair;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.repair.protocol.PurgeProtocol.Reply;
import dev.tessaline.core.repair.protocol.PurgeProtocol.Request;
import dev.tessaline.core.repair.protocol.PurgeProtocol.Step;
import dev.tessaline.core.repair.protocol.RecordBatch;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes the three owners of some ranges through the steps of {@link PurgeProtocol}, each only after all three have
 * accepted the previous one. Any replica may run a round, and rounds may overlap.
 */
final class PurgeRound {
    private final RepairContext context;
    private final List<NodeId> owners;
    private final RangeSet ranges;
    private final long descriptorsHash;
    private RecordBatch tombstones = RecordBatch.EMPTY;
    private long round;

    PurgeRound(RepairContext context, List<NodeId> owners, List<Interval<ReplicaState>> states) {
        this.context = context;
        this.owners = owners;
        this.ranges = Intervals.getRanges(states);
        this.descriptorsHash = PurgeProtocol.hashDescriptors(states);
    }

    /** Returns whether {@code header} is a tombstone or an expired value that is old enough at {@code wallTimeMicros}. */
    static boolean isPurgeable(RecordHeader header, long wallTimeMicros, RepairSettings.Purging settings) {
        long cutoffMillis = wallTimeMicros / 1000 - settings.minimumAge().toMillis();
        return header.version().timestampMicros() / 1000 <= cutoffMillis
                && (header.tombstone()
                        || (header.expiresAtMillis() != VersionedValue.NO_EXPIRY
                                && header.expiresAtMillis() <= cutoffMillis));
    }

    /** Runs every step but the last for those of {@code candidates} that are purgeable by all three clocks. */
    void prepare(List<RecordHeader> candidates, IntervalSnapshot<PurgeBounds> boundsBeforeRead, Completion outcome) {
        runStep(Step.INSPECT, RecordBatch.EMPTY, outcome, replies -> {
            chooseTombstones(candidates, boundsBeforeRead, replies);
            if (tombstones.getRecords().isEmpty()) {
                outcome.onComplete(new RepairException("nothing is purgeable by the slowest clock"));
                return;
            }
            runStep(
                    Step.PREPARE,
                    tombstones,
                    outcome,
                    _ -> runStep(Step.RAISE_HORIZON, RecordBatch.EMPTY, outcome, _ -> outcome.onComplete(null)));
        });
    }

    /** Runs the last step. {@link #prepare} must have succeeded. */
    void purge(Completion outcome) {
        runStep(Step.PURGE, tombstones, outcome, _ -> outcome.onComplete(null));
    }

    long getSizeBytes() {
        return tombstones.getSizeBytes();
    }

    /** The slowest clock decides, so that one clock running ahead cannot delete values early. */
    private void chooseTombstones(
            List<RecordHeader> candidates, IntervalSnapshot<PurgeBounds> boundsBeforeRead, List<Reply> replies) {
        long wallTimeMicros =
                replies.stream().mapToLong(Reply::wallTimeMicros).min().orElseThrow();
        round = replies.stream().mapToLong(Reply::promise).max().orElseThrow() + 1;
        List<KeyedValue> records = new ArrayList<>();
        for (RecordHeader header : candidates) {
            if (isPurgeable(header, wallTimeMicros, context.settings().purging())) {
                records.add(new KeyedValue(header.key(), VersionedValue.createTombstone(header.version())));
                round = Math.max(round, header.version().timestampMicros());
            }
        }
        tombstones = RecordBatch.of(records, boundsBeforeRead);
    }

    private void runStep(Step step, RecordBatch batch, Completion outcome, Consumer<List<Reply>> onAccepted) {
        List<Reply> replies = new ArrayList<>();
        Completion onAnswer = Completions.joinAll(owners.size(), failure -> {
            if (failure == null) {
                onAccepted.accept(replies);
            } else {
                context.metrics().abortedPurgeRounds().increment();
                outcome.onComplete(failure);
            }
        });
        Request request = new Request(step, round, ranges, descriptorsHash, batch);
        for (NodeId owner : owners) {
            new PeerSession(context, owner, ranges, Priority.BACKGROUND, 0, onAnswer::onComplete)
                    .call(PurgeProtocol.RUN_STEP, request, reply -> {
                        replies.add(reply);
                        onAnswer.onComplete(
                                reply.accepted()
                                        ? null
                                        : new RepairException("node %s refused step %s".formatted(owner, step)));
                    });
        }
    }
}
