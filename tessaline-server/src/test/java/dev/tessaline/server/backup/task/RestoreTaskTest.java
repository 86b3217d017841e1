package dev.tessaline.server.backup.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreTaskTest {
    /** The id is that of a backup that began between 100 s and 101 s. */
    @ParameterizedTest
    @CsvSource({"200000000, 101000", "50000000, 50000", "0, 0"})
    void aValueIsSkippedOnlyIfItHadExpiredByBothTheBackupAndTheRestore(long restoreStartMicros, long expectedMillis) {
        assertThat(RestoreTask.getMaxSkippedExpiryMillis("000001-19700101T000140Z-00000000", restoreStartMicros))
                .isEqualTo(expectedMillis);
    }
}
