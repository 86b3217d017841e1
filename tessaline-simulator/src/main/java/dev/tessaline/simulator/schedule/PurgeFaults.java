package dev.tessaline.simulator.schedule;

import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;

/**
 * Lets one purge round overtake another, while proposals leave their promises open. A general fault seldom does that: it
 * delays all messages of a node, and then no other round succeeds either, since each needs all three replicas.
 */
final class PurgeFaults {
    private static final int PHASE_COUNT = 6;
    private static final Duration PHASE_DURATION = Duration.ofSeconds(10);
    private static final int MAX_STEP_DELAY_MILLIS = 6000;

    private final FaultContext context;
    private final SimulatedNetwork network;

    PurgeFaults(FaultContext context) {
        this.context = context;
        this.network = context.cluster.getNetwork();
    }

    /** Runs the simulation through all faults, and returns as they stop. */
    void injectFaults() {
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            delayPurgeSteps(drawHost());
            dropStores(drawHost());
            context.cluster.runFor(PHASE_DURATION);
        }
        context.log("all faults stop");
        context.endAllFaults();
    }

    private SimulatedHost drawHost() {
        SimulatedNode node = context.random.drawElement(context.nodes.getActiveNodes());
        return node.getHost();
    }

    /** A pass takes its number from the replies to the step before it, so it is accepted however late those are. */
    private void delayPurgeSteps(SimulatedHost host) {
        Duration maxDelay = context.random.drawMillis(MAX_STEP_DELAY_MILLIS / 6.0, MAX_STEP_DELAY_MILLIS);
        NetworkRule rule = network.delay(packet -> packet.source().equals(host) && endsPass(packet), maxDelay);
        context.beginFault(
                "delay the purges of %s by up to %s".formatted(host, maxDelay), PHASE_DURATION, rule::remove);
    }

    /** The prepares of {@code host} then reach only its own replica. */
    private void dropStores(SimulatedHost host) {
        NetworkRule rule =
                network.drop(packet -> packet.source().equals(host) && packet.type() == RequestBatch.STORE_TYPE);
        context.beginFault("drop the stores of " + host, PHASE_DURATION, rule::remove);
    }

    private static boolean endsPass(Packet packet) {
        if (packet.type() != PurgeProtocol.RUN_STEP.type()) {
            return false;
        }
        var reader = new WireReader(packet.payload());
        // The id of the call precedes the request.
        reader.skip(Long.BYTES);
        return PurgeProtocol.RUN_STEP.requestDecoder().apply(reader).step() == PurgeProtocol.Step.PURGE;
    }
}
