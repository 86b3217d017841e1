package dev.tessaline.core.ownership;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.state.AbortHistory;
import dev.tessaline.core.ownership.state.LocalRange;
import dev.tessaline.core.ownership.state.OwnershipContext;
import dev.tessaline.core.ownership.state.RangeCommitter;
import dev.tessaline.core.ownership.state.RangeTable;
import dev.tessaline.core.ownership.state.RangeWork;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.MoveStatus;
import dev.tessaline.core.ownership.status.OwnershipStatus;
import dev.tessaline.core.ownership.status.WaitCause;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the ownership state of this node to operators and metrics. Confined to the control loop. */
final class StatusReporter {
    private static final Duration BLOCKED_THRESHOLD = Duration.ofSeconds(3);

    /** A peer that is UP may only be busy. */
    private static final Duration BLOCKED_BY_UP_PEER_THRESHOLD = Duration.ofSeconds(10);

    /** A handoff that was aborted twice counts as blocked until a retry has lasted this long. */
    private static final Duration ABORT_MEMORY = Duration.ofMinutes(1);

    /** Every status poll of every member asks for the moves, so a list this long is shared by the polls of one interval. */
    private static final int MIN_SHARED_MOVE_COUNT = 100;

    private static final Duration SHARING_INTERVAL = Duration.ofMillis(100);

    private final OwnershipContext context;
    private final RangeTable table;
    private final RangeCommitter committer;
    private final PublishedRanges publishedRanges;
    private final DelayedConfirmation confirmation;
    private List<MoveStatus> latestMoves = List.of();
    private long latestMovesNanos;

    StatusReporter(
            OwnershipContext context,
            RangeTable table,
            RangeCommitter committer,
            PublishedRanges publishedRanges,
            DelayedConfirmation confirmation) {
        this.context = context;
        this.table = table;
        this.committer = committer;
        this.publishedRanges = publishedRanges;
        this.confirmation = confirmation;
    }

    void registerGauges() {
        Metrics metrics = context.environment().metrics();
        metrics.registerGauge(
                "ownership_intervals",
                "Intervals with a descriptor on this node",
                () -> table.getRanges().size());
        metrics.registerGauge(
                "ownership_moves",
                "Ranges with unfinished ownership work",
                () -> listMoves().size());
        metrics.registerGauge(
                "ownership_blocked_moves", "Ranges whose ownership work waits for a failed node or disk", () -> (double)
                        listMoves().stream().filter(MoveStatus::blocked).count());
    }

    OwnershipStatus createStatus() {
        RangeSet votingRanges = publishedRanges
                .getSnapshot()
                .findRanges(state -> state.voting() && !state.descriptor().isFenced(context.rack()));
        NodeId local = context.process().node();
        boolean ready = context.clusterView().getMember(local) != null
                && !context.isDeparted(local)
                && ownsOnlyVotingRanges()
                && votingRanges.containsAll(context.clusterView().getTokenMap().getTargetRanges(local));
        return new OwnershipStatus(ready, votingRanges, table.getRanges().size(), listMoves());
    }

    /**
     * Returns whether the node votes on all its target ranges. A NORMAL node may lack those that a voting owner is handing to
     * it, because they have their three replicas. A JOINING node does not know its ranges while another member has precedence
     * for its tokens, as the predecessor of a replacement has.
     */
    boolean isCaughtUp() {
        Member local = context.clusterView().getMember(context.process().node());
        if (local != null
                && local.state() == NodeState.JOINING
                && context.clusterView().getTokenMap().hasLostTokens(local.id())) {
            return false;
        }
        OwnershipStatus status = createStatus();
        if (local == null || local.state() != NodeState.NORMAL) {
            // A LEAVING node has no target ranges, so it would otherwise be caught up without any data.
            boolean leaving = local != null && local.state() == NodeState.LEAVING;
            return status.ready() && !(leaving && status.votingRanges().isEmpty());
        }
        RangeSet incomingRanges = RangeSet.of(table.getActiveRanges().stream()
                .filter(StatusReporter::isAwaitingHandoff)
                .map(LocalRange::getTokens)
                .toList());
        return ownsOnlyVotingRanges()
                && status.votingRanges()
                        .union(incomingRanges)
                        .containsAll(context.clusterView().getTokenMap().getTargetRanges(local.id()));
    }

    /** Reports that a range waits for {@code confirm-disk}, whatever the other ranges wait for. */
    Optional<Problem> findUnconfirmedDisk(String localName) {
        return table.getActiveRanges().stream()
                .flatMap(range -> Stream.ofNullable(findWait(range)))
                .filter(wait ->
                        (wait.cause() == WaitCause.BOTH_WITNESSES || wait.cause() == WaitCause.UNCONFIRMED_OWNER)
                                && isBlocked(wait))
                .findFirst()
                .map(wait -> wait.cause() == WaitCause.BOTH_WITNESSES
                        ? describeUnconfirmedDisk(localName, wait.peer())
                        : describeUnconfirmedOwner(localName, wait.peer()));
    }

    private Problem describeUnconfirmedOwner(String localName, NodeId ownerId) {
        String ownerName = context.events().getName(ownerId);
        return new Problem(
                ProblemKind.DISK_UNCONFIRMED,
                ownerName,
                "the rebuild of %s lacks a witness, and %s cannot serve instead without a proof that its disk is current"
                        .formatted(localName, ownerName),
                "restart that witness, or if the disk of %1$s was not restored or cloned, run `tessaline confirm-disk %1$s`"
                        .formatted(ownerName));
    }

