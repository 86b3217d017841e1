package dev.tessaline.simulator.check;

import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Checks {@link Check#P3_REPLY_OUTCOME}, apart from refused writes, which the history checker covers. */
public final class ReplyOutcomeChecker {
    private static final Duration GRACE_STEP = Duration.ofMillis(20);
    private static final int GRACE_STEP_COUNT = 10;

    private ReplyOutcomeChecker() {}

    /** Requires {@code isAnswered} soon after {@code timeout}. The grace period counts only while {@code loop} runs. */
    public static void watchDeadline(EventLoop loop, Duration timeout, BooleanSupplier isAnswered) {
        loop.schedule(timeout, () -> checkAnswered(loop, isAnswered, GRACE_STEP_COUNT));
    }

    private static void checkAnswered(EventLoop loop, BooleanSupplier isAnswered, int remainingStepCount) {
        if (isAnswered.getAsBoolean()) {
            return;
        }
        if (remainingStepCount == 0) {
            throw new CheckFailure(
                    Check.P3_REPLY_OUTCOME,
                    "a request has no reply %s after its deadline"
                            .formatted(GRACE_STEP.multipliedBy(GRACE_STEP_COUNT)));
        }
        loop.schedule(GRACE_STEP, () -> checkAnswered(loop, isAnswered, remainingStepCount - 1));
    }

    static void checkQuorumExists(KeyTracker tracker) {
        if (tracker.getQuorums().isEmpty()) {
            throw new CheckFailure(
                    Check.P3_REPLY_OUTCOME,
                    "a request for key %s succeeded without a quorum among %s"
                            .formatted(tracker.getKey(), tracker.getVotes()));
        }
    }
}
