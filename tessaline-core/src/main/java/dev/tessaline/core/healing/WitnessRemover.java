package dev.tessaline.core.healing;

import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Removes a dead OUT or SPARE member that has yet to accept the entry of a local takeover. That takeover votes only after the member has
 * accepted or departed, and the member's rack is rebuilt only after that vote. The two other racks must hold every range in full, and so
 * every acknowledged write. Confined to the control loop.
 */
final class WitnessRemover {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    private final HealingContext context;
    private final HealingPolicy policy;
    private final ConsentClient consent;
    private final PublishedRanges publishedRanges;
    private final Supplier<RangeSet> openingRanges;

    /** Whether a check is scheduled, or a removal is running that schedules one. */
    private boolean active;

    WitnessRemover(
            HealingContext context,
            HealingPolicy policy,
            ConsentClient consent,
            PublishedRanges publishedRanges,
            Supplier<RangeSet> openingRanges) {
        this.context = context;
        this.policy = policy;
        this.consent = consent;
        this.publishedRanges = publishedRanges;
        this.openingRanges = openingRanges;
    }

    void start() {
        context.peers().watchPeers(this::isDue);
    }

    /** Begins the periodic checks if there may be anything to do. */
    void requestCheck() {
        if (!active && context.membership().getMembers().stream().anyMatch(policy::isRemovable)) {
            active = true;
            context.environment().loop().schedule(CHECK_INTERVAL, this::runCheck);
        }
    }

    private void runCheck() {
        Optional<Member> subject = context.membership().getMembers().stream()
                .filter(this::isDueAndUnreachable)
                .findFirst();
        subject.ifPresentOrElse(
                member -> consent.requestWitnessRemovalConsent(member, () -> removeMember(member), _ -> finishCheck()),
                this::finishCheck);
    }

    private boolean isDue(Member member) {
        return policy.isWitnessRemovalDue(member)
                && member.rack() != context.getLocalMember().rack()
                && publishedRanges
                        .getSnapshot()
                        .findRanges(state -> !state.voting() && isWitness(state.descriptor(), member))
                        .intersects(openingRanges.get());
    }

    private static boolean isWitness(RangeDescriptor descriptor, Member member) {
        return descriptor.getEntry(member.rack()).owner().equals(member.id())
                || descriptor.claims().stream().anyMatch(claim -> claim.node().equals(member.id()));
    }

    private boolean isDueAndUnreachable(Member member) {
        return isDue(member)
                && member.equals(context.membership().getMember(member.id()))
                && context.peers().isUnreachable(member.id());
    }

    private void removeMember(Member subject) {
        if (!isDueAndUnreachable(subject)) {
            finishCheck();
            return;
        }
        context.environment()
                .log()
                .warn("healing removes %s, which is DOWN and keeps this node's finished rebuild from voting"
                        .formatted(subject.name()));
        context.membership().publishRemovalIf(subject.id(), subject::equals, _ -> finishCheck());
    }

    private void finishCheck() {
        active = false;
        requestCheck();
    }
}
