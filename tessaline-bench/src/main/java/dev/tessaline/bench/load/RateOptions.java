package dev.tessaline.bench.load;

import dev.tessaline.core.runtime.Arguments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of a measurement at given open-loop rates, or of a {@link RateSearch}. */
public final class RateOptions {
    /** The upper bound of a duration option. */
    public static final int MAX_SECONDS = 7 * 24 * 3600;

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "PER_SECOND",
            description = "Open loop at each of these rates in turn, instead of finding the highest rate.")
    List<Double> rates = new ArrayList<>();

    @Option(
            names = "--p99-limit",
            paramLabel = "MILLIS",
            description = "A rate passes if read p99 and write p99 are within this limit.")
    double p99LimitMillis = 10;

    @Option(names = "--trial", paramLabel = "SECONDS", description = "Length of each trial of the search.")
    int trialSeconds = 10;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Load before the first measurement.")
    int warmUpSeconds;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of each measurement.")
    int durationSeconds;

    public RateOptions(int warmUpSeconds, int durationSeconds) {
        this.warmUpSeconds = warmUpSeconds;
        this.durationSeconds = durationSeconds;
    }

    public void checkOptions() {
        rates.forEach(rate -> Arguments.checkRange("--rate", rate, 1.0, 1e8));
        Arguments.checkRange("--duration", durationSeconds, 1, MAX_SECONDS);
        Arguments.checkRange("--trial", trialSeconds, 1, MAX_SECONDS);
        Arguments.checkRange("--warm-up", warmUpSeconds, 0, MAX_SECONDS);
    }

    /** Returns the values of {@code --rate} in requests per second; empty without that option. */
    public List<Double> getRates() {
        return rates;
    }

    public double getP99LimitMillis() {
        return p99LimitMillis;
    }

    public Duration getTrialDuration() {
        return Duration.ofSeconds(trialSeconds);
    }

    public Duration getWarmUpDuration() {
        return Duration.ofSeconds(warmUpSeconds);
    }

    public Duration getMeasurementDuration() {
        return Duration.ofSeconds(durationSeconds);
    }

    public RateSearch createSearch() {
        return new RateSearch(p99LimitMillis, getTrialDuration(), getMeasurementDuration());
    }
}
