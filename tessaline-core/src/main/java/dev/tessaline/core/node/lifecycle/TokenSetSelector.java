package dev.tessaline.core.node.lifecycle;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenSetAllocator;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.ring.VacancyPlanner;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects other token sets for this node when a member with precedence selects one of its own, and replaces its independent
 * tokens once any node of its rack has token sets, so a rack finishes its conversion without the {@link Rebalancer}. It also
 * follows the {@link VacancyPlanner}. The token map only says who should own a range, so a wrong selection costs streaming and never a write.
 * Confined to the control loop.
 */
final class TokenSetSelector {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** A member that missed a cancelled leave ranks the selections differently, so the preference must end. */
    private static final Duration CANCELLED_LEAVE_PREFERENCE = Duration.ofSeconds(10);

    private final ControlContext context;
    private final MembershipService membership;
    private final NodeId localId;
    private final NodeReplacement replacement;
    private final Set<NodeId> leavingIds = new HashSet<>();

    /** The members that have just cancelled a leave. They still have most of their data, so they get their sets back. From level 4, {@link TokenSets#precedence} does that. */
    private final Set<NodeId> returnedIds = new HashSet<>();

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
        if (weight != context.settings().weight() && context.settings().replacedName() == null) {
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
        membership.getMembers().forEach(this::trackLeave);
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

    private void trackLeave(Member member) {
        if (member.state() == NodeState.LEAVING) {
            leavingIds.add(member.id());
        } else if (leavingIds.remove(member.id())
                && member.state().isStaying()
                && !context.localProcess().isActive(FeatureLevel.LEVEL_4)) {
            returnedIds.add(member.id());
            context.getLoop().schedule(CANCELLED_LEAVE_PREFERENCE, () -> {
                returnedIds.remove(member.id());
                updateSelection();
            });
        }
    }

    private void publishSets(@Nullable TokenSets sets) {
        if (sets == null || publishing) {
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
                context.settings().tokenLimit(),
                returnedIds);
    }

    private Member getLocalMember() {
        return Objects.requireNonNull(membership.getMember(localId));
    }
}
