package dev.tessaline.server.storage;

import com.sun.management.ThreadMXBean;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the engine alone; docs/storage.md has the command. Arguments: directory, memory in MiB, and phases, which run in order:
 *
 * <ul>
 *   <li>{@code load:KEYS} and {@code write:KEYS:RATE:SECONDS} write keys in turn;
 *   <li>{@code fleet:KEYS:RATE:SECONDS} adds to each write the reads that one of three replicas gets;
 *   <li>{@code read:KEYS:SECONDS} reads uniformly, and {@code scan} reads every record;
 *   <li>{@code stream:KEYS} loads other keys as a joining node does, and {@code overwrite:KEYS} writes each of those in a scattered order;
 *   <li>{@code idle:SECONDS} waits, and {@code halt} ends the process without closing the engine.
 * </ul>
 */
final class StorageBenchmark {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int RANGE_BYTES = 64 << 20;
    private static final int BATCH_SIZE = Math.clamp(CHUNK_BYTES / BenchmarkRecords.VALUE_BYTES, 1, 64);
    private static final int MAX_BATCHES_IN_FLIGHT =
            Math.clamp(8L * CHUNK_BYTES / BATCH_SIZE / BenchmarkRecords.VALUE_BYTES, 1, 32);
    private static final int MAX_READS_IN_FLIGHT = 1024;
    private static final long SCATTERING_PRIME = 2_654_435_761L;

    private final Path directory;
    private final TestStore store;
    private final BenchmarkRecords records = new BenchmarkRecords();
    private final SplittableRandom random = new SplittableRandom();
    private final BlockingQueue<PackedRecords> freeBatches = new ArrayBlockingQueue<>(MAX_BATCHES_IN_FLIGHT);
    private final Semaphore readPermits = new Semaphore(MAX_READS_IN_FLIGHT);
    private final RecordBuffer[] readBuffers =
            Stream.generate(RecordBuffer::new).limit(BATCH_SIZE).toArray(RecordBuffer[]::new);
    private final long[] tokens = new long[BATCH_SIZE];
    private long diskReadCount;
    private long writeCount;