    private Problem describeUnconfirmedDisk(String localName, NodeId witnessId) {
        String witnessName = context.events().getName(witnessId);
        String cause = "%s has no proof that its disk is current, so it does not vote until ".formatted(localName);
        String confirmation =
                "if this disk was not restored or cloned, run `%s`".formatted(context.formatConfirmCommand());
        return hasDeparted(witnessId)
                ? new Problem(
                        ProblemKind.DISK_UNCONFIRMED,
                        localName,
                        cause + "the rack of %1$s has a replica again; %1$s has departed".formatted(witnessName),
                        confirmation
                                + "; otherwise start that rack's DOWN nodes, and if none has the range, run `tessaline recover --accept-data-loss`")
                : new Problem(
                        ProblemKind.DISK_UNCONFIRMED,
                        localName,
                        cause + witnessName + " answers",
                        "restart that node, or " + confirmation);
    }

    private boolean hasDeparted(NodeId id) {
        Member member = context.clusterView().getMember(id);
        return member != null && member.state().isDeparted();
    }

    private static RangeWork.@Nullable Wait findWait(LocalRange range) {
        return range.isIdle() ? null : range.getWork().getWait();
    }

    /** A range that the node still has to hand off is not among its targets, and yet depends on its vote. */
    private boolean ownsOnlyVotingRanges() {
        return publishedRanges
                .getSnapshot()
                .findRanges(state -> state.role() == Role.OWNER && !state.voting())
                .isEmpty();
    }

    private static boolean isAwaitingHandoff(LocalRange range) {
        RangeWork.Wait wait = findWait(range);
        return wait != null
                && wait.kind() == MoveKind.HANDOFF_IN
                && (wait.cause() == WaitCause.HANDOFF_QUEUE || wait.cause() == WaitCause.SNAPSHOT);
    }

    private List<MoveStatus> listMoves() {
        if (latestMoves.size() < MIN_SHARED_MOVE_COUNT
                || context.getUptimeNanos() - latestMovesNanos >= SHARING_INTERVAL.toNanos()) {
            // The sort is stable, and makes that of each poll linear.
            latestMoves = describeMoves().stream()
                    .sorted(MoveStatus.MOST_URGENT_FIRST)
                    .toList();
            latestMovesNanos = context.getUptimeNanos();
        }
        return latestMoves;
    }

    private List<MoveStatus> describeMoves() {
        List<MoveStatus> moves = new ArrayList<>();
        for (LocalRange range : table.getActiveRanges()) {
            RangeWork.Wait wait = findWait(range);
            if (wait != null) {
                moves.add(describeWait(range.getTokens(), accountForAborts(range, wait)));
            }
        }
        committer
                .getFailureStartNanos()
                .ifPresent(startNanos -> moves.addFirst(describeWait(
                        TokenRange.ALL,
                        new RangeWork.Wait(
                                MoveKind.RECORD,
                                WaitCause.METADATA_WRITE,
                                context.process().node(),
                                startNanos,
                                startNanos))));
        return moves;
    }

    /** Each retry passes through causes that are harmless by themselves, and restarts their timers. */
    private RangeWork.Wait accountForAborts(LocalRange range, RangeWork.Wait wait) {
        AbortHistory aborts = range.getWork().aborts;
        boolean failing = (wait.kind() == MoveKind.HANDOFF_OUT || wait.kind() == MoveKind.RECORD)
                && wait.cause() != WaitCause.TARGET_DISK
                && aborts.count() > 1
                && context.getUptimeNanos() - aborts.lastNanos() < ABORT_MEMORY.toNanos();
        return failing
                ? new RangeWork.Wait(
                        MoveKind.HANDOFF_OUT,
                        WaitCause.REPEATED_ABORTS,
                        range.target,
                        aborts.firstNanos(),
                        aborts.firstNanos())
                : wait;
    }

    private WaitCause getCause(RangeWork.Wait wait) {
        if (wait.cause() != WaitCause.BOTH_WITNESSES) {
            return wait.cause();
        }
        if (confirmation.isPending()) {
            return WaitCause.PROOF_LAPSE;
        }
        return hasDeparted(wait.peer()) ? WaitCause.DEPARTED_WITNESS : WaitCause.BOTH_WITNESSES;
    }

    private boolean isBlocked(RangeWork.Wait wait) {
        boolean peerUp = !context.isLocal(wait.peer()) && context.clusterView().isUp(wait.peer());
        Duration threshold = peerUp ? BLOCKED_BY_UP_PEER_THRESHOLD : BLOCKED_THRESHOLD;
        return getCause(wait).isBlocking() && context.getUptimeNanos() - wait.causeStartNanos() >= threshold.toNanos();
    }

    private MoveStatus describeWait(TokenRange tokens, RangeWork.Wait wait) {
        long ageMillis = Duration.ofNanos(context.getUptimeNanos() - wait.kindStartNanos())
                .toMillis();
        return new MoveStatus(
                wait.kind(),
                tokens,
                wait.peer(),
                ageMillis,
                isBlocked(wait),
                getCause(wait).formatDescription(context.formatConfirmCommand()));
    }
}
