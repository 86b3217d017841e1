package dev.tessaline.core.healing;

import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.HealingRecord;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the local view whether a member that is DOWN or yields, the <b>subject</b>, may be excluded, and by whom. Confined
 * to the control loop.
 */
final class HealingPolicy {
    private static final double MAX_DOWN_FRACTION = 0.02;
    private static final double MAX_DOWN_FRACTION_OF_RACK = 0.05;
    private static final int MAX_INITIATOR_COUNT = 3;

    private final HealingContext context;
    private final MembershipService membership;
    private final Runnable onTimeout;
    private List<Member> subjects = List.of();
    private HealingRecord latestPause = HealingRecord.NONE;
    private boolean manyNodesDown;

    /** The DOWN members if they are exactly two, which is more often two deaths than the outage of a rack. */
    private Set<NodeId> downPairIds = Set.of();

    private Cancellable downPairTimer = () -> {};
    private boolean downPairExpired;

    /** When this process started, or healing was last paused or suspended. No earlier time counts toward a delay. */
    private long graceStartNanos;

    /** For each rack that has an UP member, since when that has been so. */
    private final Map<Integer, Long> rackUpNanos = new HashMap<>();

    /** Every node of a subject's rack asks for its initiators twice a second, so they are computed once per view. */
    private final Map<Member, List<Member>> initiatorsBySubject = new HashMap<>();

    /** @param onTimeout must call {@link #updateView} */
    HealingPolicy(HealingContext context, Runnable onTimeout) {
        this.onTimeout = onTimeout;
        this.context = context;
        this.membership = context.membership();
        this.graceStartNanos = context.getTimeNanos();
    }

    /** Must follow each change of the view. */
    void updateView() {
        if (isSuspended()) {
            graceStartNanos = context.getTimeNanos();
        }
        int[] activeCounts = new int[Member.RACK_COUNT];
        List<Member> downMembers = new ArrayList<>();
        latestPause = HealingRecord.NONE;
        for (Member member : membership.getMembers()) {
            if (HealingRecord.PAUSE_ORDER.compare(member.healing(), latestPause) > 0) {
                latestPause = member.healing();
            }
            // A successor has no data while its predecessor remains.
            if (member.isActive() && member.findRemainingPredecessor(membership) == null) {
                activeCounts[member.rack()]++;
                if (!membership.isUp(member.id())) {
                    downMembers.add(member);
                }
            }
        }
        updateUpRacks();
        initiatorsBySubject.clear();
        subjects = membership.getMembers().stream().filter(this::isSubject).toList();
        updateDownPair(downMembers);
        manyNodesDown = membership.isIsolated()
                || (!downPairExpired
                        && (isAboveFraction(
                                        downMembers.size(),
                                        IntStream.of(activeCounts).sum(),
                                        MAX_DOWN_FRACTION)
                                || IntStream.range(0, Member.RACK_COUNT)
                                        .anyMatch(rack -> isAboveFraction(
                                                downMembers.stream()
                                                        .filter(member -> member.rack() == rack)
                                                        .count(),
                                                activeCounts[rack],
                                                MAX_DOWN_FRACTION_OF_RACK))));
    }

    private void updateDownPair(List<Member> downMembers) {
        Set<NodeId> ids = downMembers.size() == 2 && !membership.isIsolated()
                ? Set.of(downMembers.getFirst().id(), downMembers.getLast().id())
                : Set.of();
        if (ids.equals(downPairIds)) {
            return;
        }
        downPairIds = ids;
        downPairExpired = false;
        downPairTimer.cancel();
        if (!ids.isEmpty()) {
            downPairTimer = context.environment()
                    .loop()
                    .schedule(context.settings().getLimitTimeout(), () -> {
                        downPairExpired = true;
                        onTimeout.run();
                    });
        }
    }

    private void updateUpRacks() {
        Set<Integer> upRacks = membership.getMembers().stream()
                .filter(member -> membership.isUp(member.id()))
                .map(Member::rack)
                .collect(Collectors.toSet());
        rackUpNanos.keySet().retainAll(upRacks);
        upRacks.forEach(rack -> rackUpNanos.putIfAbsent(rack, context.getTimeNanos()));
    }

