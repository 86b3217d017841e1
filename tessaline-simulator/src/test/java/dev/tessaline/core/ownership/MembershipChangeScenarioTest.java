package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static dev.tessaline.core.ownership.OwnershipScenario.LONG_WAIT;
import static dev.tessaline.core.ownership.OwnershipScenario.RACK_A;
import static dev.tessaline.core.ownership.OwnershipScenario.RACK_B;
import static dev.tessaline.core.ownership.OwnershipScenario.matchGossip;
import static dev.tessaline.core.ownership.OwnershipScenario.matchRangeMessages;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.client.Workload;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins and leaves under the conditions in which other ring-based stores have lost data. */
class MembershipChangeScenarioTest {

    private static final WorkloadSettings WORKLOAD = new WorkloadSettings(
            10, Duration.ofMillis(20), List.of(WorkloadSettings.RequestKind.GET, WorkloadSettings.RequestKind.SET));

    private final OwnershipScenario scenario = new OwnershipScenario(6);
    private final SimulatedCluster cluster = scenario.cluster;

    @AfterEach
    void verifyFinalState() {
        scenario.healAndVerify();
    }

    @Test
    void coordinatorWithoutGossipDoesNotWriteToFormerOwners() {
        SimulatedNode coordinator = cluster.getNode("c2");
        scenario.network.drop(matchGossip(coordinator));
        cluster.startWorkload(WORKLOAD);
        SimulatedNode joiner = cluster.join("a3");
        cluster.runUntil("a3 has joined", joiner::isReady);

        Map<String, Integer> valueIds = scenario.writeKeys(coordinator);

        assertThat(coordinator.getView().getMember(joiner.getId())).isNull();
        scenario.assertReadable(joiner, valueIds);
    }

    @Test
    void requestsFindTheOwnersBehindJoinersThatKnowNothing() {
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerA);
        for (String name : List.of("a3", "a4", "a5", "b3", "b4", "b5", "c3", "c4", "c5")) {
            scenario.network.drop(matchRangeMessages(cluster.join(name)));
        }
        cluster.runFor(LONG_WAIT);

        scenario.assertReadable(cluster.getNode("a3"), valueIds);
    }

    @Test
    void writeOnTwoReplicasStaysOnTwoWhenJoinersDisplaceBoth() {
        List<NetworkRule> withheld = Stream.of("c1", "c2")
                .map(cluster::getNode)
                .map(scenario::withholdWrites)
                .toList();
        Map<String, Integer> valueIds = scenario.writeKeys(scenario.ownerA);
        SimulatedNode joinerA = cluster.join("a3");
        SimulatedNode joinerB = cluster.join("b3");
        cluster.runUntil("both have joined", () -> joinerA.isReady() && joinerB.isReady());

        for (int rack : List.of(RACK_A, RACK_B)) {
            assertThat(valueIds.keySet())
                    .allMatch(key -> cluster.getTarget(key, rack).getStoredValue(Key.of(key)) != null);
        }
        withheld.forEach(NetworkRule::remove);
        cluster.partition("a1", "a2", "a3");
        scenario.assertReadable(joinerB, valueIds);
    }

    /** A name in the order joins if it is new, and leaves otherwise. Each change begins while the one before it runs. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "a3 a4 a1 a2",
                "a3 a1 a4 a2",
                "a3 a1 a2 a4",
                "a1 a3 a4 a2",
                "a1 a3 a2 a4",
                "a3 a1 a3 a4",
                "a3 a4 a3 a1",
                "a3 b3 a1 b1"
            })
    void overlappingJoinsAndLeavesFailNoRequest(String order) {
        Workload workload = cluster.startWorkload(WORKLOAD);
        for (String name : Pattern.compile(" ").splitAsStream(order).toList()) {
            long startedCount = scenario.countEvents(OwnershipEvent.HANDOFF_STARTED);
            if (cluster.getNodes().getAllNodes().stream()
                    .anyMatch(node -> node.getName().equals(name))) {
                cluster.leave(name);
            } else {
                cluster.join(name);
            }
            cluster.runUntil(
                    "a handoff starts", () -> scenario.countEvents(OwnershipEvent.HANDOFF_STARTED) > startedCount);
        }
        cluster.awaitSettled();

        assertThat(workload.getSuccessCount()).isPositive();
        assertThat(workload.getFailureCount()).isZero();
        assertThat(scenario.countEvents(OwnershipEvent.TAKEOVER_STARTED)).isZero();
    }

    @Test
    void writesThroughALeaverSurviveItsExit() {
        cluster.startWorkload(WORKLOAD);
        cluster.leave(scenario.ownerA.getName());
        Map<String, Integer> valueIds = new TreeMap<>();
        for (int index = 0; scenario.ownerA.isRunning(); index++) {
            Call call = cluster.set(scenario.ownerA.getName(), KEY + index);
            if (call.isSuccessful()) {
                valueIds.put(KEY + index, call.getValueId());
            }
            cluster.runFor(Duration.ofMillis(5));
        }

        assertThat(valueIds).hasSizeGreaterThan(100);
        scenario.assertReadable(scenario.ownerB, valueIds);
    }

    @Test
    void twoLeaversDoNotEmptyTheirRack() {
        scenario.writeKeys(scenario.ownerA);
        NetworkRule partition = cluster.partition("a1");
        cluster.leave("a1");
        cluster.leave("a2");

        partition.remove();
        cluster.runFor(LONG_WAIT);

        assertThat(cluster.getNodes().getActiveNodes(RACK_A)).hasSize(2);
        scenario.cancelMove(cluster.getNode("a1"));
    }

    @Test
    void cancelledJoinReturnsItsRanges() {
        scenario.writeKeys(scenario.ownerA);
        SimulatedNode joiner = cluster.join("a3");
        NetworkRule incomplete =
                scenario.network.drop(matchRangeMessages(joiner).and(matchRangeMessages(cluster.getNode("a1"))));
        cluster.runUntil("a3 owns a range", () -> scenario.countEvents(OwnershipEvent.HANDOFF_RECEIVED) > 0);

        scenario.cancelMove(joiner);
        incomplete.remove();
        cluster.awaitSettled();

        assertThat(joiner.isRunning()).isFalse();
    }

    /** Each waiting `leave` command polls every member, so the cost of an answer must not follow the number of queued ranges. */
    @Test
    void statusOfAReceiverIsNotRebuiltForEachPoll() {
        SimulatedCluster large = new SimulatedCluster(1, ClusterSettings.DEFAULT.withTokenCount(256));
        large.initialize(6, TokenScheme.INDEPENDENT);
        large.awaitSettled();
        large.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        large.leave("a2");
        large.runFor(Duration.ofSeconds(3));
        SimulatedNode receiver = large.getNode("a1");
        int moveCount = large.getStatus("a1").nodes().getFirst().report().moveCount();
        assertThat(moveCount).isGreaterThan(100);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        IntStream.range(0, 100).forEach(_ -> receiver.isReady());

        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / 100 / moveCount)
                .as("bytes per move and poll")
                .isLessThan(500);
    }
}
