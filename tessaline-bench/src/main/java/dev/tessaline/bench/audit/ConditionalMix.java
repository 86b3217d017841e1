package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.CommandMix.chooseBelow;

import dev.tessaline.checker.conditional.KeyCommand;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates random pipelines of conditional commands, mixed with blind writes, reports and expiries. Most contended keys are
 * used for a short time, because every uncertain call can explain a later reply of its key. Thread-safe.
 */
final class ConditionalMix {
    /** Keys that get a value before the first fault, so that most proposals find their record in the tables. */
    static final List<String> QUIET_KEYS = IntStream.range(0, 10_000)
            .mapToObj(index -> ValueNames.TEXT_KEY_PREFIX + "quiet:" + index)
            .toList();

    private static final int COUNTER_COUNT = 2;
    private static final int MAX_PIPELINE_LENGTH = 3;
    private static final Duration RACE_PERIOD = Duration.ofMillis(200);
    private static final Duration CONTENTION_PERIOD = Duration.ofSeconds(5);

    private final Recording recording;
    private final LongSupplier futureEventTimes;

    /** The value of the latest SET of each key, which the next IFEQ expects. */
    private final Map<String, String> lastValues = new ConcurrentHashMap<>();

    ConditionalMix(Recording recording, CommandMix mix) {
        this.recording = recording;
        this.futureEventTimes = mix::createFutureEventTime;
    }

    DataCommand createPlainSet(String key) {
        return createSet(key, createValue(key));
    }

    List<DataCommand> createPipeline() {
        return switch (chooseBelow(8)) {
            case 0 -> {
                String key = ValueNames.TEXT_KEY_PREFIX + "counter:" + chooseBelow(COUNTER_COUNT);
                yield repeatCommand(() -> chooseBelow(4) == 0 ? createGet(key) : createIncrement(key, 1));
            }
            case 1 -> createRacePipeline(getCurrentKey("race", RACE_PERIOD));
            case 2 -> repeatCommand(() -> createLockCommand(getCurrentKey("lock", CONTENTION_PERIOD)));
            case 3 -> repeatCommand(() -> createCommand(getCurrentKey("hot", CONTENTION_PERIOD), 300));
            case 4 -> createReportPipeline(getCurrentKey("reported", CONTENTION_PERIOD), 300);
            default -> createReportPipeline(QUIET_KEYS.get(chooseBelow(QUIET_KEYS.size())), 20_000);
        };
    }

    /** Returns the creation of a key, or the replacement of its latest value. Only one client may win each. */
    private List<DataCommand> createRacePipeline(String key) {
        String expectedValue = lastValues.get(key);
        KeyCommand set = createValue(key);
        return List.of(
                createSet(
                        key, expectedValue == null || chooseBelow(2) == 0 ? set.withNx() : set.withIfEq(expectedValue)),
                createGet(key));
    }

    private DataCommand createLockCommand(String key) {
        return switch (chooseBelow(6)) {
            case 0, 1 -> createSet(key, createValue(key).withNx());
            case 2 -> createExpiringSet(key, createValue(key).withNx(), 100);
            case 3, 4 -> DataCommand.createDelete(List.of(key));
            default -> createGet(key);
        };
    }

    /** In the first case, the key must still ignore an earlier report after a proposal has replaced the later one. */
    private List<DataCommand> createReportPipeline(String key, int maxLifetimeMillis) {
        if (chooseBelow(10) == 0) {
            DataCommand earlierReport = createReport(key);
            return List.of(createReport(key), createCommand(key, maxLifetimeMillis), earlierReport, createGet(key));
        }
        return repeatCommand(() -> chooseBelow(8) == 0 ? createReport(key) : createCommand(key, maxLifetimeMillis));
    }

    private DataCommand createCommand(String key, int maxLifetimeMillis) {
        return switch (chooseBelow(20)) {
            case 0, 1 -> createPlainSet(key);
            case 2 -> createExpiringSet(key, createValue(key), maxLifetimeMillis);
            case 3, 4, 5, 6 -> createSet(key, createConditionalValue(key));
            case 7 -> createExpiringSet(key, createConditionalValue(key), maxLifetimeMillis);
            case 8, 9 -> DataCommand.createDelete(List.of(key));
            case 10, 11, 12, 13 -> createIncrement(key, 1 + chooseBelow(2));
            case 14, 15 -> DataCommand.createUpdate(key, KeyCommand.createAppend(createToken()));
            case 16 -> DataCommand.createReset(key);
            default -> createGet(key);
        };
    }

    private KeyCommand createConditionalValue(String key) {
        String expectedValue = lastValues.getOrDefault(key, "0");
        KeyCommand set = createValue(key);
        KeyCommand conditional = switch (chooseBelow(4)) {
            case 0 -> set.withNx();
            case 1 -> set.withXx();
            case 2 -> set.withIfEq(expectedValue);
            default -> set.withGet();
        };
        return chooseBelow(3) == 0 ? conditional.withGet() : conditional;
    }

    private KeyCommand createValue(String key) {
        String value = Long.toString(recording.createId() * ValueNames.NUMBER_SPACING);
        // The remaining values make several clients expect the same one.
        if (chooseBelow(2) == 0 || !lastValues.containsKey(key)) {
            lastValues.put(key, value);
        }
        return KeyCommand.createSet(value);
    }

    private String createToken() {
        return KeyCommand.TOKEN_PREFIX + Long.toString(recording.createId());
    }

    private DataCommand createReport(String key) {
        return DataCommand.createTextReport(key, createValue(key), futureEventTimes.getAsLong());
    }

    private DataCommand createExpiringSet(String key, KeyCommand set, int maxLifetimeMillis) {
        long expiresAtMillis = recording.getTimeMicros() / 1000 + chooseBelow(maxLifetimeMillis);
        return DataCommand.createConditionalSet(key, encodeOperand(set), set, expiresAtMillis);
    }

    private String getCurrentKey(String group, Duration period) {
        return ValueNames.TEXT_KEY_PREFIX + group + ":" + recording.getTimeMicros() / 1000 / period.toMillis();
    }

    private static DataCommand createSet(String key, KeyCommand set) {
        return DataCommand.createConditionalSet(key, encodeOperand(set), set, Access.NO_TIME);
    }

    private static DataCommand createIncrement(String key, int amount) {
        return DataCommand.createUpdate(key, KeyCommand.createIncrement(amount));
    }

    private static DataCommand createGet(String key) {
        return DataCommand.createGet(List.of(key));
    }

    private static byte[] encodeOperand(KeyCommand set) {
        return set.operand().getBytes(StandardCharsets.US_ASCII);
    }

    private static List<DataCommand> repeatCommand(Supplier<DataCommand> source) {
        return Stream.generate(source)
                .limit(1 + chooseBelow(MAX_PIPELINE_LENGTH))
                .toList();
    }
}
