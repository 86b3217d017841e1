package dev.tessaline.core.node;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenSetAllocator;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Claims other token sets for this node when a member with precedence claims one of its own, and replaces its independent
 * tokens once any node of its rack has token sets, so a rack finishes its conversion without the {@link Rebalancer}. The
 * token map only says who should own a range, so a wrong claim costs streaming and never a write.
 * Confined to the control loop.
 */
final class TokenSetClaimer {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final ControlContext context;
    private final MembershipService membership;
    private final NodeId localId;
    private long checkedMapDigest;
    private boolean claiming;

    TokenSetClaimer(ControlContext context, MembershipService membership) {
        this.context = context;
        this.membership = membership;
        this.localId = context.localProcess().getNodeId();
    }

    void start() {
        int weight = getLocalMember().tokens().getWeight();
        if (weight != context.settings().weight()) {
            context.getLog()
                    .warn(
                            "--weight is %d, but this member has weight %d; the option applies when a node first takes token sets"
                                    .formatted(context.settings().weight(), weight));
        }
        context.rpc().register(NodeMessages.REBALANCE, (_, _, reply) -> {
            claimSets(createAllocator().fillVacancies(this::getWeight).get(localId));
            reply.accept(Empty.INSTANCE);
        });
        membership.addListener(() -> {
            if (membership.getTokenMap().getDigest() != checkedMapDigest) {
                resolveConflicts();
            }
        });
        resolveConflicts();
    }

    private void resolveConflicts() {
        checkedMapDigest = membership.getTokenMap().getDigest();
        TokenSetAllocator allocator = createAllocator();
        if (allocator.isRackGrouped()) {
            claimSets(allocator.resolveConflicts(this::getWeight).get(localId));
        }
    }

    private void claimSets(@Nullable TokenSets sets) {
        if (sets == null || claiming) {
            return;
        }
        claiming = true;
        membership.publishTokens(sets, failure -> {
            if (failure == null) {
                context.getLog().info("claimed " + sets);
            }
            scheduleNextCheck();
        });
    }

    private void scheduleNextCheck() {
        context.getLoop().schedule(RETRY_DELAY, () -> {
            claiming = false;
            resolveConflicts();
        });
    }

    /** Gossip has no weight for a member with independent tokens, so a conversion may take a second claim. */
    private int getWeight(Member member) {
        return member.id().equals(localId) && !(member.tokens() instanceof TokenSets)
                ? context.settings().weight()
                : member.tokens().getWeight();
    }

    private TokenSetAllocator createAllocator() {
        return new TokenSetAllocator(
                membership.getMembers(),
                getLocalMember().rack(),
                context.settings().tokenCount());
    }

    private Member getLocalMember() {
        return Objects.requireNonNull(membership.getMember(localId));
    }
}
