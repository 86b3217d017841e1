package dev.tessaline.simulator.schedule;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.client.MixedKeyClient;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The optional first phase of a run. It deletes and purges keys while all clocks are far ahead, and corrects the clocks. Every later SET or
 * DEL in the ranges of those keys gets a version far in the future, but no such floor. Only the keys that it sets have one.
 */
final class FutureTimestamps {
    /** Exceeds the duration of a run. */
    private static final Duration MIN_LEAD = Duration.ofHours(3);

    static final Duration MAX_LEAD = Duration.ofDays(365);
    private static final Duration CLOCK_STEP_DURATION = Duration.ofSeconds(10);
    private static final int DELETED_KEY_COUNT = 40;
    private static final int SET_KEY_COUNT = 5;

    private FutureTimestamps() {}

    /** Returns keys that were set under the wrong clocks. */
    static List<Key> purgeUnderWrongClocks(FaultContext context, ClockFaults clocks) {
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
        List<Key> wrongFloorKeys = IntStream.range(0, SET_KEY_COUNT)
                .mapToObj(index -> Key.of("wrong-floor-" + index))
                .filter(key -> cluster.awaitReply(cluster.getClient()
                                .createMixedKeyClient(key, new MixedKeyClient.Settings(true, () -> Long.MAX_VALUE))
                                .openPipeline(context.random.drawElement(members))
                                .startSet(Expiry.NONE))
                        .isSuccessful())
                .toList();
        context.log("correct all clocks");
        clocks.setCommonSkew(Duration.ZERO);
        cluster.runFor(CLOCK_STEP_DURATION);
        cluster.getSimulation().getWallClockRange().restartAfterFutureTimestamps();
        // The range must still include the rack whose clocks stay wrong.
        clocks.setCommonSkew(Duration.ZERO);
        cluster.expectFutureTimestamps(MAX_LEAD.multipliedBy(3));
        return wrongFloorKeys;
    }
}
