package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleRepairTrafficTest {
    private static final int PEER_COUNT = 500;
    private static final int DATAGRAM_ENVELOPE_BYTES = 1400 - Transport.MAX_DATAGRAM_PAYLOAD_BYTES;

    @Test
    void aNodeWithFiveHundredPeersSendsUnderThreeKilobytesPerSecondAndOpensNoConnection() {
        RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairSettings.DEFAULT.fitToMemory(1 << 20));
        Replica node = cluster.addReplica();
        for (long index = 0; index < PEER_COUNT / 2; index++) {
            RepairOnlyCluster.setVotingOwners(
                    new TokenRange(index << 50, ((index + 1) << 50) - 1),
                    node,
                    cluster.addReplica(),
                    cluster.addReplica());
        }
        // Only this node has 500 peers. Where all have, each sends as many replies as it receives.
        List<Packet> packets = new ArrayList<>();
        cluster.simulation.getNetwork().addSendListener(packet -> {
            if (node.host.equals(packet.isReply() ? packet.destination() : packet.source())) {
                packets.add(packet);
            }
        });

        Duration duration = Duration.ofSeconds(60);
        cluster.simulation.runFor(duration);

        assertThat(packets).allMatch(packet -> packet.lane() == Lane.DATAGRAM);
        assertThat(packets.stream().filter(Packet::isReply).map(Packet::source).distinct())
                .hasSizeGreaterThan(50);
        long byteCount = packets.stream()
                .mapToLong(packet -> packet.payload().length + DATAGRAM_ENVELOPE_BYTES)
                .sum();
        assertThat(byteCount / duration.toSeconds()).isLessThan(3000);
    }
}
