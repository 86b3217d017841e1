package dev.tessaline.bench.cli;

import dev.tessaline.bench.faults.FaultKind;
import dev.tessaline.bench.faults.FaultRunner;
import dev.tessaline.bench.faults.Testbed;
import dev.tessaline.bench.faults.TestbedFeature;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.RateOptions;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.core.runtime.Arguments;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a seeded random mix of faults. */
@Command(
        name = "faults",
        description =
                "Starts a cluster, injects a seeded mix of faults and membership changes under load, records every call and reply, and checks the record.")
final class FaultsCommand extends FaultTestCommand {
    /**
     * Hot keys make operations overlap. The other keys keep a value for about a minute, so a write must outlast several
     * faults. Nobody reads or rewrites the cold keys, which only streaming and repair can preserve.
     */
    private static final Workload WORKLOAD = new Workload(
            /* keyCount= */ 50_000,
            /* writeFraction= */ 0.4,
            /* deleteFraction= */ 0.15,
            /* zipfExponent= */ 0.3,
            /* valueSizeBytes= */ 512,
            /* valueSizeSigma= */ 0.8,
            /* keysPerRead= */ 1,
            /* hotKeyFraction= */ 0.3,
            /* hotKeyCount= */ 16,
            /* coldKeyCount= */ 50_000,
            /* coldValueSizeBytes= */ 1024,
            /* unconfirmedReadFraction= */ 0.4,
            /* firstKeyNumber= */ 0,
            /* mgetFraction= */ 0);

    /** Many short pipelines keep replies from waiting for each other: a longer operation permits more histories. */
    private static final RespSettings RESP_SETTINGS =
            new RespSettings(RespSettings.Routing.PLAIN, 256, 2, Duration.ofSeconds(10), null);

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Time after which no further fault starts.")
    int durationSeconds = 300;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    List<FaultKind> kinds = List.of(FaultKind.values());

    FaultsCommand() {
        super(WORKLOAD, RESP_SETTINGS);
        options.enableHistory();
    }

    @Override
    Set<TestbedFeature> getTestbedFeatures() {
        return kinds.stream()
                .flatMap(kind -> kind.getTestbedFeatures().stream())
                .collect(Collectors.toSet());
    }

    @Override
    void checkOptions() {
        super.checkOptions();
        Arguments.checkRange("--duration", durationSeconds, 1, RateOptions.MAX_SECONDS);
    }

    @Override
    List<String> runEvents(Testbed testbed, RespDriver driver, LoadGenerator generator, Pacing pacing)
            throws IOException, InterruptedException {
        generator.preloadKeys();
        FaultRunner.Settings settings = new FaultRunner.Settings(
                kinds,
                options.getSeed(),
                Duration.ofSeconds(durationSeconds),
                pacing,
                Duration.ofSeconds(settleTimeoutSeconds));
        return new FaultRunner(settings, testbed, driver, generator).runRounds();
    }
}
