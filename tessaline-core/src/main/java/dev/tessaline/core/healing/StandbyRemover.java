package dev.tessaline.core.healing;

import dev.tessaline.core.ring.Member;
import java.time.Duration;
import java.util.List;

/**
 * Removes the OUT and SPARE members that stay DOWN, for which an upgrade and a recovery would wait. A removal gives up the
 * member's copies, so it needs three voting replicas of every range. The member would then have deleted those copies
 * itself if it ran. Confined to the control loop.
 */
final class StandbyRemover {
    /** A check may poll every member, so it runs only this often per removal delay. */
    private static final int CHECK_COUNT_PER_DELAY = 100;

    private static final Duration MIN_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final HealingContext context;
    private final HealingPolicy policy;
    private final ConsentClient consent;

    /** Whether a check is scheduled, or a removal is running that schedules one. */
    private boolean active;

    private int checkCount;

    StandbyRemover(HealingContext context, HealingPolicy policy, ConsentClient consent) {
        this.context = context;
        this.policy = policy;
        this.consent = consent;
    }

    void start() {
        context.peers().watchPeers(policy::isRemovalDue);
    }

    /** Begins the periodic checks if there may be anything to do. */
    void requestCheck() {
        if (!active && context.membership().getMembers().stream().anyMatch(policy::isRemovable)) {
            active = true;
            Duration interval = context.settings().removalDelay().dividedBy(CHECK_COUNT_PER_DELAY);
            context.environment()
                    .loop()
                    .schedule(
                            interval.compareTo(MIN_CHECK_INTERVAL) > 0 ? interval : MIN_CHECK_INTERVAL, this::runCheck);
        }
    }

    private void runCheck() {
        List<Member> subjects =
                context.membership().getMembers().stream().filter(this::isDue).toList();
        if (subjects.isEmpty()) {
            finishCheck();
            return;
        }
        // A member that a replica still names must not delay the others.
        Member subject = subjects.get(Math.floorMod(checkCount++, subjects.size()));
        consent.requestRemovalConsent(subject, () -> removeMember(subject), _ -> finishCheck());
    }

    /** It is false once {@code subject} has restarted, and while it answers over TCP. */
    private boolean isDue(Member subject) {
        return policy.isRemovalDue(subject)
                && subject.equals(context.membership().getMember(subject.id()))
                && context.peers().isUnreachable(subject.id());
    }

    private void removeMember(Member subject) {
        if (!isDue(subject)) {
            finishCheck();
            return;
        }
        context.environment()
                .log()
                .warn("healing removes %s, which has no ranges and has been DOWN for --heal-remove-delay-ms"
                        .formatted(subject.name()));
        context.membership().publishRemovalIf(subject.id(), subject::equals, _ -> finishCheck());
    }

    private void finishCheck() {
        active = false;
        requestCheck();
    }
}
