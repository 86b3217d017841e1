package dev.tessaline.bench.compare;

import dev.tessaline.core.runtime.Arguments;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The loads of a {@link RateTrial}, which are the same for every system. */
final class RateTrialOptions {
    private static final int MAX_SECONDS = 24 * 3600;
    private static final int MAX_RATE = 100_000_000;

    enum Load {
        PIPELINED,
        OVERLOAD,
        UNPIPELINED,
        LIGHT;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Option(names = "--loads", split = ",", paramLabel = "NAME", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<Load> loads = List.of(Load.values());

    @Option(
            names = "--pipelined-rates",
            split = ",",
            paramLabel = "RATE",
            description = "Requests per second on a few pipelined connections, with MGETs, in ascending order.")
    List<Integer> pipelinedRates = List.of(500_000, 750_000, 1_000_000);

    @Option(
            names = "--unpipelined-rates",
            split = ",",
            paramLabel = "RATE",
            description = "Requests per second on --connections, with single keys, in ascending order.")
    List<Integer> unpipelinedRates = List.of(200_000, 300_000, 400_000, 500_000);

    @Option(
            names = "--light-rate",
            paramLabel = "RATE",
            description = "Requests per second of the light load, which is unpipelined.")
    int lightRate = 33_750;

    @Option(names = "--connections", paramLabel = "COUNT", description = "Unpipelined connections to all servers.")
    int connectionCount = 1152;

    @Option(
            names = "--pipelined-threads",
            paramLabel = "COUNT",
            description = "Generator threads, each with one pipelined connection to each server.")
    int pipelinedThreadCount = 9;

    @Option(names = "--unpipelined-threads", paramLabel = "COUNT", description = "Generator threads for --connections.")
    int unpipelinedThreadCount = 12;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Closed-loop load after the preload.")
    int warmUpSeconds = 30;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of each measurement at a fixed rate.")
    int durationSeconds = 10;

    @Option(
            names = "--peak-duration",
            paramLabel = "SECONDS",
            description = "Length of each peak, and of the overload.")
    int peakDurationSeconds = 6;

    void validate() {
        pipelinedRates.forEach(rate -> Arguments.checkRange("--pipelined-rates", rate, 1, MAX_RATE));
        unpipelinedRates.forEach(rate -> Arguments.checkRange("--unpipelined-rates", rate, 1, MAX_RATE));
        Arguments.checkRange("--light-rate", lightRate, 1, MAX_RATE);
        Arguments.checkRange("--connections", connectionCount, 1, 10_000);
        Arguments.checkRange("--pipelined-threads", pipelinedThreadCount, 1, 64);
        Arguments.checkRange("--unpipelined-threads", unpipelinedThreadCount, 1, 64);
        Arguments.checkRange("--warm-up", warmUpSeconds, 1, MAX_SECONDS);
        Arguments.checkRange("--duration", durationSeconds, 1, MAX_SECONDS);
        Arguments.checkRange("--peak-duration", peakDurationSeconds, 1, MAX_SECONDS);
    }

    boolean includes(Load load) {
        return loads.contains(load);
    }

    Duration getDuration() {
        return Duration.ofSeconds(durationSeconds);
    }

    Duration getPeakDuration() {
        return Duration.ofSeconds(peakDurationSeconds);
    }
}
