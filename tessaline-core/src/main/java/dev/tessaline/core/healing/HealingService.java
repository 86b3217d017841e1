package dev.tessaline.core.healing;

import dev.tessaline.core.health.LocalHealth;
import dev.tessaline.core.liveness.MembershipService;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs one node's part in healing. Confined to the control loop. */
public final class HealingService {
    private final HealingContext context;
    private final MembershipService membership;
    private final HealingPolicy policy;
    private final ConsentServer consentServer;
    private final HealingInitiator initiator;
    private final StandbyRemover remover;
    private final WitnessRemover witnessRemover;

    /** @param openingRanges gives the ranges whose takeover has merged both witnesses, and waits until they accept its entry */
    public HealingService(
            HealingContext context,
            PublishedRanges publishedRanges,
            Supplier<RangeSet> openingRanges,
            LocalHealth health) {
        this.context = context;
        this.membership = context.membership();
        this.policy = new HealingPolicy(context, this::updateView);
        this.consentServer = new ConsentServer(context, policy, publishedRanges, openingRanges, health);
        ConsentClient consent = new ConsentClient(context, policy, health);
        this.initiator = new HealingInitiator(context, policy, consent);
        this.remover = new StandbyRemover(context, policy, consent);
        this.witnessRemover = new WitnessRemover(context, policy, consent, publishedRanges, openingRanges);
        health.addCheck(initiator::findBlockedAttempt);
    }

    /** Starts once the process is a member. */
    public void start() {
        consentServer.start();
        remover.start();
        witnessRemover.start();
        membership.addListener(this::updateView);
        updateView();
    }

    public HealingStatus getStatus() {
        List<Member> members = membership.getMembers();
        return new HealingStatus(
                policy.getLatestPause().paused(),
                policy.countRecentExclusions(),
                context.settings().dailyLimit(),
                members.stream()
                        .filter(member -> member.state() == NodeState.SPARE && membership.isUp(member.id()))
                        .toList(),
                policy.getSubjects().stream().map(policy::assessOutage).toList(),
                members.stream()
                        .filter(Member::isSuccessor)
                        .flatMap(successor -> Stream.ofNullable(
                                        membership.getMember(successor.healing().predecessor()))
                                .map(predecessor -> new HealingStatus.Replacement(successor, predecessor)))
                        .toList());
    }

    /** Returns whether the feature level allows healing, and so {@link #setPaused}. */
    public boolean isSupported() {
        return context.localProcess().isActive(FeatureLevel.LEVEL_5);
    }

    /** Pauses or resumes healing in the whole cluster. A rebuild that has begun goes on. */
    public void setPaused(boolean paused, Completion onDurable) {
        if (!isSupported()) {
            throw new IllegalStateException(HealingWait.FEATURE_LEVEL.describe());
        }
        // The time orders two commands that were given on the two sides of a partition.
        long sequence = Math.max(policy.getLatestPause().pauseSequence() + 1, context.getUnixSeconds());
        membership.publishChange(local -> local.withHealing(local.healing().withPause(sequence, paused)), onDurable);
    }

    private void updateView() {
        policy.updateView();
        initiator.requestCheck();
        remover.requestCheck();
        witnessRemover.requestCheck();
    }
}
