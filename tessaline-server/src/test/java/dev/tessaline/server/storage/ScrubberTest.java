package dev.tessaline.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScrubberTest {
    /** More than the log holds, so that it wraps. */
    private static final int TOTAL_BYTES = 1_200_000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({".log, 3000", ".sst, 3000", ".blob, 30000"})
    void findsDamageThatNoRequestReads(String suffix, int valueBytes) throws IOException {
        List<KeyedValue> written = TestStore.createRecords(0, TOTAL_BYTES / valueBytes, valueBytes);
        try (var store = new TestStore(directory)) {
            for (int start = 0; start < written.size(); start += 4) {
                store.writeAll(written.subList(start, start + 4));
            }
        }
        List<CorruptionException> findings = new ArrayList<>();
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            var scrubber = new Scrubber(records, new StorageHealth(files, findings::add));
            runSeveralPasses(scrubber);
            assertThat(findings).isEmpty();

            boolean isLog = suffix.equals(".log");
            Path file = isLog ? files.getLogFile() : TestFiles.findLargestFile(files.getTablesDirectory(), suffix);
            TestFiles.invertByte(
                    file,
                    isLog ? TestFiles.findOffset(file, written.getLast().value().value()) : (int) Files.size(file) / 2);
            runSeveralPasses(scrubber);
            assertThat(findings).hasSize(1);
        }
    }

    /** The scheduler would cancel the scrub after an exception. A null database stands for any defect. */
    @Test
    @SuppressWarnings("NullAway")
    void logsAnUncheckedExceptionInsteadOfThrowingIt() throws IOException {
        var output = new ByteArrayOutputStream();
        PrintStream originalStream = System.err;
        try (DataDirectory files = DataDirectory.open(directory)) {
            System.setErr(new PrintStream(output, true, UTF_8));
            new Scrubber(null, new StorageHealth(files, _ -> {})).run();
        } finally {
            System.setErr(originalStream);
        }

        assertThat(output.toString(UTF_8)).contains("ERROR A step of the scrub failed", "NullPointerException");
    }

    private static void runSeveralPasses(Scrubber scrubber) {
        for (int step = 0; step < 10; step++) {
            scrubber.run();
        }
    }
}
