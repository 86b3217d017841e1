package dev.tessaline.bench.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeHosts;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Makes the syncs of all three nodes fail. Needs a C compiler. */
@Tag("external")
class FailedSyncIT {
    /** Only writes, of more than the log of a 64m node holds, so that checkpoints run. */
    private static final Workload WORKLOAD = Workload.createUniform(20_000, 1, 2000, 0);

    private static final Pacing PACING = new Pacing.ClosedLoop(64);
    private static final Duration PHASE_DURATION = Duration.ofSeconds(1);

    @TempDir
    Path directory;

    @Test
    void acknowledgesNoWriteWhileSyncsFailAndLosesNoneAfterwards() throws Exception {
        Path controlFile = directory.resolve("syncs-fail");
        var settings = new ClusterSettings(directory, "64m", List.of(), List.of(), "-XX:TieredStopAtLevel=1");
        try (LocalCluster cluster = LocalCluster.start(settings, createHosts(controlFile), 3);
                RespDriver driver = RespDriver.connect(cluster.getAddresses(), RespSettings.DEFAULT);
                var generator = new LoadGenerator(driver, WORKLOAD, LoadSettings.createDefault(1))) {
            generator.preloadKeys();
            generator.startLoad(PACING);
            Thread.sleep(PHASE_DURATION);
            Files.createFile(controlFile);
            generator.stopLoad("syncs begin to fail");

            PhaseResult phase = generator.runPhase("syncs fail", PACING, PHASE_DURATION);
            assertThat(phase.failureCount()).isPositive();
            assertThat(phase.requestsPerSecond()).isZero();

            Files.delete(controlFile);
            assertThat(generator
                            .runPhase("recovery", PACING, PHASE_DURATION.multipliedBy(3))
                            .requestsPerSecond())
                    .isPositive();
            NodeProcess.killAll(cluster.getNodes());
            cluster.startStoppedNodes();
            cluster.waitUntilSettled(LocalCluster.START_TIMEOUT);
            generator.readBackKeys();
            assertThat(generator.finishReport().violations()).isEmpty();
            assertThat(cluster.getNodes())
                    .noneMatch(node -> Files.exists(node.getDataDirectory().resolve("damaged")));
        }
    }

    private NodeHosts createHosts(Path controlFile) throws Exception {
        String library = Commands.compileResource(
                FailedSyncIT.class, "failed_sync.c", directory.resolve("failed_sync.so"), "-shared", "-fPIC");
        var hosts = new LoopbackHosts(0);
        return index -> hosts.createHost(index)
                .appendPrefix(List.of("env", "LD_PRELOAD=" + library, "FAILED_SYNC_FILE=" + controlFile));
    }
}
