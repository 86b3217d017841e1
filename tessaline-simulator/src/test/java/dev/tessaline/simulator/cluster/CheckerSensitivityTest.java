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
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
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

    private static void assertCheckFails(Check expected, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        CheckFailure.class,
                        failure -> assertThat(failure.getCheck()).isEqualTo(expected));
    }
}
