package dev.tessaline.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.report.HistoryFile;
import dev.tessaline.checker.History;
import dev.tessaline.checker.HistoryEvent;
import dev.tessaline.checker.Violation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadGeneratorTest {
    private static final Workload MIXED = new Workload(200, 0.5, 0.2, 0.99, 100, 0.5, 3, 0.3, 2, 50, 1000, 0.2, 0, 0);
    private static final Workload WRITES_ONLY = Workload.createUniform(200, 1, 100, 0);
    private static final Duration DURATION = Duration.ofMillis(300);

    private final MemoryDriver driver = new MemoryDriver();

    @Test
    void acceptsCorrectStoreAndRecordsEveryOperation(@TempDir Path directory) throws Exception {
        Path path = directory.resolve("history.gz");
        LoadReport report;
        try (HistoryFile history = new HistoryFile(path, MIXED.getTotalKeyCount());
                LoadGenerator generator = createGenerator(MIXED, history)) {
            assertThat(generator.preloadKeys().writes().count()).isEqualTo(250);
            generator.runPhase("load", new Pacing.OpenLoop(5000), DURATION);
            assertThat(generator.readBackKeys().reads().count()).isEqualTo(250);
            report = generator.finishReport();
        }

        assertThat(report.violations()).isEmpty();
        History stored = new History();
        assertThat(HistoryFile.checkFile(path, stored)).isEmpty();
        PhaseResult load = report.getWorkloadPhases().getFirst();
        long operationCount = 500 + load.writes().count() + load.reads().count();
        assertThat((long) stored.getEvents().size())
                .isEqualTo(2 * operationCount)
                .isGreaterThan(1000);
    }

    @Test
    void readsTheGivenShareOfKeysByMget() {
        Workload workload = new Workload(1000, 1.0 / 3, 0, 0.99, 100, 0, 1, 0, 1, 0, 100, 0, 0, 0.2);
        WorkloadSource source = new WorkloadSource(workload, new SplittableRandom(1), 0);
        int requestCount = 500_000;
        double writeCount = 0;
        double getCount = 0;
        IntSummaryStatistics mgets = new IntSummaryStatistics();

        for (int index = 0; index < requestCount; index++) {
            Request request = source.createRequest(null, 0);
            if (request.getKeyCount() > 1) {
                mgets.accept(request.getKeyCount());
            } else if (request.getType().isRead()) {
                getCount++;
            } else {
                writeCount++;
            }
        }

        double readKeyCount = getCount + mgets.getSum();
        assertThat(mgets.getSum() / readKeyCount).isBetween(0.19, 0.21);
        assertThat(readKeyCount / writeCount).isBetween(1.96, 2.04);
        assertThat(List.of(mgets.getMin(), mgets.getMax())).containsExactly(20, 100);
        assertThat((readKeyCount + writeCount) / requestCount / source.getMeanKeyCount())
                .isBetween(0.99, 1.01);
    }

    @Test
    void readBackFindsLostWrites() throws Exception {
        try (LoadGenerator generator = createGenerator(WRITES_ONLY, null)) {
            generator.preloadKeys();
            driver.dropsWrites = true;
            generator.runPhase("load", new Pacing.ClosedLoop(8), DURATION);
            generator.readBackKeys();

            assertThat(generator.finishReport().violations())
                    .extracting(Violation::kind)
                    .containsOnly(Violation.Kind.LOST_WRITE);
        }
    }

    @Test
    void countsRefusalsAsSlowAndFindsThoseThatTookEffect() throws Exception {
        try (LoadGenerator generator = createGenerator(WRITES_ONLY, null)) {
            driver.refusesAppliedWrites = true;
            PhaseResult phase = generator.runPhase("load", new Pacing.OpenLoop(1000), DURATION);
            generator.readBackKeys();

            assertThat(phase.failures())
                    .containsExactly(Map.entry("NOQUORUM at memory", phase.all().count()));
            assertThat(phase.requestsPerSecond()).isZero();
            assertThat(phase.isP99Within(10_000)).isFalse();
            assertThat(phase.formatLine()).contains("p50 failed,", "write p99 failed,", "max 0 ");
            assertThat(generator.finishReport().violations())
                    .extracting(Violation::kind)
                    .containsOnly(Violation.Kind.REFUSED_WRITE_APPLIED);
        }
    }

    @Test
    void openLoopKeepsSendingDuringStall() throws Exception {
        try (LoadGenerator generator = createGenerator(MIXED, null)) {
            driver.stallEndNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();

            PhaseResult phase = generator.runPhase("stalled", new Pacing.OpenLoop(2000), DURATION);

            assertThat(phase.all().count()).isGreaterThan(100);
            assertThat(phase.all().p50Millis()).isGreaterThan(100);
        }
    }

    private LoadGenerator createGenerator(Workload workload, Consumer<HistoryEvent> historyListener) {
        return new LoadGenerator(
                driver, workload, new LoadSettings(2, 1, Duration.ofMillis(50), historyListener, _ -> {}));
    }
}
