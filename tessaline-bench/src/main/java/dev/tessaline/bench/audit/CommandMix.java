package dev.tessaline.bench.audit;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates random pipelines. Each key prefix exercises one group of promises. Thread-safe. */
final class CommandMix {
    /** Within the default limit on event times, and longer than any call. */
    static final Duration DEFAULT_REPORT_LEAD = Duration.ofMinutes(4);

    /** Keys that get a value before the first fault. Scans and exports are checked on these. */
    static final List<String> PRELOADED_KEYS =
            IntStream.range(0, 10_000).mapToObj(index -> "audit:cold:" + index).toList();

    private static final int MAX_VALUE_BYTES = 8 << 20;

    /** Random values of at least this size are unique. */
    static final int UNIQUE_VALUE_BYTES = 16;

    private static final int CONTENDED_KEY_COUNT = 24;
    private static final int MAX_REPORT_LAG = 4096;

    private final Recording recording;

    private final Duration reportLead;
    private final AtomicLong lastEventTimeMillis = new AtomicLong();

    CommandMix(Recording recording) {
        this(recording, DEFAULT_REPORT_LEAD);
    }

    /** {@code reportLead} must put an event time after cluster time, so that a new report also replaces a SET or DEL. */
    CommandMix(Recording recording, Duration reportLead) {
        this.recording = recording;
        this.reportLead = reportLead;
    }

    static DataCommand createSet(List<String> keys) {
        return DataCommand.createSet(keys.stream().collect(Collectors.toMap(key -> key, _ -> createUniqueValue())));
    }

    List<DataCommand> createPipeline() {
        int keyIndex = chooseBelow(CONTENDED_KEY_COUNT);
        return switch (chooseBelow(10)) {
            case 0 -> repeatCommand(() -> createPlainCommand(List.of("audit:hot:" + keyIndex)));
            case 1 -> List.of(createPlainCommand(chooseKeys("hot", CONTENDED_KEY_COUNT, 3)));
            case 2 -> repeatCommand(() -> createPlainCommand(chooseKeys("warm", 20_000, 3)));
            case 3 -> repeatCommand(() -> createLateReportOrRead("audit:report:" + keyIndex));
            case 4 -> repeatCommand(() -> createLateReportOrRead("audit:report:" + chooseBelow(20_000)));
            case 5 -> repeatCommand(() -> createMixedCommand("audit:mixed:" + keyIndex));
            case 6 -> repeatCommand(() -> createExpiryCommand("audit:expiry:" + keyIndex, 500));
            case 7 -> repeatCommand(() -> createExpiryCommand("audit:expiry:" + chooseBelow(10_000), 20_000));
            case 8 -> repeatCommand(() -> createSingleUseWrite(chooseBelow(1 << chooseBelow(17))));
            default -> List.of(createColdCommand());
        };
    }

    /** Returns a write that is large enough to make the storage logs wrap soon, and a read of it. */
    List<DataCommand> createChurnPipeline() {
        String key = "audit:churn:" + chooseBelow(CONTENDED_KEY_COUNT);
        return List.of(DataCommand.createSet(Map.of(key, createValue(256 << 10))), DataCommand.createGet(List.of(key)));
    }

    /** Returns reads of small values, and then of every large one, whose size the node cannot anticipate. */
    List<DataCommand> createUnevenReads() {
        return List.of(
                DataCommand.createGet(PRELOADED_KEYS.subList(0, 100)),
                DataCommand.createGet(chooseKeys("large", CONTENDED_KEY_COUNT, CONTENDED_KEY_COUNT)));
    }

    /** Returns a write of up to the maximum value size, or a read of such a value. */
    List<DataCommand> createLargePipeline() {
        String key = "audit:large:" + chooseBelow(CONTENDED_KEY_COUNT);
        return List.of(
                chooseBelow(2) == 0
                        ? DataCommand.createGet(List.of(key))
                        : DataCommand.createSet(Map.of(key, createValue(MAX_VALUE_BYTES >> chooseBelow(5)))));
    }

    /** Returns multi-key commands on the same keys, with more keys than a node runs at a time. */
    List<DataCommand> createWidePipeline() {
        List<String> keys = chooseKeys("wide", 200_000, 600);
        Supplier<DataCommand> write = () -> DataCommand.createSet(
                keys.stream().collect(Collectors.toMap(key -> key, _ -> createValue(UNIQUE_VALUE_BYTES))));
        return List.of(
                write.get(),
                DataCommand.createDelete(keys.reversed().subList(0, 50)),
                DataCommand.createGet(keys.reversed()));
    }

