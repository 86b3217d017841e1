package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Purging with the default timing and the buffers of a small node. */
class PurgeRateTest {
    private final RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairSettings.DEFAULT.fitToMemory(4 << 20));
    private final Replica[] replicas = {cluster.addReplica(), cluster.addReplica(), cluster.addReplica()};

    @Test
    void expiredKeysArePurgedPromptlyAmongKeysThatAreNotDue() {
        RepairOnlyCluster.setVotingOwners(TokenRange.ALL, replicas);
        long nowMillis = cluster.createVersion().timestampMicros() / 1000;
        var reportVersion = new Version(1000, WriteKind.REPORT.createWriteId(0));
        writeRecords(0, 2000, VersionedValue.createTombstone(reportVersion));
        writeRecords(2000, 4000, new VersionedValue(cluster.createVersion(), new byte[1], nowMillis + 3_600_000));
        writeRecords(4000, 64_000, new VersionedValue(cluster.createVersion(), new byte[1], nowMillis + 5000));

        cluster.simulation.runFor(Duration.ofSeconds(100));

        for (Replica replica : replicas) {
            assertThat(replica.getRecords().size()).isEqualTo(4000);
            assertThat(replica.getCount("purged_tombstones")).isEqualTo(60_000);
        }
    }

    private void writeRecords(int firstIndex, int endIndex, VersionedValue value) {
        IntStream.range(firstIndex, endIndex)
                .forEach(index -> RepairOnlyCluster.writeRecord(RepairOnlyCluster.createKey(index), value, replicas));
    }
}
