package dev.tessaline.simulator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.simulator.cluster.ClusterTracer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomScheduleTest {
    private static final int SEED_COUNT = 300;
    private static final int QUICK_SEED_COUNT = 15;

    @Test
    void firstSeedsPassEveryCheck() {
        checkSeeds(QUICK_SEED_COUNT);
    }

    @Test
    @Tag("slow")
    void fixedSeedsPassEveryCheckAndInjectEveryKindOfFault() {
        List<SeedResult> results = checkSeeds(SEED_COUNT);

        assertThat(results.stream()
                        .flatMap(result -> result.counts().keySet().stream())
                        .distinct())
                .containsAll(Stream.of(FaultKind.values())
                        .map(kind -> "fault " + kind)
                        .toList());
        assertThat(results).anyMatch(result -> result.counts().getOrDefault("claims withdrawn", 0L) > 0);
        assertThat(results).anyMatch(result -> result.counts().getOrDefault("nodes excluded by healing", 0L) > 1);
        assertThat(results).anyMatch(result -> result.counts().getOrDefault("reads after a restore", 0L) > 0);
        assertThat(results).anyMatch(result -> result.counts().containsKey("runs with timestamps far in the future"));
    }

    @ParameterizedTest
    @ValueSource(longs = {3877, 65550})
    void throttledMovesFinishDespiteBackgroundComparisons(long seed) {
        assertThat(new SeedRun(seed).execute().failure()).isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = 930_079_725)
    void throttledComparisonsReachTheRangesThatDiffer(long seed) {
        assertThat(new SeedRun(seed).execute().failure()).isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    @Tag("slow")
    void oneSeedGivesOneTrace(long seed) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();
        long traceHash = runTraced(seed, firstTrace).traceHash();

        assertThat(runTraced(seed, secondTrace).traceHash()).isEqualTo(traceHash);
        assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
        assertThat(new SeedRun(seed).execute().traceHash())
                .as("without tracing")
                .isEqualTo(traceHash);
        assertThat(new SeedRun(seed + 1).execute().traceHash()).isNotEqualTo(traceHash);
    }

    private static List<SeedResult> checkSeeds(int seedCount) {
        List<SeedResult> results = LongStream.rangeClosed(1, seedCount)
                .parallel()
                .mapToObj(seed -> SeedRun.runSeed(seed, RunKind.selectKinds(seed), SeedRun::execute))
                .toList();

        assertThat(results.stream().filter(result -> result.failure() != null).map(SeedResult::describeFailure))
                .isEmpty();
        return results;
    }

    private static SeedResult runTraced(long seed, List<String> trace) {
        SeedRun run = new SeedRun(seed);
        new ClusterTracer(run.getCluster(), TokenRange.ALL, trace::add).traceMessages();
        return run.execute();
    }
}
