package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** All times are virtual. Each turn works for 100 us and sends ten requests. */
class TurnPacerTest {
    private static final Duration LONG_ROUND_TRIP = Duration.ofMillis(8);

    private final TurnPacer pacer = new TurnPacer(0);
    private long nowNanos;

    @Test
    void pacesPipelinesOnlyWhileTheRoundTripIsLong() {
        assertThat(runTurns(LONG_ROUND_TRIP, 1)).isPositive();
        assertThat(runTurns(Duration.ofMillis(1), 1)).isZero();
    }

    @Test
    void doesNotPaceClientsThatWaitForEachReply() {
        assertThat(runTurns(LONG_ROUND_TRIP, 6)).isZero();
        assertThat(runTurns(LONG_ROUND_TRIP, 0)).isPositive();
    }

    /** Returns the sleep after the last turn, in nanoseconds. */
    private long runTurns(Duration roundTrip, int unpipelinedInputCount) {
        long sleepNanos = 0;
        for (int turn = 0; turn < 500; turn++) {
            for (int index = 0; index < unpipelinedInputCount; index++) {
                pacer.recordUnpipelinedInput();
            }
            pacer.recordLoad(10, roundTrip.toNanos());
            nowNanos += 100_000;
            sleepNanos = pacer.finishTurn(nowNanos);
            nowNanos += sleepNanos;
        }
        return sleepNanos;
    }
}
