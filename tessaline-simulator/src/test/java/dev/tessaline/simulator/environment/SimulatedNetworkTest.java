package dev.tessaline.simulator.environment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private static final int MESSAGE_TYPE = 1;
    private static final Duration ONE_SECOND = Duration.ofSeconds(1);

    private final Simulation simulation = new Simulation(1);
    private final List<String> receivers = new ArrayList<>();
    private final SimulatedHost first = startProcess(simulation.addHost("first"));
    private final SimulatedHost second = startProcess(simulation.addHost("second"));

    private record Padding(int sizeBytes) implements Message {
        @Override
        public int getType() {
            return MESSAGE_TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeRaw(new byte[sizeBytes], 0, sizeBytes);
        }
    }

    @Test
    void oneWayCutDropsOneDirection() {
        simulation.getNetwork().cutOneWay(List.of(first), List.of(second));
        sendDatagram(first, second, 10);
        sendDatagram(second, first, 20);
        simulation.runFor(ONE_SECOND);

        assertThat(receivers).containsExactly("first");
        assertThat(simulation.getNetwork().getTraffic().getByteCount(MESSAGE_TYPE, MESSAGE_TYPE))
                .isEqualTo(30);
    }

    @Test
    void heldMessageReachesTheNextProcessOfItsDestination() {
        NetworkRule rule = simulation.getNetwork().hold(_ -> true);
        sendDatagram(first, second, 1);
        simulation.runFor(ONE_SECOND);
        assertThat(receivers).isEmpty();

        second.crash();
        startProcess(second);
        rule.release();
        simulation.runFor(ONE_SECOND);
        assertThat(receivers).containsExactly("second");
    }

    @Test
    void pausedProcessReceivesWhenItResumes() {
        second.pause(Duration.ofMillis(1500));
        sendDatagram(first, second, 1);
        simulation.runFor(ONE_SECOND);
        assertThat(receivers).isEmpty();
        simulation.runFor(ONE_SECOND);
        assertThat(receivers).containsExactly("second");
    }

    @Test
    void oversizedDatagramFailsTheSimulation() {
        assertThatThrownBy(() -> sendDatagram(first, second, Transport.MAX_DATAGRAM_PAYLOAD_BYTES + 1))
                .hasMessageContaining("at most " + Transport.MAX_DATAGRAM_PAYLOAD_BYTES);
    }

    @Test
    void limitedLinkDelaysMessagesByTheirBytesAndDropsThoseBeyondItsQueue() {
        simulation.getNetwork().limitLink(second, LinkCapacity.ofBytesPerSecond(1000));
        for (int count = 0; count < 10; count++) {
            sendMessage(Lane.BULK, first, second, 450);
        }
        sendDatagram(first, second, 1);

        simulation.runFor(Duration.ofMillis(10));
        assertThat(receivers).as("the datagram").hasSize(1);
        simulation.runFor(ONE_SECOND);
        assertThat(receivers).hasSize(1 + 2);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(receivers).hasSize(1 + 5);
    }

    @Test
    void limitedLinkCarriesMessagesOfOneInstantInOnePacket() {
        simulation.getNetwork().limitLink(first, LinkCapacity.ofPacketsPerSecond(1));
        sendMessage(Lane.BULK, first, second, 10);
        sendMessage(Lane.BULK, first, second, 10);
        simulation.runFor(Duration.ofMillis(10));
        sendMessage(Lane.BULK, first, second, 10);

        simulation.runFor(ONE_SECOND);
        assertThat(receivers).hasSize(2);
        simulation.runFor(ONE_SECOND);
        assertThat(receivers).hasSize(3);
    }

    private SimulatedHost startProcess(SimulatedHost host) {
        host.startProcess(0)
                .getControlLoop()
                .dispatcher()
                .register(MESSAGE_TYPE, (_, _) -> receivers.add(host.getName()));
        return host;
    }

    private static void sendDatagram(SimulatedHost source, SimulatedHost destination, int sizeBytes) {
        sendMessage(Lane.DATAGRAM, source, destination, sizeBytes);
    }

    private static void sendMessage(Lane lane, SimulatedHost source, SimulatedHost destination, int sizeBytes) {
        source.getProcess().getControlLoop().transport().send(lane, destination.getAddress(), new Padding(sizeBytes));
    }
}
