package dev.tessaline.simulator.schedule;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Injects the faults that start healing. The schedule then often waits for one of its steps, so that the next faults, and
 * the return of the node, strike that step.
 */
final class HealingFaults implements NodeObserver {
    /** Detection, the witnesses' probes, the announcement and the claim. */
    private static final Duration HEALING_OVERHEAD = Duration.ofSeconds(20);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final long DISK_SIZE_BYTES = 1L << 40;

    private final FaultContext context;
    private final RandomChoices random;
    private final SimulatedOperator operator;
    private final NetworkFaults network;
    private final ProcessFaults processes;

    enum Kind {
        DEATH,
        LONG_CRASH,
        LONG_REBOOT,
        LONG_PAUSE,
        LONG_PARTITION,
        ADD_SPARE
    }

    HealingFaults(FaultContext context, SimulatedOperator operator, NetworkFaults network, ProcessFaults processes) {
        this.context = context;
        this.random = context.random;
        this.operator = operator;
        this.network = network;
        this.processes = processes;
    }

    void addSpares() {
        context.nodes.addObserver(this);
        context.nodes.getActiveNodes().forEach(this::onRangesChanged);
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            for (int count = random.drawElement(List.of(0, 1, 1, 1, 2)); count > 0; count--) {
                operator.addSpare(rack);
            }
        }
        context.cluster.runFor(Duration.ofSeconds(3));
    }

    /** Gives each process a large, empty disk, so that a rack without a spare has room. */
    @Override
    public void onRangesChanged(SimulatedNode node) {
        if (node.isRunning()) {
            node.getNode().getHealth().addMeasure(Measure.DISK_SIZE_BYTES, () -> DISK_SIZE_BYTES);
            node.getNode().getHealth().addMeasure(Measure.DISK_FREE_BYTES, () -> DISK_SIZE_BYTES);
        }
    }

    void injectFault(Consumer<Kind> onInjected) {
        List<SimulatedNode> members = context.nodes.getRunningMembers().stream()
                .filter(node -> node.getMember().isActive())
                .toList();
        if (members.isEmpty()) {
            return;
        }
        SimulatedNode node = random.drawElement(members);
        NodeId id = node.getId();
        Kind kind = random.drawElement(List.of(Kind.values()));
        HealingSettings settings = context.parameters.cluster().protocol().healing();
        Duration healingDuration = settings.getRequiredDelay(
                        false, !hasStandbyNode(node.getRack()) && random.drawBoolean(0.5))
                .plus(HEALING_OVERHEAD);
        // The end of the outage falls into every step.
        Duration duration = healingDuration.plusMillis(random.drawInt(-10_000, 10_000));
        if (!tryInjectFault(kind, node, duration)) {
            return;
        }
        onInjected.accept(kind);
        if (kind != Kind.ADD_SPARE && random.drawBoolean(0.8)) {
            context.scheduler.runUntil(drawStep(id, node.getRack()), healingDuration, POLL_INTERVAL);
        }
    }

    private boolean tryInjectFault(Kind kind, SimulatedNode node, Duration duration) {
        boolean injected = true;
        switch (kind) {
            case DEATH -> injected = operator.destroyNode(node);
            case LONG_CRASH -> {
                context.beginFault("crash " + node, duration, () -> ProcessFaults.startIfStopped(node));
                node.crash();
            }
            case LONG_REBOOT -> {
                context.beginFault("reboot " + node, duration, () -> ProcessFaults.startIfStopped(node));
                node.losePower();
            }
            case LONG_PAUSE ->
                processes.pauseLoops(node.getName(), node.getHost().getProcess().getLoops(), duration);
            case LONG_PARTITION -> network.partitionNodes(List.of(node), duration);
            case ADD_SPARE -> injected = operator.addSpare(node.getRack());
        }
        return injected;
    }

    private BooleanSupplier drawStep(NodeId id, int rack) {
        Predicate<SimulatedNode> hasReachedStep = random.<Predicate<SimulatedNode>>drawElement(List.of(
                node -> node.getMember().healing().predecessor().equals(id),
                node -> Stream.ofNullable(node.getView().getMember(id))
                        .anyMatch(member -> member.state() == NodeState.OUT),
                node -> !node.getStates()
                        .findRanges(state -> state.descriptor().isFenced(rack))
                        .isEmpty()));
        return () -> context.nodes.getRunningMembers().stream().anyMatch(hasReachedStep);
    }

    private boolean hasStandbyNode(int rack) {
        return context.nodes.getActiveNodes(rack).stream()
                .anyMatch(node -> node.isMember() && node.getMember().state().isStandby());
    }
}
