package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ring.Member;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.NodeObserver;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Injects wrong clocks. In some runs they are confined to one rack and have any size, so cluster time must stay correct. In the
 * others any clock may be wrong by a few minutes, or by a year in a run with {@link FutureTimestamps}, and only the checks that depend on
 * no clock apply.
 */
final class ClockFaults implements NodeObserver {
    private static final Duration MAX_CONFINED_SKEW = Duration.ofDays(60 * 365);
    private static final Duration MAX_UNCONFINED_SKEW = Duration.ofMinutes(5);

    private final FaultContext context;
    private final RandomChoices random;
    private final boolean confined;
    private final int faultyRack;
    private final Map<Integer, Duration> skewsByRack = new HashMap<>();
    private final Duration maxUnconfinedSkew;
    private Duration commonSkew = Duration.ZERO;

    /** May make a rack's clocks wrong at once, so that its nodes are wrong from before their first start. */
    ClockFaults(FaultContext context, boolean upgrading, boolean hasFutureTimestamps) {
        RunProfile profile = context.parameters.profile();
        this.context = context;
        this.random = context.random;
        this.maxUnconfinedSkew = hasFutureTimestamps ? FutureTimestamps.MAX_LEAD : MAX_UNCONFINED_SKEW;
        // During an upgrade, a node that no peer answers follows its own wall clock.
        this.confined = !upgrading && (!profile.isSevere() || random.drawBoolean(0.55));
        this.faultyRack = profile.isSevere() ? random.drawInt(0, Member.RACK_COUNT - 1) : RunProfile.FAULTY_RACK;
        context.nodes.addObserver(this);
        if (profile != RunProfile.MOVES_ONLY && random.drawBoolean(0.4)) {
            skewRack(faultyRack, FaultSchedule.WHOLE_RUN_DURATION);
        }
    }

    boolean isConfinedToOneRack() {
        return confined;
    }

    @Override
    public void onNodeAdded(SimulatedNode node) {
        applyRackSkew(node);
    }

    void beginBackgroundFaults() {
        if (!confined && random.drawBoolean(0.6)) {
            context.nodes.getActiveNodes().forEach(node -> skewNode(node, FaultSchedule.WHOLE_RUN_DURATION));
        }
    }

    /** Steps every clock to {@code skew}, plus that of its rack. */
    void setCommonSkew(Duration skew) {
        commonSkew = skew;
        context.nodes.getAllNodes().forEach(this::applyRackSkew);
    }

    void skewNode(SimulatedNode proposedNode, Duration duration) {
        SimulatedNode node = chooseNode(proposedNode);
        Duration skew = drawSkew();
        node.getHost().setClockSkew(skew);
        context.beginFault("skew the clock of %s by %s".formatted(node, skew), duration, () -> applyRackSkew(node));
    }

    void skewRack(int proposedRack, Duration duration) {
        int rack = confined ? faultyRack : proposedRack;
        Duration skew = drawSkew();
        setRackSkew(rack, skew);
        context.beginFault(
                "skew the clocks of rack %d by %s".formatted(rack, skew),
                duration,
                () -> setRackSkew(rack, Duration.ZERO));
    }

    /**
     * Any rack may be suspended, because that leaves its wall clocks correct. The wall clock may stop too wherever it may be wrong.
     */
    void suspendHost(SimulatedNode node) {
        if (node.isRunning()) {
            SimulatedHost host = node.getHost();
            if (context.parameters.profile() == RunProfile.ONE_FAULTY_RACK
                    || ((!confined || node.getRack() == faultyRack) && random.drawBoolean(0.5))) {
                context.beginFault("suspend %s with its wall clock".formatted(node), host.suspendWithWallClock());
                context.beginFault(
                        "leave the clock of %s uncorrected".formatted(node),
                        FaultSchedule.WHOLE_RUN_DURATION,
                        () -> applyRackSkew(node));
            } else {
                context.beginFault("suspend " + node, host.suspend());
            }
        }
    }

    private SimulatedNode chooseNode(SimulatedNode proposedNode) {
        return !confined || proposedNode.getRack() == faultyRack
                ? proposedNode
                : random.drawElement(context.nodes.getAllNodes().stream()
                        .filter(node -> node.getRack() == faultyRack)
                        .toList());
    }

    private void setRackSkew(int rack, Duration skew) {
        skewsByRack.put(rack, skew);
        context.nodes.getAllNodes().stream()
                .filter(node -> node.getRack() == rack)
                .forEach(this::applyRackSkew);
    }

    private void applyRackSkew(SimulatedNode node) {
        node.getHost()
                .setClockSkew(
                        skewsByRack.getOrDefault(node.getRack(), Duration.ZERO).plus(commonSkew));
    }

    private Duration drawSkew() {
        Duration maxSkew = confined ? MAX_CONFINED_SKEW : maxUnconfinedSkew;
        return random.drawMillis(10, (double) maxSkew.toMillis()).multipliedBy(random.drawBoolean(0.5) ? 1 : -1);
    }
}
