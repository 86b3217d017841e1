package dev.tessaline.simulator.schedule;

import dev.tessaline.core.node.admin.NodeAdmin;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.time.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What the fault injectors of one run share, including the faults that have not ended yet. */
final class FaultContext {
    private static final int MIN_FAULT_DURATION_MILLIS = 20;

    final SimulatedCluster cluster;
    final NodeRegistry nodes;
    final Scheduler scheduler;
    final RandomChoices random;
    final RunParameters parameters;
    private final List<ActiveFault> activeFaults = new ArrayList<>();

    FaultContext(SimulatedCluster cluster, RandomChoices random, RunParameters parameters) {
        this.cluster = cluster;
        this.nodes = cluster.getNodes();
        this.scheduler = cluster.getSimulation().getScheduler();
        this.random = random;
        this.parameters = parameters;
    }

    /** Logs a fault that has just begun, and runs {@code undo} after a random duration. */
    void beginFault(String description, Runnable undo) {
        beginFault(description, drawFaultDuration(), undo);
    }

    void beginFault(String description, Duration duration, Runnable undo) {
        log(description);
        ActiveFault fault = new ActiveFault(description, undo);
        activeFaults.add(fault);
        scheduler.schedule(duration, fault::end);
    }

    Duration drawFaultDuration() {
        return random.drawMillis(MIN_FAULT_DURATION_MILLIS, parameters.maxFaultDurationMillis());
    }

    void endAllFaults() {
        while (!activeFaults.isEmpty()) {
            activeFaults.getFirst().end();
        }
    }

    /** A call of an operator's command. */
    @FunctionalInterface
    interface AdminCall {
        void run(NodeAdmin admin) throws AdminException;
    }

    /** Gives a command to {@code node} without waiting for its effect, and returns whether it was accepted. */
    boolean tryCommand(SimulatedNode node, String description, AdminCall call) {
        if (!node.isMember()) {
            return false;
        }
        try {
            call.run(node.getAdmin());
        } catch (AdminException refusal) {
            return false;
        }
        log("%s at %s".formatted(description, node));
        return true;
    }

    void log(String message) {
        cluster.getSimulation().log("fault", message);
    }

    private final class ActiveFault {
        private final String description;
        private final Runnable undo;

        ActiveFault(String description, Runnable undo) {
            this.description = description;
            this.undo = undo;
        }

        void end() {
            if (activeFaults.remove(this)) {
                log("end of: " + description);
                undo.run();
            }
        }
    }
}
