package dev.tessaline.bench.cli;

import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.RateSearch;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.core.runtime.Arguments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Chooses the phases of a benchmark: preload, warm-up, a measurement or a rate search, and read-back. */
final class MeasurementOptions {
    static final int MAX_SECONDS = 7 * 24 * 3600;

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "PER_SECOND",
            description = "Open loop at each of these rates in turn. Default: closed loop.")
    List<Double> rates = new ArrayList<>();

    @Option(names = "--concurrency", paramLabel = "COUNT", description = "Requests in flight in a closed loop.")
    int concurrency = 1024;

    @Option(names = "--search", description = "After the closed loop, find the highest rate within --p99-limit.")
    boolean search;

    @Option(
            names = "--p99-limit",
            paramLabel = "MILLIS",
            description = "Limit of the search for read p99 and write p99.")
    double p99LimitMillis = 10;

    @Option(names = "--trial", paramLabel = "SECONDS", description = "Length of each trial of the search.")
    int trialSeconds = 10;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Load before the measurement.")
    int warmUpSeconds;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of each measurement.")
    int durationSeconds;

    @Option(names = "--no-preload", description = "Do not write every key first.")
    boolean skipPreload;

    @Option(names = "--no-read-back", description = "Do not read every key at the end.")
    boolean skipReadBack;

    MeasurementOptions(int warmUpSeconds, int durationSeconds) {
        this.warmUpSeconds = warmUpSeconds;
        this.durationSeconds = durationSeconds;
    }

    /** Validates the options and returns the phases that they select. */
    RunOptions.Script createScript() {
        Arguments.checkRange("--duration", durationSeconds, 1, MAX_SECONDS);
        Arguments.checkRange("--trial", trialSeconds, 1, MAX_SECONDS);
        Arguments.checkRange("--warm-up", warmUpSeconds, 0, MAX_SECONDS);
        if (search && !rates.isEmpty()) {
            throw new IllegalArgumentException("--search chooses the rates itself, but --rate is " + rates);
        }
        List<Pacing> pacings = rates.isEmpty()
                ? List.of(new Pacing.ClosedLoop(concurrency))
                : rates.stream().<Pacing>map(Pacing.OpenLoop::new).toList();
        return generator -> runPhases(generator, pacings);
    }

    private void runPhases(LoadGenerator generator, List<Pacing> pacings) throws InterruptedException {
        if (!skipPreload) {
            generator.preloadKeys();
        }
        if (warmUpSeconds > 0) {
            generator.warmUp(pacings.getFirst(), Duration.ofSeconds(warmUpSeconds));
        }
        for (Pacing pacing : pacings) {
            PhaseResult phase = generator.runPhase(describePacing(pacing), pacing, Duration.ofSeconds(durationSeconds));
            if (search) {
                searchRate(generator, phase.requestsPerSecond());
            }
        }
        if (!skipReadBack) {
            generator.readBackKeys();
        }
    }

    private void searchRate(LoadGenerator generator, double peakRate) throws InterruptedException {
        String result = new RateSearch(
                        p99LimitMillis, Duration.ofSeconds(trialSeconds), Duration.ofSeconds(durationSeconds))
                .findHighestRate(generator, peakRate)
                .map(phase -> "%.0f requests/s".formatted(phase.requestsPerSecond()))
                .orElse("none");
        System.out.printf("Closed-loop peak: %.0f requests/s%n", peakRate);
        System.out.printf("Highest rate with read and write p99 at most %s ms: %s%n", p99LimitMillis, result);
    }

    private static String describePacing(Pacing pacing) {
        return switch (pacing) {
            case Pacing.OpenLoop(double rate) -> "open loop at %.0f/s".formatted(rate);
            case Pacing.ClosedLoop(int count) -> "closed loop of " + count;
        };
    }
}
