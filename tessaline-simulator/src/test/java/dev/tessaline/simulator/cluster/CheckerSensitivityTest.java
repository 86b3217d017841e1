package dev.tessaline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.client.ReportClient;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Shows that the checks which no mutation reaches first can fail too. */
class CheckerSensitivityTest {
    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);

    @Test
    void tokenMapCheckFailsWhileAPartitionLasts() {
        cluster.partition("c1");
        cluster.runUntil("a2 has started", cluster.join("a2")::isMember);

        assertCheckFails(Check.P5_TOKEN_MAP_AGREEMENT, cluster.getLiveness()::awaitTokenMapAgreement);
    }

    @Test
    void identityCheckFailsWhenAProcessReturnsToAnEarlierGeneration() {
        SimulatedNode node = cluster.getNode("a1");
        long earlierGeneration = node.getMember().generation();
        node.restart();
        cluster.awaitSettled();
        LocalProcess process = node.getHost().getProcess().getLocalProcess();

        process.setIdentity(process.getClusterId(), process.getNodeId(), earlierGeneration);

        assertCheckFails(Check.P4_PROCESS_IDENTITY, () -> cluster.runFor(Duration.ofSeconds(5)));
    }

    @Test
    void linearizabilityCheckFailsForAValueThatNoClientWrote() {
        KeyedValue record = new KeyedValue(
                Key.of("vehicle"), new VersionedValue(new Version(1, 1), new byte[1], VersionedValue.NO_EXPIRY));
        cluster.getNodes().getAllNodes().forEach(node -> node.getDisk().mergeRecord(record));

        assertCheckFails(Check.P6_LINEARIZABILITY, () -> cluster.get("a1", "vehicle"));
    }

    @Test
    void freshReadCheckFailsWhenAnExpiryIsExtendedBeforeTheReportIsRead() {
        Key key = Key.of("vehicle");
        SimulatedNode coordinator = cluster.getNode("a1");
        ReportClient reports = cluster.getClient().getReportClient();
        cluster.awaitReply(reports.startReport(coordinator, key, 1000, 0));
        cluster.awaitReply(reports.startGet(coordinator, key));
        Map<SimulatedNode, DiskImage> snapshots = new LinkedHashMap<>();
        for (SimulatedNode node : cluster.getNodes().getAllNodes()) {
            snapshots.put(node, node.getDisk().getImage().copy());
        }
        cluster.awaitReply(reports.startReport(coordinator, key, 2000, 600_000));
        cluster.runFor(Duration.ofMillis(100));
        VersionedValue report = coordinator.getStoredValue(key);
        VersionedValue extended = new VersionedValue(report.version(), report.value(), report.expiresAtMillis() + 1);

        snapshots.forEach((node, snapshot) -> node.restartWithDisk(disk -> {
            disk.rollBack(snapshot);
            disk.mergeRecord(new KeyedValue(key, extended));
        }));
        cluster.awaitSettled();

        assertCheckFails(Check.P2_FRESH_READ, () -> cluster.awaitReply(reports.startGet(coordinator, key)));
    }

    private static void assertCheckFails(Check expected, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        CheckFailure.class,
                        failure -> assertThat(failure.getCheck()).isEqualTo(expected));
    }
}