    /** The machines of a rack return one by one after its outage, so that time says nothing about {@code member}. */
    private Duration limitToRackUptime(Member member, Duration duration) {
        long nowNanos = context.getTimeNanos();
        return Duration.ofNanos(
                Math.min(duration.toNanos(), nowNanos - rackUpNanos.getOrDefault(member.rack(), nowNanos)));
    }

    private static boolean isAboveFraction(long downCount, int memberCount, double fraction) {
        return downCount > 1 && downCount > fraction * memberCount;
    }

    boolean isSubject(Member member) {
        return member.isActive() && (!membership.isUp(member.id()) || isYielding(member));
    }

    /** Such a member has waited for the delay itself, and needs no evidence from others. */
    private boolean isYielding(Member member) {
        return member.healing().yielding() && membership.isUp(member.id());
    }

    List<Member> getSubjects() {
        return subjects;
    }

    HealingRecord getLatestPause() {
        return latestPause;
    }

    boolean isSuspended() {
        return manyNodesDown || latestPause.paused();
    }

    /** Returns what forbids the exclusion of {@code subject} however long it has been DOWN, or null. */
    @Nullable
    HealingWait findObstacle(Member subject) {
        if (!context.localProcess().isActive(FeatureLevel.LEVEL_5)) {
            return HealingWait.FEATURE_LEVEL;
        }
        if (isSuspended()) {
            return latestPause.paused() ? HealingWait.PAUSED : HealingWait.MANY_NODES_DOWN;
        }
        List<Member> otherSuccessors = membership.getMembers().stream()
                .filter(member -> member.isSuccessor()
                        && membership.isUp(member.id())
                        && !isYielding(member)
                        && !member.healing().predecessor().equals(subject.id()))
                .toList();
        long announcedCount = otherSuccessors.stream()
                .filter(member -> member.findRemainingPredecessor(membership) != null)
                // Of two spares that announce at once, only one must give way.
                .filter(member -> precedes(member, subject))
                .count();
        long rebuildingCount = otherSuccessors.stream()
                .filter(member -> member.findRemainingPredecessor(membership) == null && !mayAwait(member, subject))
                .count();
        if (countRecentExclusions() + announcedCount >= context.settings().dailyLimit()) {
            return HealingWait.DAILY_LIMIT;
        }
        return rebuildingCount + announcedCount >= context.settings().concurrencyLimit()
                ? HealingWait.CONCURRENCY_LIMIT
                : null;
    }

    /**
     * A rebuild that waits for {@code subject} ends only after its exclusion. In another rack it waits for a witness, and the consent
     * then tells whether its transfers have ended. In the same rack, the token map shows only some such waits.
     */
    private boolean mayAwait(Member successor, Member subject) {
        TokenMap tokenMap = membership.getTokenMap();
        if (successor.rack() != subject.rack()) {
            return tokenMap.getTokenRanges(successor.id()).intersects(findRanges(subject));
        }
        return context.peers()
                                .getDownDuration(subject.id())
                                .compareTo(context.settings().getLimitTimeout())
                        >= 0
                || tokenMap.getPendingRanges().stream()
                        .anyMatch(pending -> pending.source().equals(subject.id())
                                && pending.target().equals(successor.id()));
    }

    private static boolean precedes(Member successor, Member subject) {
        return successor.healing().predecessor().compareTo(subject.id()) < 0;
    }

    int countRecentExclusions() {
        int nowMinute = context.getUnixMinute();
        return membership.getMembers().stream()
                .mapToInt(member -> member.healing().countRecentExclusions(nowMinute))
                .sum();
    }

    /** Returns how much longer {@code subject} must stay away, given evidence that it has done so for {@code duration}. */
    Duration computeRemainingDelay(Member subject, boolean spread, Duration duration) {
        if (isYielding(subject)) {
            return Duration.ZERO;
        }
        Duration required = context.settings().getRequiredDelay(membership.hasAnnouncedStop(subject.id()), spread);
        return Duration.ofNanos(
                Math.max(0, required.toNanos() - limitToGracePeriod(duration).toNanos()));
    }

    private Duration limitToGracePeriod(Duration duration) {
        long graceNanos = isSuspended() ? 0 : context.getTimeNanos() - graceStartNanos;
        return Duration.ofNanos(Math.min(graceNanos, duration.toNanos()));
    }

