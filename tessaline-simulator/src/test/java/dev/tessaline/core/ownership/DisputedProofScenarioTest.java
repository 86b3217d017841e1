package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;

import dev.tessaline.core.node.status.ConfirmationOutcome;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts after which the proof has not lapsed by the boot clock, although the wall clock or the peers suggest that it has. */
class DisputedProofScenarioTest {
    private static final Duration JUMP = Duration.ofMinutes(3);

    private final OwnershipScenario scenario = new OwnershipScenario(3);
    private final SimulatedNode nodeA = scenario.ownerA;
    private final SimulatedNode nodeB = scenario.ownerB;
    private final SimulatedNode nodeC = scenario.ownerC;
    private Map<String, Integer> valueIds = Map.of();

    @BeforeEach
    void writeKeys() {
        valueIds = scenario.writeKeys(nodeA);
        scenario.cluster.runFor(Duration.ofSeconds(5));
    }

    @Test
    void nodeServesWithOneWitnessAfterItsWallClockJumped() {
        nodeC.crash();
        restartWithJump(nodeA);
        scenario.cluster.runFor(LONG_WAIT);

        scenario.assertReadable(nodeB, valueIds);
    }

    @Test
    void laterProcessRepeatsTheCheck() {
        nodeC.crash();
        NetworkRule partition = scenario.cluster.partition("a1");
        restartWithJump(nodeA);
        scenario.cluster.runFor(LONG_WAIT);
        nodeA.restart();
        partition.remove();
        scenario.cluster.runFor(LONG_WAIT);

        scenario.assertReadable(nodeB, valueIds);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void wipedRackIsRebuiltAfterAllWallClocksJumpedWhileAllNodesWereDown(int differenceMinutes) {
        List<SimulatedNode> nodes = List.of(nodeA, nodeB, nodeC);
        nodes.forEach(SimulatedNode::crash);
        nodeC.getDisk().wipe();
        for (SimulatedNode node : nodes) {
            node.getHost().setClockSkew(JUMP.plusMinutes((long) node.getRack() * differenceMinutes));
            node.start();
        }
        scenario.cluster.awaitSettled();

        scenario.assertReadable(nodeC, valueIds);
    }

    @Test
    void checkDoesNotProveARangeThatWasUnprovedBefore() {
        nodeC.crash();
        nodeA.restartWithDisk(SimulatedDisk::discardProof);
        scenario.cluster.runFor(LONG_WAIT);
        restartWithJump(nodeA);
        scenario.cluster.runFor(LONG_WAIT);

        scenario.assertKeyIsRefused(nodeB);
    }

    /** The wall clock of the former machine is correct throughout, and its boot clock shows no time since the snapshot. */
    @ParameterizedTest
    @CsvSource({"false, PT0S", "false, PT1H", "true, PT0S"})
    void snapshotServesNoOldValueOnAMachineThatWasPausedWhileItsDiskRanElsewhere(
            boolean witnessWasPausedToo, Duration witnessSkew) {
        assertSnapshotServesNoOldValue(pause -> {
            nodeB.getHost().delayBootClock(witnessWasPausedToo ? pause : Duration.ZERO);
            nodeB.getHost().setClockSkew(witnessSkew);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotServesNoOldValueOnAMachineThatWasPausedWithAllItsClocks(boolean witnessHasRebooted) {
        assertSnapshotServesNoOldValue(pause -> {
            nodeA.getHost().setClockSkew(pause.negated());
            if (witnessHasRebooted) {
                nodeB.getHost().reboot();
            }
        });
    }

    @Test
    void snapshotServesNoOldValueOnAPausedMachineWhoseWitnessAnswersSlowly() {
        assertSnapshotServesNoOldValue(pause -> {
            nodeA.getHost().setClockSkew(pause.negated());
            scenario.network.setConditions(
                    NetworkConditions.RELIABLE.withDelay(Duration.ofMillis(130), Duration.ofMillis(140)));
        });
    }

    /** The snapshot has no offsets of b2, which joins later. */
    @Test
    void snapshotServesNoOldValueOnAPausedMachineThatReadsOnlyTheClocksOfAnUnknownPeer() {
        assertSnapshotServesNoOldValue(pause -> {
            nodeA.getHost().setClockSkew(pause.negated());
            dropClockReadings(nodeA, nodeB);
            scenario.cluster.join("b2");
        });
    }

    @Test
    void nodeServesWithOneWitnessAfterReadingOnlyTheClocksOfAnUnknownPeer() {
        nodeA.crash();
        SimulatedNode joiner = scenario.cluster.join("b2");
        scenario.cluster.runUntil("b2 is a member", joiner::isMember);
        nodeC.crash();
        dropClockReadings(nodeA, nodeB);
        nodeA.start();
        scenario.cluster.runFor(LONG_WAIT);

        scenario.assertReadable(nodeB, valueIds);
    }

    /** Each running node reads what it would read after a plain restart beside a dead rack. */
    @Test
    @ExpectedToFail(
            value = "No clock shows a pause of the former machine and its only witness",
            withExceptions = CheckFailure.class)
    void snapshotServesNoOldValueAfterItsWitnessWasPausedEquallyLong() {
        assertSnapshotServesNoOldValue(pause -> {
            nodeB.getHost().delayBootClock(pause);
            List.of(nodeA, nodeB).forEach(node -> node.getHost().setClockSkew(pause.negated()));
        });
    }

    @Test
    void nodeServesWithOneWitnessWhoseMachineWasPaused() {
        nodeC.crash();
        nodeA.crash();
        Runnable resume = nodeB.getHost().suspendWithWallClock();
        scenario.cluster.runFor(Duration.ofSeconds(2));
        resume.run();
        nodeA.start();
        scenario.cluster.runFor(LONG_WAIT);
        scenario.assertReadable(nodeB, valueIds);
    }

    @Test
    @ExpectedToFail(
            value = "The witness's boot clock has gained, as it has after a pause of this machine",
            withExceptions = AssertionError.class)
    void nodeServesWithOneWitnessThatMovedToAMachineWithALongerUptime() {
        List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::crash);
        nodeB.getHost().reboot();
        nodeB.getHost().delayBootClock(Duration.ofDays(-1));
        nodeA.start();
        startAndConfirmDisk(nodeB);
        scenario.cluster.runFor(DelayedConfirmation.DELAY.plus(LONG_WAIT));

        scenario.assertReadable(nodeB, valueIds);
    }

    /** The boot clock of the former machine stops while its disk runs elsewhere. {@code clockFault} gets the duration of that pause. */
    private void assertSnapshotServesNoOldValue(Consumer<Duration> clockFault) {
        scenario.writeKey(nodeA);
        nodeA.crash();
        nodeB.crash();
        Duration pauseStart = scenario.cluster.getSimulation().getScheduler().getTime();
        Runnable restoreOnFormerMachine = nodeA.getDisk().moveToOtherMachine();
        startAndConfirmDisk(nodeA);
        scenario.awaitVoting(nodeA);
        int valueId = scenario.writeKey(nodeA);
        nodeA.crash();
        nodeC.crash();

        Duration pause =
                scenario.cluster.getSimulation().getScheduler().getTime().minus(pauseStart);
        nodeA.getHost().delayBootClock(pause);
        clockFault.accept(pause);
        restoreOnFormerMachine.run();
        nodeA.start();
        startAndConfirmDisk(nodeB);
        scenario.cluster.runFor(DelayedConfirmation.DELAY.plus(LONG_WAIT));
        scenario.assertKeyIsRefused(nodeB);
        nodeA.restart();
        scenario.cluster.runFor(LONG_WAIT);
        scenario.assertKeyIsRefused(nodeB);

        scenario.network.heal();
        startAndConfirmDisk(nodeC);
        scenario.cluster.awaitSettled();
        scenario.assertReadable(nodeB, Map.of(OwnershipScenario.KEY, valueId));
    }

    private void dropClockReadings(SimulatedNode reader, SimulatedNode peer) {
        scenario.network.drop(packet -> packet.requestType() == OwnershipScenario.READ_CLOCKS_TYPE
                && packet.isReply()
                && packet.source().equals(peer.getHost())
                && packet.destination().equals(reader.getHost()));
    }

    private void startAndConfirmDisk(SimulatedNode node) {
        node.start();
        scenario.cluster.runFor(Duration.ofSeconds(3));
        scenario.cluster.<ConfirmationOutcome>runCommand(
                "confirm-disk", callback -> node.getAdmin().confirmDisk(node.getName(), callback));
    }

    private static void restartWithJump(SimulatedNode node) {
        node.crash();
        node.getHost().setClockSkew(JUMP);
        node.start();
    }
}
