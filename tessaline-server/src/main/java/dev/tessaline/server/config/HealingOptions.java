package dev.tessaline.server.config;

import dev.tessaline.core.healing.HealingSettings;
import java.time.Duration;
import picocli.CommandLine.Option;

/** When the cluster replaces a node that has failed. */
final class HealingOptions {
    private static final long MIN_DELAY_MILLIS = 1000;
    private static final long MAX_DELAY_MILLIS = Duration.ofDays(365).toMillis();

    @Option(
            names = "--heal-delay-ms",
            paramLabel = "MILLIS",
            description =
                    "Time for which a node must be unreachable before a spare replaces it. Default: ${DEFAULT-VALUE}.")
    private long delayMillis = HealingSettings.DEFAULT.delay().toMillis();

    @Option(
            names = "--heal-stop-delay-ms",
            paramLabel = "MILLIS",
            description = "The least such time for a node that has announced its stop. Default: ${DEFAULT-VALUE}.")
    private long stopDelayMillis = HealingSettings.DEFAULT.stopDelay().toMillis();

    @Option(
            names = "--heal-remove-delay-ms",
            paramLabel = "MILLIS",
            description =
                    "Time for which a replaced node or a spare must be DOWN before it is removed. Default: ${DEFAULT-VALUE}.")
    private long removalDelayMillis = HealingSettings.DEFAULT.removalDelay().toMillis();

    @Option(
            names = "--heal-concurrency-limit",
            paramLabel = "COUNT",
            description = "Spares that may rebuild at a time. Default: ${DEFAULT-VALUE}.")
    private int concurrencyLimit = HealingSettings.DEFAULT.concurrencyLimit();

    @Option(
            names = "--heal-daily-limit",
            paramLabel = "COUNT",
            description = "Nodes that healing may replace within a day; 0 turns it off. Default: ${DEFAULT-VALUE}.")
    private int dailyLimit = HealingSettings.DEFAULT.dailyLimit();

    void validateSettings() {
        NodeOptions.checkRange("--heal-delay-ms", delayMillis, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
        NodeOptions.checkRange("--heal-stop-delay-ms", stopDelayMillis, 0, MAX_DELAY_MILLIS);
        NodeOptions.checkRange("--heal-remove-delay-ms", removalDelayMillis, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
        NodeOptions.checkRange("--heal-concurrency-limit", concurrencyLimit, 1, Integer.MAX_VALUE);
        NodeOptions.checkRange("--heal-daily-limit", dailyLimit, 0, Integer.MAX_VALUE);
    }

    HealingSettings createSettings() {
        return new HealingSettings(
                Duration.ofMillis(delayMillis),
                Duration.ofMillis(stopDelayMillis),
                Duration.ofMillis(removalDelayMillis),
                concurrencyLimit,
                dailyLimit);
    }
}
