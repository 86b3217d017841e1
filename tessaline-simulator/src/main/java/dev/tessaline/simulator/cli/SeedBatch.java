package dev.tessaline.simulator.cli;

import dev.tessaline.simulator.schedule.RunKind;
import dev.tessaline.simulator.schedule.SeedResult;
import dev.tessaline.simulator.schedule.SeedRun;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** Runs consecutive seeds on several threads, and prints each failure as it is found. */
final class SeedBatch {
    private final PrintWriter output;
    private final int maxFailureCount;
    private final LongFunction<List<RunKind>> kindSelector;
    private final Map<String, Long> totals = new TreeMap<>();
    private long finishedCount;
    private int failureCount;

    SeedBatch(PrintWriter output, int maxFailureCount, LongFunction<List<RunKind>> kindSelector) {
        this.kindSelector = kindSelector;
        this.output = output;
        this.maxFailureCount = maxFailureCount;
    }

    /** Returns whether every seed passed. */
    boolean runSeeds(long firstSeed, long seedCount, int threadCount) throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime();
        AtomicLong nextIndex = new AtomicLong();
        Callable<Object> worker = Executors.callable(() -> {
            for (long index = nextIndex.getAndIncrement();
                    index < seedCount && !hasReachedFailureLimit();
                    index = nextIndex.getAndIncrement()) {
                recordResult(
                        SeedRun.runSeed(firstSeed + index, kindSelector.apply(firstSeed + index), SeedRun::execute));
            }
        });
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (Future<Object> future : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
                future.get();
            }
        }
        return printSummary(firstSeed, Duration.ofNanos(System.nanoTime() - startNanos));
    }

    private synchronized boolean hasReachedFailureLimit() {
        return failureCount >= maxFailureCount;
    }

    private synchronized void recordResult(SeedResult result) {
        finishedCount++;
        result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
        if (result.failure() != null) {
            failureCount++;
            output.println(result.describeFailure());
        }
    }

    private synchronized boolean printSummary(long firstSeed, Duration elapsed) {
        totals.forEach((name, count) -> output.printf("%,15d  %s%n", count, name));
        output.printf(
                "%d seeds from %d in %d s: %d failed%n", finishedCount, firstSeed, elapsed.toSeconds(), failureCount);
        return failureCount == 0;
    }
}
