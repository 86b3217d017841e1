package dev.tessaline.server.storage;

import static dev.tessaline.core.store.DiskFreshness.OUTDATED;
import static dev.tessaline.core.store.DiskFreshness.PROVED;
import static dev.tessaline.core.store.DiskFreshness.UNPROVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.DiskFreshness;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.DiskProof;
import dev.tessaline.server.storage.directory.ProofDirectory;
import dev.tessaline.server.storage.directory.ProofTime;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an opening reports after restarts, reboots, restores and clones on one machine. */
class DiskProofTest {
    private static final int OTHER_USER_ID = 65534;

    @TempDir
    Path root;

    @TempDir(factory = MemoryDirectoryFactory.class)
    Path memoryRoot;

    private Path data;
    private Path snapshot;
    private Path proofDirectory;
    private int writtenCount;
    private volatile ProofTime now = new ProofTime(0, 0);
    private final Semaphore clockReadings = new Semaphore(0);

    static final class MemoryDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "proof-test");
        }
    }

    @BeforeEach
    void createProvedDirectory() throws IOException {
        data = root.resolve("data");
        snapshot = root.resolve("snapshot");
        proofDirectory = memoryRoot.resolve("proofs");
        try (TestStore store = openAndAcknowledge(data)) {
            writeRecord(store);
        }
    }

    @Test
    void restartsKeepTheProofEvenIfTheyEndBeforeTheAcknowledgement() throws IOException {
        assertFreshnessAtEveryOpening(data, PROVED);
    }

    @Test
    void rebootLeavesTheDirectoryUnprovedUntilItIsAcknowledged() throws IOException {
        Directories.deleteRecursively(proofDirectory);
        assertFreshnessAtEveryOpening(data, UNPROVED);
        openAndAcknowledge(data).close();
        assertFreshnessAtEveryOpening(data, PROVED);
    }

    @ParameterizedTest
    @CsvSource({
        "30000, 30000, PROVED",
        "1000, -3600000, PROVED",
        "30001, 0, UNPROVED",
        "0, 30001, DISPUTED",
        "30001, 30001, UNPROVED",
        "-1, 0, UNPROVED"
    })
    void proofLapsesByEitherClock(long bootMillis, long wallMillis, DiskFreshness expected) throws IOException {
        now = new ProofTime(bootMillis, wallMillis);
        assertFreshnessAtEveryOpening(data, expected);
    }

    @Test
    void runningProcessRenewsItsProof() throws IOException, InterruptedException {
        try (var _ = openAndAcknowledge(data)) {
            now = new ProofTime(3_600_000, 3_600_000);
            clockReadings.drainPermits();
            assertThat(clockReadings.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        }
        assertFreshnessAtEveryOpening(data, PROVED);
    }

    /** The volume may have been detached, and used on another machine. */
    @Test
    void processWhoseWritesFailDoesNotRenewItsProof() throws IOException, InterruptedException {
        TestStore store = openAndAcknowledge(data);
        try (var _ = new FileSizeLimit(0);
                store) {
            now = new ProofTime(3_600_000, 3_600_000);
            clockReadings.drainPermits();
            assertThat(clockReadings.tryAcquire(2, 1, TimeUnit.MINUTES)).isTrue();
        }

        assertFreshnessAtEveryOpening(data, UNPROVED);
    }

    @Test
    void proofOfAnotherBootIsIgnored() throws IOException {
        TestFiles.invertByte(TestFiles.findLargestFile(proofDirectory, ".proof"), Long.BYTES);
        assertFreshnessAtEveryOpening(data, UNPROVED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotThatLacksOneWriteIsOutdated(boolean writesMetadata) throws IOException {
        try (TestStore store = openAndAcknowledge(data)) {
            takeSnapshot();
            if (writesMetadata) {
                store.writeMetadata("key", 1);
            } else {
                writeRecord(store);
            }
        }
        restoreSnapshot("");
        assertFreshnessAtEveryOpening(data, OUTDATED);
    }

    @Test
    void snapshotOfAnEarlierProcessIsUnproved() throws IOException {
        takeSnapshot();
        openAndAcknowledge(data).close();
        restoreSnapshot("");
        assertFreshnessAtEveryOpening(data, UNPROVED);
    }

    @Test
    void cloneAtAnotherPathIsUnprovedAndLeavesTheOriginalProved() throws IOException {
        takeSnapshot();
        assertFreshnessAtEveryOpening(snapshot, UNPROVED);
        assertFreshnessAtEveryOpening(data, PROVED);
    }

    @Test
    void proofOfARunningProcessIsUnavailableToACloneAtTheSamePath() throws IOException {
        try (var _ = openAndAcknowledge(data);
                DiskProof proof = createProofDirectory().openProof(data.toRealPath())) {
            assertThat(proof.getFreshness()).isEqualTo(UNPROVED);
        }
    }

    @Test
    void killBeforeTheNextEpochIsDurableKeepsTheProof() throws IOException {
        ChangeCursor end;
        long metadataPosition;
        try (TestStore store = openAndAcknowledge(data)) {
            end = store.session.getChangeCursor();
            metadataPosition = store.engine.getDurablePosition() - end.position();
        }
        try (DiskProof proof = createProofDirectory().openProof(data.toRealPath())) {
            proof.beginEpoch(end, metadataPosition, end.epochId() + 1);
        }
        assertFreshnessAtEveryOpening(data, PROVED);
    }

    @Test
    void tablesFromBeforeALoadAreCorrupt() throws IOException {
        takeSnapshot();
        try (TestStore store = openAndAcknowledge(data)) {
            store.loadRecords(
                    TokenRange.ALL,
                    TestStore.createRecords(100, 1000, 4000).stream()
                            .sorted(Comparator.comparing(KeyedValue::key))
                            .toList());
            store.writeMetadata("loaded", 1);
        }
        restoreSnapshot("records/tables");
        assertCorrupt("loaded ranges");
    }

    @Test
    void logFromBeforeACheckpointIsCorrupt() throws IOException {
        takeSnapshot();
        try (TestStore store = openAndAcknowledge(data)) {
            writeRecord(store);
        }
        try (DataDirectory directory = DataDirectory.open(data);
                RecordDatabase records = RecordDatabase.open(directory, TestStore.SMALL)) {
            new Checkpoint(records).advanceTo(1);
        }
        Files.delete(data.resolve("MARKER"));
        restoreSnapshot("metadata");
        restoreSnapshot("records/ring.log");
        assertCorrupt("was durable");
    }

    @Test
    void directoryThatOthersCanWriteProvesNothing() throws IOException {
        Files.setPosixFilePermissions(proofDirectory, PosixFilePermissions.fromString("rwxrwxrwx"));
        assertFreshnessAtEveryOpening(data, UNPROVED);
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void directoryOfAnotherUserProvesNothing() throws IOException {
        Files.setAttribute(proofDirectory, "unix:uid", OTHER_USER_ID);
        assertFreshnessAtEveryOpening(data, UNPROVED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void symbolicLinkIsNotFollowed(boolean replacesFile) throws IOException {
        Path path = replacesFile ? TestFiles.findLargestFile(proofDirectory, ".proof") : proofDirectory;
        Files.createSymbolicLink(path, Files.move(path, memoryRoot.resolve("target")));
        assertFreshnessAtEveryOpening(data, UNPROVED);
    }

    @Test
    void directoryOnADiskProvesNothing() throws IOException {
        assumeThat(Files.getFileStore(root).type()).isNotEqualTo("tmpfs");
        proofDirectory = root.resolve("proofs");
        openAndAcknowledge(data).close();
        assertFreshnessAtEveryOpening(data, UNPROVED);
    }

    @Test
    void proofOfADeletedDirectoryIsRemoved() throws IOException {
        Path file = TestFiles.findLargestFile(proofDirectory, ".proof");
        Directories.deleteRecursively(data);
        now = new ProofTime(Duration.ofHours(25).toMillis(), 0);
        openAndAcknowledge(root.resolve("other")).close();
        assertThat(file).doesNotExist();
    }

    /** Containers that share the proof directory cannot see each other's data. */
    @Test
    void recentProofOfAnInvisibleDirectoryIsKept() throws IOException {
        Files.move(data, snapshot);
        openAndAcknowledge(root.resolve("other")).close();
        Files.move(snapshot, data);

        assertFreshnessAtEveryOpening(data, PROVED);
    }

    private ProofDirectory createProofDirectory() {
        return new ProofDirectory(proofDirectory, "a1", () -> {
            clockReadings.release();
            return now;
        });
    }

    private TestStore openStore(Path directory) throws IOException {
        return new TestStore(directory, TestStore.SMALL, createProofDirectory()::openProof);
    }

    private TestStore openAndAcknowledge(Path directory) throws IOException {
        TestStore store = openStore(directory);
        store.engine.getInspection().acknowledge().run();
        return store;
    }

    private void writeRecord(TestStore store) {
        store.writeAll(TestStore.createRecords(writtenCount++, 1, 10));
    }

    /** Omits the marker, which a running engine replaces at any time. */
    private void takeSnapshot() throws IOException {
        Files.createDirectory(snapshot);
        for (String name : List.of("FORMAT", "metadata", "records")) {
            TestFiles.copyDirectory(data.resolve(name), snapshot.resolve(name));
        }
    }

    private void restoreSnapshot(String relativePath) throws IOException {
        Directories.deleteRecursively(data.resolve(relativePath));
        Files.move(snapshot.resolve(relativePath), data.resolve(relativePath));
    }

    private void assertFreshnessAtEveryOpening(Path directory, DiskFreshness expected) throws IOException {
        for (int openingIndex = 0; openingIndex < 2; openingIndex++) {
            try (TestStore store = openStore(directory)) {
                assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
                assertThat(store.engine.getInspection().freshness()).isEqualTo(expected);
            }
        }
    }

    private void assertCorrupt(String expectedCause) throws IOException {
        try (TestStore store = openStore(data)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
        }
        assertThat(data.resolve("damaged/DAMAGE")).content().contains(expectedCause);
    }
}
