package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.TableSalvage;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Makes system calls of storage fail with EIO, in a child JVM. Only a bad block may cost the records. Needs a C compiler. */
@Tag("external")
class IoErrorTest {
    private static final List<KeyedValue> RECORDS = TestStore.createRecords(0, 100, 3000).stream()
            .sorted(Comparator.comparing(KeyedValue::key))
            .toList();
    private static final String ONE_BLOCK = " 100000 100000";
    private static final String ALL_BLOCKS = " 0 1000000000";

    @TempDir
    Path directory;

    enum Scenario {
        FAILED_SYNC_OF_A_LOAD,
        FAILED_SYNC_OF_A_LOAD_INTO_MANY_TABLES,
        FAILED_SYNC_OF_A_LOAD_BEFORE_A_RESTART,
        BAD_BLOCK_OF_A_TABLE,
        BAD_BLOCK_OF_THE_LOG,
        OUTAGE_AS_A_SALVAGE_OPENS_THE_TABLES,
        OUTAGE_AS_A_SALVAGE_COPIES_ROWS,
        OUTAGE_AS_A_SALVAGE_READS_A_BLOB_FILE,
        UNREADABLE_TABLES_AT_A_START,
        UNREADABLE_TABLES_WHILE_RUNNING,
        FAILED_DISK,
        FAILED_DISK_THAT_TAKES_SMALL_WRITES,
        HUNG_DISK,
        ONE_OF_MANY_TABLES_CANNOT_BE_OPENED
    }

