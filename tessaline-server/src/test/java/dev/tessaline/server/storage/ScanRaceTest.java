package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Races scans against writes, purges, range erasures and checkpoints. For each key, a scan must return a state that the key had
 * at some time during that scan. Background jobs store what scans return, so any older state can undo a later write.
 */
class ScanRaceTest {
    private static final int STEP_COUNT = 300;
    private static final int FILLER_BYTES = 60_000;
    private static final List<Key> KEYS =
            IntStream.range(0, 1500).mapToObj(index -> Key.of("{tag}" + index)).toList();
    private static final TokenRange SLOT =
            KeyTokens.getSlotRange(KeyTokens.getSlot(KEYS.getFirst().getToken()));

    @TempDir
    Path directory;

    /** The state after each step. A state is added before its mutation is submitted. */
    private final List<Map<Key, RecordHeader>> states = new ArrayList<>(List.of(Map.of()));

    private volatile int completedStep;

    @Test
    @Tag("slow")
    void returnsOnlyStatesThatExistedDuringTheScan() throws IOException {
        var random = new SplittableRandom(1);
        var finished = new AtomicBoolean();
        try (var store = new TestStore(directory)) {
            List<CompletableFuture<?>> scanners = List.of(
                    startScanner(
                            finished,
                            () -> store.scanPurgeCandidates(SLOT, 5000),
                            header -> header.tombstone() || header.expiresAtMillis() == 1000),
                    startScanner(finished, () -> store.scanHeaders(SLOT, 5000), _ -> true),
                    startScanner(
                            finished,
                            () -> store.scan(SLOT, 20_000).stream()
                                    .map(KeyedValue::getHeader)
                                    .toList(),
                            _ -> true));
            try {
                for (int step = 1; step <= STEP_COUNT; step++) {
                    runStep(store, random, step);
                    completedStep = step;
                    store.write(Key.of("filler"), TestStore.createValue(step, FILLER_BYTES));
                }
            } finally {
                finished.set(true);
                CompletableFuture.allOf(scanners.toArray(CompletableFuture[]::new))
                        .join();
            }
        }
    }

    private void runStep(TestStore store, SplittableRandom random, int step) {
        Map<Key, RecordHeader> state = new HashMap<>(states.getLast());
        List<Key> keys = KEYS.stream().filter(_ -> random.nextInt(12) == 0).toList();
        if (random.nextInt(60) == 0) {
            addState(Map.of());
            TestStore.mutate(done -> store.session.deleteRanges(RangeSet.of(SLOT), done));
        } else if (random.nextBoolean()) {
            List<RecordHeader> purged =
                    keys.stream().filter(state::containsKey).map(state::remove).toList();
            addState(state);
            TestStore.mutate(done -> store.session.purge(purged, done));
        } else {
            List<KeyedValue> records = keys.stream()
                    .map(key -> new KeyedValue(key, createValue(random, step)))
                    .toList();
            records.forEach(record -> state.put(record.key(), record.getHeader()));
            addState(state);
            store.writeAll(records);
        }
    }

    private static VersionedValue createValue(SplittableRandom random, int step) {
        var version = new Version(step, WriteKind.PLAIN.createWriteId(0));
        return switch (random.nextInt(5)) {
            case 0 -> new VersionedValue(version, new byte[1], VersionedValue.NO_EXPIRY);
            case 1 -> new VersionedValue(version, new byte[1], 1000);
            case 2 -> new VersionedValue(version, new byte[1], Long.MAX_VALUE);
            default -> VersionedValue.createTombstone(version);
        };
    }

    private synchronized void addState(Map<Key, RecordHeader> state) {
        states.add(state);
    }

    private synchronized List<Map<Key, RecordHeader>> getStatesFrom(int step) {
        return List.copyOf(states.subList(step, states.size()));
    }

    /** @param isListed whether {@code scan} must return a record */
    private CompletableFuture<?> startScanner(
            AtomicBoolean finished, Supplier<List<RecordHeader>> scan, Predicate<RecordHeader> isListed) {
        return CompletableFuture.runAsync(
                () -> {
                    do {
                        int firstStep = completedStep;
                        List<RecordHeader> headers = scan.get();
                        checkScan(headers, getStatesFrom(firstStep), isListed);
                    } while (!finished.get());
                },
                Thread.ofPlatform()::start);
    }

    private static void checkScan(
            List<RecordHeader> headers, List<Map<Key, RecordHeader>> possibleStates, Predicate<RecordHeader> isListed) {
        Map<Key, RecordHeader> actual = headers.stream().collect(Collectors.toMap(RecordHeader::key, header -> header));
        for (Key key : KEYS) {
            List<RecordHeader> expected = possibleStates.stream()
                    .map(state -> state.get(key))
                    .map(header -> header != null && isListed.test(header) ? header : null)
                    .toList();
            if (!expected.contains(actual.get(key))) {
                assertThat(actual.get(key)).as("the scanned record of %s", key).isIn(expected);
            }
        }
    }
}
