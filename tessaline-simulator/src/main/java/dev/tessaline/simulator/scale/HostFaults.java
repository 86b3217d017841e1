package dev.tessaline.simulator.scale;

import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.environment.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The fault schedules of the scale scenarios. */
final class HostFaults {
    private static final Duration PAUSE_TIME = Duration.ofSeconds(2);
    private static final Duration PAUSE_PERIOD = Duration.ofSeconds(3);
    private static final Duration PAUSE_PHASE_TIME = Duration.ofMinutes(5);
    private static final int PAUSE_GROUP_COUNT = 10;

    private HostFaults() {}

    /** A fault of all links of some hosts. */
    enum LinkFault {
        LOSS,
        INBOUND_CUT,
        OUTBOUND_CUT;

        private static final double LOSS_PROBABILITY = 0.8;
        private static final Duration FAULT_TIME = Duration.ofMinutes(1);

        /** Applies this fault to {@code hosts} for a minute. */
        void runOn(Simulation simulation, List<SimulatedHost> hosts) {
            Set<SimulatedHost> faulty = new HashSet<>(hosts);
            Predicate<Packet> inbound = packet -> faulty.contains(packet.destination());
            Predicate<Packet> outbound = packet -> faulty.contains(packet.source());
            SimulatedNetwork network = simulation.getNetwork();
            NetworkRule rule = switch (this) {
                case LOSS -> network.drop(inbound.or(outbound), LOSS_PROBABILITY);
                case INBOUND_CUT -> network.drop(inbound);
                case OUTBOUND_CUT -> network.drop(outbound);
            };
            simulation.runFor(FAULT_TIME);
            rule.remove();
        }
    }

    /** For five minutes, pauses a random tenth of {@code hosts} for 2 s in every 3 s. */
    static void runPauses(Simulation simulation, List<SimulatedHost> hosts) {
        RandomGenerator random = simulation.createRandom();
        List<SimulatedHost> shuffled = new ArrayList<>(hosts);
        for (long round = PAUSE_PHASE_TIME.dividedBy(PAUSE_PERIOD); round > 0; round--) {
            Collections.shuffle(shuffled, random);
            shuffled.subList(0, Math.ceilDiv(hosts.size(), PAUSE_GROUP_COUNT)).forEach(host -> host.pause(PAUSE_TIME));
            simulation.runFor(PAUSE_PERIOD);
        }
    }
}