    @ParameterizedTest
    @EnumSource
    void discardsRecordsOnlyForABadBlock(Scenario scenario) throws Exception {
        Path source = directory.resolve("io_errors.c");
        Path library = directory.resolve("io_errors.so");
        try (InputStream input = IoErrorTest.class.getResourceAsStream("io_errors.c")) {
            Files.copy(input, source);
        }
        TestFiles.runProgram("gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString());

        ChildJvm.runMain(
                Child.class,
                "256m",
                Map.of("LD_PRELOAD", library.toString(), "IO_ERROR_FILE", directory + "/rule"),
                directory,
                scenario.name());
    }

    record Child(Path dataDirectory, Path ruleFile) {
        public static void main(String[] arguments) throws Exception {
            var child = new Child(Path.of(arguments[0], "data"), Path.of(arguments[0], "rule"));
            switch (Scenario.valueOf(arguments[1])) {
                case FAILED_SYNC_OF_A_LOAD -> child.failSyncOfLoad(1, false);
                case FAILED_SYNC_OF_A_LOAD_INTO_MANY_TABLES -> child.failSyncOfLoad(40, false);
                case FAILED_SYNC_OF_A_LOAD_BEFORE_A_RESTART -> child.failSyncOfLoad(1, true);
                case BAD_BLOCK_OF_A_TABLE -> child.failBlockOfTable();
                case BAD_BLOCK_OF_THE_LOG -> child.failBlockOfLog();
                case OUTAGE_AS_A_SALVAGE_OPENS_THE_TABLES -> child.failReadsOfSalvage(".sst", 0, Long.MAX_VALUE);
                case OUTAGE_AS_A_SALVAGE_COPIES_ROWS -> child.failReadsOfSalvage(".sst", 30, Long.MAX_VALUE);
                case OUTAGE_AS_A_SALVAGE_READS_A_BLOB_FILE -> child.failReadsOfSalvage(".blob", 0, 3_000_000);
                case UNREADABLE_TABLES_AT_A_START -> child.failTablesAtStart();
                case ONE_OF_MANY_TABLES_CANNOT_BE_OPENED -> child.failOpeningOfTable();
                case UNREADABLE_TABLES_WHILE_RUNNING -> child.failTablesWhileRunning();
                case FAILED_DISK -> child.failDisk("write");
                case HUNG_DISK -> child.failDisk("hang");
                case FAILED_DISK_THAT_TAKES_SMALL_WRITES -> child.failLargeWrites();
            }
        }

        private void failSyncOfLoad(int tableCount, boolean restarts) throws Exception {
            List<KeyedValue> lastRecords = RECORDS.subList(80, RECORDS.size());
            try (var store = new TestStore(dataDirectory)) {
                RECORDS.subList(0, 80).stream()
                        .gather(Gatherers.windowFixed(80 / tableCount))
                        .forEach(records -> store.loadRecords(TokenRange.ALL, records));
                Files.writeString(ruleFile, "sync /tables/MANIFEST 0 0");
                assertThatThrownBy(() -> store.loadRecords(TokenRange.ALL, lastRecords))
                        .hasMessageContaining("Input/output error");
                if (!restarts) {
                    store.loadRecords(TokenRange.ALL, lastRecords);
                    assertThat(store.scanAll()).isEqualTo(RECORDS);
                }
            }
            try (var store = new TestStore(dataDirectory)) {
                store.loadRecords(TokenRange.ALL, lastRecords);
            }
            assertRecordsAreIntact();
        }

        private void failBlockOfTable() throws Exception {
            try (TestStore store = openWithTables()) {
                Files.writeString(ruleFile, "read .sst" + ONE_BLOCK);
                assertThatThrownBy(store::scanAll).hasMessageContaining("Input/output error");

                assertThat(store.corruption.get(60, TimeUnit.SECONDS)).hasMessageContaining(".sst");
            }
            // The rule would fail the same offset of the new tables too.
            Path table = TestFiles.findLargestFile(dataDirectory.resolve("records/tables"), ".sst");
            Files.writeString(ruleFile, "read records/tables/" + table.getFileName() + ONE_BLOCK);
            try (var store = new TestStore(dataDirectory)) {
                Files.writeString(ruleFile, "");
                RangeSet lostRanges = store.engine.getInspection().lostRanges();
                store.assertLossIsLimitedTo(
                        RECORDS.stream()
                                .filter(record ->
                                        lostRanges.contains(record.key().getToken()))
                                .findAny()
                                .orElseThrow(),
                        RECORDS);
            }
        }

        /** The salvage may fail, but it must not take the outage for damage. */
        private void failReadsOfSalvage(String suffix, int successfulReadCount, long maxCopyBytes) throws Exception {
            int valueBytes = suffix.equals(".blob") ? 5000 : 3000;
            List<KeyedValue> records = TestStore.createRecords(0, 1500, valueBytes);
            try (var store = new TestStore(dataDirectory, StorageSettings.DEFAULT)) {
                store.writeAll(records);
            }
            new TestStore(dataDirectory).close();
            Path tables = dataDirectory.resolve("records/tables");
            try (var cold = new ColdStore(tables, TestStore.SMALL)) {
                cold.compact(TokenRange.ALL);
            }
            Path file = TestFiles.findLargestFile(tables, suffix);
            try (var store = new TestStore(dataDirectory)) {
                TestFiles.invertByte(file, Files.size(file) / 2);
                assertThatThrownBy(store::scanAll).hasCauseInstanceOf(StorageException.class);
            }
            Files.writeString(ruleFile, "flaky %s %d 0".formatted(suffix, successfulReadCount));
            try (DataDirectory files = DataDirectory.open(dataDirectory)) {
                assertThat(TableSalvage.trySalvage(files, TestStore.SMALL, maxCopyBytes))
                        .isTrue();
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("Input/output error");
            }
            Files.delete(ruleFile);

            try (var store = new TestStore(dataDirectory)) {
                assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
                assertThat(store.scanAll().size()).isGreaterThan(records.size() * 95 / 100);
            }
        }

        private void failBlockOfLog() throws Exception {
            try (var store = new TestStore(dataDirectory)) {
                store.writeAll(RECORDS);
            }
            Files.writeString(ruleFile, "read ring.log" + ONE_BLOCK);

            assertRecordsAreQuarantined();
        }

        private void failTablesAtStart() throws Exception {
            try (TestStore store = openWithTables()) {
                TestStore.mutate(store.session::advanceChangeCursor);
            }
            for (String rule : List.of("open .sst", "read .sst", "read ring.log")) {
                Files.writeString(ruleFile, rule + ALL_BLOCKS);
                assertThatThrownBy(() -> new TestStore(dataDirectory).close())
                        .hasMessageContaining("Input/output error");
                Files.delete(ruleFile);

                assertRecordsAreIntact();
            }
        }

        private void failTablesWhileRunning() throws Exception {
            try (TestStore store = openWithTables()) {
                Files.writeString(ruleFile, "read .sst" + ALL_BLOCKS);
                assertThatThrownBy(store::scanAll).hasMessageContaining("Input/output error");
                store.waitUntilWritable(false);
                // Longer than it takes to confirm a bad block.
                Thread.sleep(13_000);
                Files.delete(ruleFile);

                store.waitUntilWritable(true);
                assertThat(store.scanAll()).isEqualTo(RECORDS);
            }
            assertRecordsAreIntact();
        }

        private void failDisk(String operation) throws Exception {
            var failure = new CompletableFuture<StorageException>();
            try (var store = new TestStore(dataDirectory)) {
                store.engine.watchDisk(Duration.ofSeconds(2), failure::complete);
                Thread.sleep(3000);
                assertThat(failure).isNotDone();
                assertThat(store.engine.isDiskFailing()).isFalse();

                Files.writeString(ruleFile, operation + " ring.log" + ALL_BLOCKS);
                var _ = CompletableFuture.runAsync(() -> store.writeAll(RECORDS));
                try {
                    assertThat(failure.get(60, TimeUnit.SECONDS)).hasMessageContaining("has failed or hung");
                } finally {
                    Files.delete(ruleFile);
                }
            }
        }

        /** The empty frame with which storage retries ends before the bad block, so it succeeds. */
        private void failLargeWrites() throws Exception {
            var failure = new CompletableFuture<StorageException>();
            try (var store = new TestStore(dataDirectory)) {
                store.engine.watchDisk(Duration.ofSeconds(4), failure::complete);
                Files.writeString(ruleFile, "write ring.log 300000 300000");
                for (int attempt = 0; attempt < 8 && !failure.isDone(); attempt++) {
                    assertThatThrownBy(() -> store.writeAll(TestStore.createRecords(0, 1, 400_000)))
                            .hasMessageContaining("Input/output error");
                    store.waitUntilWritable(true);
                    Thread.sleep(1200);
                }
                Files.delete(ruleFile);
                assertThat(failure).isDone();
            }
        }

        /** RocksDB opens only the first 16 tables at a start. */
        private void failOpeningOfTable() throws Exception {
            try (var store = new TestStore(dataDirectory)) {
                for (int start = 0; start < 60; start++) {
                    store.loadRecords(TokenRange.ALL, RECORDS.subList(start, start + 1));
                }
                store.loadRecords(TokenRange.ALL, RECORDS.subList(60, RECORDS.size()));
            }
            Path table = findUnopenedTable();
            String rule = "open " + table.getFileName() + ALL_BLOCKS;

            Files.writeString(ruleFile, rule);
            assertThatThrownBy(() -> new TestStore(dataDirectory).close())
                    .hasMessageContaining(table.getFileName().toString());
            Files.delete(ruleFile);

            try (var store = new TestStore(dataDirectory)) {
                Files.writeString(ruleFile, rule);
                assertThatThrownBy(store::scanAll).hasMessageContaining("Input/output error");
                store.waitUntilWritable(false);
                Files.delete(ruleFile);
                store.waitUntilWritable(true);
            }
            assertRecordsAreIntact();
        }

        /** Returns the largest table that a start does not open. */
        private Path findUnopenedTable() throws IOException {
            try (var _ = new TestStore(dataDirectory);
                    Stream<Path> files =
                            Files.list(dataDirectory.resolve("records/tables").toRealPath())) {
                List<Path> openFiles = TestFiles.listOpenFiles();
                return files.filter(file -> file.toString().endsWith(".sst") && !openFiles.contains(file))
                        .max(Comparator.comparingLong(file -> file.toFile().length()))
                        .orElseThrow();
            }
        }

        private TestStore openWithTables() throws IOException {
            var store = new TestStore(dataDirectory);
            store.loadRecords(TokenRange.ALL, RECORDS);
            return store;
        }

        private void assertRecordsAreIntact() throws IOException {
            try (var store = new TestStore(dataDirectory)) {
                assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
                assertThat(store.scanAll()).isEqualTo(RECORDS);
            }
        }

        private void assertRecordsAreQuarantined() throws IOException {
            try (var store = new TestStore(dataDirectory)) {
                assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
            }
            assertThat(dataDirectory.resolve("damaged/DAMAGE")).content().contains("Input/output error");
        }
    }
}
