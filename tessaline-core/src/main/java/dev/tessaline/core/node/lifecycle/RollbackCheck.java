package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeServices;
import dev.tessaline.core.node.identity.PeerProgressTable;
import dev.tessaline.core.node.identity.Progress;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.ownership.state.RollbackEvidence;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Repeats the question of the {@link PredecessorCheck} to each witness of an unproved range, which may have been down at the start.
 * The question and the verdict last, also across restarts, until the node has caught up on every range. Confined to the control loop.
 */
final class RollbackCheck implements RollbackEvidence {
    /** Asks for the highest progress that the receiver has seen from the generations before the sender's. */
    private static final RpcMethod<Empty, Progress> GET_EARLIER_PROGRESS =
            new RpcMethod<>(192, Lane.CONTROL, Empty::decode, Progress::decode);

    private static final String KEY = "node/rolled-back";
    private static final String STARTS_KEY = "node/unproved-starts";
    private static final int MAX_STORED_START_COUNT = 16;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private final ControlContext context;
    private final NodeServices services;
    private final Progress startProgress;
    private final Set<NodeId> askedIds = new HashSet<>();
    private final Set<NodeId> answeredIds = new HashSet<>();
    private final List<Start> unprovedStarts = new ArrayList<>();
    private boolean rolledBack;

    /** A start of {@code generation} on a directory that had {@code progress}. */
    private record Start(Progress progress, long generation) implements Encodable {
        static Start decode(WireReader reader) {
            return new Start(Progress.decode(reader), reader.readVarLong());
        }

        boolean isRefutedBy(Progress seen) {
            return seen.generation() < generation && seen.isAheadOf(progress);
        }

        @Override
        public void encode(WireWriter writer) {
            progress.encode(writer);
            writer.writeVarLong(generation);
        }
    }

    /** @param startProgress the progress of the data directory before this process wrote to it */
    RollbackCheck(
            ControlContext context, NodeServices services, PeerProgressTable peerProgress, Progress startProgress) {
        this.context = context;
        this.services = services;
        this.startProgress = startProgress;
        this.rolledBack = !context.metadata().load(KEY).isEmpty();
        context.metadata()
                .load(STARTS_KEY)
                .values()
                .forEach(bytes -> unprovedStarts.addAll(new WireReader(bytes).readList(Start::decode)));
        context.rpc()
                .register(
                        GET_EARLIER_PROGRESS,
                        (sender, _, reply) -> reply.accept(peerProgress.getProgressBefore(
                                sender.getNodeId(), sender.getStamp().generation())));
        services.getPublishedRanges().addListener(this::endVerdictIfCaughtUp);
    }

    /** Adds this start to the batch with its {@code generation}. A proved directory lacks nothing of its last process, and a stale one has no role. */
    void addStart(MetadataBatch batch, StartMode mode, long generation, FeatureLevel level) {
        if (mode != StartMode.UNPROVED && mode != StartMode.DISPUTED) {
            return;
        }
        unprovedStarts.add(new Start(startProgress, generation));
        if (level.isAtLeast(FeatureLevel.LEVEL_6)) {
            List<Start> storedStarts =
                    unprovedStarts.stream().limit(MAX_STORED_START_COUNT).toList();
            batch.put(STARTS_KEY, writer -> writer.writeList(storedStarts));
        }
    }

    @Override
    public boolean requestAnswer(NodeId witness) {
        if (unprovedStarts.isEmpty()
                || rolledBack
                || answeredIds.contains(witness)
                || !context.localProcess().isActive(FeatureLevel.LEVEL_6)) {
            return true;
        }
        Member member = services.getMembership().getMember(witness);
        if (member != null && askedIds.add(witness)) {
            context.rpc()
                    .call(
                            GET_EARLIER_PROGRESS,
                            member.address(),
                            Empty.INSTANCE,
                            CALL_TIMEOUT,
                            (stamp, seen) -> {
                                askedIds.remove(witness);
                                if (stamp.nodeId().equals(witness)) {
                                    recordAnswer(member, seen);
                                }
                            },
                            () -> askedIds.remove(witness));
        }
        return false;
    }

    @Override
    public boolean isRolledBack() {
        return rolledBack;
    }

    private void recordAnswer(Member witness, Progress seen) {
        answeredIds.add(witness.id());
        Optional<Start> refutedStart =
                unprovedStarts.stream().filter(start -> start.isRefutedBy(seen)).findFirst();
        if (refutedStart.isPresent() && !rolledBack) {
            Progress stored = refutedStart.get().progress;
            rolledBack = true;
            context.getLog()
                    .warn(
                            "data directory is stale: it was at generation %d position %d, and %s saw generation %d position %d"
                                    .formatted(
                                            stored.generation(),
                                            stored.durablePosition(),
                                            witness.name(),
                                            seen.generation(),
                                            seen.durablePosition()));
            MetadataBatch batch = new MetadataBatch();
            batch.put(KEY, Empty.INSTANCE);
            context.persist(batch, () -> {});
        }
    }

    private void endVerdictIfCaughtUp() {
        if ((rolledBack || !unprovedStarts.isEmpty())
                && !services.getOwnership().hasUnprovedRange()) {
            rolledBack = false;
            unprovedStarts.clear();
            MetadataBatch batch = new MetadataBatch();
            batch.delete(KEY);
            batch.delete(STARTS_KEY);
            context.persist(batch, () -> {});
        }
    }
}
