package dev.tessaline.bench.load;

import java.time.Duration;
import java.util.Optional;

/**
 * Finds the highest open-loop rate at which read p99 and write p99 both stay within a limit.
 *
 * <p>Short trials bisect between zero and the closed-loop peak. A short trial can miss a compaction, so only a run of
 * the full duration counts, and the rate is lowered until one passes.
 */
public record RateSearch(double p99LimitMillis, Duration trialDuration, Duration confirmationDuration) {
    private static final int BISECTION_COUNT = 5;
    /** One stall in these first trials would cost a quarter or a half of the result, so each gets a second attempt. */
    private static final int REPEATED_TRIAL_COUNT = 2;

    private static final int MAX_CONFIRMATION_COUNT = 8;
    private static final double REDUCTION_FACTOR = 0.9;

    /** Returns the passing full-length phase, or empty if no rate passed. */
    public Optional<PhaseResult> findHighestRate(LoadGenerator generator, double peakRate) throws InterruptedException {
        double passingRate = 0;
        double failingRate = peakRate;
        for (int trial = 0; trial < BISECTION_COUNT; trial++) {
            double rate = (passingRate + failingRate) / 2;
            if (runTrial(generator, rate) || (trial < REPEATED_TRIAL_COUNT && runTrial(generator, rate))) {
                passingRate = rate;
            } else {
                failingRate = rate;
            }
        }
        for (int attempt = 0; attempt < MAX_CONFIRMATION_COUNT && passingRate > 0; attempt++) {
            PhaseResult phase = runAtRate(generator, "confirm", passingRate, confirmationDuration);
            if (phase.isP99Within(p99LimitMillis)) {
                return Optional.of(phase);
            }
            passingRate *= REDUCTION_FACTOR;
        }
        return Optional.empty();
    }

    private boolean runTrial(LoadGenerator generator, double rate) throws InterruptedException {
        return runAtRate(generator, "trial", rate, trialDuration).isP99Within(p99LimitMillis);
    }

    private static PhaseResult runAtRate(LoadGenerator generator, String label, double rate, Duration duration)
            throws InterruptedException {
        return generator.runPhase(
                "%s at %.0f/s".formatted(label, rate), new Pacing.OpenLoop(Math.max(1, rate)), duration);
    }
}