    /** Returns enough commands to fill batches, several per key. Some values exceed what a read reserves at first. */
    List<DataCommand> createBatchPipeline() {
        int firstIndex = chooseBelow(5000);
        Supplier<String> keys = () -> "audit:batch:" + (firstIndex + chooseBelow(100));
        Supplier<DataCommand> source = () -> switch (chooseBelow(32)) {
            case 0 ->
                DataCommand.createSet(Map.of(keys.get(), createValue(UNIQUE_VALUE_BYTES + chooseBelow(24 << 10))));
            case 1, 2 ->
                createPlainCommand(Stream.generate(keys).distinct().limit(8).toList());
            default -> createPlainCommand(List.of(keys.get()));
        };
        return Stream.generate(source).limit(300).toList();
    }

    /** Returns many small writes. */
    List<DataCommand> createDeepPipeline() {
        return chooseKeys("wide", 200_000, 1000).stream()
                .map(key -> DataCommand.createSet(Map.of(key, createValue(UNIQUE_VALUE_BYTES))))
                .toList();
    }

    private static DataCommand createPlainCommand(List<String> keys) {
        return switch (chooseBelow(8)) {
            case 0 -> DataCommand.createDelete(keys);
            case 1, 2, 3 -> createSet(keys);
            default -> DataCommand.createGet(keys);
        };
    }

    /** Event times are unique, out of order, and decades older than any purged tombstone. */
    private DataCommand createLateReportOrRead(String key) {
        int lag = chooseBelow(MAX_REPORT_LAG);
        long eventTimeMillis = (recording.createId() + MAX_REPORT_LAG - lag) * MAX_REPORT_LAG + lag;
        return chooseBelow(2) == 0
                ? DataCommand.createGet(List.of(key))
                : DataCommand.createReport(key, createUniqueValue(), eventTimeMillis);
    }

    private DataCommand createMixedCommand(String key) {
        return chooseBelow(4) == 0
                ? DataCommand.createReport(key, createUniqueValue(), createFutureEventTime())
                : createPlainCommand(List.of(key));
    }

    /** Returns a unique event time that is later than every write. */
    long createFutureEventTime() {
        long futureMillis = recording.getTimeMicros() / 1000 + reportLead.toMillis();
        return lastEventTimeMillis.updateAndGet(lastMillis -> Math.max(lastMillis + 1, futureMillis));
    }

    private DataCommand createExpiryCommand(String key, int maxLifetimeMillis) {
        long expiresAtMillis = recording.getTimeMicros() / 1000 + chooseBelow(maxLifetimeMillis);
        return switch (chooseBelow(12)) {
            case 0 -> createSet(List.of(key));
            case 1, 2 -> DataCommand.createExpiringSet(key, createUniqueValue(), expiresAtMillis);
            default -> DataCommand.createGet(List.of(key));
        };
    }

    /** No later write hides the loss of this one, and its value need not be unique. */
    private DataCommand createSingleUseWrite(int sizeBytes) {
        return DataCommand.createSet(Map.of("audit:once:" + recording.createId(), createValue(sizeBytes)));
    }

    /** A deleted key is never written again, so its tombstone gets old enough to be purged. */
    private static DataCommand createColdCommand() {
        int index = chooseBelow(PRELOADED_KEYS.size());
        List<String> keys = List.of(PRELOADED_KEYS.get(index));
        return index % 2 == 0 && chooseBelow(2) == 0 ? DataCommand.createDelete(keys) : DataCommand.createGet(keys);
    }

    private static List<DataCommand> repeatCommand(Supplier<DataCommand> source) {
        return Stream.generate(source).limit(1 + chooseBelow(5)).toList();
    }

    private static List<String> chooseKeys(String group, int keyCount, int chosenCount) {
        return ThreadLocalRandom.current()
                .ints(0, keyCount)
                .distinct()
                .limit(chosenCount)
                .mapToObj(index -> "audit:" + group + ":" + index)
                .toList();
    }

    static byte[] createUniqueValue() {
        return createValue(UNIQUE_VALUE_BYTES + chooseBelow(2000));
    }

    static byte[] createValue(int sizeBytes) {
        byte[] value = new byte[sizeBytes];
        ThreadLocalRandom.current().nextBytes(value);
        return value;
    }

    static int chooseBelow(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }
}
