package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.CommandMix.chooseBelow;

import dev.tessaline.checker.conditional.KeyCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Commands on more data than the storage logs hold, so that the tables and their caches serve them. Thread-safe. */
final class BulkKeys {
    private static final String PREFIX = "audit:bulk:";

    /** Each of these is read every few seconds, and written less often than the log wraps, so its cache entries change. */
    static final int POPULAR_KEY_COUNT = 1000;

    /** A third of the values exceed 4 KiB, and so get side rows. */
    private static final int MAX_VALUE_BYTES = 6 << 10;

    private static final int KEYS_PER_READ = 4;
    private static final int OVERWRITES_PER_PIPELINE = 200;

    private final Recording recording;
    private final int keyCount;
    private final AtomicLong overwriteCount = new AtomicLong();

    BulkKeys(Recording recording, int keyCount) {
        this.recording = recording;
        this.keyCount = keyCount;
    }

    /** Returns empty if {@code key} is no bulk key. */
    static OptionalInt parseKeyIndex(String key) {
        return key.startsWith(PREFIX)
                ? OptionalInt.of(Integer.parseInt(key.substring(PREFIX.length())))
                : OptionalInt.empty();
    }

    List<String> getKeys() {
        return IntStream.range(0, keyCount).mapToObj(index -> PREFIX + index).toList();
    }

    /** The event time is decades old, so a transfer writes the record to a table file and not to the log. */
    DataCommand createFirstWrite(String key) {
        return DataCommand.createReport(key, createValue(), recording.createId());
    }

    List<DataCommand> createPipeline() {
        return List.of(
                switch (chooseBelow(16)) {
                    case 0 -> DataCommand.createDelete(List.of(chooseKey()));
                    case 1, 2 -> DataCommand.createSet(Map.of(chooseKey(), createValue()));
                    case 3 ->
                        recording.hasConditionalWrites()
                                ? createSwap(chooseKey())
                                : DataCommand.createGet(List.of(chooseKey()));
                    default ->
                        DataCommand.createGet(Stream.generate(this::chooseKey)
                                .distinct()
                                .limit(KEYS_PER_READ)
                                .toList());
                });
    }

    /** Overwrites the next keys in turn, and reads half as many random ones. */
    List<DataCommand> createOverwritePipeline() {
        return createOverwritePipeline(keyCount);
    }

    /** Like {@link #createOverwritePipeline()}, for the first {@code cycleKeyCount} keys. */
    List<DataCommand> createOverwritePipeline(int cycleKeyCount) {
        List<DataCommand> commands = new ArrayList<>();
        for (int index = 0; index < OVERWRITES_PER_PIPELINE; index++) {
            commands.add(DataCommand.createSet(
                    Map.of(PREFIX + overwriteCount.getAndIncrement() % cycleKeyCount, createValue())));
            if (index % 2 == 0) {
                commands.add(DataCommand.createGet(List.of(chooseKey())));
            }
        }
        return commands;
    }

    /** Returns how many times {@link #createOverwritePipeline} has passed over all keys. */
    double getRoundCount() {
        return (double) overwriteCount.get() / keyCount;
    }

    /** Returns a proposal that must read the old value, also from a side row. */
    private static DataCommand createSwap(String key) {
        byte[] value = createValue();
        KeyCommand set = KeyCommand.createSet(Objects.requireNonNull(ValueNames.getName(key, value)));
        return DataCommand.createConditionalSet(key, value, set.withXx().withGet(), Access.NO_TIME);
    }

    private String chooseKey() {
        return PREFIX + chooseBelow(chooseBelow(2) == 0 ? POPULAR_KEY_COUNT : keyCount);
    }

    private static byte[] createValue() {
        return CommandMix.createValue(CommandMix.UNIQUE_VALUE_BYTES + chooseBelow(MAX_VALUE_BYTES));
    }
}
