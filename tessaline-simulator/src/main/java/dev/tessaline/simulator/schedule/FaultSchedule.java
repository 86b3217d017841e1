package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Injects the faults of one run. Half of them start at a random time on a random node. The others strike a node at the
 * instant at which one of its ownership steps has become durable or has been published, so that every step of a
 * handoff, takeover and restart is followed by every kind of fault in some seeds.
 */
final class FaultSchedule implements NodeObserver {
    private static final String OWNERSHIP_KEY_PREFIX = "ownership/";
    private static final int MAX_SKIPPED_STEP_COUNT = 24;
    private static final double HEALING_FAULT_PROBABILITY = 0.3;
    static final Duration WHOLE_RUN_DURATION = Duration.ofDays(1);

    private final FaultContext context;
    private final Workload workload;
    private final NetworkFaults network;
    private final ProcessFaults processes;
    private final ClockFaults clocks;
    private final DiskDamage disks;
    private final SimulatedOperator operator;
    private final DiskOperator diskOperator;
    private final FullDiskFaults fullDisks;
    private final HealingFaults healing;
    private @Nullable SimulatedNode lastSteppedNode;
    private long stepCount;

    FaultSchedule(FaultContext context, ClockFaults clocks, Workload workload) {
        DamageLimit limit = new DamageLimit(context);
        this.context = context;
        this.workload = workload;
        this.clocks = clocks;
        this.network = new NetworkFaults(context, limit);
        this.processes = new ProcessFaults(context);
        this.disks = new DiskDamage(context, limit, network, processes);
        this.diskOperator = new DiskOperator(context, limit);
        this.operator = new SimulatedOperator(context, limit, network);
        this.fullDisks = new FullDiskFaults(context, operator, processes, disks);
        this.healing = new HealingFaults(context, operator, network, processes);
    }

    /** Runs the simulation through all faults, passes each to {@code onInjected}, and returns as they stop. */
    void injectFaults(Consumer<FaultKind> onInjected) {
        context.nodes.addObserver(this);
        for (SimulatedNode node : context.nodes.getAllNodes()) {
            node.getDisk().setChangeLogCapacity(context.parameters.changeLogCapacity());
            disks.takeSnapshot(node);
        }
        if (context.parameters.profile().isSevere()) {
            beginBackgroundFaults();
        }
        for (int index = 0; index < context.parameters.faultCount(); index++) {
            FaultKind kind = context.random.drawElement(context.parameters.faultKinds());
            if (injectFault(kind, awaitNextTarget())) {
                onInjected.accept(kind);
            }
        }
        context.cluster.runFor(context.drawFaultDuration());
        context.log("all faults stop");
        context.endAllFaults();
        context.cluster.getNetwork().setConditions(NetworkConditions.RELIABLE);
        operator.superviseCluster();
        diskOperator.superviseDisks();
        context.cluster.runUntil("the results of all commands", () -> !operator.hasPendingCommand());
    }

    /** Like {@link #injectFaults}, in a cluster with spares, and with {@link HealingFaults} before and between the others. */
    void injectFaultsWithHealing(Consumer<FaultKind> onInjected, Consumer<HealingFaults.Kind> onHealingFault) {
        healing.addSpares();
        healing.injectFault(onHealingFault);
        injectFaults(onInjected.andThen(_ -> {
            if (context.random.drawBoolean(HEALING_FAULT_PROBABILITY)) {
                healing.injectFault(onHealingFault);
            }
        }));
    }

    /** See {@link SimulatedOperator#removeHealedNodes}. */
    void removeHealedNodes() {
        operator.removeHealedNodes();
    }

    DiskDamage getDiskDamage() {
        return disks;
    }

    @Override
    public void onRangesChanged(SimulatedNode node) {
        lastSteppedNode = node;
        stepCount++;
        if (context.random.drawBoolean(0.15)) {
            workload.sendBurstDuringMove(node);
        }
    }

    @Override
    public void onMetadataStored(SimulatedNode node, MetadataBatch batch) {
        if (batch.getPuts().keySet().stream().anyMatch(key -> key.startsWith(OWNERSHIP_KEY_PREFIX))) {
            onRangesChanged(node);
            disks.takeSnapshot(node);
        }
    }

    private void beginBackgroundFaults() {
        context.cluster.getNetwork().setConditions(context.parameters.network());
        List<SimulatedNode> founders = context.nodes.getActiveNodes();
        clocks.beginBackgroundFaults();
        if (context.random.drawBoolean(0.4)) {
            network.delayLanes(context.random.drawElement(founders), WHOLE_RUN_DURATION);
        }
    }

