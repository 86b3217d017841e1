package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.check.SingleClusterChecker;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;

/**
 * Creates a run's cluster by repeating {@code init} through several nodes at once, with loss, partitions and crashes. A
 * founder that crashes before it has the genesis record must rebuild, so only the first initiator's rack crashes.
 */
final class ContestedCreation {
    private static final Duration CREATION_TIMEOUT = Duration.ofMinutes(1);

    private final FaultContext context;
    private final RandomChoices random;
    private final NetworkFaults network;
    private final ProcessFaults processes;
    private boolean created;

    ContestedCreation(FaultContext context) {
        this.context = context;
        this.random = context.random;
        this.network = new NetworkFaults(context, new DamageLimit(context));
        this.processes = new ProcessFaults(context);
    }

    void createCluster() {
        context.cluster.getNetwork().addSendListener(new SingleClusterChecker()::checkPacket);
        for (int index = 0; index < context.parameters.founderCount(); index++) {
            context.nodes.addNode(context.nodes.createName(index % Member.RACK_COUNT));
        }
        List<SimulatedNode> founders = context.nodes.getActiveNodes();
        founders.forEach(SimulatedNode::start);
        context.cluster.runFor(random.drawMillis(1, 2000));

        context.cluster.getNetwork().setConditions(context.parameters.network());
        SimulatedNode firstInitiator = random.drawElement(founders);
        repeatInit(firstInitiator);
        random.drawSubset(founders, 0.6).forEach(this::repeatInit);
        for (int count = random.drawInt(1, 8); count > 0; count--) {
            context.cluster.runFor(random.drawMillis(0.05, 1000));
            injectFault(random.drawElement(founders), firstInitiator.getRack());
        }
        context.cluster.runFor(random.drawMillis(10, 15_000));
        context.endAllFaults();
        context.cluster.getNetwork().setConditions(NetworkConditions.RELIABLE);

        if (!context.scheduler.runUntil(() -> founders.stream().allMatch(SimulatedNode::isMember), CREATION_TIMEOUT)) {
            throw new CheckFailure(Check.SINGLE_CLUSTER, "init has not finished after " + CREATION_TIMEOUT);
        }
        created = true;
        context.cluster.awaitSettled();
    }

    private void repeatInit(SimulatedNode initiator) {
        if (created || initiator.isMember()) {
            return;
        }
        if (initiator.isRunning()) {
            initiator
                    .getAdmin()
                    .initialize(
                            context.parameters.founderCount(),
                            TokenScheme.GROUPED,
                            Callback.of(_ -> {}, refusal -> context.log("init refused: " + refusal.getMessage())));
        }
        context.scheduler.schedule(random.drawMillis(20, 1000), () -> repeatInit(initiator));
    }

    private void injectFault(SimulatedNode node, int crashingRack) {
        random.<Runnable>drawElement(List.of(
                        () -> network.partitionNodes(network.drawNodes()),
                        () -> network.partitionLanes(node),
                        () -> network.cutOneWay(node),
                        () -> network.losePackets(node),
                        () -> network.holdMessages(node),
                        () -> processes.crashNode(random.drawElement(context.nodes.getActiveNodes(crashingRack))),
                        () -> context.nodes.getActiveNodes(crashingRack).forEach(processes::crashNode)))
                .run();
    }
}
