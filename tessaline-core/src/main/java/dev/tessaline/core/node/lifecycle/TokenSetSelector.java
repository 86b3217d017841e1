package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenSetAllocator;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.ring.VacancyPlanner;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects other token sets for this node when a member with precedence selects one of its own, and replaces its independent
 * tokens once any node of its rack has token sets, so a rack finishes its conversion without the {@link Rebalancer}. It also
 * follows the {@link VacancyPlanner}. The token map only says who should own a range, so a wrong selection costs streaming and never a write.
 * Confined to the control loop.
 */
final class TokenSetSelector {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final ControlContext context;
    private final MembershipService membership;
    private final NodeId localId;
    private final NodeReplacement replacement;
    private long checkedMapDigest;
    private boolean publishing;

    TokenSetSelector(ControlContext context, MembershipService membership, NodeReplacement replacement) {
        this.context = context;
        this.membership = membership;
        this.localId = context.localProcess().getNodeId();
        this.replacement = replacement;
    }

    void start() {
        int weight = getLocalMember().tokens().getWeight();
        replacement.start(this::updateSelection);
        if (weight != context.settings().weight()
                && context.settings().replacedName() == null
                && !context.settings().spare()) {
            context.getLog()
                    .warn(
                            "--weight is %d, but this member has weight %d; the option applies when a node first takes token sets"
                                    .formatted(context.settings().weight(), weight));
        }
        context.rpc().register(NodeMessages.REBALANCE, (_, _, reply) -> {
            publishSets(createAllocator().fillVacancies(this::getWeight).get(localId));
            reply.accept(Empty.INSTANCE);
        });
        membership.addListener(() -> {
            if (membership.getTokenMap().getDigest() != checkedMapDigest) {
                updateSelection();
            }
        });
        updateSelection();
    }

    private void updateSelection() {
        checkedMapDigest = membership.getTokenMap().getDigest();
        TokenSetAllocator allocator = createAllocator();
        if (!allocator.isRackGrouped() || replacement.isPending()) {
            return;
        }
        Member local = getLocalMember();
        publishSets(allocator.resolveConflicts(this::getWeight).get(localId));
        if (allocator.isAboveVacancies(local)) {
            publishSets(VacancyPlanner.planMoves(membership.getMembers(), local.rack())
                    .get(localId));
        }
    }

    private void publishSets(@Nullable TokenSets sets) {
        // A spare keeps the sets that it has inherited, or waits as a spare again.
        if (sets == null || publishing || getLocalMember().isSuccessor()) {
            return;
        }
        publishing = true;
        membership.publishTokens(sets, failure -> {
            if (failure == null) {
                context.getLog().info("selected " + sets);
            }
            scheduleNextCheck();
        });
    }

    private void scheduleNextCheck() {
        context.getLoop().schedule(RETRY_DELAY, () -> {
            publishing = false;
            updateSelection();
        });
    }

    /** Gossip has no weight for a member with independent tokens, so a conversion may take a second selection. */
    private int getWeight(Member member) {
        return member.id().equals(localId) && !(member.tokens() instanceof TokenSets)
                ? context.settings().weight()
                : member.tokens().getWeight();
    }

    private TokenSetAllocator createAllocator() {
        return new TokenSetAllocator(
                membership.getMembers(),
                getLocalMember().rack(),
                context.settings().tokenLimit());
    }

    private Member getLocalMember() {
        return Objects.requireNonNull(membership.getMember(localId));
    }
}
