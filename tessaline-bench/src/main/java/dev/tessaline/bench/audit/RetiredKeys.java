package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.CommandMix.chooseBelow;
import static dev.tessaline.bench.audit.CommandMix.createUniqueValue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Keys whose report was deleted or has expired. No late or repeated report may bring one back, but a restore must. */
final class RetiredKeys {
    private static final int KEY_COUNT = 1000;
    private static final List<String> DELETED_KEYS = createKeys("deleted");
    private static final List<String> EXPIRED_KEYS = createKeys("expired");
    private static final int EVENT_TIME_MILLIS = 1_000_000;
    private static final Duration TIME_TO_LIVE = Duration.ofSeconds(3);

    private RetiredKeys() {}

    /** Retires every key. Nothing rewrites their tombstones, which therefore get as old as those that are purged. */
    static void retireKeys(Traffic traffic) throws IOException, InterruptedException {
        traffic.runBatches(DELETED_KEYS, RetiredKeys::createFirstReport);
        traffic.runBatches(DELETED_KEYS.subList(0, KEY_COUNT / 2), key -> CommandMix.createSet(List.of(key)));
        traffic.runBatches(DELETED_KEYS, key -> DataCommand.createDelete(List.of(key)));
        // The reads come after the expiry of the first arrival, and before that of the second.
        for (int arrival = 0; arrival < 2; arrival++) {
            traffic.runBatches(EXPIRED_KEYS, RetiredKeys::createExpiringReport);
            Thread.sleep(TIME_TO_LIVE.multipliedBy(2).dividedBy(3));
        }
        traffic.runBatches(EXPIRED_KEYS, key -> DataCommand.createGet(List.of(key)));
    }

    static List<DataCommand> createPipeline(Recording recording) {
        String deletedKey = DELETED_KEYS.get(chooseBelow(KEY_COUNT));
        return switch (chooseBelow(4)) {
            case 0 -> appendRead(createExpiringReport(EXPIRED_KEYS.get(chooseBelow(KEY_COUNT))));
            case 1 -> appendRead(createFirstReport(deletedKey));
            case 2 ->
                appendRead(DataCommand.createReport(deletedKey, createUniqueValue(), chooseBelow(EVENT_TIME_MILLIS)));
            default -> createRestorePipeline("audit:restored:" + recording.createId());
        };
    }

    private static List<DataCommand> createRestorePipeline(String key) {
        return List.of(
                createFirstReport(key),
                DataCommand.createDelete(List.of(key)),
                DataCommand.createRestore(key, createUniqueValue(), EVENT_TIME_MILLIS + 1),
                DataCommand.createGet(List.of(key)));
    }

    static List<DataCommand> appendRead(DataCommand write) {
        return List.of(
                write, DataCommand.createGet(List.of(write.accesses().getFirst().key())));
    }

    static DataCommand createFirstReport(String key) {
        return DataCommand.createReport(key, key.getBytes(StandardCharsets.UTF_8), EVENT_TIME_MILLIS);
    }

    /** It is recorded as a report without a value, because no read precedes the expiry of its first arrival. */
    private static DataCommand createExpiringReport(String key) {
        return new DataCommand(
                "SETNEWER",
                List.of(key, EVENT_TIME_MILLIS, key, "PX", TIME_TO_LIVE.toMillis()),
                List.of(new Access(key, Access.Type.REPORT, Access.ABSENT, Access.NO_TIME, EVENT_TIME_MILLIS)));
    }

    private static List<String> createKeys(String group) {
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "audit:" + group + ":" + index)
                .toList();
    }
}
