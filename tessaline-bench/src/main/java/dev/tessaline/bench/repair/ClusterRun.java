package dev.tessaline.bench.repair;

import dev.tessaline.bench.cluster.ClusterOptions;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.bench.faults.LinkOptions;
import dev.tessaline.bench.load.LoadGenerator;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.Workload;
import dev.tessaline.bench.report.RunOptions;
import dev.tessaline.bench.resp.RespDriver;
import dev.tessaline.bench.resp.RespSettings;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Runs a script between the preload and the read-back of a local cluster whose first node gets no client requests. */
final class ClusterRun {
    static final Duration TIMEOUT = Duration.ofMinutes(60);
    private static final double MAX_REPAIR_LAG_SECONDS = 3;

    private ClusterRun() {}

    interface Script {
        void run(LocalCluster nodes, LoadGenerator generator) throws IOException, InterruptedException;
    }

    /** Returns the exit code: 0 unless an answer was wrong. */
    static int runScript(
            ClusterOptions cluster,
            LinkOptions links,
            RunOptions run,
            Workload workload,
            int joinerCount,
            Script script)
            throws IOException, InterruptedException {
        return links.runOnCluster(cluster, joinerCount, nodes -> {
            try (RespDriver driver = RespDriver.connect(
                    nodes.getAddressesExcept(List.of(getNodeWithoutClients(nodes))),
                    RespSettings.DEFAULT.withRouting(RespSettings.Routing.LISTED_SLOTS))) {
                LoadReport report = run.runScript(driver, workload, generator -> {
                    generator.measureServerCpu(nodes::getCpuNanos);
                    generator.preloadKeys();
                    script.run(nodes, generator);
                    generator.readBackKeys();
                });
                return report.violationCount();
            }
        });
    }

    static NodeProcess getNodeWithoutClients(LocalCluster nodes) {
        return nodes.getNode(0);
    }

    /** Waits until every node follows the change logs of all its peers. */
    static void waitUntilRepaired(LocalCluster nodes) throws IOException, InterruptedException {
        nodes.waitUntilSettled(TIMEOUT);
        for (NodeAddress address : nodes.getAddresses()) {
            Polling.waitUntil(
                    address + " is repaired",
                    TIMEOUT,
                    () -> NodeHttp.fetchMetric(address, "repair_uncompared_peers") == 0
                            && NodeHttp.fetchMetric(address, "repair_lag_seconds") < MAX_REPAIR_LAG_SECONDS);
        }
    }
}
