package dev.tessaline.server.storage;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the engine alone; docs/storage.md has the command. Arguments: directory, memory in MiB, and phases, which run
 * in order: {@code load:KEYS}, {@code write:KEYS:RATE:SECONDS}, {@code read:KEYS:SECONDS}, {@code ingest:COUNT:BYTES},
 * {@code scan}, and {@code fleet:KEYS:RATE:SECONDS}, which adds to each write the reads that one of three replicas gets.
 */
final class StorageBenchmark {
    private static final String KEY_PREFIX = System.getProperty("keyPrefix", "vehicle:");
    private static final int VALUE_BYTES = Integer.getInteger("valueBytes", 560);
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int STREAM_COUNT = 8;
    private static final int MAX_WRITES_IN_FLIGHT = Integer.getInteger("writesInFlight", 8192);

    private final TestStore store;
    private final byte[] valueBytes = TestStore.createValue(0, VALUE_BYTES).value();
    private final SplittableRandom random = new SplittableRandom();
    private final LongAdder backgroundReadCount = new LongAdder();
    private long writeCount;

    private StorageBenchmark(TestStore store) {
        this.store = store;
    }

    public static void main(String[] arguments) throws IOException {
        long startNanos = System.nanoTime();
        try (var store =
                new TestStore(Path.of(arguments[0]), new StorageSettings(Long.parseLong(arguments[1]) << 20))) {
            System.out.printf("open: %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
            Stream.of(arguments).skip(2).forEach(new StorageBenchmark(store)::measurePhase);
        }
    }

    private void measurePhase(String phase) {
        String[] fields = phase.split(":", -1);
        int[] numbers = Stream.of(fields).skip(1).mapToInt(Integer::parseInt).toArray();
        long startNanos = System.nanoTime();
        long startCpuNanos = getCpuNanos();
        long count = switch (fields[0]) {
            case "load" -> writeInTurn(numbers[0], Integer.MAX_VALUE, numbers[0], false);
            case "write", "fleet" ->
                writeInTurn(numbers[0], numbers[1], numbers[1] * numbers[2], fields[0].equals("fleet"));
            case "read" -> readUniformly(numbers[0], numbers[1]);
            case "ingest" -> ingestSorted(numbers[0], numbers[1]);
            case "scan" -> scanAll();
            default -> throw new IllegalArgumentException("unknown phase " + phase);
        };
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double cpuMicros = (getCpuNanos() - startCpuNanos) / 1e3 / count;
        System.out.printf(
                "%s: %.1f s, %,.0f records/s, %.2f us CPU each%n", phase, seconds, count / seconds, cpuMicros);
    }

    private long writeInTurn(int keyCount, int rate, int count, boolean withReads) {
        var permits = new Semaphore(MAX_WRITES_IN_FLIGHT);
        int[] countsByMillis = new int[1000];
        long startNanos = System.nanoTime();

        for (long index = 0; index < count; index++) {
            long dueNanos = startNanos + index * 1_000_000_000 / rate;
            while (dueNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(250_000);
            }
            permits.acquireUninterruptibly();
            if (withReads && index % 3 > 0) {
                readAsReplica(keyCount);
            }
            var value = new VersionedValue(
                    new Version(System.currentTimeMillis() * 1000, index), valueBytes, VersionedValue.NO_EXPIRY);
            store.session.write(createKey(writeCount++ % keyCount), value, failure -> {
                countsByMillis[(int) Math.min(999, (System.nanoTime() - dueNanos) / 1_000_000)]++;
                release(permits, failure);
            });
        }
        permits.acquireUninterruptibly(MAX_WRITES_IN_FLIGHT);
        Arrays.parallelPrefix(countsByMillis, Integer::sum);
        System.out.printf(
                "(%.3f background reads per write, p99 < %d ms) ",
                (double) backgroundReadCount.sumThenReset() / count,
                1
                        + IntStream.of(countsByMillis)
                                .filter(sum -> sum < count * 0.99)
                                .count());
        return count;
    }

    private void readAsReplica(int keyCount) {
        store.session.readHeader(createKey(writeCount % keyCount), createCheck(header -> !header.tombstone()));
        store.session.readHeader(chooseSkewedKey(keyCount), createCheck(header -> !header.tombstone()));
        store.session.read(chooseSkewedKey(keyCount), createCheck(value -> Arrays.equals(value.value(), valueBytes)));
    }

    /** Approximates a Zipf distribution of exponent 1, and scatters the ranks with a prime. */
    private Key chooseSkewedKey(int keyCount) {
        return createKey(((long) Math.pow(keyCount, random.nextDouble())) * 2_654_435_761L % keyCount);
    }

    private <T> Callback<T> createCheck(Predicate<T> isCorrect) {
        Thread caller = Thread.currentThread();
        return Callback.of(
                result -> {
                    backgroundReadCount.add(Thread.currentThread().equals(caller) ? 0 : 1);
                    if (result == null || !isCorrect.test(result)) {
                        exitWithFailure(new IllegalStateException("a read returned " + result));
                    }
                },
                StorageBenchmark::exitWithFailure);
    }

    private long readUniformly(int keyCount, int seconds) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        long count = 0;
        for (; count % 1024 != 0 || System.nanoTime() - deadlineNanos < 0; count++) {
            var result = new CompletableFuture<VersionedValue>();
            store.session.read(
                    createKey(random.nextInt(keyCount)), Callback.of(result::complete, result::completeExceptionally));
            if (!Arrays.equals(result.join().value(), valueBytes)) {
                throw new IllegalStateException("a read returned the wrong value");
            }
        }
        return count;
    }

