package dev.tessaline.bench.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.AdminCommand;
import dev.tessaline.bench.cluster.ClusterSettings;
import dev.tessaline.bench.cluster.LocalCluster;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.bench.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees and does when the site loses power during a pause of healing, and one machine stays dead. */
@Tag("slow")
class HealingStatusIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private LocalCluster cluster;
    private NodeProcess contact;

    @Test
    void operatorConfirmsAllDisksAndResumesHealing(@TempDir Path directory) throws Exception {
        var settings = new ClusterSettings(
                directory, "64m", List.of(), List.of("--heal-delay-ms=8000"), "-XX:TieredStopAtLevel=1");
        try (LocalCluster started = LocalCluster.start(settings, 3)) {
            cluster = started;
            contact = cluster.getNode(1);
            NodeProcess victim = cluster.getNode(0);
            cluster.addSpare("r1").start();
            cluster.waitUntilSettled(TIMEOUT);
            assertThat(runCommand("status"))
                    .contains("3 of 3 up", "on; spares: 1 in rack r1, 0 in rack r2, 0 in rack r3")
                    .doesNotContain("WARNING");
            assertThat(runCommand("rebalance", "--timeout", "30")).contains("is balanced");
            assertThat(runCommand("confirm-disk", "--all")).contains("No disk needs a confirmation");
            assertThat(cluster.startCommand(contact, "confirm-disk").awaitExit(TIMEOUT))
                    .isEqualTo(2);

            runCommand("healing", "pause");
            waitUntilMetricsContain("tessaline_healing_paused 1");
            NodeProcess.killAll(cluster.getNodes());
            cluster.retireNode(victim);
            for (NodeProcess node : cluster.getNodes()) {
                node.deleteDiskProof();
            }
            cluster.startStoppedNodes();
            waitUntilStatusContains("`tessaline confirm-disk --all`");
            assertThat(runCommand("confirm-disk", "--all"))
                    .contains("n2 is confirmed", "n3 is confirmed", "All keys are available");
            assertThat(runCommand("status")).contains("healing does not replace n1, because healing is paused");

            runCommand("healing", "resume");
            waitUntilMetricsContain("tessaline_healing_remaining_delay_seconds{node=\"n1\",reason=\"DELAY\"}");
            waitUntilStatusContains("; a spare replaces it in ");
            cluster.waitUntilSettled(TIMEOUT);
            waitUntilStatusContains("on; no spares; 1 of at most 3 nodes replaced in the last day");
            assertThat(runCommand("status"))
                    .contains("3 of 3 up", "NOTICE: healing has excluded n1")
                    .doesNotContain("WARNING: n1");
            waitUntilMetricsContain("tessaline_spares{rack=\"r1\"} 0");
        }
    }

    private String runCommand(String... arguments) throws IOException, InterruptedException {
        return cluster.startCommand(contact, arguments).awaitSuccess(TIMEOUT);
    }

    private void waitUntilStatusContains(String text) throws IOException, InterruptedException {
        Polling.waitUntil("status contains " + text, TIMEOUT, () -> {
            AdminCommand status = cluster.startCommand(contact, "status");
            status.awaitExit(TIMEOUT);
            return status.readOutput().contains(text);
        });
    }

    private void waitUntilMetricsContain(String text) throws IOException, InterruptedException {
        Polling.waitUntil(
                "the metrics contain " + text,
                TIMEOUT,
                () -> NodeHttp.fetchBody(contact.getAddress(), "/metrics")
                        .orElse("")
                        .contains(text));
    }
}
