package dev.tessaline.bench.cli;

import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.RateOptions;
import dev.tessaline.bench.report.RunOptions;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Chooses the phases of a benchmark: preload, warm-up, a measurement or a rate search, and read-back. */
final class MeasurementOptions {
    @Mixin
    final RateOptions rateOptions;

    @Option(names = "--concurrency", paramLabel = "COUNT", description = "Requests in flight in a closed loop.")
    int concurrency = 1024;

    @Option(names = "--search", description = "After the closed loop, find the highest rate within --p99-limit.")
    boolean search;

    @Option(names = "--no-preload", description = "Do not write every key first.")
    boolean skipPreload;

    @Option(names = "--no-read-back", description = "Do not read every key at the end.")
    boolean skipReadBack;

    MeasurementOptions(int warmUpSeconds, int durationSeconds) {
        rateOptions = new RateOptions(warmUpSeconds, durationSeconds);
    }

    /** Validates the options and returns the phases that they select. */
    RunOptions.Script createScript() {
        rateOptions.checkOptions();
        List<Double> rates = rateOptions.getRates();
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
        if (rateOptions.getWarmUpDuration().isPositive()) {
            generator.warmUp(pacings.getFirst(), rateOptions.getWarmUpDuration());
        }
        for (Pacing pacing : pacings) {
            PhaseResult phase =
                    generator.runPhase(pacing.getDescription(), pacing, rateOptions.getMeasurementDuration());
            if (search) {
                searchRate(generator, phase.requestsPerSecond());
            }
        }
        if (!skipReadBack) {
            generator.readBackKeys();
        }
    }

    private void searchRate(LoadGenerator generator, double peakRate) throws InterruptedException {
        String result = rateOptions
                .createSearch()
                .findHighestRate(generator, peakRate)
                .map(phase -> "%.0f requests/s".formatted(phase.requestsPerSecond()))
                .orElse("none");
        System.out.printf("Closed-loop peak: %.0f requests/s%n", peakRate);
        System.out.printf(
                "Highest rate with read and write p99 at most %s ms: %s%n", rateOptions.getP99LimitMillis(), result);
    }
}
