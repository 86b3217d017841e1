package dev.tessaline.server.resp.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Feeds the latencies of a saturated link that carries 2 MB/s whatever the window is. All times are virtual. */
class WindowControllerTest {
    private static final int BYTES_PER_SECOND = 2_000_000;
    private static final Duration INTERVAL = Duration.ofMillis(250);

    private final WindowController controller = new WindowController(32 << 20, BottleneckModel.TIMEOUT, 0);
    private long nowNanos;

    @BeforeEach
    void shrinkWindow() {
        runIntervals(20, 1);
        runIntervals(600, 5);
        assertThat(controller.getWindowBytes()).isEqualTo(WindowController.MIN_WINDOW_BYTES);
    }

    @Test
    @ExpectedToFail(
            value = "each interval that meets the target grows the window, and only three slow ones in a row shrink it",
            withExceptions = AssertionError.class)
    void fastIntervalsBetweenSlowOnesDoNotGrowTheWindow() {
        for (int count = 0; count < 20; count++) {
            runIntervals(60, 1);
            runIntervals(600, 2);
        }

        assertThat(controller.getWindowBytes()).as("half a second of the link").isLessThan(BYTES_PER_SECOND / 2);
    }

    @Test
    @ExpectedToFail(
            value = "a full window grows by a quarter per interval although the throughput stays the same",
            withExceptions = AssertionError.class)
    void windowOfASlowLinkDoesNotGrowBeyondItsTarget() {
        runIntervals(120, 40);

        assertThat(controller.getWindowBytes()).as("half a second of the link").isLessThan(BYTES_PER_SECOND / 2);
    }

    @Test
    void windowGrowsAgainOnceOperationsAreFast() {
        runIntervals(5, 20);

        assertThat(controller.getWindowBytes()).isGreaterThan(2 << 20);
    }

    /** Each interval has one operation that stands for all of them, and a full window. */
    private void runIntervals(long latencyMillis, int intervalCount) {
        for (int count = 0; count < intervalCount; count++) {
            nowNanos += INTERVAL.toNanos();
            long startNanos = nowNanos - Duration.ofMillis(latencyMillis).toNanos();
            controller.recordOperation(false, BYTES_PER_SECOND / 4, controller.getWindowBytes(), startNanos, nowNanos);
        }
    }
}
