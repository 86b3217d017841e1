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
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Repeats the question of the {@link PredecessorCheck} to each witness of an unproved range, which may have been down at the start.
 * The verdict lasts, also across restarts, until the node has caught up on every range. Confined to the control loop.
 */
final class RollbackCheck implements RollbackEvidence {
    /** Asks for the highest progress that the receiver has seen from the generations before the sender's. */
    private static final RpcMethod<Empty, Progress> GET_EARLIER_PROGRESS =
            new RpcMethod<>(192, Lane.CONTROL, Empty::decode, Progress::decode);

    private static final String KEY = "node/rolled-back";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private final ControlContext context;
    private final NodeServices services;
    private final Progress startProgress;
    private final Set<NodeId> askedIds = new HashSet<>();
    private final Set<NodeId> answeredIds = new HashSet<>();
    private boolean asksWitnesses;
    private boolean rolledBack;

    /** @param startProgress the progress of the data directory before this process wrote to it */
    RollbackCheck(
            ControlContext context, NodeServices services, PeerProgressTable peerProgress, Progress startProgress) {
        this.context = context;
        this.services = services;
        this.startProgress = startProgress;
        this.rolledBack = !context.metadata().load(KEY).isEmpty();
        context.rpc()
                .register(
                        GET_EARLIER_PROGRESS,
                        (sender, _, reply) -> reply.accept(peerProgress.getProgressBefore(
                                sender.getNodeId(), sender.getStamp().generation())));
        services.getPublishedRanges().addListener(this::endVerdictIfCaughtUp);
    }

    /** A proved directory lacks nothing of its last process, and a stale one has no role. */
    void start(StartMode mode) {
        asksWitnesses = mode == StartMode.UNPROVED || mode == StartMode.DISPUTED;
    }

    @Override
    public boolean requestAnswer(NodeId witness) {
        if (!asksWitnesses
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
        if (seen.isAheadOf(startProgress) && !rolledBack) {
            rolledBack = true;
            context.getLog()
                    .warn(
                            "data directory is stale: it was at generation %d position %d, and %s saw generation %d position %d"
                                    .formatted(
                                            startProgress.generation(),
                                            startProgress.durablePosition(),
                                            witness.name(),
                                            seen.generation(),
                                            seen.durablePosition()));
            MetadataBatch batch = new MetadataBatch();
            batch.put(KEY, Empty.INSTANCE);
            context.persist(batch, () -> {});
        }
    }

    private void endVerdictIfCaughtUp() {
        if (rolledBack && !services.getOwnership().hasUnprovedRange()) {
            rolledBack = false;
            asksWitnesses = false;
            MetadataBatch batch = new MetadataBatch();
            batch.delete(KEY);
            context.persist(batch, () -> {});
        }
    }
}
