package dev.tessaline.bench.counters;

import dev.tessaline.bench.audit.BlockingConnection;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a closed loop of INCR on new keys. All connections share one interval, so their rates add up and can be compared. */
@Command(name = "counters", description = "Measures INCR on a running cluster, and checks the sum of the counters.")
public final class CountersCommand implements Callable<Integer> {
    private static final int KEYS_PER_READ = 1000;
    private static final int LATENCY_DIGIT_COUNT = 2;

    @Spec
    @Nullable
    CommandSpec commandSpec;

    @Option(names = "--host", split = ",", paramLabel = "HOST:PORT", required = true, description = "Nodes to use.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--connections", paramLabel = "COUNT", description = "Connections to all hosts together.")
    int connectionCount = 60;

    @Option(names = "--pipeline", paramLabel = "COUNT", description = "Commands that a connection sends at once.")
    int pipelineLength = 1;

    @Option(names = "--keys", paramLabel = "COUNT", description = "Keys, which are chosen uniformly.")
    int keyCount = 1;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Load before the measurement.")
    int warmUpSeconds = 5;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of the measurement.")
    int durationSeconds = 10;

    @Option(names = "--blind", description = "Send SET instead, for comparison. The values are not checked.")
    boolean blind;

    private final String keyPrefix = "counter:" + System.currentTimeMillis() + ":";
    private final Histogram latenciesMicros = new ConcurrentHistogram(LATENCY_DIGIT_COUNT);
    private final LongAdder successCount = new LongAdder();
    private final LongAdder uncertainCount = new LongAdder();
    private final LongAdder errorCount = new LongAdder();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (IntStream.of(connectionCount, pipelineLength, keyCount, durationSeconds)
                .anyMatch(value -> value < 1)) {
            throw new ParameterException(
                    Objects.requireNonNull(commandSpec).commandLine(),
                    "--connections, --pipeline, --keys and --duration must be positive, got %d, %d, %d and %d"
                            .formatted(connectionCount, pipelineLength, keyCount, durationSeconds));
        }
        LongSummaryStatistics counts = runConnections();
        System.out.printf(
                Locale.ROOT,
                "%s: %.0f requests/s, p99 %.1f ms, max %.1f ms, %d errors; the slowest connection had %.0f%% of the mean%n",
                blind ? "SET" : "INCR",
                (double) counts.getSum() / durationSeconds,
                latenciesMicros.getValueAtPercentile(99) / 1e3,
                latenciesMicros.getMaxValue() / 1e3,
                errorCount.sum(),
                100 * counts.getMin() / counts.getAverage());
        return blind || checkSum() ? 0 : 1;
    }

    /** Returns the statistics of the successful requests per connection. */
    private LongSummaryStatistics runConnections() throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(warmUpSeconds);
        List<Callable<Long>> connections = IntStream.range(0, connectionCount)
                .<Callable<Long>>mapToObj(index -> () -> runConnection(index, startNanos))
                .toList();
        var counts = new LongSummaryStatistics();
        try (ExecutorService threads = Executors.newFixedThreadPool(connectionCount)) {
            for (Future<Long> count : threads.invokeAll(connections)) {
                counts.accept(count.get());
            }
        }
        return counts;
    }

    /** Returns the successful requests that ended during the measurement. */
    private long runConnection(int connectionIndex, long startNanos) throws IOException {
        long endNanos = startNanos + TimeUnit.SECONDS.toNanos(durationSeconds);
        long measuredCount = 0;
        try (BlockingConnection connection = openConnection(connectionIndex)) {
            for (long sentNanos = System.nanoTime(); sentNanos - endNanos < 0; ) {
                int count = runPipeline(connection);
                long nowNanos = System.nanoTime();
                if (nowNanos - startNanos >= 0) {
                    latenciesMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(nowNanos - sentNanos));
                    measuredCount += nowNanos - endNanos < 0 ? count : 0;
                }
                sentNanos = nowNanos;
            }
        }
        return measuredCount;
    }

    /** Returns the number of successful commands. */
    private int runPipeline(BlockingConnection connection) throws IOException {
        for (int index = 0; index < pipelineLength; index++) {
            String key = keyPrefix + ThreadLocalRandom.current().nextInt(keyCount);
            connection.writeCommand(blind ? "SET" : "INCR", blind ? List.of(key, "1") : List.of(key));
        }
        int count = 0;
        for (int index = 0; index < pipelineLength; index++) {
            if (connection.readReply() instanceof BlockingConnection.ErrorReply(String code)) {
                errorCount.increment();
                uncertainCount.add(code.equals("UNCERTAIN") ? 1 : 0);
            } else {
                count++;
            }
        }
        successCount.add(count);
        return count;
    }

    private boolean checkSum() throws IOException {
        long sum = 0;
        try (BlockingConnection connection = openConnection(0)) {
            for (long firstIndex = 0; firstIndex < keyCount; firstIndex += KEYS_PER_READ) {
                connection.writeCommand(
                        "MGET",
                        IntStream.range((int) firstIndex, (int) Math.min(keyCount, firstIndex + KEYS_PER_READ))
                                .mapToObj(index -> keyPrefix + index)
                                .toList());
                Object reply = connection.readReply();
                if (!(reply instanceof List<?> values)) {
                    throw new IOException("cannot read the counters: " + reply);
                }
                for (Object value : values) {
                    sum += value instanceof byte[] text
                            ? Long.parseLong(new String(text, StandardCharsets.US_ASCII))
                            : 0;
                }
            }
        }
        System.out.printf(
                "The counters sum to %d, after %d successful and %d uncertain increments.%n",
                sum, successCount.sum(), uncertainCount.sum());
        return sum >= successCount.sum() && sum <= successCount.sum() + uncertainCount.sum();
    }

    private BlockingConnection openConnection(int connectionIndex) throws IOException {
        return new BlockingConnection(NodeAddress.parse(hosts.get(connectionIndex % hosts.size())));
    }
}
