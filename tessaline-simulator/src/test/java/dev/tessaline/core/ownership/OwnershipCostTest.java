package dev.tessaline.core.ownership;

import static dev.tessaline.core.ownership.OwnershipScenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the protocol costs in bytes and in virtual time, with the product's 256 tokens per node. */
class OwnershipCostTest {
    private static final int NODE_COUNT = 12;
    private static final int RECORD_COUNT = 10_000;
    private static final int VALUE_BYTES = 512;

    private final OwnershipScenario scenario =
            new OwnershipScenario(NODE_COUNT, ClusterSettings.DEFAULT.withTokenCount(TokenChoices.MAX_TOKEN_COUNT));
    private final SimulatedCluster cluster = scenario.cluster;

    @Test
    void idleNodeSendsOnlyDigests() {
        Duration period = Duration.ofMinutes(1);
        scenario.network.getTraffic().reset();

        cluster.runFor(period);

        long bytesPerSecond = countSentBytes(OwnershipRpc.GET_DIGEST) / NODE_COUNT / period.toSeconds();
        System.out.printf("idle: %d payload bytes/s per node%n", bytesPerSecond);
        assertThat(bytesPerSecond).isBetween(1L, 100L);
        assertThat(countSentBytes(OwnershipRpc.REQUEST_RANGES)).isZero();
    }

    @Test
    @Tag("slow")
    void fiveJoinsAndTwoLeavesStreamLittleMoreThanWhatChangesOwner() {
        checkStreamedBytes("5 joins and 2 leaves", () -> {
            Stream.of("a5", "a6", "b5", "b6", "c5").forEach(cluster::join);
            Stream.of("a1", "c1").forEach(cluster::leave);
        });
    }

    @Test
    void removalStreamsEachRecordOnceAlthoughItMergesTwoWitnesses() {
        checkStreamedBytes("removal", () -> {
            cluster.getNode("a1").stopGracefully();
            cluster.remove("b1", "a1");
        });
    }

    @Test
    @Tag("slow")
    void joinerThatIsCutOffRepeatedlyResumesItsTransfers() {
        checkStreamedBytes("interrupted join", () -> {
            scenario.network.setConditions(
                    NetworkConditions.RELIABLE.withDelay(Duration.ofMillis(50), Duration.ofMillis(50)));
            SimulatedNode joiner = cluster.join("a5");
            assertKeepsItsRanges(joiner);
            cluster.runUntil("a handoff starts", () -> scenario.countEvents(OwnershipEvent.HANDOFF_STARTED) > 0);
            for (int cutCount = 0; cutCount < 5; cutCount++) {
                cluster.runFor(Duration.ofMillis(1700));
                assertThat(joiner.isReady()).isFalse();
                NetworkRule partition = cluster.partition("a5");
                cluster.runFor(Duration.ofSeconds(2));
                partition.remove();
            }
        });

        assertThat(scenario.countEvents(OwnershipEvent.HANDOFF_ABORTED)).isZero();
    }

    /** Fails if {@code joiner} gives up a range that it has begun to receive, which would repeat its transfer. */
    private void assertKeepsItsRanges(SimulatedNode joiner) {
        AtomicReference<RangeSet> previous = new AtomicReference<>(RangeSet.EMPTY);
        joiner.getNode().getPublishedRanges().addListener(() -> {
            RangeSet current = joiner.getStates().findRanges(ReplicaState::acceptsStores);
            assertThat(previous.getAndSet(current).subtract(current)).isEqualTo(RangeSet.EMPTY);
        });
    }

    private void checkStreamedBytes(String description, Runnable change) {
        List<KeyedValue> records = loadRecords();
        TokenMap before = cluster.getNode("b1").getView().getTokenMap();
        long previousBytes = scenario.getStreamedBytes();
        Duration startTime = cluster.getSimulation().getScheduler().getTime();

        change.run();
        cluster.awaitSettled();

        TokenMap after = cluster.getNode("b1").getView().getTokenMap();
        long movedBytes = records.stream()
                .mapToLong(record -> record.getSizeBytes()
                        * IntStream.range(0, Member.RACK_COUNT)
                                .filter(rack -> !before.getTarget(record.key().getToken(), rack)
                                        .equals(after.getTarget(record.key().getToken(), rack)))
                                .count())
                .sum();
        double ratio = (double) (scenario.getStreamedBytes() - previousBytes) / movedBytes;
        System.out.printf(
                "%s: streamed %.3f times the moved bytes in %s, with %d bytes of range requests%n",
                description,
                ratio,
                cluster.getSimulation().getScheduler().getTime().minus(startTime),
                countSentBytes(OwnershipRpc.REQUEST_RANGES));
        assertThat(ratio).isBetween(0.9, 1.2);
    }

    private List<KeyedValue> loadRecords() {
        VersionedValue value = new VersionedValue(
                new Version(SimulatedHost.START_WALL_TIME_MICROS, 1), new byte[VALUE_BYTES], VersionedValue.NO_EXPIRY);
        List<KeyedValue> records = new ArrayList<>();
        for (int index = 0; index < RECORD_COUNT; index++) {
            records.add(new KeyedValue(Key.of(KEY + index), value));
            for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
                cluster.getTarget(KEY + index, rack).getDisk().mergeRecord(records.getLast());
            }
        }
        return records;
    }

    private long countSentBytes(RpcMethod<?, ?> method) {
        return scenario.network.getTraffic().getByteCount(method.type(), method.type());
    }
}
