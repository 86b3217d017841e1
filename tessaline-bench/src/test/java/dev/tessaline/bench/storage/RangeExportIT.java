package dev.tessaline.bench.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.ReplicaAudit;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadSettings;
import dev.tessaline.bench.load.Pacing;
import dev.tessaline.bench.load.ValueCodec;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves of ranges as files between node processes, under checked load. */
@Tag("slow")
class RangeExportIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final Pacing PACING = new Pacing.OpenLoop(300);

    /** Small values with deletes, and about 500 MB of cold values in eight slots. A fifth of those are large. */
    private static final Workload WORKLOAD =
            new Workload(3000, 0.5, 0.1, 0.99, 512, 0.3, 1, 0, 1, 150_000, 3200, 0, 0, 0, 8);

    @TempDir
    Path directory;

    @Test
    void aJoinSurvivesKillsOfBothEndsAndItsCopyIsComplete() throws Exception {
        var settings = new ClusterSettings(
                directory, "64m", List.of(), List.of("--stream-rate=10m"), "-XX:TieredStopAtLevel=1");
        try (LocalCluster cluster = LocalCluster.start(settings, 3);
                RespDriver driver = RespDriver.connect(
                        cluster.getAddresses().subList(1, 3),
                        RespSettings.DEFAULT.withRouting(RespSettings.Routing.PLAIN));
                var generator = new LoadGenerator(driver, WORKLOAD, LoadSettings.createDefault(1))) {
            generator.preloadKeys();
            NodeProcess source = cluster.getNode(0);
            NodeProcess receiver = cluster.addNode(source.getRack());
            generator.startLoad(PACING);

            receiver.start();
            for (NodeProcess victim : List.of(receiver, source)) {
                Polling.waitUntil(
                        "a file is staged",
                        TIMEOUT,
                        () -> !listTemporaryFiles(receiver).isEmpty()
                                && fetchCount(receiver, "received_file_bytes") > 0);
                victim.kill();
                victim.start();
            }
            cluster.waitUntilSettled(TIMEOUT);
            generator.stopLoad("join");

            assertThat(fetchCount(receiver, "imports")).isPositive();
            Polling.waitUntil(
                    "the receiver has deleted its staged files",
                    TIMEOUT,
                    () -> listTemporaryFiles(receiver).isEmpty());
            assertThat(listTemporaryFiles(source)).isEmpty();

            // Repair copies no cold key to the receiver, since that follows its peers' logs, and a read-back would hide
            // a missing one.
            NodeProcess.killAll(cluster.getNodes());
            assertThat(ReplicaAudit.auditCluster(cluster, WORKLOAD.coldKeyCount(), RangeExportIT::parseColdKey))
                    .isEqualTo(WORKLOAD.coldKeyCount());
            assertThat(generator.finishReport().violations()).isEmpty();
        }
    }

    private static OptionalInt parseColdKey(String key) {
        int index = ValueCodec.parseKey(key) - WORKLOAD.keyCount();
        return index < 0 ? OptionalInt.empty() : OptionalInt.of(index);
    }

    private static double fetchCount(NodeProcess node, String name) throws InterruptedException {
        return NodeHttp.fetchMetric(node.getAddress(), "streaming_%s_total".formatted(name));
    }

    private static List<String> listTemporaryFiles(NodeProcess node) {
        String[] names =
                node.getDataDirectory().resolve("records/loading").toFile().list();
        return names == null ? List.of() : List.of(names);
    }
}
