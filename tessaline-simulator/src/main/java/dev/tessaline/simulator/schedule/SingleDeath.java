package dev.tessaline.simulator.schedule;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Destroys one node of a settled cluster that has a spare in {@link RunProfile#FAULTY_RACK}, and checks its healing. */
final class SingleDeath {
    /** Detection takes 5 s, the witnesses' last probe up to 7 s, the announcement 3 s and the wait for a handoff 3 s. */
    private static final Duration MAX_OVERHEAD = Duration.ofSeconds(25);

    private final FaultContext context;

    SingleDeath(FaultContext context) {
        this.context = context;
    }

    void killAndAwaitHealing() {
        context.cluster.runFor(context.random.drawMillis(100, 5000));
        Map<Boolean, List<SimulatedNode>> nodesByActivity =
                context.nodes.getActiveNodes(RunProfile.FAULTY_RACK).stream()
                        .collect(Collectors.partitioningBy(
                                node -> node.getMember().isActive()));
        SimulatedNode node = context.random.drawElement(Objects.requireNonNull(nodesByActivity.get(true)));
        SimulatedNode spare = Objects.requireNonNull(nodesByActivity.get(false)).getFirst();
        RangeSet expectedRanges = node.getStates().findRanges(ReplicaState::voting);
        long earlierMoveCount = countMovesExcept(spare);
        Duration timeout =
                context.parameters.cluster().protocol().healing().delay().plus(MAX_OVERHEAD);

        context.log("destroy " + node);
        node.retire();
        if (!context.scheduler.runUntil(
                () -> countEvents(spare, "takeover_started") > 0, timeout, Duration.ofMillis(200))) {
            throw new CheckFailure(
                    Check.TIMELY_HEALING,
                    "%s has claimed no range %s after the death of %s".formatted(spare, timeout, node));
        }
        context.cluster.awaitSettled();
        if (!spare.getStates().findRanges(ReplicaState::voting).equals(expectedRanges)
                || countMovesExcept(spare) != earlierMoveCount) {
            throw new CheckFailure(
                    Check.TIMELY_HEALING,
                    "the moves differ from those of the ranges of %s to %s".formatted(node, spare));
        }
    }

    private long countMovesExcept(SimulatedNode spare) {
        return context.nodes.getActiveNodes().stream()
                .filter(node -> !node.equals(spare))
                .mapToLong(node -> countEvents(node, "takeover_started") + countEvents(node, "handoff_started"))
                .sum();
    }

    private static long countEvents(SimulatedNode node, String event) {
        return node.getHost().getMetrics().getCount("ownership_events", "event", event);
    }
}
