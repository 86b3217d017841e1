package dev.tessaline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are virtual. Each turn works for 100 us and sends ten requests. */
class TurnPacerTest {
    private static final Duration LONG_ROUND_TRIP = Duration.ofMillis(8);

    private TurnPacer pacer = new TurnPacer(TurnPacer.DEFAULT_INDEPENDENT_TURN, 0);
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

    @Test
    void pacesClientsThatSendIndependentlyOfTheirReplies() {
        assertThat(runInputs(4000, 0)).isPositive();
        assertThat(pacer.hasIndependentLoad()).isTrue();
        assertThat(runInputs(4000, 500)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"1, 70000", "2, 370000", "3, 370000"})
    void sleepsForTheRestOfTheTurnThatTheLoopCountSelects(int dataLoopCount, long expectedSleepNanos) {
        pacer = new TurnPacer(TurnPacer.chooseIndependentTurn(dataLoopCount), 0);
        runInputs(4000, 0);

        assertThat(pacer.finishTurn(nowNanos + 30_000)).isEqualTo(expectedSleepNanos);
    }

    @Test
    void stopsPacingOnceManyClientsSendUponTheirReplies() {
        assertThat(runInputs(4000, 0)).isPositive();
        assertThat(runInputs(4000, 1400)).isZero();
        assertThat(pacer.hasIndependentLoad()).isFalse();
    }

    @Test
    void doesNotPaceARateThatFormsNoBatches() {
        assertThat(runInputs(1000, 0)).isZero();
    }

    @Test
    void doesNotPaceTheFirstRequestAfterAnIdlePeriod() {
        assertThat(runInputs(4000, 0)).isPositive();
        nowNanos += Duration.ofSeconds(1).toNanos();
        pacer.recordInput(false, Duration.ofSeconds(1).toNanos());

        assertThat(pacer.finishTurn(nowNanos)).isZero();
        assertThat(pacer.finishTurn(nowNanos + 50_000)).isZero();
    }

    /** Runs one second of inputs with think times of 30 ms and 0.4 ms, and returns the sleep after the last turn, in nanoseconds. */
    private long runInputs(long independentCount, long dependentCount) {
        long startNanos = nowNanos;
        long secondNanos = Duration.ofSeconds(1).toNanos();
        long sentIndependentCount = 0;
        long sentDependentCount = 0;
        long sleepNanos = 0;
        while (nowNanos - startNanos < secondNanos) {
            for (;
                    sentIndependentCount * secondNanos < independentCount * (nowNanos - startNanos);
                    sentIndependentCount++) {
                pacer.recordInput(false, 30_000_000);
            }
            for (; sentDependentCount * secondNanos < dependentCount * (nowNanos - startNanos); sentDependentCount++) {
                pacer.recordInput(false, 400_000);
            }
            nowNanos += 100_000;
            sleepNanos = pacer.finishTurn(nowNanos);
            nowNanos += sleepNanos;
        }
        return sleepNanos;
    }

    /** Returns the sleep after the last turn, in nanoseconds. */
    private long runTurns(Duration roundTrip, int unpipelinedInputCount) {
        long sleepNanos = 0;
        for (int turn = 0; turn < 500; turn++) {
            for (int index = 0; index < unpipelinedInputCount; index++) {
                pacer.recordInput(false, 0);
            }
            pacer.recordLoad(10, roundTrip.toNanos());
            nowNanos += 100_000;
            sleepNanos = pacer.finishTurn(nowNanos);
            nowNanos += sleepNanos;
        }
        return sleepNanos;
    }
}
