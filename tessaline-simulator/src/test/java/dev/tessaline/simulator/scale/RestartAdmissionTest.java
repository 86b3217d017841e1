package dev.tessaline.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RestartAdmissionTest {
    private final SimulatedCluster cluster = createClusterWithManyPeers();
    private final SimulatedNode node = cluster.getNode("a5");

    @Test
    void restartedNodeContactsItsWitnessesInTurnAndVotesAgain() {
        Set<SimulatedHost> contactedHosts = new HashSet<>();
        cluster.getNetwork().addSendListener(packet -> {
            if (isControlRequest(packet)) {
                contactedHosts.add(packet.destination());
            }
        });
        NetworkRule heldRequests = cluster.getNetwork().hold(this::isControlRequest);
        node.restart();
        cluster.runFor(Duration.ofMillis(900));
        assertThat(contactedHosts).hasSizeBetween(32, 33);

        heldRequests.release();
        cluster.getSimulation().runUntil("the node is ready", Duration.ofSeconds(1), node::isReady);

        assertThat(contactedHosts).hasSizeGreaterThan(40);
    }

    @Test
    void startingNodeAsksFewMembersAboutItsPredecessors() {
        Set<SimulatedHost> askedHosts = new HashSet<>();
        cluster.getNetwork().addSendListener(packet -> {
            if (packet.source().equals(node.getHost()) && !node.isMember()) {
                askedHosts.add(packet.destination());
            }
        });

        node.restart();
        cluster.runUntil("the node is a member", node::isMember);

        assertThat(askedHosts).hasSizeBetween(6, 40);
    }

    private static SimulatedCluster createClusterWithManyPeers() {
        SimulatedCluster cluster = new SimulatedCluster(1, FullNodeScenarios.createSettings(24));
        cluster.initialize(120, TokenScheme.INDEPENDENT);
        cluster.awaitSettled();
        return cluster;
    }

    private boolean isControlRequest(Packet packet) {
        return packet.source().equals(node.getHost()) && packet.lane() == Lane.CONTROL && !packet.isReply();
    }
}
