package dev.tessaline.simulator.scale;

import dev.tessaline.core.messaging.Transport;
import dev.tessaline.simulator.environment.Simulation;
import dev.tessaline.simulator.environment.TrafficCounter;
import java.time.Duration;

/** Measures what the hosts of a simulation send from the moment of its creation. */
final class TrafficMeter {
    /** The most that the transport adds to a message: sender stamp, authentication tag and type. */
    private static final int ENVELOPE_BYTES = 1400 - Transport.MAX_DATAGRAM_PAYLOAD_BYTES;

    private final Simulation simulation;
    private final TrafficCounter traffic;
    private final int nodeCount;
    private final Duration startTime;

    TrafficMeter(Simulation simulation, int nodeCount) {
        this.simulation = simulation;
        this.traffic = simulation.getNetwork().getTraffic();
        this.nodeCount = nodeCount;
        this.startTime = simulation.getScheduler().getTime();
        traffic.reset();
    }

    /** Returns the mean bytes per node and second, envelopes included. */
    Measurement measureRate(double limit) {
        double seconds = simulation.getScheduler().getTime().minus(startTime).toMillis() / 1000.0;
        double bytes = (double) (traffic.getByteCount() + ENVELOPE_BYTES * traffic.getMessageCount());
        return new Measurement("sent_bytes_per_second", bytes / nodeCount / seconds, limit);
    }

    Measurement measureMessageCount() {
        return new Measurement("sent_messages", (double) traffic.getMessageCount() / nodeCount, Measurement.NO_LIMIT);
    }

    Measurement measureLargestDatagram() {
        return new Measurement(
                "largest_datagram_payload_bytes", traffic.getMaxDatagramBytes(), Transport.MAX_DATAGRAM_PAYLOAD_BYTES);
    }
}
