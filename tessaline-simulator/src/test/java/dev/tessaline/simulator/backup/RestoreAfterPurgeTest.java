package dev.tessaline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore into the cluster that has deleted and purged the same records, with no restart in between. */
class RestoreAfterPurgeTest {
    private static final int PURGE_STEP_TYPE = 118;
    private static final Key KEY = Key.of("vehicle");

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);
    private final SimulatedNode a1 = cluster.getNode("a1");
    private KeyedValue backup;
    private RestoreDriver driver;

    @BeforeEach
    void writeAndDeleteKey() {
        cluster.<WriteResult>runCommand(
                "set",
                callback -> a1.getNode()
                        .getCoordinator(0)
                        .set(KEY, new byte[] {7}, Expiry.NONE, RestoreDriver.createCall(a1, callback)));
        cluster.runFor(Duration.ofSeconds(2));
        backup = new KeyedValue(KEY, a1.getStoredValue(KEY));
        driver = new RestoreDriver(cluster, List.of(backup));
        cluster.<WriteResult>runCommand(
                "delete",
                callback -> a1.getNode().getCoordinator(0).delete(KEY, RestoreDriver.createCall(a1, callback)));
    }

    @Test
    void latePurgeStepsEraseNoRestoredValue() {
        List<NetworkRule> heldSteps = new ArrayList<>();
        while (!isKeyPurged()) {
            NetworkRule step =
                    cluster.getNetwork().hold(packet -> packet.requestType() == PURGE_STEP_TYPE && !packet.isReply());
            cluster.runUntil("a purge step is sent", () -> step.getMatchCount() > 0 || isKeyPurged());
            step.remove();
            step.deliverCopies();
            heldSteps.add(step);
        }
        driver.begin();
        driver.complete();
        cluster.runFor(Duration.ofSeconds(1));

        heldSteps.forEach(NetworkRule::release);
        cluster.runFor(Duration.ofSeconds(10));

        assertEveryReplicaHasTheBackup();
    }

    @Test
    void anAbandonmentSpreadsARecordThatTheOtherReplicasOnceHeld() {
        cluster.runUntil("the key is purged", this::isKeyPurged);
        driver.begin();
        driver.startLoads(a1);
        cluster.runUntil("a1 has loaded the key", () -> a1.getStoredValue(KEY) != null);

        driver.abandon();

        assertEveryReplicaHasTheBackup();
    }

    private boolean isKeyPurged() {
        return cluster.getNodes().getAllNodes().stream().allMatch(node -> node.getStoredValue(KEY) == null);
    }

    private void assertEveryReplicaHasTheBackup() {
        assertThat(cluster.getNodes().getAllNodes())
                .extracting(node -> node.getStoredValue(KEY))
                .containsExactly(backup.value(), backup.value(), backup.value());
    }
}