    /** Returns the state of {@code subject}. Its reason is {@link HealingWait#CONSENT} once an initiator may act. */
    HealingStatus.Outage assessOutage(Member subject) {
        List<Member> initiators = listInitiators(subject);
        boolean spread = initiators.stream().allMatch(member -> isSpreading(member, subject));
        Duration downDuration = context.peers().getDownDuration(subject.id());
        Duration remainingDelay = computeRemainingDelay(subject, spread, downDuration);
        HealingWait reason = findObstacle(subject);
        if (reason == null) {
            reason = initiators.isEmpty()
                    ? HealingWait.NO_SUCCESSOR
                    : remainingDelay.isZero()
                            ? HealingWait.CONSENT
                            : membership.hasAnnouncedStop(subject.id())
                                    ? HealingWait.ANNOUNCED_STOP
                                    : spread ? HealingWait.NO_SPARE : HealingWait.DELAY;
        }
        return new HealingStatus.Outage(subject, downDuration, remainingDelay, reason);
    }

    /**
     * Returns the UP members that may exclude {@code subject}, in the order in which they try: the one that has taken its
     * tokens, or else its rack's standby members, or else those that stay. No spare replaces a subject that is no target.
     */
    List<Member> listInitiators(Member subject) {
        return initiatorsBySubject.computeIfAbsent(subject, this::computeInitiators);
    }

    private List<Member> computeInitiators(Member subject) {
        List<Member> members = membership.getMembers().stream()
                .filter(member ->
                        member.rack() == subject.rack() && membership.isUp(member.id()) && !isYielding(member))
                .toList();
        boolean target = subject.state().isStaying() && membership.getTokenMap().getOwnership(subject.id()) > 0;
        return Stream.<Predicate<Member>>of(
                        member -> subject.equals(member.findRemainingPredecessor(membership)),
                        member -> target && member.state().isStandby(),
                        member -> member.state().isStaying())
                .map(condition -> members.stream()
                        .filter(condition)
                        .sorted(Comparator.comparing(Member::state))
                        .limit(MAX_INITIATOR_COUNT)
                        .toList())
                .filter(initiators -> !initiators.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    /** Returns whether {@code initiator} would exclude {@code subject} without taking its tokens. */
    boolean isSpreading(Member initiator, Member subject) {
        return initiator.state().isStaying() && !subject.equals(initiator.findRemainingPredecessor(membership));
    }

    /** Returns the ranges whose other owners must consent. Those of a subject that has lost its tokens are the winner's. */
    RangeSet findRanges(Member subject) {
        TokenMap tokenMap = membership.getTokenMap();
        RangeSet ranges = tokenMap.getTokenRanges(subject.id());
        if (!ranges.isEmpty() || tokenMap.getNodeCount(subject.rack()) == 0) {
            return ranges;
        }
        long[] tokens = subject.tokens().computeTokens(subject.id());
        return tokenMap.getTokenRanges(tokenMap.getTarget(tokens.length == 0 ? 0 : tokens[0], subject.rack()));
    }

    /** Returns whether this view permits the removal of {@code member}, however long it has been DOWN. */
    boolean isRemovable(Member member) {
        return member.state().isStandby()
                && !membership.isUp(member.id())
                && !isSuspended()
                && context.settings().dailyLimit() > 0;
    }

    /** Returns whether this node should remove {@code member} now. Only the first NORMAL members that are UP do so. */
    boolean isRemovalDue(Member member) {
        return isRemovable(member)
                && limitToGracePeriod(limitToRackUptime(member, context.peers().getDownDuration(member.id())))
                                .compareTo(context.settings().removalDelay())
                        >= 0
                && membership.getMembers().stream()
                        .filter(other -> other.state() == NodeState.NORMAL && membership.isUp(other.id()))
                        .limit(MAX_INITIATOR_COUNT)
                        .anyMatch(context.getLocalMember()::equals);
    }

    /** Returns whether {@code member} has been DOWN for long enough that a takeover no longer waits for it. */
    boolean isWitnessRemovalDue(Member member) {
        return isRemovable(member)
                && context.localProcess().isActive(FeatureLevel.LEVEL_6)
                && computeRemainingDelay(member, false, context.peers().getDownDuration(member.id()))
                        .isZero();
    }

    /** Returns the token map after the ranges of {@code subject} have spread. */
    TokenMap createSpreadMap(Member subject) {
        return membership.getTokenMap().withMember(subject.withState(NodeState.OUT));
    }
}
