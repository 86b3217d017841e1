package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.getRecord;
import static dev.tessaline.core.ownership.OwnershipScenario.matchTransferRequests;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** When a restarted owner may vote. */
class RestartScenarioTest {
    @Test
    void wipedButReachableWitnessDoesNotBlockARestart() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerA);

        scenario.ownerA.restartWithDisk(SimulatedDisk::wipe);
        scenario.ownerB.restart();
        scenario.cluster.awaitSettled();

        assertThat(scenario.countEvents(OwnershipEvent.RESTARTED_WITH_ONE_WITNESS))
                .isPositive();
        scenario.assertReadable(scenario.ownerA, valueIds);
    }

    @Test
    void twoOfThreeReplicasServeAgainWithinSecondsOfRestarting() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerA);
        scenario.ownerA.crash();

        scenario.ownerB.restart();
        scenario.ownerC.restart();
        scenario.cluster.runFor(Duration.ofSeconds(8));

        scenario.assertReadable(scenario.ownerB, valueIds);
    }

    @Test
    void restartFallsBackToOneWitnessWhenTheOtherDiesDuringTheTransfer() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerA);
        NetworkRule delayed = scenario.network.hold(matchTransferRequests(scenario.ownerA));
        scenario.ownerA.restart();
        scenario.awaitStage(scenario.ownerA, Stage.UNRECORDED);
        scenario.cluster.runFor(Duration.ofMillis(500));

        scenario.ownerB.crash();
        delayed.release();
        scenario.awaitVoting(scenario.ownerA);

        scenario.assertReadable(scenario.ownerA, valueIds);
    }

    @Test
    void rollbackThatNoPeerDetectsRefusesRequestsInsteadOfLosingAWrite() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        DiskImage image = scenario.ownerB.getDisk().getImage().copy();
        NetworkRule withheld = scenario.withholdWrites(scenario.ownerC);
        scenario.writeKey(scenario.ownerA);
        scenario.ownerA.crash();

        scenario.rollBackUndetected(scenario.ownerB, image);
        withheld.remove();
        scenario.cluster.runFor(LONG_WAIT);

        scenario.assertKeyIsRefused(scenario.ownerC);
        scenario.ownerA.start();
        scenario.healAndVerify();
    }

    @Test
    void copiedDirectoryWaitsForBothWitnessesAcrossRestarts() {
        OwnershipScenario scenario = new OwnershipScenario(3);
        scenario.writeKey(scenario.ownerA);
        scenario.ownerA.crash();

        scenario.ownerB.restartWithDisk(disk -> disk.restoreCopy(disk.getImage().copy()));
        scenario.cluster.runFor(LONG_WAIT);
        scenario.ownerB.restart();
        scenario.cluster.runFor(LONG_WAIT);

        assertThat(getRecord(scenario.ownerB).isUnproved()).isTrue();
        scenario.assertKeyIsRefused(scenario.ownerC);
        scenario.ownerA.start();
        scenario.healAndVerify();
    }
}
