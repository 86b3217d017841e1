package dev.tessaline.core.ownership.procedure;

import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.MembershipControl;
import dev.tessaline.core.ring.NodeState;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Publishes NORMAL when a join is complete, LEFT when a leave is, and SPARE when a node that is OUT holds nothing. Confined to the control loop. */
final class LifecyclePublisher {
    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private final MembershipControl membershipControl;
    private @Nullable NodeState stateBeingPublished;

    LifecyclePublisher(
            OwnershipContext context, RangeTable table, RangeCommitter committer, MembershipControl membershipControl) {
        this.context = context;
        this.table = table;
        this.committer = committer;
        this.membershipControl = membershipControl;
    }

    /** Returns the state of the local member, which is LEFT from the decision on, or null before it is announced. */
    @Nullable
    NodeState getLocalState() {
        return stateBeingPublished == NodeState.LEFT ? NodeState.LEFT : getPublishedState();
    }

    /** Checks the conditions. The table must be reconciled with the present token map. */
    void publishStateIfComplete(NodeState state) {
        if (stateBeingPublished != null) {
            return;
        }

        if (state == NodeState.JOINING
                && table.getActiveRanges().stream().allMatch(range -> range.isVoting() || !range.isLocalTarget())
                && !context.clusterView()
                        .getTokenMap()
                        .hasLostTokens(context.process().node())
                && !hasRemainingPredecessor()) {
            // The loser of a token set has no ranges to wait for until it has claimed another.
            publishTransition(NodeState.NORMAL);
        } else if ((state == NodeState.LEAVING || state == NodeState.OUT)
                && table.getRanges().stream().allMatch(range -> range.isIdle() && range.getStage() == Stage.NONE)) {
            // A range stays active while it has a copy, an open claim or no successor, or has this node as its target.
            publishTransition(state == NodeState.OUT ? NodeState.SPARE : NodeState.LEFT);
        }
    }

    private boolean hasRemainingPredecessor() {
        Member local = context.clusterView().getMember(context.process().node());
        return local != null && local.findRemainingPredecessor(context.clusterView()) != null;
    }

    private @Nullable NodeState getPublishedState() {
        Member local = context.clusterView().getMember(context.process().node());
        return local != null && local.processId() == context.process().processId() ? local.state() : null;
    }

    private void publishTransition(NodeState to) {
        stateBeingPublished = to;
        Member checkedMember = context.clusterView().getMember(context.process().node());
        committer.runAfterCommit(() -> {
            // An operator may have cancelled the join or the leave during the commit, or the tokens may have changed.
            if (membershipControl.isPublishing()) {
                scheduleNextCheck(context.settings().minRetryInterval());
            } else if (Objects.equals(
                    context.clusterView().getMember(context.process().node()), checkedMember)) {
                membershipControl.publishState(to, this::finishPublishing);
            } else {
                finishPublishing(null);
            }
        });
    }

    private void finishPublishing(@Nullable Exception failure) {
        scheduleNextCheck(failure == null ? Duration.ZERO : context.settings().maxRetryInterval());
    }

    private void scheduleNextCheck(Duration delay) {
        context.environment().loop().schedule(delay, () -> {
            stateBeingPublished = null;
            committer.requestCycle();
        });
    }
}
