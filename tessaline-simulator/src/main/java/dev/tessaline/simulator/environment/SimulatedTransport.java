package dev.tessaline.simulator.environment;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The transport of one event loop. A request or datagram reaches whichever process has its address on arrival. A reply
 * on a connection reaches only the loop that sent the request.
 */
public final class SimulatedTransport implements Transport {
    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final int loopIndex;

    SimulatedTransport(SimulatedNetwork network, SimulatedProcess process, int loopIndex) {
        this.network = network;
        this.process = process;
        this.loopIndex = loopIndex;
    }

    @Override
    public void send(Lane lane, NodeAddress destination, Message message) {
        SimulatedHost host = network.findHost(destination);
        if (host != null) {
            transmitMessage(lane, host, message, null);
        }
    }

    private void transmitMessage(Lane lane, SimulatedHost destination, Message message, @Nullable Delivery request) {
        // A listener can crash this process in the middle of a task.
        if (getLoop().eventLoop().isStopped()) {
            return;
        }
        byte[] payload = message.toBytes();
        int maxBytes = lane == Lane.DATAGRAM ? MAX_DATAGRAM_PAYLOAD_BYTES : MAX_MESSAGE_BYTES;
        if (payload.length > maxBytes) {
            throw new IllegalStateException("a message on lane %s must be at most %d bytes, got %d of type %d"
                    .formatted(lane, maxBytes, payload.length, message.getType()));
        }
        int requestType = request == null ? message.getType() : request.packet.requestType();
        ProcessStamp stamp = process.getLocalProcess().createStamp();
        Packet packet = new Packet(
                process.getHost(), destination, lane, message.getType(), requestType, request != null, stamp, payload);
        SimulatedLoop connectedLoop = request == null || lane == Lane.DATAGRAM ? null : request.origin.getLoop();
        FeatureLevel level = process.getLocalProcess().getFeatureLevel();
        network.transmitPacket(packet, () -> deliverPacket(packet, level, connectedLoop));
    }

    private void deliverPacket(Packet packet, FeatureLevel level, @Nullable SimulatedLoop connectedLoop) {
        SimulatedLoop receiver = connectedLoop != null ? connectedLoop : network.findListeningLoop(packet);
        if (receiver != null
                && isWireVersionAccepted(
                        packet.lane(), level, receiver.transport().process.getLocalProcess())) {
            receiver.eventLoop().deliverEvent(new Delivery(packet, level, this, receiver));
        }
    }

    /** A datagram must be readable by its receiver. A connection also needs the reverse. */
    private boolean isWireVersionAccepted(Lane lane, FeatureLevel level, LocalProcess receiver) {
        return receiver.getSupportedLevel().isAtLeast(level)
                && (lane == Lane.DATAGRAM
                        || process.getLocalProcess().getSupportedLevel().isAtLeast(receiver.getFeatureLevel()));
    }

    private SimulatedLoop getLoop() {
        return process.getLoops().get(loopIndex);
    }

    private record Delivery(Packet packet, FeatureLevel level, SimulatedTransport origin, SimulatedLoop receiver)
            implements Sender, Runnable {
        @Override
        public void run() {
            receiver.dispatcher().reportSender(this);
            receiver.dispatcher().dispatch(this, packet.type(), new WireReader(packet.payload()));
        }

        @Override
        public ProcessStamp getStamp() {
            return packet.stamp();
        }

        @Override
        public FeatureLevel getFeatureLevel() {
            return level;
        }

        @Override
        public boolean isProxy() {
            return origin.process.getLocalProcess().isProxy();
        }

        @Override
        public void reply(Message message) {
            receiver.transport().transmitMessage(packet.lane(), packet.source(), message, this);
        }
    }
}
