package dev.tessaline.bench.compare;

import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.RateSearch;
import dev.tessaline.core.runtime.Arguments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Option;

/** The phases of one trial, which are the same for every system. */
final class TrialOptions {
    static final int UNPIPELINED_CONNECTION_COUNT = 512;

    private static final int MAX_SECONDS = 24 * 3600;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Closed-loop load after the preload.")
    int warmUpSeconds = 60;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of the run that confirms a rate.")
    int durationSeconds = 60;

    @Option(names = "--step", paramLabel = "SECONDS", description = "Length of each step of the rate search.")
    int stepSeconds = 10;

    @Option(names = "--peak-duration", paramLabel = "SECONDS", description = "Length of each closed-loop measurement.")
    int peakSeconds = 20;

    @Option(
            names = "--concurrency",
            paramLabel = "COUNT",
            split = ",",
            description = "Requests in flight; the best counts as the peak.")
    List<Integer> concurrencies = List.of(512, 4096);

    @Option(names = "--p99-limit", paramLabel = "MILLIS", description = "Limit for read p99 and write p99.")
    double p99LimitMillis = 10;

    void validate() {
        Arguments.checkRange("--warm-up", warmUpSeconds, 1, MAX_SECONDS);
        Arguments.checkRange("--duration", durationSeconds, 1, MAX_SECONDS);
        Arguments.checkRange("--step", stepSeconds, 1, MAX_SECONDS);
        Arguments.checkRange("--peak-duration", peakSeconds, 1, MAX_SECONDS);
        concurrencies.forEach(count -> Arguments.checkRange("--concurrency", count, 1, 30_000));
    }

    /** Warms up, and then measures the closed-loop peak and the highest open-loop rate; 0 if no rate passes. */
    void measureMultiplexed(LoadGenerator generator, ComparedSystem system, ResultTable results)
            throws InterruptedException {
        generator.runPhase(
                "warm-up", new Pacing.ClosedLoop(concurrencies.getFirst()), Duration.ofSeconds(warmUpSeconds));
        List<PhaseResult> phases = new ArrayList<>();
        for (int concurrency : concurrencies) {
            phases.add(generator.runPhase(
                    "closed loop of " + concurrency,
                    new Pacing.ClosedLoop(concurrency),
                    Duration.ofSeconds(peakSeconds)));
        }
        PhaseResult peak = Collections.max(phases, Comparator.comparingDouble(PhaseResult::requestsPerSecond));
        results.add(system, ResultTable.Measure.PEAK, peak.requestsPerSecond());
        results.add(system, ResultTable.Measure.CPU, 1000 * peak.serverCpuMicrosPerRequest());
        double rate = new RateSearch(
                        p99LimitMillis, Duration.ofSeconds(stepSeconds), Duration.ofSeconds(durationSeconds))
                .findHighestRate(generator, peak.requestsPerSecond())
                .map(PhaseResult::requestsPerSecond)
                .orElse(0.0);
        results.add(system, ResultTable.Measure.RATE, rate);
    }

    /** Measures a closed loop with one request in flight on each connection. */
    void measureUnpipelined(LoadGenerator generator, ComparedSystem system, ResultTable results)
            throws InterruptedException {
        var pacing = new Pacing.ClosedLoop(UNPIPELINED_CONNECTION_COUNT);
        generator.runPhase("warm-up", pacing, Duration.ofSeconds(peakSeconds).dividedBy(4));
        PhaseResult phase = generator.runPhase("512 connections", pacing, Duration.ofSeconds(peakSeconds));
        results.add(system, ResultTable.Measure.UNPIPELINED, phase.requestsPerSecond());
    }
}
