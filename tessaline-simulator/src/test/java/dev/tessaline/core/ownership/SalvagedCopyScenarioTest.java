package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void continuousRepairFetchesNoSalvagedRecordAfterAFailedFirstWriteAndACrash() {
        SimulatedNode node = scenario.ownerC;
        var foreign = new KeyedValue(Key.of(KEY), new VersionedValue(new Version(1, 1), new byte[1], 0));
        scenario.network.drop(OwnershipScenario.matchRangeMessages(node));
        node.restartWithDisk(disk -> {
            disk.mergeRecord(foreign);
            disk.corruptMetadata();
            disk.failNextMetadataWrite("repair/v1/bounds/");
        });
        scenario.cluster.runUntil(
                "the node has acknowledged the damage",
                () -> node.getDisk().inspect().condition() == DiskCondition.INTACT);

        node.restart();
        scenario.cluster.runFor(LONG_WAIT.multipliedBy(2));

        assertThat(node.getStoredValue(Key.of(KEY))).isNotNull();
        assertThat(scenario.ownerA.getStoredValue(Key.of(KEY))).isNull();
        assertThat(scenario.ownerB.getStoredValue(Key.of(KEY))).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotFromAfterARecoveryOfThreeSalvagedCopiesRevivesNoPurgedKey(boolean peerRestarts) {
        // The other nodes keep the membership.
        var large = new OwnershipScenario(6);
        List<SimulatedNode> nodes = large.cluster.getNodes().getActiveNodes();
        nodes.forEach(node -> node.setSeeds(nodes));
        large.writeKey(large.ownerA);
        large.cluster.getLiveness().awaitReplicasConverged();
        recoverSalvagedCopies(large, List.of(large.ownerA, large.ownerB, large.ownerC));
        DiskImage snapshot = large.ownerA.getDisk().getImage().copy();
        large.cluster.delete(large.ownerA.getName(), KEY);
        large.cluster.getLiveness().awaitTombstonesPurged();

        if (peerRestarts) {
            // The restored node keeps its old copy until the peer has merged it.
            NetworkRule lostPulls = large.network.drop(OwnershipScenario.matchTransferRequests(large.ownerA));
            large.rollBackUndetected(large.ownerA, snapshot);
            large.ownerB.restart();
            large.awaitVoting(large.ownerB);
            large.cluster.runFor(LONG_WAIT);
            assertThat(large.ownerA.getStoredValue(Key.of(KEY))).isNotNull();
            lostPulls.remove();
        } else {
            large.rollBackUndetected(large.ownerA, snapshot);
        }
        large.cluster.awaitSettled();

        assertThat(nodes).allMatch(node -> node.getStoredValue(Key.of(KEY)) == null);
    }

    @Test
    void theStoreOfAnEndedJobLosesToASetAfterARecoveryOfTheCopiesThatItRead() {
        assertEndedJobLosesToSetAfterRecovery(Duration.ZERO, Duration.ZERO);
    }

    @Test
    void theStoreOfAnEndedJobLosesToASetAfterAStepBackAndARecoveryOfTheCopiesThatItRead() {
        assertEndedJobLosesToSetAfterRecovery(Duration.ofMinutes(10), Duration.ofMinutes(6));
    }

    private void assertEndedJobLosesToSetAfterRecovery(Duration stepBack, Duration setDelay) {
        SimulatedCluster cluster = scenario.cluster;
        var report = new EventTimeWrite(cluster.getSimulation().getTrueTimeMillis() + 290_000, new byte[1]);
        List<Runnable> permits = new ArrayList<>();
        var job = new SimulatedJob(
                SimulatedJob.Kind.RESTORE,
                new KeyedValue(Key.of(KEY), report.toRecord(0)),
                cluster.getClient(),
                (_, permit) -> permits.add(permit),
                _ -> {});
        // The third replica coordinates the job, and its disk fails.
        scenario.ownerC.getDisk().setErrorProbability(1);
        job.startTask(scenario.ownerC);
        cluster.runUntil("the job has sent a permit", () -> !permits.isEmpty());
        job.endJob(false);
        scenario.ownerC.getDisk().setErrorProbability(0);
        cluster.getNodes().getAllNodes().forEach(node -> node.getHost().setClockSkew(stepBack.negated()));
        recoverSalvagedCopies(scenario, List.of(scenario.ownerA, scenario.ownerB));
        cluster.runFor(setDelay);
        scenario.writeKey(scenario.ownerA);
        cluster.getLiveness().awaitReplicasConverged();
        byte[] written = scenario.ownerA.getStoredValue(Key.of(KEY)).value();

        permits.forEach(Runnable::run);
        cluster.runFor(LONG_WAIT);

        assertThat(scenario.ownerA.getStoredValue(Key.of(KEY)).value()).isEqualTo(written);
    }

    private static void recoverSalvagedCopies(OwnershipScenario scenario, List<SimulatedNode> damagedNodes) {
        SimulatedCluster cluster = scenario.cluster;
        damagedNodes.forEach(node -> node.restartWithDisk(SimulatedDisk::corruptMetadata));
        cluster.runFor(LONG_WAIT);
        cluster.<RangeSet>runCommand(
                "recover", callback -> scenario.ownerC.getAdmin().recoverUnavailableRanges(callback::onSuccess));
        cluster.awaitSettled();
        cluster.runFor(LONG_WAIT);
    }
}
