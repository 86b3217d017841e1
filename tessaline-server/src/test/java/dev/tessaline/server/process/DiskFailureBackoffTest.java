package dev.tessaline.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFailureBackoffTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @TempDir
    Path directory;

    @Test
    void delayDoublesFromTheSecondConsecutiveExit() {
        assertThat(listDelayMinutes(TIMEOUT)).containsExactly(0L, 10L, 20L, 40L, 80L, 80L, 80L);
    }

    @Test
    void separateOutagesDelayNoStart() {
        assertThat(listDelayMinutes(Duration.ofHours(1))).containsOnly(0L);
    }

    private List<Long> listDelayMinutes(Duration uptime) {
        var backoff = new DiskFailureBackoff(directory.resolve("exits"), TIMEOUT);
        List<Long> delayMinutes = new ArrayList<>();
        Instant now = Instant.EPOCH;
        for (int exitCount = 0; exitCount < 7; exitCount++) {
            now = now.plus(uptime);
            backoff.recordExit(now);
            Duration delay = backoff.computeRemainingDelay(now);
            delayMinutes.add(delay.toMinutes());
            now = now.plus(delay);
            assertThat(backoff.computeRemainingDelay(now)).isZero();
        }
        return delayMinutes;
    }
}