    private SimulatedNode awaitNextTarget() {
        RandomChoices random = context.random;
        int maxGapMillis = context.parameters.maxFaultGapMillis();
        boolean stepped = false;
        if (random.drawBoolean(0.5)) {
            context.cluster.runFor(random.drawMillis(maxGapMillis / 30.0, maxGapMillis));
        } else {
            long targetStepCount = stepCount + random.drawInt(1, MAX_SKIPPED_STEP_COUNT);
            stepped = context.scheduler.runUntil(() -> stepCount >= targetStepCount, Duration.ofMillis(maxGapMillis));
        }
        List<SimulatedNode> candidates = context.nodes.getActiveNodes().stream()
                .filter(context.parameters.profile()::allowsFaultAt)
                .toList();
        if (stepped && lastSteppedNode != null && candidates.contains(lastSteppedNode) && random.drawBoolean(0.7)) {
            return lastSteppedNode;
        }
        return random.drawElement(candidates);
    }

    /** Returns false if the fault does not apply to {@code node} now, or would exceed the damage limit. */
    private boolean injectFault(FaultKind kind, SimulatedNode node) {
        boolean injected = true;
        switch (kind) {
            case PARTITION_NODE -> network.partitionNodes(List.of(node));
            case PARTITION_RACK -> network.partitionNodes(context.nodes.getActiveNodes(node.getRack()));
            case PARTITION_SUBSET -> network.partitionNodes(network.drawNodes());
            case PARTITION_LANES -> network.partitionLanes(node);
            case CUT_ONE_WAY -> network.cutOneWay(node);
            case CUT_LINK -> network.cutLink(node);
            case LOSE_PACKETS -> network.losePackets(node);
            case DELAY_LANES -> network.delayLanes(node, context.drawFaultDuration());
            case HOLD_MESSAGES -> network.holdMessages(node);
            case CRASH_NODE -> processes.crashNode(node);
            case CRASH_RACK -> context.nodes.getActiveNodes(node.getRack()).forEach(processes::crashNode);
            case CRASH_ALL -> context.nodes.getActiveNodes().forEach(processes::crashNode);
            case STOP_GRACEFULLY -> processes.stopGracefully(node);
            case PAUSE_PROCESS -> processes.pauseProcess(node);
            case PAUSE_LOOP -> processes.pauseLoop(node);
            case SKEW_CLOCK -> clocks.skewNode(node, context.drawFaultDuration());
            case SKEW_RACK_CLOCKS -> clocks.skewRack(node.getRack(), context.drawFaultDuration());
            case SUSPEND_HOST -> clocks.suspendHost(node);
            case SLOW_DISK -> processes.slowDisk(node);
            case FILL_DISK -> processes.fillDisk(node);
            case FILL_RECEIVER -> injected = fullDisks.fillReceiver(node.getRack());
            case LEAVE_FULL_DISK -> injected = fullDisks.leaveOnFullDisk(node);
            case FAIL_DISK_OPERATIONS -> processes.failDiskOperations(node);
            case WIPE_DISK -> injected = disks.wipeDisk(node);
            case RESTORE_COPY -> injected = disks.restoreCopy(node);
            case ROLL_BACK_DISK -> injected = disks.rollBackDisk(node);
            case ROLL_BACK_BESIDE_LAGGING_RACK -> injected = disks.rollBackBesideLaggingRack(node);
            case MOVE_DISK_AND_ROLL_BACK -> injected = disks.moveDiskAndRollBack(node, diskOperator);
            case START_CLONE -> injected = disks.startClone(node);
            case CONFIRM_DISK -> injected = diskOperator.confirmDisk(node);
            case CORRUPT_DISK -> injected = disks.corruptDisk(node);
            case JOIN -> injected = operator.joinRack(context.random.drawInt(0, Member.RACK_COUNT - 1));
            case JOIN_ALL_RACKS -> injected = operator.joinAllRacks();
            case JOIN_NAME_TWICE -> injected = operator.joinNameTwice(node.getRack());
            case JOIN_RACK_TWICE -> injected = operator.joinRackTwice(node.getRack());
            case LEAVE -> injected = operator.startLeave(node);
            case CANCEL_MOVE -> injected = operator.cancelMove();
            case REBALANCE -> injected = operator.rebalanceRack(node);
            case REPLACE_NODE -> injected = operator.replaceNode(node);
            case REMOVE_DEAD_NODE -> injected = operator.removeDeadNode(node);
            case REMOVE_LIVE_NODE -> injected = operator.removeLiveNode(node);
        }
        return injected;
    }
}
