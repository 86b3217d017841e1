package dev.tessaline.server.resp.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.server.resp.limits.UpdateLimiter.Permit;
import dev.tessaline.server.resp.limits.UpdateLimiter.Waiter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpdateLimiterTest {
    private static final long TOKEN = 7;
    private static final Duration TIMEOUT = Duration.ofMillis(1800);

    private final UpdateLimiter limiter = new UpdateLimiter(TIMEOUT);
    private final Waiter waiter = limiter.createWaiter(() -> {});

    private record RunningUpdate(Permit permit, long startNanos) {}

    /** An endless pipeline meets a key whose batches hold {@code batchSize} updates and take 20 ms. */
    @ParameterizedTest
    @CsvSource({"1, true, 10", "2, false, 8000000", "10, false, 60000", "500, false, 10"})
    void keepsTheBatchesFullAndTheWaitBelowHalfOfTheTimeout(int batchSize, boolean exclusive, int valueBytes) {
        long batchNanos = Duration.ofMillis(20).toNanos();
        Queue<RunningUpdate> queue = new ArrayDeque<>();
        int finishedCount = 0;
        for (long nowNanos = 0; nowNanos < 500 * batchNanos; nowNanos += batchNanos) {
            while (waiter.tryPass(TOKEN)) {
                queue.add(new RunningUpdate(waiter.acquirePermit(TOKEN, exclusive, 0), nowNanos));
            }
            for (int count = 0; count < batchSize && !queue.isEmpty(); count++, finishedCount++) {
                RunningUpdate update = queue.remove();
                assertThat(nowNanos - update.startNanos).isLessThan(TIMEOUT.toNanos() / 2);
                update.permit.recordSuccess(valueBytes, nowNanos - update.startNanos, batchNanos);
                update.permit.release();
            }
        }

        assertThat(finishedCount).isGreaterThan(500 * batchSize * 8 / 10);
    }

    @Test
    void waitersPassInArrivalOrderAndDelayNoOtherKey() {
        List<String> notified = new ArrayList<>();
        Waiter first = limiter.createWaiter(() -> notified.add("first"));
        Waiter second = limiter.createWaiter(() -> notified.add("second"));
        Permit running = waiter.acquirePermit(TOKEN, true, 0);
        assertThat(first.tryPass(TOKEN)).isFalse();
        assertThat(second.tryPass(TOKEN)).isFalse();
        assertThat(limiter.createWaiter(() -> {}).tryPass(TOKEN + 1)).isTrue();

        running.release();

        assertThat(second.tryPass(TOKEN)).isFalse();
        assertThat(first.tryPass(TOKEN)).isTrue();
        assertThat(notified).containsExactly("first", "second");
    }

    @Test
    void onlyTwoUpdatesOfAKeyCountItsValue() {
        Permit first = waiter.acquirePermit(TOKEN, false, 0);
        assertThat(limiter.needsTransfer(TOKEN)).isTrue();
        var _ = waiter.acquirePermit(TOKEN, false, 0);
        var _ = waiter.acquirePermit(TOKEN, false, 0);
        assertThat(limiter.needsTransfer(TOKEN)).isFalse();

        first.release();

        assertThat(limiter.needsTransfer(TOKEN)).isTrue();
    }
}
