package dev.tessaline.core.healing;

import dev.tessaline.core.ring.Member;
import java.time.Duration;
import java.util.List;

/**
 * The state of healing in one member's view.
 *
 * @param startedLastDayCount the exclusions that count against {@code dailyLimit}
 * @param spares the members in state SPARE that are UP
 * @param outages the JOINING, NORMAL and LEAVING members that are DOWN
 */
public record HealingStatus(
        boolean paused,
        int startedLastDayCount,
        int dailyLimit,
        List<Member> spares,
        List<Outage> outages,
        List<Replacement> replacements) {
    /** {@code remainingDelay} runs down only while healing is neither paused nor suspended, and starts anew afterwards. */
    public record Outage(Member member, Duration downDuration, Duration remainingDelay, HealingWait reason) {}

    /** A spare that is JOINING with the tokens of {@code predecessor}. */
    public record Replacement(Member successor, Member predecessor) {}
}
