package dev.tessaline.simulator.schedule;

import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The optional first phase of a run. It deletes and purges keys while all clocks are far ahead, and corrects the clocks. Every later SET or
 * DEL in the ranges of those keys gets a timestamp far in the future.
 */
final class FutureTimestamps {
    /** Exceeds the duration of a run. */
    private static final Duration MIN_LEAD = Duration.ofHours(3);

    static final Duration MAX_LEAD = Duration.ofDays(365);
    private static final Duration CLOCK_STEP_DURATION = Duration.ofSeconds(10);
    private static final int DELETED_KEY_COUNT = 40;

    private FutureTimestamps() {}

    static void purgeUnderWrongClocks(FaultContext context, ClockFaults clocks) {
        SimulatedCluster cluster = context.cluster;
        Duration lead = context.random.drawMillis((double) MIN_LEAD.toMillis(), (double) MAX_LEAD.toMillis());
        context.log("step all clocks by " + lead);
        clocks.setCommonSkew(lead);
        cluster.runFor(CLOCK_STEP_DURATION);
        List<SimulatedNode> members = context.nodes.getRunningMembers();
        List<Call> calls = IntStream.range(0, DELETED_KEY_COUNT)
                .mapToObj(index ->
                        cluster.getClient().startDelete(context.random.drawElement(members), Key.of("early-" + index)))
                .toList();
        calls.forEach(cluster::awaitReply);
        cluster.getLiveness().awaitTombstonesPurged();
        context.log("correct all clocks");
        clocks.setCommonSkew(Duration.ZERO);
        cluster.runFor(CLOCK_STEP_DURATION);
        cluster.getSimulation().getWallClockRange().restartAfterFutureTimestamps();
        // The range must still include the rack whose clocks stay wrong.
        clocks.setCommonSkew(Duration.ZERO);
        cluster.expectFutureTimestamps(MAX_LEAD.multipliedBy(3));
    }
}
