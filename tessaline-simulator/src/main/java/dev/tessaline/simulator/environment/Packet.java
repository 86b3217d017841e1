package dev.tessaline.simulator.environment;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.ProcessStamp;

/**
 * One encoded message on the network.
 *
 * @param requestType for a reply, the type of the message that started the exchange; otherwise equal to {@code type}
 */
@SuppressWarnings("ArrayRecordComponent") // Packets are never compared, and nobody modifies the payload.
public record Packet(
        SimulatedHost source,
        SimulatedHost destination,
        Lane lane,
        int type,
        int requestType,
        boolean isReply,
        ProcessStamp stamp,
        byte[] payload) {

    public boolean involvesHost(SimulatedHost host) {
        return source.equals(host) || destination.equals(host);
    }

    @Override
    public String toString() {
        return "%s -> %s %s type %d%s, %d bytes"
                .formatted(source, destination, lane, requestType, isReply ? " reply" : "", payload.length);
    }
}
