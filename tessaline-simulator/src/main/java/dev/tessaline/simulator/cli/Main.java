package dev.tessaline.simulator.cli;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.cluster.ClusterTracer;
import dev.tessaline.simulator.scale.ScaleCommand;
import dev.tessaline.simulator.schedule.RunKind;
import dev.tessaline.simulator.schedule.SeedResult;
import dev.tessaline.simulator.schedule.SeedRun;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs random fault schedules. The exit code is 0 if every seed passes, 1 if one fails and 2 for invalid arguments. */
@Command(
        name = "tessaline simulate",
        sortOptions = false,
        subcommands = ScaleCommand.class,
        description = "Runs the protocol under random fault schedules on virtual time, and checks every promise.")
public final class Main implements Callable<Integer> {
    @Option(names = "--seed", paramLabel = "SEED", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 1;

    @Option(
            names = "--count",
            paramLabel = "N",
            description = "The number of consecutive seeds (default: ${DEFAULT-VALUE}).")
    private long seedCount = 1;

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            description =
                    "Give every seed only this run: ${COMPLETION-CANDIDATES} (default: the first, and for some seeds the others).")
    private @Nullable RunKind runKind;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "The seeds that run at a time (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--max-failures",
            paramLabel = "N",
            description = "Stop after this many failed seeds (default: ${DEFAULT-VALUE}).")
    private int maxFailureCount = 10;

    @Option(names = "--trace", description = "Print the faults, log lines, range states and stores of one seed.")
    private boolean traceEnabled;

    @Option(
            names = "--trace-key",
            paramLabel = "KEY",
            description = "Trace only the range states and stores of this key.")
    private @Nullable String tracedKey;

    @Option(
            names = "--trace-token",
            paramLabel = "TOKEN",
            description = "Trace only the range states and stores of this token.")
    private @Nullable Long tracedToken;

    @Option(names = "--trace-messages", description = "Trace every message too.")
    private boolean messageTraceEnabled;

    @SuppressWarnings("UnusedVariable") // picocli reads it.
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    private boolean helpRequested;

    @SuppressWarnings("NullAway.Init") // picocli injects it.
    @Spec
    private CommandSpec spec;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        checkPositive("--count", seedCount);
        checkPositive("--threads", threadCount);
        checkPositive("--max-failures", maxFailureCount);
        PrintWriter output = spec.commandLine().getOut();
        boolean traced = traceEnabled || messageTraceEnabled || tracedKey != null || tracedToken != null;
        boolean passed = traced
                ? traceSeed(output)
                : new SeedBatch(output, maxFailureCount, this::selectKinds)
                        .runSeeds(firstSeed, seedCount, (int) Math.min(threadCount, seedCount));
        return passed ? 0 : 1;
    }

    private List<RunKind> selectKinds(long seed) {
        return runKind == null ? RunKind.selectKinds(seed) : List.of(runKind);
    }

    private boolean traceSeed(PrintWriter output) {
        if (seedCount != 1) {
            throw new ParameterException(
                    spec.commandLine(), "--count must be 1 when tracing, got %d".formatted(seedCount));
        }
        return SeedRun.runSeed(firstSeed, selectKinds(firstSeed), run -> traceRun(run, output))
                        .failure()
                == null;
    }

    private SeedResult traceRun(SeedRun run, PrintWriter output) {
        ClusterTracer tracer = new ClusterTracer(run.getCluster(), getTracedRange(), output::println);
        if (messageTraceEnabled) {
            tracer.traceMessages();
        }
        SeedResult result = run.execute();
        CheckFailure failure = result.failure();
        if (failure == null) {
            output.printf("seed %d passed with trace hash %016x%n", firstSeed, result.traceHash());
            return result;
        }
        run.getCluster().getSimulation().log("checker", result.describeFailure());
        if (failure.getCause() != null) {
            failure.getCause().printStackTrace(output);
        } else if (failure.getCheck() == Check.MOVES_FINISHED || failure.getCheck() == Check.MEMBERSHIP_SETTLED) {
            tracer.traceMoves();
        }
        return result;
    }

    private TokenRange getTracedRange() {
        Long token =
                tracedKey == null ? tracedToken : Long.valueOf(Key.of(tracedKey).getToken());
        return token == null ? TokenRange.ALL : new TokenRange(token, token);
    }

    private void checkPositive(String option, long value) {
        if (value < 1) {
            throw new ParameterException(spec.commandLine(), "%s must be at least 1, got %d".formatted(option, value));
        }
    }
}
