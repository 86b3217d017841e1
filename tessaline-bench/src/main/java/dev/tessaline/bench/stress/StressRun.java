package dev.tessaline.bench.stress;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Runs one {@link StressRound} on a cluster with a proxy, while one more client measures its wait for an unrelated key. */
public final class StressRun {
    /** The errors that docs/commands.md gives for its limits. */
    private static final Pattern LIMIT_ERROR = Pattern.compile(
            "ERR (string exceeds maximum|reply must be at most|the results of a block|the commands of a block must read).*"
                    + "|OVERLOADED the open MULTI blocks.*|EXECABORT .*");

    private static final Pattern REFUSAL = Pattern.compile("(OVERLOADED|NOQUORUM|UNCERTAIN) .*");
    private static final int SMALL_READ_COUNT = 2000;
    private static final int RACING_CLIENT_DIVISOR = 4;
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(10);

    /**
     * What the clients of one round have seen.
     *
     * @param refusalCounts by error code. A race or an overload may cause them.
     * @param failures lost connections, missing replies and errors that no limit explains
     * @param maxUnrelatedWait the slowest GET or SET of the unrelated key
     */
    public record Result(
            long commandCount, Map<String, Long> refusalCounts, List<String> failures, Duration maxUnrelatedWait) {}

    private final StressRound round;
    private final StressValues values;
    private final long seed;
    private final NodeAddress target;
    private final NodeAddress otherNode;
    private final LongAdder commandCount = new LongAdder();
    private final Map<String, Long> refusalCounts = new ConcurrentHashMap<>();
    private final Map<String, Long> failureCounts = new ConcurrentHashMap<>();
    private volatile boolean finished;
    private volatile Duration maxUnrelatedWait = Duration.ZERO;

    /** {@code seed} also names the keys. */
    public StressRun(LocalCluster cluster, StressRound round, long seed) {
        this.round = round;
        this.seed = seed;
        values = new StressValues("stress:" + seed + ":", round);
        target = (round.throughProxy() ? cluster.getProxies().getFirst() : cluster.getNode(0)).getAddress();
        otherNode = cluster.getNode(1).getAddress();
    }

    /** Each client starts pipelines for {@code duration}, and at least one. */
    public Result runLoad(Duration duration) throws IOException, InterruptedException {
        writeKeys(false);
        var probe = new FutureTask<>(this::measureUnrelatedWait);
        Thread.ofPlatform().start(probe);
        long endNanos = System.nanoTime() + duration.toNanos();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Boolean>> clients = IntStream.range(0, round.clientCount())
                    .<Callable<Boolean>>mapToObj(index -> () -> runClient(index, endNanos))
                    .toList();
            for (Future<Boolean> client : threads.invokeAll(clients)) {
                awaitTask(client);
            }
        } finally {
            finished = true;
        }
        awaitTask(probe);
        if (failureCounts.isEmpty()) {
            writeKeys(true);
        }
        List<String> failures = failureCounts.entrySet().stream()
                .map(entry -> entry.getValue() + " x " + entry.getKey())
                .toList();
        return new Result(commandCount.sum(), new TreeMap<>(refusalCounts), failures, maxUnrelatedWait);
    }

    private void awaitTask(Future<Boolean> task) throws InterruptedException {
        try {
            task.get();
        } catch (ExecutionException e) {
            failureCounts.merge(String.valueOf(e.getCause()), 1L, Long::sum);
        }
    }

    private void writeKeys(boolean deletes) throws IOException, InterruptedException {
        try (var connection = new StressConnection(otherNode, _ -> {})) {
            List<List<?>> commands = new ArrayList<>();
            for (int index = 0; index < round.keyCount(); index++) {
                byte[] stringKey = values.getKey(index, false);
                byte[] hashKey = values.getKey(index, true);
                if (deletes) {
                    commands.add(List.of("DEL", stringKey, hashKey));
                } else if (index % 2 == 0) {
                    // The other keys start absent, and grow during the load.
                    commands.add(List.of("SET", stringKey, values.getValue()));
                    commands.addAll(StressOperation.createHashCommands(hashKey, round, values));
                }
            }
            connection.runPipeline(commands);
        }
    }

    private boolean runClient(int index, long endNanos) throws IOException, InterruptedException {
        var random = new SplittableRandom(seed * 1_000_003 + index);
        boolean races = round.racing() && index % RACING_CLIENT_DIVISOR == 1;
        int smallReadCount = round.afterSmallReads() ? Math.min(SMALL_READ_COUNT, 16 + round.pipelineDepth()) : 0;
        try (var connection = new StressConnection(races ? otherNode : target, this::recordError)) {
            do {
                connection.runPipeline(Collections.nCopies(smallReadCount, List.of("GET", "stress:absent:" + index)));
                List<List<?>> commands = new ArrayList<>();
                for (int count = 0; count < round.pipelineDepth(); count++) {
                    StressOperation operation = round.operations()
                            .get(random.nextInt(round.operations().size()));
                    commands.addAll(operation.createCommands(round, values, random));
                }
                connection.runPipeline(commands);
                commandCount.add(commands.size());
            } while (System.nanoTime() - endNanos < 0);
        }
        return true;
    }

    private boolean measureUnrelatedWait() throws IOException, InterruptedException {
        try (var connection = new StressConnection(target, error -> recordError(error, "unrelated "))) {
            for (int count = 0; !finished; count++) {
                long startNanos = System.nanoTime();
                connection.runPipeline(List.of(
                        count % 2 == 0
                                ? List.of("GET", "stress:unrelated")
                                : List.of("SET", "stress:unrelated", count)));
                maxUnrelatedWait =
                        Collections.max(List.of(maxUnrelatedWait, Duration.ofNanos(System.nanoTime() - startNanos)));
                Thread.sleep(PROBE_INTERVAL);
            }
        }
        return true;
    }

    private void recordError(String error) {
        recordError(error, "");
    }

    private void recordError(String error, String prefix) {
        if (LIMIT_ERROR.matcher(error).matches()) {
            return;
        }
        if (REFUSAL.matcher(error).matches()) {
            refusalCounts.merge(prefix + error.substring(0, error.indexOf(' ')), 1L, Long::sum);
        } else {
            failureCounts.merge(error, 1L, Long::sum);
        }
    }
}
