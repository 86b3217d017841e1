package dev.tessaline.core.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.replication.context.RequestHealth.Stage;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSamplerTest {
    private static final int EVENT_COUNT = 10_000;

    /** The peer's rounds take 0.3 ms, and its stores 0.2 ms. */
    @ParameterizedTest
    @CsvSource({"true, 1300, 1500, false", "false, 1300, 1500, true", "true, 1300, 6000, true"})
    void delayOfBatchingMakesNoNodeDegraded(
            boolean batching, long roundMicros, long storeMicros, boolean expectedDegraded) {
        LoadSample local = takeSample(batching, roundMicros, storeMicros);

        assertThat(RelativeLatency.compare(
                                local, 100, List.of(takeSample(false, 300, 200), takeSample(false, 300, 200)))
                        .isDegraded())
                .isEqualTo(expectedDegraded);
    }

    private static LoadSample takeSample(boolean batching, long roundMicros, long storeMicros) {
        var health = new RequestHealth();
        health.addEvents(Stage.ROUND, EVENT_COUNT, EVENT_COUNT * roundMicros * 1000);
        health.addEvents(Stage.LOCAL_STORE, EVENT_COUNT, EVENT_COUNT * storeMicros * 1000);
        var loop = new StoppedLoop(batching);
        return new LoadSampler(loop, health, List.of(loop)).takeSample(SlotReport.FULL_SHARE);
    }

    private record StoppedLoop(boolean isBatching) implements EventLoop, Clock {
        @Override
        public void execute(Runnable task) {}

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
            return () -> {};
        }

        @Override
        public long getTimeNanos() {
            return 0;
        }

        @Override
        public long getWallTimeMicros() {
            return 0;
        }
    }
}
