package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.load.LoadGenerator;
import java.io.IOException;
import java.time.Duration;

/** The checks that end every fault test, after the faults and the load have stopped. */
public final class FinalCheck {
    private FinalCheck() {}

    /**
     * Leaves repair and cleanup {@code quietPeriod} to finish, kills every node, audits the replicas, restarts the
     * nodes and reads every key. The audit comes first, because a restart or a read would repair what it looks for.
     */
    public static void verifyCluster(LocalCluster cluster, LoadGenerator generator, Duration quietPeriod)
            throws IOException, InterruptedException {
        Thread.sleep(quietPeriod);
        NodeProcess.killAll(cluster.getNodes());
        int storedKeyCount =
                ReplicaAudit.auditCluster(cluster, generator.getWorkload().getTotalKeyCount());
        System.out.printf(
                "Each of %,d stored keys has one version on exactly three nodes in distinct racks.%n", storedKeyCount);
        cluster.startStoppedNodes();
        cluster.waitUntilSettled(LocalCluster.START_TIMEOUT);
        generator.readBackKeys();
    }
}
