package dev.tessaline.server.backup;

import static dev.tessaline.server.backup.TestBackups.createBackup;
import static dev.tessaline.server.backup.TestBackups.createValue;
import static dev.tessaline.server.backup.TestBackups.readBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.repository.Pruner;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.backup.store.ConcurrentIo;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PrunerTest {
    private final MemoryStore store = new MemoryStore();

    @Tag("slow")
    @Test
    void everyCompleteBackupIsReadableAtEachStepOfRacingBackupsAndPrunings() throws Exception {
        Set<String> outcomes = new TreeSet<>();
        for (int seed = 0; seed < Integer.getInteger("prune.seedCount", 300); seed++) {
            var random = new SplittableRandom(seed);
            store.files.clear();
            createBackup(store, createRecords(0));
            List<Actor> actors = new ArrayList<>();
            for (int index = 0; index < 3; index++) {
                int version = random.nextInt(2);
                actors.add(new Actor(view -> createBackup(view, createRecords(version))));
                actors.add(new Actor(PrunerTest::keepLatest));
            }
            while (!actors.isEmpty()) {
                Actor actor = actors.get(random.nextInt(actors.size()));
                actor.runSteps(1 << random.nextInt(5));
                if (actor.outcome != null) {
                    actors.remove(actor);
                    outcomes.add(actor.outcome.replaceAll(" backup 0.*", ""));
                }
                List<String> ids = new Repository(store).listBackups().completeIds();
                assertThat(ids).as("seed %d", seed).isNotEmpty();
                for (String id : ids) {
                    assertThat(readBackup(store, id)).as("seed %d", seed).hasSize(1);
                }
            }
        }
        assertThat(outcomes).containsExactly("`backup prune` cancelled", "done");
    }

    @Test
    void aBackupThatStopsAtAnyStepIsIncompleteOrWholeAndLeavesNothingAfterPruning() throws IOException {
        for (int stepCount = 0; stepCount < 20; stepCount++) {
            store.files.clear();
            createBackup(store, createRecords(0));
            var remainingSteps = new AtomicInteger(stepCount);
            boolean finished = tryCreateBackup(new MemoryStore(store.files, () -> {
                if (remainingSteps.getAndDecrement() <= 0) {
                    throw new CancellationException();
                }
            }));
            int backupCount = new Repository(store).listBackups().completeIds().size();
            assertThat(readBackup(store, null)).isEqualTo(createRecords(finished ? 1 : backupCount - 1));

            String id = createBackup(store, createRecords(2)).id();
            keepLatest(store);
            assertThat(store.files.keySet()).allMatch(name -> name.endsWith(".cancelled") || name.contains(id));
            assertThat(new Repository(store).listBackups()).isEqualTo(new Repository.Listing(List.of(id), List.of()));
        }
    }

    @Test
    void aManifestThatIsWrittenAfterItsDataWasPrunedIsVoid() throws Exception {
        var pausedBackup = new Actor(view -> createBackup(view, createRecords(0)));
        while (store.files.keySet().stream().noneMatch(name -> name.endsWith(".committing"))) {
            pausedBackup.runSteps(1);
        }
        pausedBackup.runSteps(1);
        String id = createBackup(store, createRecords(1)).id();
        keepLatest(store);

        pausedBackup.runSteps(Integer.MAX_VALUE);

        assertThat(pausedBackup.outcome).contains("cancelled");
        assertThat(store.files.keySet())
                .filteredOn(name -> name.endsWith(".manifest"))
                .hasSize(2);
        assertThat(new Repository(store).listBackups().completeIds()).containsExactly(id);
        keepLatest(store);
        assertThat(store.files.keySet()).allMatch(name -> name.endsWith(".cancelled") || name.contains(id));
    }

    @Test
    void nothingIsDeletedIfTheKeptBackupIsDamaged() throws IOException {
        createBackup(store, createRecords(0));
        String partName =
                createBackup(store, createRecords(1)).parts().getFirst().name();
        store.files.remove(partName);
        Set<String> expectedNames = Set.copyOf(store.files.keySet());

        assertThatThrownBy(() -> keepLatest(store)).hasMessageContaining(partName + " is missing");
        assertThat(store.files.keySet()).isEqualTo(expectedNames);
    }

    @Test
    void backupsOfANewClusterDoNotDisplaceTheLastOneOfALostCluster() throws IOException {
        createBackup(store, createRecords(0));
        String lostId = createBackup(store, createRecords(1)).id();

        assertThatThrownBy(() -> createBackup(store, "new", new TreeMap<>())).hasMessageContaining(lostId);
        createBackup(store, "new", createRecords(2));
        String newId = createBackup(store, "new", createRecords(3)).id();
        keepLatest(store);

        assertThat(new Repository(store).listBackups().completeIds()).containsExactly(lostId, newId);
        assertThat(readBackup(store, lostId)).isEqualTo(createRecords(1));
    }

    @Test
    void eachClusterKeepsItsOwnCountAndARestoreMustChooseBetweenThem() throws IOException {
        String oldestId = createBackup(store, createRecords(0)).id();
        createBackup(store, createRecords(1));
        String lostId = createBackup(store, createRecords(2)).id();
        String newId = createBackup(store, "new", createRecords(3)).id();

        assertThat(new Pruner(store).findOldBackups(2)).containsExactly(oldestId);
        assertThatThrownBy(() -> readBackup(store, null)).hasMessageContainingAll("--id", lostId, newId);
    }

    @Test
    void aBackupOfAnotherClusterDoesNotCancelARunningOne() throws IOException {
        String runningId =
                new Repository(store).startBackup("other", Instant.EPOCH, false).id();
        createBackup(store, createRecords(0));

        keepLatest(store);

        assertThat(new Repository(store).listBackups().incompleteIds()).containsExactly(runningId);
    }

    @ParameterizedTest
    @ValueSource(strings = {".data", ".part", ".manifest"})
    void aBackupThatLosesAWrittenFileIsNotComplete(String suffix) throws IOException {
        var losingStore =
                new MemoryStore(store.files, () -> store.files.keySet().removeIf(name -> name.endsWith(suffix)));

        assertThatThrownBy(() -> createBackup(losingStore, createRecords(0))).hasMessageContaining("unmounted");
        assertThat(new Repository(store).listBackups().completeIds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".part"})
    void anArchivedBackupKeepsItsFilesAndThoseThatItReuses(String archivedSuffix) throws IOException {
        createBackup(store, createRecords(0));
        String archivedId = createBackup(store, createRecords(0)).id();
        archiveFiles(name -> name.contains(archivedId) && name.endsWith(archivedSuffix));
        createBackup(store, createRecords(1));

        var pruner = new Pruner(store);
        pruner.deleteBackups(new Repository(store).listBackups().completeIds().subList(0, 1));
        store.archivedNames.clear();

        assertThat(readBackup(store, archivedId)).isEqualTo(createRecords(0));
    }

    @Test
    void theArchivedLastBackupOfALostClusterIsNeverOld() throws IOException {
        String lostId = createBackup(store, createRecords(0)).id();
        archiveFiles(_ -> true);
        createBackup(store, "new", createRecords(1));

        keepLatest(store);
        store.archivedNames.clear();

        assertThat(readBackup(store, lostId)).isEqualTo(createRecords(0));
    }

    @Test
    void archivedFullBackupsAreCountedAndPruned() throws IOException {
        List<String> ids = new ArrayList<>();
        for (int version = 0; version < 3; version++) {
            archiveFiles(_ -> true);
            Manifest started = new Repository(store).startBackup("cluster", Instant.EPOCH, true);
            ids.add(TestBackups.completeBackup(store, started, createRecords(version))
                    .id());
        }

        var pruner = new Pruner(store);
        pruner.deleteBackups(pruner.findOldBackups(2));
        store.archivedNames.clear();

        assertThat(store.files.keySet()).noneMatch(name -> name.contains(ids.getFirst()));
        assertThat(readBackup(store, ids.get(1))).isEqualTo(createRecords(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theDamagedLatestManifestOfALostClusterFailsAVerification(int backupCount) throws IOException {
        String lostId = "";
        for (int version = 0; version < backupCount; version++) {
            lostId = createBackup(store, createRecords(version)).id();
        }
        String newId = createBackup(store, "new", createRecords(2)).id();
        store.files.put("backups/" + lostId + ".manifest", new byte[1]);

        assertThatThrownBy(() -> new Repository(store).findLatestIds(null)).hasMessageContaining(lostId);
        assertThat(new Repository(store).findLatestIds("new")).containsExactly(newId);
    }

    @Test
    void theOnlyManifestOfAClusterFailsAVerificationIfItIsDamagedBetweenThoseOfAnother() throws IOException {
        createBackup(store, createRecords(0));
        String onlyId = createBackup(store, "other", createRecords(1)).id();
        String latestId = createBackup(store, createRecords(2)).id();
        store.files.put("backups/" + onlyId + ".manifest", new byte[1]);

        assertThatThrownBy(() -> new Repository(store).findLatestIds(null)).hasMessageContaining(onlyId);
        assertThatThrownBy(() -> new Repository(store).findLatestIds("other")).hasMessageContaining(onlyId);
        assertThat(new Repository(store).findLatestIds("cluster")).containsExactly(latestId);
    }

    @ParameterizedTest
    @ValueSource(strings = {".started", ".committing"})
    void theUnfinishedBackupOfALostClusterKeepsNoFileOnceItsManifestsAreDeleted(String lastSuffix) throws IOException {
        String lostId = createBackup(store, createRecords(0)).id();
        var failingStore = new MemoryStore(store.files, () -> {
            if (store.files.keySet().stream().anyMatch(name -> name.endsWith(lastSuffix))) {
                throw new CancellationException();
            }
        });
        assertThat(tryCreateBackup(failingStore)).isFalse();
        Manifest started = new Repository(store).startBackup("new", Instant.EPOCH.plus(Duration.ofDays(2)), true);
        TestBackups.completeBackup(store, started, createRecords(2));
        store.files.remove("backups/" + lostId + ".manifest");

        keepLatest(store);

        assertThat(store.files.keySet()).allMatch(name -> name.contains(started.id()) || name.endsWith(".cancelled"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSuccessfulBackupStaysAlthoughTheClockOfAnotherClusterIsDaysAhead(int commitStepCount) throws Exception {
        Set<Boolean> successes = new TreeSet<>();
        for (int pruneStepCount = 0; pruneStepCount < 30; pruneStepCount++) {
            store.files.clear();
            var backup = new Actor(view -> createBackup(view, createRecords(0)));
            while (store.files.keySet().stream().noneMatch(name -> name.endsWith(".committing"))) {
                backup.runSteps(1);
            }
            backup.runSteps(commitStepCount);
            String id = new Repository(store).listBackups().incompleteIds().getFirst();
            Manifest started = new Repository(store).startBackup("other", Instant.EPOCH.plus(Duration.ofDays(2)), true);
            TestBackups.completeBackup(store, started, createRecords(1));
            var pruning = new Actor(PrunerTest::keepLatest);

            pruning.runSteps(pruneStepCount);
            backup.runSteps(Integer.MAX_VALUE);
            pruning.runSteps(Integer.MAX_VALUE);

            assertThat(pruning.outcome).isEqualTo("done");
            successes.add(backup.outcome.equals("done"));
            if (backup.outcome.equals("done")) {
                assertThat(new Repository(store).listBackups().completeIds())
                        .as("after %d steps of the pruning", pruneStepCount)
                        .contains(id);
                assertThat(readBackup(store, id)).isEqualTo(createRecords(0));
            }
        }
        assertThat(successes).containsExactly(false, true);
    }

    @Test
    @ExpectedToFail(
            value = "only the times in the ids tell a running backup from that of a lost cluster",
            withExceptions = AssertionError.class)
    void aRunningBackupCompletesAlthoughTheClockOfAnotherClusterIsDaysAhead() throws Exception {
        Manifest running = new Repository(store).startBackup("cluster", Instant.EPOCH, true);
        Manifest ahead = new Repository(store).startBackup("other", Instant.EPOCH.plus(Duration.ofDays(2)), true);
        TestBackups.completeBackup(store, ahead, createRecords(1));

        keepLatest(store);

        assertThatCode(() -> TestBackups.completeBackup(store, running, createRecords(0)))
                .doesNotThrowAnyException();
    }

    @Test
    void aBackupThatFailedInItsCommitIsDiscardedAfterTheNextOne() throws Exception {
        createBackup(store, createRecords(0));
        var failingStore = new MemoryStore(store.files, () -> {
            if (store.files.keySet().stream().anyMatch(name -> name.endsWith(".committing"))) {
                throw new CancellationException();
            }
        });
        assertThat(tryCreateBackup(failingStore)).isFalse();
        String failedId = new Repository(store).listBackups().incompleteIds().getFirst();
        new Pruner(store).discardStartedBackup(failedId);

        assertThat(new Repository(store).findStartedIds("cluster")).containsExactly(failedId);
        createBackup(store, createRecords(2));
        new Pruner(store).discardCommittingBackup(failedId);

        assertThat(store.files.keySet())
                .filteredOn(name -> name.contains(failedId))
                .containsExactly("backups/" + failedId + ".cancelled");
    }

    @Test
    void filesOfOtherProgramsStay() throws IOException {
        createBackup(store, createRecords(0));
        List<String> names =
                List.of("data/notes.txt", "data/photos/2026/0123456789abcdef.data", "backups/old.manifest");
        names.forEach(name -> store.files.put(name, new byte[1]));

        keepLatest(store);
        assertThat(store.files.keySet()).containsAll(names);
    }

    private void archiveFiles(Predicate<String> filter) {
        store.files.keySet().stream().filter(filter).forEach(store.archivedNames::add);
    }

    private static boolean tryCreateBackup(ObjectStore view) throws IOException {
        try {
            createBackup(view, createRecords(1));
            return true;
        } catch (CancellationException _) {
            return false;
        }
    }

    private static void keepLatest(ObjectStore view) throws IOException {
        var pruner = new Pruner(view);
        pruner.deleteBackups(pruner.findOldBackups(1));
    }

    private static NavigableMap<Key, VersionedValue> createRecords(int version) {
        return new TreeMap<>(Map.of(Key.of("key"), createValue(version, 10)));
    }

    /** A command on its own thread, which waits before each operation on the store until the test lets it go on. */
    private final class Actor {
        private final Semaphore permits = new Semaphore(0);
        private final Semaphore pauses = new Semaphore(0);
        private volatile String outcome;

        Actor(ConcurrentIo.Action<ObjectStore> command) throws InterruptedException {
            Thread.startVirtualThread(() -> {
                try {
                    command.run(new MemoryStore(store.files, () -> {
                        pauses.release();
                        permits.acquireUninterruptibly();
                    }));
                    outcome = "done";
                } catch (IOException | RuntimeException failure) {
                    outcome = String.valueOf(failure.getMessage());
                }
                pauses.release();
            });
            pauses.acquire();
        }

        void runSteps(int stepCount) throws InterruptedException {
            for (int index = 0; index < stepCount && outcome == null; index++) {
                permits.release();
                pauses.acquire();
            }
        }
    }
}
