package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.CommandMix.chooseBelow;

import java.io.IOException;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Keys whose first report is concurrent with a SET or DEL, and that are then deleted. If a read has returned the report, the
 * key has held it, and repeating it must never bring the key back.
 */
final class RacedKeys {
    private static final String PREFIX = "audit:raced:";
    private static final int KEY_COUNT = 4000;
    private static final int KEYS_PER_RACE = 10;

    private RacedKeys() {}

    static void raceAndDeleteKeys(Traffic traffic) throws IOException, InterruptedException {
        List<String> keys =
                IntStream.range(0, KEY_COUNT).mapToObj(index -> PREFIX + index).toList();
        for (List<String> batch :
                keys.stream().gather(Gatherers.windowFixed(KEYS_PER_RACE)).toList()) {
            traffic.racePipelines(List.of(
                    batch.stream().map(RacedKeys::createSetOrDelete).toList(),
                    batch.stream()
                            .flatMap(key -> RetiredKeys.appendRead(RetiredKeys.createFirstReport(key)).stream())
                            .toList()));
        }
        traffic.runBatches(keys, key -> DataCommand.createDelete(List.of(key)));
    }

    /** For the end of a run: a repetition before the purge would itself give the tombstone a report history. */
    static void repeatHeldReports(Traffic traffic, Recording recording) throws IOException, InterruptedException {
        List<String> keys = recording.getCalls().stream()
                .filter(RacedKeys::isReadOfFirstReport)
                .map(call -> call.access().key())
                .toList();
        recording.logEvent("repeat %d first reports that were read during a race".formatted(keys.size()));
        traffic.runBatches(keys, RetiredKeys::createFirstReport);
    }

    private static boolean isReadOfFirstReport(Call call) {
        Access access = call.access();
        return call.isRead()
                && access.key().startsWith(PREFIX)
                && access.digest()
                        == RetiredKeys.createFirstReport(access.key())
                                .accesses()
                                .getFirst()
                                .digest();
    }

    private static DataCommand createSetOrDelete(String key) {
        return chooseBelow(2) == 0 ? CommandMix.createSet(List.of(key)) : DataCommand.createDelete(List.of(key));
    }
}
