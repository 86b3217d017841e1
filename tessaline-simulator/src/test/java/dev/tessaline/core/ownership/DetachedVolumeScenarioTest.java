package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.READ_CLOCKS_TYPE;
import static dev.tessaline.core.ownership.OwnershipScenario.TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.status.ConfirmationOutcome;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The machine of rack a's owner is paused with all its clocks, while its process runs and its volume is used elsewhere. */
class DetachedVolumeScenarioTest {
    private final List<SimulatedNode> pausedNodes = new ArrayList<>();
    private OwnershipScenario scenario;
    private SimulatedCluster cluster;
    private SimulatedNode pausedOwner;
    private SimulatedNode laggingOwner;
    private boolean othersTellTheTime;
    private Runnable beforePause = () -> {};

    DetachedVolumeScenarioTest() {
        setScenario(new OwnershipScenario(6));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumedProcessDoesNotAnswerTheReadOfAPeer(boolean hasLearnedTheTime) {
        writeElsewhereDuringPause().run();
        if (hasLearnedTheTime) {
            cluster.runFor(Duration.ofSeconds(10));
        } else {
            dropDatagramsOf(pausedOwner);
        }

        for (int attempt = 0; attempt < 5; attempt++) {
            scenario.assertKeyIsRefused(laggingOwner);
        }
    }

    @Test
    @ExpectedToFail(value = "a query below level 5 carries no time", withExceptions = AssertionError.class)
    void resumedProcessDoesNotAnswerTheReadOfAPeerDuringAnUpgrade() {
        SimulatedCluster mixedCluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        MixedReleases releases = MixedReleases.initializeCluster(mixedCluster, 6, TokenScheme.GROUPED);
        setScenario(new OwnershipScenario(mixedCluster));
        SimulatedNode oldNode = scenario.getSuccessor(scenario.ownerC);
        cluster.getNodes().getActiveNodes().stream()
                .filter(node -> !node.equals(oldNode))
                .forEach(releases::upgradeNode);
        cluster.awaitSettled();
        writeElsewhereDuringPause().run();
        dropDatagramsOf(pausedOwner);

        for (int attempt = 0; attempt < 5; attempt++) {
            scenario.assertKeyIsRefused(laggingOwner);
        }
    }

    @Test
    void resumedProcessDoesNotAnswerTheScanOfAPeer() {
        Runnable resume = writeElsewhereDuringPause();
        dropDatagramsOf(pausedOwner);
        resume.run();

        Call scan = cluster.awaitReply(cluster.getClient().startScan(laggingOwner, TOKEN, 1));

        assertThat(scan.isSuccessful()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumedProcessDoesNotAnswerItsOwnRead(boolean readsClocks) {
        writeElsewhereDuringPause().run();
        if (!readsClocks) {
            dropDatagramsOf(pausedOwner);
        }

        for (int attempt = 0; attempt < 5; attempt++) {
            scenario.assertKeyIsRefused(pausedOwner);
        }
    }

    @Test
    void resumedProcessDoesNotAnswerACoordinatorThatWasPausedWithIt() {
        SimulatedNode coordinator = scenario.getSuccessor(pausedOwner);
        pausedNodes.add(coordinator);
        Runnable resume = writeElsewhereDuringPause();
        pausedNodes.forEach(this::dropDatagramsOf);
        resume.run();

        for (int attempt = 0; attempt < 5; attempt++) {
            scenario.assertKeyIsRefused(coordinator);
        }
    }

    /** The data loop handles no query between the two steps of its time, which cancel each other. */
    @Test
    void resumedProcessNoticesAPauseThatEqualsAnEarlierStepBack() {
        Duration step = Duration.ofMinutes(2);
        var pauseStartMillis = new AtomicLong();
        beforePause = () -> {
            cluster.getNodes().getAllNodes().forEach(node -> node.getHost().setClockSkew(step.negated()));
            cluster.runFor(Duration.ofSeconds(10));
            pauseStartMillis.set(cluster.getSimulation().getTrueTimeMillis());
        };
        Runnable resume = writeElsewhereDuringPause();
        cluster.runFor(step.minusMillis(cluster.getSimulation().getTrueTimeMillis() - pauseStartMillis.get()));
        resume.run();
        cluster.runFor(Duration.ofSeconds(10));

        scenario.assertKeyIsRefused(laggingOwner);
    }

    /** The local reply precedes the correction of the time, and the peer's reply then agrees with that time. */
    @Test
    void resumedProcessDiscardsItsOwnReplyFromBeforeItLearnedTheTime() {
        othersTellTheTime = true;
        writeElsewhereDuringPause().run();
        NetworkRule clockReadings = dropDatagramsOf(pausedOwner);
        NetworkRule replies = scenario.network.hold(
                packet -> packet.lane() == Lane.DATA && packet.source().equals(laggingOwner.getHost()));
        Call read = cluster.getClient().startGet(pausedOwner, Key.of(KEY));
        cluster.runUntil("the peer has replied", () -> replies.getMatchCount() > 0);

        clockReadings.remove();
        pausedOwner.getHost().setClockSkew(Duration.ZERO);
        cluster.runUntil(
                "the time is exact",
                () -> pausedOwner.getNode().getClusterClock().getTime().isExact());
        assertThat(read.isDone()).isFalse();
        replies.release();

        assertThat(cluster.awaitReply(read).isSuccessful()).isFalse();
    }

    @Test
    void resumedProcessWithItsVolumeServesBesideADeadRack() {
        int valueId = scenario.writeKey(pausedOwner);
        Runnable resume = pausedOwner.getHost().suspendWithWallClock();
        cluster.runFor(Duration.ofMinutes(1));
        scenario.ownerC.crash();
        resume.run();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.get(laggingOwner.getName(), KEY).getValueId()).isEqualTo(valueId);
    }

    private void setScenario(OwnershipScenario newScenario) {
        scenario = newScenario;
        cluster = scenario.cluster;
        pausedOwner = scenario.ownerA;
        laggingOwner = scenario.ownerB;
        pausedNodes.clear();
        pausedNodes.add(pausedOwner);
    }

    /** Leaves a write only on unreachable nodes, and returns the action that resumes the former machine. */
    private Runnable writeElsewhereDuringPause() {
        scenario.writeKey(pausedOwner);
        cluster.getLiveness().awaitReplicasConverged();
        scenario.assertReadable(laggingOwner, scenario.writeKeys(pausedOwner));
        beforePause.run();
        List<Runnable> resumeActions = pausedNodes.stream()
                .map(node -> node.getHost().suspendWithWallClock())
                .toList();
        NetworkRule pausedLink = scenario.network.partition(
                pausedNodes.stream().map(SimulatedNode::getHost).toList());
        NetworkRule laggingLink = cluster.partition(laggingOwner.getName());
        pausedOwner.getDisk().detach();
        SimulatedNode successor =
                cluster.getNodes().addClone(pausedOwner, pausedOwner.getDisk().getImage());
        successor.start();
        cluster.runUntil("the volume runs elsewhere", successor::isMember);
        cluster.runFor(Duration.ofSeconds(3));
        cluster.<ConfirmationOutcome>runCommand(
                "confirm-disk", callback -> successor.getAdmin().confirmDisk(pausedOwner.getName(), callback));
        scenario.awaitVoting(successor);
        scenario.writeKey(successor);

        successor.crash();
        List<SimulatedHost> connectedHosts = Stream.concat(pausedNodes.stream(), Stream.of(laggingOwner))
                .map(SimulatedNode::getHost)
                .toList();
        scenario.network.drop(
                packet -> !(connectedHosts.contains(packet.source()) && connectedHosts.contains(packet.destination()))
                        && !(othersTellTheTime && packet.requestType() == READ_CLOCKS_TYPE));
        return () -> {
            pausedLink.remove();
            laggingLink.remove();
            resumeActions.forEach(Runnable::run);
        };
    }

    private NetworkRule dropDatagramsOf(SimulatedNode node) {
        return scenario.network.drop(packet -> packet.lane() == Lane.DATAGRAM && packet.involvesHost(node.getHost()));
    }
}
