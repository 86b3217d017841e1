package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.TokenScheme;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs {@link ScaleScenario}s and prints their measurements. */
@Command(
        name = "scale",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        description = "Run scenarios on large clusters and print CSV. Exits with 1 if a figure exceeds its limit.")
public final class ScaleCommand implements Callable<Integer> {
    private static final int MIN_NODE_COUNT = 30;

    @Spec
    private @Nullable CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", arity = "1..*", description = "Any of: ${COMPLETION-CANDIDATES}.")
    private List<ScaleScenario> scenarios = List.of();

    @Option(names = "--nodes", split = ",", paramLabel = "COUNT", description = "Cluster sizes. Default: 1000.")
    private List<Integer> nodeCounts = List.of(1000);

    @Option(
            names = "--trials",
            paramLabel = "COUNT",
            description = "Runs per size, with seeds from 1. Default: ${DEFAULT-VALUE}.")
    private int trialCount = 3;

    @Option(names = "--independent-tokens", description = "Give FULL_* nodes 256 tokens each, not replica groups.")
    private boolean independentTokens;

    @Option(names = "--weeks", paramLabel = "COUNT", description = "The length of YEAR. Default: ${DEFAULT-VALUE}.")
    private int weekCount = ScaleOptions.DEFAULT.weekCount();

    @Option(names = "--full-delays", description = "In YEAR, simulate all of each healing delay, not a fifth.")
    private boolean fullDelays;

    @Override
    public Integer call() {
        CommandSpec command = Objects.requireNonNull(spec);
        if (Collections.min(nodeCounts) < MIN_NODE_COUNT || trialCount < 1 || weekCount < 1) {
            throw new ParameterException(
                    command.commandLine(),
                    "--nodes must be at least %d, and --trials and --weeks at least 1, got %s, %d and %d"
                            .formatted(MIN_NODE_COUNT, nodeCounts, trialCount, weekCount));
        }
        ScaleOptions options = new ScaleOptions(
                independentTokens ? TokenScheme.INDEPENDENT : TokenScheme.GROUPED,
                weekCount,
                fullDelays,
                command.commandLine().getErr()::println);
        PrintWriter output = command.commandLine().getOut();
        output.println("scenario,nodes,trial,measure,value,limit");
        boolean withinLimits = true;
        for (ScaleScenario scenario : scenarios) {
            for (int nodeCount : nodeCounts) {
                for (int seed = 1; seed <= trialCount; seed++) {
                    withinLimits &= runTrial(scenario, nodeCount, seed, options, output);
                }
            }
        }
        return withinLimits ? 0 : 1;
    }

    private static boolean runTrial(
            ScaleScenario scenario, int nodeCount, int seed, ScaleOptions options, PrintWriter output) {
        List<Measurement> measurements = scenario.run(seed, nodeCount, options);
        for (Measurement measurement : measurements) {
            output.printf(
                    Locale.ROOT,
                    "%s,%d,%d,%s,%.3f,%s%n",
                    scenario,
                    nodeCount,
                    seed,
                    measurement.name(),
                    measurement.value(),
                    measurement.limit() == Measurement.NO_LIMIT ? "" : measurement.limit());
        }
        output.flush();
        return measurements.stream().allMatch(Measurement::isWithinLimit);
    }
}
