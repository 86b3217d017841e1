package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExpiryThrottleTest {
    private static final long WRITE_TIME_MILLIS = 1_000_000;
    private static final int BATCH_KEY_COUNT = 100;
    private static final PackedRecords SHORT_LIVED = createBatch(BATCH_KEY_COUNT, Duration.ofSeconds(5));
    private static final PackedRecords LONG_LIVED = createBatch(BATCH_KEY_COUNT, Duration.ofDays(1));

    private final ExpiryThrottle throttle = new ExpiryThrottle(0);
    private long nowNanos;

    @Test
    void admitsFewerShortLivedRecordsThanArePurgedDuringABacklog() {
        measureWriteRate(SHORT_LIVED, 50, true, 30);

        assertThat(measureWriteRate(SHORT_LIVED, 50, true, 5)).isBetween(35_000, 45_000);
    }

    @Test
    void admitsAMinimumRateIfPurgesAreSlow() {
        assertThat(measureWriteRate(SHORT_LIVED, 1, true, 5)).isBetween(9_000, 11_000);
    }

    @Test
    void admitsAllLongLivedRecords() {
        assertThat(measureWriteRate(LONG_LIVED, 1, true, 2)).isEqualTo(100_000);
    }

    @Test
    void admitsAllPrepares() {
        var prepare =
                new KeyedValue(Key.of("k"), VersionedValue.createPlaceholder(new Version(1000 * WRITE_TIME_MILLIS, 1)));

        assertThat(measureWriteRate(PackedRecords.of(Collections.nCopies(BATCH_KEY_COUNT, prepare)), 1, true, 2))
                .isEqualTo(100_000);
    }

    @Test
    void admitsEverythingOnceNoBacklogIsReported() {
        measureWriteRate(SHORT_LIVED, 1, true, 1);
        measureWriteRate(SHORT_LIVED, 1, false, 10);

        assertThat(measureWriteRate(SHORT_LIVED, 1, false, 1)).isEqualTo(100_000);
    }

    @Test
    void aThrottledWriteHoldsBackOnlyItsOwnLoop() {
        var queue = new CommitQueue(1 << 30, 100);
        Executor dataLoop = Runnable::run;
        Executor controlLoop = Runnable::run;
        long deadlineNanos = System.nanoTime() + Duration.ofHours(1).toNanos();
        // The first write takes the credit of a minute.
        var first = createRequest(createBatch(600_000, Duration.ofSeconds(5)), deadlineNanos, dataLoop);
        var tombstones = createRequest(SHORT_LIVED, RecordStore.NO_DEADLINE, controlLoop);
        List.of(
                        first,
                        createRequest(SHORT_LIVED, deadlineNanos, dataLoop),
                        createRequest(LONG_LIVED, deadlineNanos, dataLoop),
                        tombstones)
                .forEach(queue::add);
        queue.reportPurgeBacklog();

        assertThat(queue.takeGroup()).containsExactly(first, tombstones);
        assertThat(queue.isThrottled()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "The writes of a loop commit in order", withExceptions = AssertionError.class)
    void aThrottledWriteDelaysNoLongLivedOne() {
        var queue = new CommitQueue(1 << 30, 100);
        Executor dataLoop = Runnable::run;
        long deadlineNanos = System.nanoTime() + Duration.ofHours(1).toNanos();
        var longLived = createRequest(LONG_LIVED, deadlineNanos, dataLoop);
        // The first write takes the credit of a minute.
        queue.add(createRequest(createBatch(600_000, Duration.ofSeconds(5)), deadlineNanos, dataLoop));
        queue.add(createRequest(SHORT_LIVED, deadlineNanos, dataLoop));
        queue.add(longLived);
        queue.reportPurgeBacklog();

        assertThat(queue.takeGroup()).contains(longLived);
    }

    /** Offers one batch per millisecond, and returns the admitted keys per second. */
    private int measureWriteRate(PackedRecords batch, int purgesPerMillisecond, boolean backlog, int seconds) {
        int admittedCount = 0;
        for (int millis = 0; millis < 1000 * seconds; millis++) {
            nowNanos += 1_000_000;
            if (backlog) {
                throttle.reportBacklog(nowNanos);
            }
            throttle.recordPurges(purgesPerMillisecond, nowNanos);
            admittedCount += throttle.tryAdmit(batch, nowNanos) ? BATCH_KEY_COUNT : 0;
        }
        return admittedCount / seconds;
    }

    private static CommitQueue.Request createRequest(PackedRecords records, long deadlineNanos, Executor loop) {
        return new CommitQueue.Request(new Mutation.Merge(records), 1, 0, deadlineNanos, loop, _ -> {});
    }

    private static PackedRecords createBatch(int keyCount, Duration lifetime) {
        var value = new VersionedValue(
                new Version(1000 * WRITE_TIME_MILLIS, 1), new byte[1], WRITE_TIME_MILLIS + lifetime.toMillis());
        return PackedRecords.of(Collections.nCopies(keyCount, new KeyedValue(Key.of("k"), value)));
    }
}
