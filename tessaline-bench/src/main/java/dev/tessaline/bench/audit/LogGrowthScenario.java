package dev.tessaline.bench.audit;

import static dev.tessaline.bench.audit.AuditedCluster.TIMEOUT;

import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Crashes nodes while their storage logs grow beyond memory, wrap at that size, and shrink again. */
final class LogGrowthScenario {
    /** No divisor of a lap, so that each crash finds the tail of a log at another offset. */
    private static final double ROUNDS_PER_CRASH = 0.9;

    private static final int CRASH_COUNT = 4;
    private static final int SHORT_CYCLE_KEY_COUNT = 10_000;

    /** With the default settings, the bulk keys take twice the memory of the logs. */
    private static final double MIN_GROWTH_FACTOR = 1.5;

    private final AuditedCluster audit;

    LogGrowthScenario(AuditedCluster audit) {
        this.audit = audit;
    }

    void injectFaults() throws IOException, InterruptedException {
        Traffic overwrites = new Traffic(audit.recording, audit::getAddresses);
        overwrites.startClients(4, Duration.ofMillis(50), audit.bulkKeys::createOverwritePipeline);
        try {
            for (int index = 0; index < CRASH_COUNT; index++) {
                double roundCount = audit.bulkKeys.getRoundCount() + ROUNDS_PER_CRASH;
                Polling.waitUntil(
                        "the bulk keys are overwritten", TIMEOUT, () -> audit.bulkKeys.getRoundCount() >= roundCount);
                crashNodes(index % 2 == 0 ? audit.getRack(index) : audit.cluster.getNodes());
            }
        } finally {
            overwrites.stopClients();
        }
        shrinkLogs();
    }

    /** The logs can shrink by {@link #MIN_GROWTH_FACTOR} only if they had grown by it. */
    private void shrinkLogs() throws IOException, InterruptedException {
        long expectedBytes = (long) (sumLogBytes() / MIN_GROWTH_FACTOR);
        Traffic churn = new Traffic(audit.recording, audit::getAddresses);
        churn.startClients(
                4, Duration.ofMillis(10), () -> audit.bulkKeys.createOverwritePipeline(SHORT_CYCLE_KEY_COUNT));
        try {
            Polling.waitUntil(
                    "the logs shrink to %d bytes".formatted(expectedBytes),
                    TIMEOUT,
                    () -> sumLogBytes() <= expectedBytes);
            crashNodes(audit.cluster.getNodes());
            AuditedCluster.sleepSeconds(5);
            crashNodes(audit.cluster.getNodes());
        } finally {
            churn.stopClients();
        }
    }

    private void crashNodes(List<NodeProcess> nodes) throws IOException, InterruptedException {
        audit.recording.logEvent("bytes in the storage logs: " + sumLogBytes());
        audit.killNodes(nodes);
        audit.restoreCluster();
        for (NodeProcess node : nodes) {
            // A rebuild from the other racks would hide a log that failed to open.
            if (node.getDataDirectory().resolve("damaged").toFile().exists()) {
                audit.recording.addViolation("%s found its data damaged after a crash".formatted(node));
            }
        }
    }

    private long sumLogBytes() throws InterruptedException {
        return audit.sumMetric("storage_log_bytes");
    }
}
