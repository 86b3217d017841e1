package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.formatHostFlag;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A thousand proxies on three nodes. It needs a limit of 10,000 open files. */
@Tag("slow")
class ProxyFleetIT {
    private static final int PROXY_COUNT = Integer.getInteger("proxyCount", 1000);

    @TempDir
    Path directory;

    @Test
    void proxiesThatStartAndReconnectTogetherFailNoRequest() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterSettings.createSmall(directory), 3);
                ProxyFleet fleet = new ProxyFleet(PROXY_COUNT, cluster.getAddresses(), "", null)) {
            long t0 = System.nanoTime();
            fleet.start();
            fleet.awaitRounds(3);
            System.out.println("START " + (System.nanoTime() - t0) / 1e9 + " " + fleet.takeMaxLatency() + " "
                    + fleet.getFailures().size());

            cluster.getNode(0).kill();
            fleet.awaitRounds(2);
            System.out.println(
                    "KILL " + fleet.takeMaxLatency() + " " + fleet.getFailures().size());
            cluster.startStoppedNodes();
            cluster.waitUntilSettled(TIMEOUT);
            System.out.println("RETURN " + fleet.takeMaxLatency() + " "
                    + fleet.getFailures().size());
            // Every majority now needs the restarted node.
            cluster.getNode(1).terminate();
            fleet.awaitRounds(5);
            System.out.println(
                    "STOP " + fleet.takeMaxLatency() + " " + fleet.getFailures().size());

            assertThat(fleet.getFailures()).isEmpty();
            assertThat(runTessaline("status", formatHostFlag(cluster.getNode(2)))
                            .output())
                    .contains("20 of %d proxies".formatted(PROXY_COUNT));
        }
    }
}
