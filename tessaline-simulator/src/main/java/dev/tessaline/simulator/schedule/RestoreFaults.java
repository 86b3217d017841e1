package dev.tessaline.simulator.schedule;

import dev.tessaline.simulator.client.RestoreClient;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;

/** Adds restores of single keys to a run, and pauses some of the nodes that work on them, just before a read or a store. */
final class RestoreFaults {
    private static final double PAUSE_PROBABILITY = 0.1;

    private final FaultContext context;

    private RestoreFaults(FaultContext context) {
        this.context = context;
    }

    /** Returns a client that the caller stops when the faults end. */
    static RestoreClient startRestores(FaultContext context, ClockFaults clocks) {
        var client =
                new RestoreClient(context.nodes, context.cluster.getClient(), new RestoreFaults(context)::drawPause);
        client.setClusterTimeCorrect(clocks.isConfinedToOneRack());
        client.start();
        return client;
    }

    private Duration drawPause(SimulatedNode node) {
        if (!context.parameters.profile().allowsFailedRequestAt(node)
                || !context.random.drawBoolean(PAUSE_PROBABILITY)
                || !node.isRunning()) {
            return Duration.ZERO;
        }
        Duration duration = context.random.drawMillis(500, 20_000);
        new ProcessFaults(context)
                .pauseLoops(node + " in a restore", node.getHost().getProcess().getLoops(), duration);
        return duration;
    }
}
