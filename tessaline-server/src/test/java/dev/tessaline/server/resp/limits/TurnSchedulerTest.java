package dev.tessaline.server.resp.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TurnSchedulerTest {
    private static final long STEP_NANOS = 100_000;
    private final ManualLoop loop = new ManualLoop();
    private final TurnScheduler scheduler = new TurnScheduler(loop, loop);

    @Test
    void busyConnectionsShareShortTurnsEvenly() {
        int[] stepCounts = new int[100];
        IntStream.range(0, stepCounts.length)
                .forEach(index -> scheduler
                        .registerTask((_, endNanos) -> {
                            do {
                                stepCounts[index]++;
                                loop.timeNanos += STEP_NANOS;
                            } while (loop.timeNanos < endNanos);
                            return true;
                        })
                        .runNow(loop.timeNanos));
        assertThat(loop.timeNanos).isLessThan(Duration.ofMillis(3).toNanos());

        for (int turn = 0; turn < 100; turn++) {
            long startNanos = loop.timeNanos;
            loop.runTurn();
            assertThat(loop.timeNanos - startNanos)
                    .isLessThan(Duration.ofMillis(3).toNanos());
        }

        assertThat(IntStream.of(stepCounts)).allMatch(count -> count >= 20 && count <= 50);
    }

    @Test
    @ExpectedToFail(value = "a connection waits for a slice of each busy one", withExceptions = AssertionError.class)
    void idleConnectionWaitsLittleBehindThousandsOfBusyOnes() {
        for (int count = 0; count < 4000; count++) {
            scheduler
                    .registerTask((_, endNanos) -> {
                        loop.timeNanos = endNanos;
                        return true;
                    })
                    .runSoon();
        }
        loop.runTurn();
        long arrivalNanos = loop.timeNanos;
        var served = new AtomicBoolean();

        scheduler
                .registerTask((_, _) -> {
                    served.set(true);
                    return false;
                })
                .runNow(arrivalNanos);
        while (!served.get()) {
            loop.runTurn();
        }

        assertThat(Duration.ofNanos(loop.timeNanos - arrivalNanos)).isLessThan(Duration.ofMillis(250));
    }

    @Test
    void workOnAHalfIdleLoopIsNeverDeferred() {
        for (int count = 1; count <= 1000; count++) {
            scheduler
                    .registerTask((_, _) -> {
                        loop.timeNanos += STEP_NANOS;
                        return false;
                    })
                    .runNow(loop.timeNanos);
            loop.timeNanos += STEP_NANOS;
            assertThat(loop.timeNanos).isEqualTo(2 * STEP_NANOS * count);
        }
    }
}
