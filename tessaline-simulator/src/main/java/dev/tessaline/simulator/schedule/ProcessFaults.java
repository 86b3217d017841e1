package dev.tessaline.simulator.schedule;

import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;

/** Injects the faults of hosts that lose no synced data, so any number of them may overlap. */
final class ProcessFaults {

    private final FaultContext context;
    private final RandomChoices random;

    ProcessFaults(FaultContext context) {
        this.context = context;
        this.random = context.random;
    }

    /** Kills the process, or in a third of the cases reboots its host. */
    void crashNode(SimulatedNode node) {
        if (!node.isRunning()) {
            return;
        }
        if (random.drawBoolean(1.0 / 3)) {
            context.beginFault("reboot " + node, () -> startIfStopped(node));
            node.losePower();
        } else {
            context.beginFault("crash " + node, () -> startIfStopped(node));
            node.crash();
        }
    }

    void stopGracefully(SimulatedNode node) {
        if (node.isRunning()) {
            context.beginFault("stop " + node, () -> startIfStopped(node));
            node.stopGracefully();
        }
    }

    void pauseProcess(SimulatedNode node) {
        if (node.isRunning()) {
            pauseLoops(node.getName(), node.getHost().getProcess().getLoops());
        }
    }

    void pauseLoop(SimulatedNode node) {
        if (node.isRunning()) {
            List<SimulatedLoop> loops = node.getHost().getProcess().getLoops();
            int loopIndex = random.drawInt(0, loops.size() - 1);
            pauseLoops("loop %d of %s".formatted(loopIndex, node), List.of(loops.get(loopIndex)));
        }
    }

    void slowDisk(SimulatedNode node) {
        Duration latency = random.drawMillis(10, 1000);
        node.getDisk().setLatency(latency);
        context.beginFault(
                "slow the disk of %s to %s".formatted(node, latency),
                () -> node.getDisk().setLatency(SimulatedDisk.DEFAULT_LATENCY));
    }

    void fillDisk(SimulatedNode node) {
        node.getDisk().setFull(true);
        context.beginFault("fill the disk of " + node, () -> node.getDisk().setFull(false));
    }

    void failDiskOperations(SimulatedNode node) {
        double probability = random.drawElement(List.of(0.05, 0.3));
        node.getDisk().setErrorProbability(probability);
        context.beginFault(
                "fail %s of the disk operations of %s".formatted(probability, node),
                () -> node.getDisk().setErrorProbability(0));
    }

    static void startIfStopped(SimulatedNode node) {
        if (!node.isRunning() && !node.isRetired()) {
            node.start();
        }
    }

    private void pauseLoops(String description, List<SimulatedLoop> loops) {
        pauseLoops(description, loops, context.drawFaultDuration());
    }

    void pauseLoops(String description, List<SimulatedLoop> loops, Duration duration) {
        loops.forEach(loop -> loop.eventLoop().pause(duration));
        context.beginFault(
                "pause " + description,
                duration,
                () -> loops.forEach(loop -> loop.eventLoop().resume()));
    }
}
