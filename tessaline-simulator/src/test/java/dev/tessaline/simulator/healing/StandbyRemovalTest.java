package dev.tessaline.simulator.healing;

import static dev.tessaline.simulator.healing.HealingScenario.DELAY;
import static dev.tessaline.simulator.healing.HealingScenario.STOP_DELAY;
import static dev.tessaline.simulator.healing.HealingScenario.getState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.NodeListener.StopReason;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.time.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Healing removes a member without tokens that stays DOWN. */
@Tag("slow")
class StandbyRemovalTest {
    private static final Duration REMOVAL_DELAY = Duration.ofSeconds(100);
    private static final int CONSENT_REQUEST_TYPE = 175;

    private final HealingScenario scenario =
            new HealingScenario(3, TokenScheme.GROUPED, new HealingSettings(DELAY, STOP_DELAY, REMOVAL_DELAY, 2, 3));
    private final SimulatedNode spare = scenario.addSpare(0);
    private final SimulatedNode node = scenario.ownerA;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedNodeIsRemovedAndStopsWhenItReturns(boolean partitioned) {
        Runnable endAbsence = partitioned ? scenario.cluster.partition(node.getName())::remove : node::start;
        if (!partitioned) {
            node.crash();
        }
        scenario.cluster.runFor(REMOVAL_DELAY);
        assertThat(getState(scenario.ownerC, node)).isEqualTo(NodeState.OUT);
        awaitRemoval(node);
        scenario.writeKeys();

        endAbsence.run();
        scenario.assertNothingMoves(Duration.ofSeconds(20));

        assertThat(node.getStopReason()).isEqualTo(StopReason.REMOVED);
        assertThat(scenario.getStatus().startedLastDayCount()).isEqualTo(1);
        scenario.verifyFinalState();
    }

    @Test
    void deadSpareIsRemoved() {
        spare.retire();

        scenario.assertNothingMoves(REMOVAL_DELAY);
        assertThat(getState(scenario.ownerC, spare)).isEqualTo(NodeState.SPARE);
        awaitRemoval(spare);
    }

    /** A thousand TLS handshakes outlast a poll, and their connections close as idle before the next check. */
    @Test
    void deadSpareIsRemovedAlthoughEachCheckFindsTheConnectionsClosed() {
        Duration removalDelay = Duration.ofSeconds(1000);
        Duration idleTimeout = Duration.ofSeconds(5);
        HealingScenario slowScenario =
                new HealingScenario(3, TokenScheme.GROUPED, new HealingSettings(DELAY, STOP_DELAY, removalDelay, 2, 3));
        SimulatedNode deadSpare = slowScenario.addSpare(0);
        Scheduler scheduler = slowScenario.cluster.getSimulation().getScheduler();
        Map<List<SimulatedHost>, Duration> closeTimes = new HashMap<>();
        slowScenario.cluster.getNetwork().drop(packet -> {
            if (packet.type() != CONSENT_REQUEST_TYPE || packet.isReply()) {
                return false;
            }
            Duration closeTime = closeTimes.put(
                    List.of(packet.source(), packet.destination()),
                    scheduler.getTime().plus(idleTimeout));
            return closeTime == null || closeTime.compareTo(scheduler.getTime()) < 0;
        });

        deadSpare.retire();
        slowScenario.cluster.runFor(removalDelay.plusSeconds(60));

        assertThat(closeTimes).isNotEmpty();
        assertThat(getState(slowScenario.ownerC, deadSpare)).isEqualTo(NodeState.REMOVED);
    }

    @Test
    void nodeStaysUntilItsSuccessorVotesAndCanRestoreTheQuorum() {
        NetworkRule transferBlock = scenario.blockTransfers(spare);
        NetworkRule partition = scenario.cluster.partition(node.getName());
        scenario.cluster.runFor(REMOVAL_DELAY.multipliedBy(2));
        assertThat(getState(scenario.ownerC, node)).isEqualTo(NodeState.OUT);

        scenario.ownerB.crash();
        scenario.cluster.runFor(Duration.ofSeconds(1));
        transferBlock.remove();
        partition.remove();
        scenario.cluster.runFor(Duration.ofSeconds(15));

        scenario.assertKeysAreReadable();
        scenario.ownerB.start();
        scenario.verifyFinalState();
    }

    @Test
    void nodeStaysWhileARangeHasTwoReplicas() {
        node.retire();
        scenario.awaitState(spare, NodeState.NORMAL);
        scenario.ownerB.crash();

        scenario.cluster.runFor(REMOVAL_DELAY.multipliedBy(2));

        assertThat(getState(scenario.ownerC, node)).isEqualTo(NodeState.OUT);
        scenario.ownerB.start();
        awaitRemoval(node);
    }

    @Test
    void pauseRestartsTheDelay() {
        spare.retire();
        scenario.setPaused(scenario.ownerC, true);
        scenario.cluster.runFor(REMOVAL_DELAY.multipliedBy(2));

        scenario.setPaused(scenario.ownerC, false);
        scenario.cluster.runFor(REMOVAL_DELAY.minusSeconds(5));

        assertThat(getState(scenario.ownerC, spare)).isEqualTo(NodeState.SPARE);
        awaitRemoval(spare);
    }

    @Test
    void spareThatReturnsLastAfterALongOutageOfItsRackStays() {
        node.crash();
        spare.crash();
        scenario.cluster.runFor(REMOVAL_DELAY.multipliedBy(2));

        node.start();
        scenario.cluster.runFor(REMOVAL_DELAY.dividedBy(2));

        assertThat(getState(scenario.ownerC, spare)).isEqualTo(NodeState.SPARE);
    }

    @Test
    void spareThatAnswersOverTcpStays() {
        scenario.cluster
                .getNetwork()
                .drop(packet -> packet.lane() == Lane.DATAGRAM && packet.involvesHost(spare.getHost()));

        scenario.cluster.runFor(REMOVAL_DELAY.multipliedBy(2));

        assertThat(scenario.ownerC.getView().isUp(spare.getId())).isFalse();
        assertThat(getState(scenario.ownerC, spare)).isEqualTo(NodeState.SPARE);
    }

    /** The returns fall before, into and after the decision. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4, 6, 8, 10, 12, 14, 16, 25})
    void nodeThatReturnsAroundItsRemovalMovesNothing(int extraSeconds) {
        node.crash();
        scenario.cluster.runFor(REMOVAL_DELAY.plusSeconds(extraSeconds));

        node.start();
        scenario.assertNothingMoves(REMOVAL_DELAY.multipliedBy(2));

        assertThat(getState(scenario.ownerC, node)).isEqualTo(node.isRunning() ? NodeState.SPARE : NodeState.REMOVED);
        scenario.verifyFinalState();
    }

    private void awaitRemoval(SimulatedNode subject) {
        scenario.cluster
                .getSimulation()
                .getScheduler()
                .runUntil(
                        () -> getState(scenario.ownerC, subject) == NodeState.REMOVED,
                        Duration.ofSeconds(30),
                        Duration.ofMillis(100));
        assertThat(getState(scenario.ownerC, subject)).isEqualTo(NodeState.REMOVED);
    }
}
