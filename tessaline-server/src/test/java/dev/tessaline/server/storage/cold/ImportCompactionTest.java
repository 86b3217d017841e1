package dev.tessaline.server.storage.cold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;

/** Imports files beside compactions. Every file of level 0 has one row on each side of {@link #IMPORTED_RANGE}. */
@Tag("slow")
@Timeout(120)
class ImportCompactionTest {
    private static final TokenRange IMPORTED_RANGE = new TokenRange(-10, 10);
    private static final int DUE_FILE_COUNT = ColdOptions.LEVEL_0_COMPACTION_FILE_COUNT + 1;

    private final AtomicLong timeNanos = new AtomicLong();
    private final AtomicBoolean lowerLevelsBehind = new AtomicBoolean();
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path directory;

    private ColdOptions options;
    private RocksDatabase database;
    private CompactionPause pause;

    private void openDatabase(long memoryBytes) throws IOException {
        RocksDatabase.loadNativeLibrary(directory);
        options = new ColdOptions(new StorageSettings(memoryBytes));
        database = new RocksDatabase(
                directory.resolve("tables"),
                () -> {},
                options.createDatabaseOptions()
                        .setRateLimiter(options.getPacer().getLimiter()),
                options.describeFamilies(),
                _ -> {});
        pause = new CompactionPause(database, timeNanos::get, lowerLevelsBehind::get);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
        options.close();
    }

    @Test
    void anImportWaitsForTheCompactionThatWouldRefuseIt() throws Exception {
        openDatabase(StorageSettings.MIN_MEMORY_BYTES);
        pause.awaitCompactions(IMPORTED_RANGE, () -> false);
        flushFiles(DUE_FILE_COUNT);
        options.getPacer().getLimiter().setBytesPerSecond(1000);
        timeNanos.addAndGet(CompactionPause.IDLE_TIMEOUT.toNanos());
        pause.refreshState();
        while (!database.read((rocks, _) -> rocks.getColumnFamilyMetaData()
                .levels()
                .getFirst()
                .files()
                .getLast()
                .beingCompacted())) {
            Thread.sleep(10);
        }
        assertThat(tryImportFile()).isFalse();
        var pollCount = new AtomicInteger();

        pause.awaitCompactions(new TokenRange(Long.MAX_VALUE - 1, Long.MAX_VALUE), () -> {
            assertThat(pollCount.incrementAndGet()).isOne();
            return false;
        });
        pause.awaitCompactions(IMPORTED_RANGE, () -> {
            if (pollCount.incrementAndGet() == 3) {
                options.getPacer().getLimiter().setBytesPerSecond(1L << 30);
            }
            return false;
        });

        assertThat(pollCount).hasValueGreaterThanOrEqualTo(3);
        assertThat(tryImportFile()).isTrue();
    }

    @Test
    void anImportWaitsUntilABacklogInLevel0IsCompacted() throws IOException {
        openDatabase(StorageSettings.MIN_MEMORY_BYTES);
        pause.awaitCompactions(IMPORTED_RANGE, () -> false);
        flushFiles(CompactionPause.MAX_LEVEL_0_FILE_COUNT);
        assertThat(database.read(ColdStore::countLevel0Files)).isEqualTo(CompactionPause.MAX_LEVEL_0_FILE_COUNT);

        pause.awaitCompactions(IMPORTED_RANGE, () -> false);

        assertThat(database.read(ColdStore::countLevel0Files)).isZero();
    }

    @Test
    void aBacklogInTheLowerLevelsEndsThePause() throws Exception {
        openDatabase(StorageSettings.MIN_MEMORY_BYTES);
        pause.awaitCompactions(IMPORTED_RANGE, () -> false);
        flushFiles(DUE_FILE_COUNT);

        lowerLevelsBehind.set(true);
        pause.refreshState();

        waitUntilCompacted();
    }

    @Test
    void anImportBetweenCompactedRowsEntersTheLastLevel() throws Exception {
        openDatabase(320 << 20);
        flushFiles(DUE_FILE_COUNT);
        waitUntilCompacted();

        assertThat(tryImportFile()).isTrue();

        List<LevelMetaData> levels =
                database.read((rocks, _) -> rocks.getColumnFamilyMetaData()).levels();
        assertThat(levels.getLast().files()).map(TableLayers::getTokens).contains(new TokenRange(0, 0));
    }

    private void waitUntilCompacted() throws IOException, InterruptedException {
        while (database.read(ColdStore::countLevel0Files) >= ColdOptions.LEVEL_0_COMPACTION_FILE_COUNT) {
            Thread.sleep(10);
        }
    }

    private void flushFiles(int fileCount) throws IOException {
        for (int index = 0; index < fileCount; index++) {
            database.write((rocks, _) -> {
                byte[] row = new byte[4000];
                for (long token : List.of(random.nextLong(-1_000_000, -100), random.nextLong(100, 1_000_000))) {
                    random.nextBytes(row);
                    rocks.put(encodeRowKey(token), row);
                }
                try (var flushOptions = new FlushOptions()) {
                    rocks.flush(flushOptions);
                }
            });
        }
    }

    private boolean tryImportFile() throws IOException, RocksDBException {
        try (var files = new TableFiles(directory.resolve("import"), options, false, false, false)) {
            files.addRow(ColdFamily.RECORDS, encodeRowKey(0), new byte[1]);
            files.finishFiles();
            return database.tryIngestUnchanged(ColdFamily.RECORDS, List.of(files.getPath(ColdFamily.RECORDS)));
        }
    }

    private static byte[] encodeRowKey(long token) {
        return RowCodec.encodeKey(new Key(token, new byte[1]));
    }
}
