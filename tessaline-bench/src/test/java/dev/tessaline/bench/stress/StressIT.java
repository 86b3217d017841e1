package dev.tessaline.bench.stress;

import static dev.tessaline.bench.stress.StressOperation.APPEND;
import static dev.tessaline.bench.stress.StressOperation.GET;
import static dev.tessaline.bench.stress.StressOperation.HASH_BLOCK;
import static dev.tessaline.bench.stress.StressOperation.HGETALL;
import static dev.tessaline.bench.stress.StressOperation.MGET;
import static dev.tessaline.bench.stress.StressOperation.MSET;
import static dev.tessaline.bench.stress.StressOperation.SET;
import static dev.tessaline.bench.stress.StressOperation.STRING_BLOCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The short form of {@code tessaline bench stress}: no process exits, and every command gets its reply. */
@Tag("slow")
class StressIT {
    /** The loads that have ended a proxy with OutOfMemoryError. */
    static final List<StressRound> KNOWN_ROUNDS = List.of(
            new StressRound(true, false, 16, 300, 16, 16, 1000, 1, true, List.of(APPEND)),
            new StressRound(true, false, 1, 500, 1, 16, 900_000, 200, true, mixRarely(HGETALL, GET, SET)),
            new StressRound(true, false, 12, 8, 1, 16, 10, 1, false, List.of(HASH_BLOCK)),
            new StressRound(true, false, 3900, 3, 2000, 16, 1000, 1, false, List.of(MSET)),
            new StressRound(true, false, 40, 2, 16, 16, 8 << 20, 1, true, List.of(STRING_BLOCK)),
            new StressRound(true, false, 3900, 3, 20, 4096, 10, 1, true, List.of(MGET)));

    private static LocalCluster cluster;
    private static NodeProcess proxy;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
        proxy = cluster.addProxy("r1");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @FieldSource("KNOWN_ROUNDS")
    void knownLoadIsServed(StressRound round) throws Exception {
        runRound(round, 1000L + KNOWN_ROUNDS.indexOf(round));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void randomLoadIsServed(long seed) throws Exception {
        runRound(StressRound.drawRound(new SplittableRandom(seed), 500), seed);
    }

    private static List<StressOperation> mixRarely(StressOperation frequent, StressOperation... rare) {
        return Stream.concat(Collections.nCopies(50, frequent).stream(), Stream.of(rare))
                .toList();
    }

    private static void runRound(StressRound round, long seed) throws Exception {
        if (!proxy.isRunning()) {
            proxy.start();
            proxy.waitUntilReady(LocalCluster.START_TIMEOUT);
        }

        StressRun.Result result = new StressRun(cluster, round, seed).runLoad(Duration.ofSeconds(1));

        proxy.checkNotCrashed();
        for (NodeProcess node : cluster.getNodes()) {
            node.checkNotCrashed();
        }
        assertThat(result.failures()).isEmpty();
    }
}
