package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.disk.DiskImage;
import org.junit.jupiter.api.Test;

/** A copy that has lost its metadata and kept its records. */
class SalvagedCopyScenarioTest {
    private final OwnershipScenario scenario = new OwnershipScenario(3);

    @Test
    void continuousRepairDoesNotReviveAPurgedKeyFromASalvagedCopy() {
        scenario.writeKey(scenario.ownerA);
        scenario.cluster.getLiveness().awaitReplicasConverged();
        DiskImage imageBeforeDelete = scenario.ownerC.getDisk().getImage().copy();
        scenario.cluster.delete(scenario.ownerA.getName(), KEY);
        scenario.cluster.getLiveness().awaitTombstonesPurged();

        // Blocks the takeover, which would erase the copy before the peers poll it.
        scenario.network.drop(OwnershipScenario.matchRangeMessages(scenario.ownerC));
        scenario.ownerC.restartWithDisk(disk -> {
            disk.rollBack(imageBeforeDelete);
            disk.corruptMetadata();
        });
        scenario.cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(scenario.ownerC.getStoredValue(Key.of(KEY))).isNotNull();
        assertThat(scenario.ownerA.getStoredValue(Key.of(KEY))).isNull();
        assertThat(scenario.ownerB.getStoredValue(Key.of(KEY))).isNull();
        scenario.healAndVerify();
    }
}
