package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.repair.pacing.MinimumRate;
import dev.tessaline.core.repair.pacing.StreamingRate;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.settings.PacingSettings;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
    private static final long BYTES_PER_SECOND = 8000;
    private static final long RUN_SECONDS = 2000;
    private static final int CHUNK_BYTES = 100;

    private final Simulation simulation = new Simulation(1);
    private final Environment environment =
            simulation.addHost("a1").startProcess(0).getControlLoop().environment();
    private final Throttle throttle = new Throttle(
            environment,
            1,
            new StreamingRate(
                    environment,
                    new RequestHealth(),
                    BYTES_PER_SECOND,
                    PacingSettings.DEFAULT,
                    new MinimumRate(environment.clock(), Duration.ofMinutes(10), new PublishedRanges()),
                    () -> {}),
            () -> false);
    private final AtomicLong transferBytes = new AtomicLong();

    @ParameterizedTest
    @ValueSource(ints = {CHUNK_BYTES, 500 * CHUNK_BYTES})
    void transfersGetSevenEighthsOfTheRateHoweverLargeBackgroundTasksAre(int backgroundTaskBytes) {
        AtomicLong backgroundBytes = new AtomicLong();
        repeatTask(Priority.BACKGROUND, backgroundTaskBytes, backgroundBytes);
        repeatTask(Priority.TRANSFER, CHUNK_BYTES, transferBytes);

        simulation.runFor(Duration.ofSeconds(RUN_SECONDS));

        assertRate(transferBytes, BYTES_PER_SECOND * 7 / 8);
        assertRate(backgroundBytes, BYTES_PER_SECOND / 8);
    }

    @Test
    void aBackgroundTaskThatWaitsForItsPeerDoesNotDelayTransfers() {
        throttle.submit(Priority.BACKGROUND, _ -> {});
        repeatTask(Priority.TRANSFER, CHUNK_BYTES, transferBytes);

        simulation.runFor(Duration.ofSeconds(RUN_SECONDS));

        assertRate(transferBytes, BYTES_PER_SECOND);
    }

    private void repeatTask(Priority priority, int taskBytes, AtomicLong totalBytes) {
        throttle.submit(priority, permit -> {
            totalBytes.addAndGet(taskBytes);
            permit.release(taskBytes);
            repeatTask(priority, taskBytes, totalBytes);
        });
    }

    private static void assertRate(AtomicLong totalBytes, long expectedBytesPerSecond) {
        assertThat(totalBytes.get() / RUN_SECONDS).isCloseTo(expectedBytesPerSecond, withinPercentage(5));
    }
}
