package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.createState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The records of a copy without purge bounds may be of any history, so no step of their erasure may expose them to continuous repair. */
class SalvagedCopyErasureTest {
    private static final int KEY_COUNT = 20;
    private static final Duration REPAIR_DURATION = Duration.ofSeconds(60);

    private final RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairOnlyCluster.SETTINGS);
    private final Replica salvaged = cluster.addReplica();
    private final Replica peer = cluster.addReplica();
    private final Replica witness = cluster.addReplica();
    private final SimulatedDisk disk = salvaged.host.getDisk();

    @BeforeEach
    void salvageRecords() {
        cluster.writeValues(IntStream.range(0, KEY_COUNT), salvaged);
        salvaged.host.crash();
        disk.corruptMetadata();
        salvaged.restart();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        disk.inspect().acknowledge().run();
    }

    @Test
    void peerFetchesNoRecordWhileTheErasureWaitsForTheDisk() {
        disk.setLatency(Duration.ofDays(1000));
        salvaged.service.getRangeTransfer().discardCopy(RangeSet.ALL, _ -> {});
        // Only the sync that has started is slow, so the node still reads.
        disk.setLatency(SimulatedDisk.DEFAULT_LATENCY);

        runRepairOfPeer();

        assertThat(salvaged.getRecords()).hasSize(KEY_COUNT);
        assertThat(peer.getRecords()).isEmpty();
    }

    @Test
    void peerFetchesNoRecordAfterACrashAtAnyWriteOfTheErasure() {
        List<DiskImage> crashImages = new ArrayList<>();
        disk.setMetadataListener(_ -> crashImages.add(disk.getImage().copy()));
        disk.setErasureListener(() -> crashImages.add(disk.getImage().copy()));
        eraseSalvagedCopy();
        assertThat(crashImages).hasSizeGreaterThanOrEqualTo(2);

        for (DiskImage image : List.copyOf(crashImages)) {
            salvaged.host.crash();
            disk.rollBack(image);
            salvaged.restart();
            runRepairOfPeer();

            assertThat(peer.getRecords()).isEmpty();
        }
    }

    @Test
    void peerFetchesRecordsThatFollowTheErasureAndARestart() {
        eraseSalvagedCopy();
        salvaged.restart();
        cluster.writeValues(IntStream.of(KEY_COUNT), salvaged);

        runRepairOfPeer();

        assertThat(peer.getRecords()).containsOnlyKeys(RepairOnlyCluster.createKey(KEY_COUNT));
    }

    private void eraseSalvagedCopy() {
        var durable = new AtomicBoolean();
        salvaged.service.getRangeTransfer().discardCopy(RangeSet.ALL, failure -> durable.set(failure == null));
        cluster.waitUntil("the erasure is durable", durable::get);
    }

    private void runRepairOfPeer() {
        peer.setState(TokenRange.ALL, createState(Role.OWNER, true, peer, salvaged, witness));
        cluster.simulation.runFor(REPAIR_DURATION);
    }
}