    private StorageBenchmark(Path directory, TestStore store) {
        this.directory = directory;
        this.store = store;
        Stream.generate(PackedRecords::new).limit(MAX_BATCHES_IN_FLIGHT).forEach(freeBatches::add);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Path directory = Path.of(arguments[0]);
        try (var store = new TestStore(directory, new StorageSettings(Long.parseLong(arguments[1]) << 20))) {
            System.out.printf("open: %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
            store.activateLatestFormat();
            var benchmark = new StorageBenchmark(directory, store);
            for (int index = 2; index < arguments.length; index++) {
                benchmark.measurePhase(arguments[index]);
            }
        }
    }

    private void measurePhase(String phase) throws IOException, InterruptedException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startNanos = System.nanoTime();
        long startCpuNanos = getCpuNanos();
        long startAllocatedBytes = threads.getTotalThreadAllocatedBytes();
        long startWrittenBytes = readProcessCounter("io", "wchar");
        diskReadCount = 0;
        double count = runPhase(phase.split(":", -1));
        readPermits.acquire(MAX_READS_IN_FLIGHT);
        readPermits.release(MAX_READS_IN_FLIGHT);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "%s: %.1f s, %,.0f records/s; each %.2f us CPU, %.0f B allocated, %.3f disk reads; %d MB written, %d MB on disk, %d MB of log, %d MB resident%n",
                phase,
                seconds,
                count / seconds,
                (getCpuNanos() - startCpuNanos) / 1e3 / count,
                (threads.getTotalThreadAllocatedBytes() - startAllocatedBytes) / count,
                diskReadCount / count,
                (readProcessCounter("io", "wchar") - startWrittenBytes) / 1_000_000,
                TestFiles.getSizeBytes(directory) / 1_000_000,
                Files.size(directory.resolve("records/ring.log")) / 1_000_000,
                readProcessCounter("status", "VmHWM") * 1024 / 1_000_000);
    }

    /** Returns the number of records. */
    private long runPhase(String[] fields) throws InterruptedException {
        long[] numbers = Stream.of(fields).skip(1).mapToLong(Long::parseLong).toArray();
        Consumer<RecordBuffer> keysInTurn = record -> records.setVehicleKey(record, writeCount % numbers[0]);
        return switch (fields[0]) {
            case "load" -> writeRecords(numbers[0], Long.MAX_VALUE, keysInTurn, () -> {});
            case "write" -> writeRecords(numbers[1] * numbers[2], numbers[1], keysInTurn, () -> {});
            case "fleet" ->
                writeRecords(numbers[1] * numbers[2], numbers[1], keysInTurn, () -> readAsReplica(numbers[0]));
            case "overwrite" ->
                writeRecords(
                        numbers[0],
                        Long.MAX_VALUE,
                        record -> records.setSortedKey(record, writeCount * SCATTERING_PRIME % numbers[0], numbers[0]),
                        () -> {});
            case "read" -> readUniformly(numbers[0], numbers[1]);
            case "stream" -> streamSorted(numbers[0]);
            case "scan" -> scanAll();
            case "idle" -> {
                Thread.sleep(Duration.ofSeconds(numbers[0]));
                yield 1;
            }
            case "halt" -> {
                Runtime.getRuntime().halt(0);
                yield 1;
            }
            default -> throw new IllegalArgumentException("unknown phase " + fields[0]);
        };
    }

    private long writeRecords(long count, long rate, Consumer<RecordBuffer> keySetter, Runnable beforeBatch)
            throws InterruptedException {
        int[] countsByMillis = new int[1000];
        var record = new RecordBuffer();
        long startNanos = System.nanoTime();
        for (long index = 0; index < count; index += BATCH_SIZE) {
            long dueNanos = rate == Long.MAX_VALUE ? System.nanoTime() : startNanos + index * 1_000_000_000 / rate;
            while (dueNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(500_000);
            }
            beforeBatch.run();
            PackedRecords batch = freeBatches.take();
            batch.clear();
            for (long timestampMicros = System.currentTimeMillis() * 1000;
                    batch.getCount() < Math.min(BATCH_SIZE, count - index);
                    writeCount++) {
                keySetter.accept(record);
                records.addRecord(batch, record, timestampMicros);
            }
            store.session.write(batch, RecordStore.NO_DEADLINE, failure -> {
                exitOnFailure(failure);
                countsByMillis[(int) Math.min(999, (System.nanoTime() - dueNanos) / 1_000_000)]++;
                freeBatches.add(batch);
            });
        }
        store.writeAll(List.of());
        Arrays.parallelPrefix(countsByMillis, Integer::sum);
        System.out.printf(
                "(p99 < %d ms) ",
                1
                        + IntStream.of(countsByMillis)
                                .filter(sum -> sum < countsByMillis[999] * 0.99)
                                .count());
        return count;
    }

    /** A replica coordinates a third of the keys, and answers the version queries for another third. */
    private void readAsReplica(long keyCount) {
        if (writeCount / BATCH_SIZE % 3 > 0) {
            readBatch(index -> (writeCount + index) % keyCount, 0);
            readBatch(_ -> chooseSkewedKey(keyCount, 1), 0);
            readBatch(_ -> chooseSkewedKey(keyCount, 0), VersionedValue.MAX_VALUE_BYTES);
        }
    }

    /** Approximates a Zipf distribution of exponent 1 over every third rank, and scatters the ranks. */
    private long chooseSkewedKey(long keyCount, int remainder) {
        return ((long) Math.pow((double) keyCount, random.nextDouble()) / 3 * 3 + remainder)
                * SCATTERING_PRIME
                % keyCount;
    }

    private long readUniformly(long keyCount, long seconds) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        long count = 0;
        for (; System.nanoTime() - deadlineNanos < 0; count += BATCH_SIZE) {
            readBatch(_ -> random.nextLong(keyCount), VersionedValue.MAX_VALUE_BYTES);
        }
        return count;
    }

    private void readBatch(IntToLongFunction keyChooser, int maxValueBytes) {
        for (int index = 0; index < BATCH_SIZE; index++) {
            records.setVehicleKey(readBuffers[index], keyChooser.applyAsLong(index));
            tokens[index] = readBuffers[index].getToken();
        }
        store.session.prefetch(tokens, BATCH_SIZE);
        for (RecordBuffer record : readBuffers) {
            if (store.session.tryReadPrefetched(record, maxValueBytes)) {
                exitOnFailure(records.findMismatch(record, maxValueBytes));
                continue;
            }
            diskReadCount++;
            readPermits.acquireUninterruptibly();
            RecordBuffer copy = RecordBuffer.of(record.toKey(), null);
            store.session.read(copy, maxValueBytes, RecordStore.NO_DEADLINE, failure -> {
                exitOnFailure(failure != null ? failure : records.findMismatch(copy, maxValueBytes));
                readPermits.release();
            });
        }
    }

    private long streamSorted(long count) {
        long chunkLength = Math.max(1, CHUNK_BYTES / BenchmarkRecords.VALUE_BYTES);
        long rangeLength = chunkLength * (RANGE_BYTES / CHUNK_BYTES);
        var record = new RecordBuffer();
        var chunk = new PackedRecords();
        for (long index = 0; index < count; ) {
            RecordLoader loader = store.session.openLoader(TokenRange.ALL);
            for (long rangeEnd = Math.min(count, index + rangeLength); index < rangeEnd; chunk.clear()) {
                for (; index < rangeEnd && chunk.getCount() < chunkLength; index++) {
                    records.setSortedKey(record, index, count);
                    records.addRecord(chunk, record, 1);
                }
                TestStore.mutate(done -> loader.append(chunk.toList(), done));
            }
            TestStore.mutate(loader::commit);
            loader.close();
        }
        return count;
    }

    private long scanAll() {
        long count = 0;
        for (var page = new Page<KeyedValue>(List.of(), false);
                !page.complete();
                count += page.items().size()) {
            Key afterKey =
                    page.items().isEmpty() ? null : page.items().getLast().key();
            page = TestStore.query(callback -> store.session.scan(TokenRange.ALL, afterKey, CHUNK_BYTES, callback));
            for (KeyedValue item : page.items()) {
                exitOnFailure(records.findMismatch(
                        RecordBuffer.of(item.key(), item.value()), VersionedValue.MAX_VALUE_BYTES));
            }
        }
        return count;
    }

    private static void exitOnFailure(Exception failure) {
        if (failure != null) {
            System.err.println("an operation failed: " + failure);
            Runtime.getRuntime().halt(1);
        }
    }

    private static long readProcessCounter(String fileName, String counterName) throws IOException {
        return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
                .filter(line -> line.startsWith(counterName))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
