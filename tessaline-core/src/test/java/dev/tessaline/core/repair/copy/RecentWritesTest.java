package dev.tessaline.core.repair.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    private final RecentWrites writes = new RecentWrites(2048);

    @Test
    void aSearchBeforeTheOldestWriteIsNotValid() {
        appendWrites(10);
        assertThat(writes.findFirstAfter(0)).isZero();
        assertThat(writes.isRetained(0)).isTrue();

        appendWrites(990);

        assertThat(writes.isRetained(writes.findFirstAfter(0))).isFalse();
        assertThat(writes.findFirstAfter(9900)).isEqualTo(990);
        assertThat(writes.findFirstAfter(9901)).isEqualTo(991);
        assertThat(writes.isRetained(990)).isTrue();
    }

    @Test
    void aValidReadIsNeverOverwrittenByAConcurrentAppend() {
        var appender = CompletableFuture.runAsync(() -> appendWrites(10_000_000));
        while (!appender.isDone()) {
            long expected = writes.getWriteCount() - writes.getCapacity() * 3L / 4;
            long number = writes.findFirstAfter(10 * expected);
            long fingerprint = writes.getFingerprint(number);
            if (expected >= 0 && writes.isRetained(number)) {
                assertThat(fingerprint).isEqualTo(expected);
            }
        }
        appender.join();
    }

    private void appendWrites(int count) {
        for (long number = writes.getWriteCount(), end = number + count; number < end; number++) {
            writes.onWrite(0, number, 10 * number, 10 * number);
        }
    }
}
