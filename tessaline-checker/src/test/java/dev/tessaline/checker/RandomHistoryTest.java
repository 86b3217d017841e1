package dev.tessaline.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RandomHistoryTest {
    private static final int SEED_COUNT = Integer.getInteger("tessaline.checker.seeds", 50_000);

    @Test
    void agreesWithBruteForceSearch() {
        int rejectedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            rejectedCount += compareVerdicts(seed) ? 0 : 1;
        }
        assertThat(rejectedCount).isBetween(SEED_COUNT / 5, SEED_COUNT * 4 / 5);
    }

    @Test
    void agreesWithBruteForceSearchWhenReadsTakeNoLock() {
        int rejectedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            InitialState initialState = seed % 4 == 0 ? InitialState.UNKNOWN : InitialState.ABSENT;
            History history = new History();
            runWithoutDeletes(seed, new HistoryChecker(1, initialState, () -> 0, history));

            List<Violation> violations =
                    runWithoutDeletes(seed, HistoryChecker.createWithoutDeletes(1, initialState, () -> 0));

            assertThat(violations.isEmpty())
                    .as("seed %d: %s", seed, violations)
                    .isEqualTo(BruteForceSearch.isLinearizable(history.getEvents(), initialState));
            rejectedCount += violations.size();
        }
        assertThat(rejectedCount).isBetween(SEED_COUNT / 5, SEED_COUNT * 4 / 5);
    }

    private static List<Violation> runWithoutDeletes(int seed, HistoryChecker checker) {
        SplittableRandom random = new SplittableRandom(seed);
        new RandomRegisterClients(random, checker, HistoryChecker.ABSENT, 0.1)
                .disableDeletes()
                .run(random.nextInt(2, 24), random.nextInt(1, 7), random.nextInt(3));
        return checker.finish();
    }

    private static boolean compareVerdicts(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        InitialState initialState = random.nextInt(4) == 0 ? InitialState.UNKNOWN : InitialState.ABSENT;
        boolean preexisting = initialState == InitialState.UNKNOWN && random.nextBoolean();
        History history = new History();
        HistoryChecker checker = new HistoryChecker(1, initialState, () -> 0, history);
        new RandomRegisterClients(
                        random, checker, preexisting ? HistoryChecker.PREEXISTING : HistoryChecker.ABSENT, 0.12)
                .run(random.nextInt(2, 24), random.nextInt(1, 7), random.nextInt(3));

        List<Violation> violations = checker.finish();

        boolean linearizable = BruteForceSearch.isLinearizable(history.getEvents(), initialState);
        assertThat(violations.isEmpty())
                .as(() -> "seed %d: %s%n%s".formatted(seed, violations, history.describeKey(0)))
                .isEqualTo(linearizable);
        return linearizable;
    }

    @Test
    void acceptsHotKeyWithHundredsOfConcurrentOperations() {
        HistoryChecker checker = new HistoryChecker(1, InitialState.ABSENT, () -> 0, null);
        new RandomRegisterClients(new SplittableRandom(1), checker, HistoryChecker.ABSENT, 0).run(200_000, 500, 0);
        assertThat(checker.finish()).isEmpty();
    }

    @Test
    void acceptsAtomicRegistersUsedByManyThreads() {
        AtomicIntegerArray registers = new AtomicIntegerArray(3);
        HistoryChecker checker = new HistoryChecker(3, InitialState.UNKNOWN, System::nanoTime, null);
        IntStream.range(0, 300_000).parallel().forEach(index -> {
            int key = index % 3;
            if (index % 2 == 0) {
                Operation read = checker.begin(OperationType.READ, key, "");
                checker.completeRead(read, registers.get(key));
            } else {
                Operation write = checker.begin(index % 5 == 0 ? OperationType.DELETE : OperationType.WRITE, key, "");
                registers.set(key, write.getValueId());
                checker.complete(write, Outcome.OK);
            }
        });
        assertThat(checker.finish()).isEmpty();
    }

    @Test
    void replayOfTextRecordFindsSameViolations() {
        for (int seed = 0; seed < 500; seed++) {
            History history = new History();
            HistoryChecker checker = new HistoryChecker(1, InitialState.ABSENT, () -> 0, history);
            new RandomRegisterClients(new SplittableRandom(seed), checker, HistoryChecker.ABSENT, 0.1).run(20, 4, 1);
            HistoryReplay replay = new HistoryReplay(1, InitialState.ABSENT);

            history.describeKey(0).lines().map(HistoryEvent::parseLine).forEach(replay);

            assertThat(replay.finish()).isEqualTo(checker.finish());
        }
    }
}
