package dev.tessaline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareRestoreTest {
    @Test
    void aSpareThatMissesTheEndOfARestoreDropsItsMarker() {
        SimulatedCluster cluster = SimulatedCluster.create(1, 3);
        SimulatedNode spare = cluster.getNodes().addNode("a2");
        spare.markSpare();
        spare.start();
        cluster.runUntil("the spare is a member", spare::isMember);
        var driver = new RestoreDriver(cluster, List.of());
        driver.begin();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(RestoreDriver.getRestore(spare).getBackupId()).isEqualTo(RestoreDriver.BACKUP_ID);
        spare.crash();
        driver.complete();

        spare.start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(RestoreDriver.getRestore(spare).getBackupId()).isNull();
    }
}