    /** Writes chunks in key order, from several interleaved streams, as a joining node receives them. */
    private long ingestSorted(int count, int sizeBytes) {
        var permits = new Semaphore(STREAM_COUNT);
        VersionedValue value = TestStore.createValue(1, sizeBytes);
        int chunkLength = Math.max(1, CHUNK_BYTES / sizeBytes);
        int chunksPerStream = count / chunkLength / STREAM_COUNT;
        long tokenStep = Long.divideUnsigned(-1, count) | 1;
        for (int chunk = 0; chunk < chunksPerStream * STREAM_COUNT; chunk++) {
            int first = (chunk % STREAM_COUNT * chunksPerStream + chunk / STREAM_COUNT) * chunkLength;
            List<KeyedValue> records = IntStream.range(first, first + chunkLength)
                    .mapToObj(index -> new Key(
                            Long.MIN_VALUE + index * tokenStep, ("cold:" + index).getBytes(StandardCharsets.UTF_8)))
                    .map(key -> new KeyedValue(key, value))
                    .toList();
            permits.acquireUninterruptibly();
            store.session.writeAll(records, failure -> release(permits, failure));
        }
        permits.acquireUninterruptibly(STREAM_COUNT);
        return (long) chunksPerStream * STREAM_COUNT * chunkLength;
    }

    private long scanAll() {
        long count = 0;
        for (var page = new Page<KeyedValue>(List.of(), false);
                !page.complete();
                count += page.items().size()) {
            Key afterKey =
                    page.items().isEmpty() ? null : page.items().getLast().key();
            page = TestStore.query(callback -> store.session.scan(TokenRange.ALL, afterKey, CHUNK_BYTES, callback));
        }
        return count;
    }

    private static void release(Semaphore permits, Exception failure) {
        if (failure != null) {
            exitWithFailure(failure);
        }
        permits.release();
    }

    private static void exitWithFailure(Exception failure) {
        System.err.println("an operation failed: " + failure);
        Runtime.getRuntime().halt(1);
    }

    private static Key createKey(long index) {
        return Key.of(KEY_PREFIX + (1_000_000_000 + index));
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
