package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A slow replica gets less traffic, never more. */
class FlowControlTest extends CoordinatorFixture {
    private static final String VALUE = "x".repeat(500);
    private static final Duration REQUEST_INTERVAL = Duration.ofNanos(200_000);

    @Test
    void aSlowNetworkGetsLargerBatchesAndEachStoreOnce() {
        setNetworkDelay(Duration.ofMillis(30));
        List<Packet> stores = recordStoresTo(second);

        sendReports(first, createKeys(1000)).forEach(cluster::awaitResult);
        cluster.simulation.runFor(Duration.ofMillis(200));

        assertThat(stores).hasSizeLessThan(30);
        assertThat(countValues(stores)).isEqualTo(1000);
    }

    @Test
    void aStalledReplicaGetsOnlyProbesBeyondItsWindow() {
        second.host.pause(Duration.ofSeconds(1));
        third.host.crash();
        List<Packet> stores = recordStoresTo(second);

        List<CompletableFuture<WriteResult>> writes = sendReports(first, createKeys(100));
        cluster.simulation.runFor(Duration.ofMillis(900));
        assertThat(countValues(stores)).isLessThan(10);

        writes.forEach(cluster::awaitResult);
    }

    @Test
    void probesOfAStalledReplicaBecomeRarer() {
        second.host.pause(Duration.ofSeconds(1));
        third.host.crash();
        List<Packet> stores = recordStoresTo(second);

        List<CompletableFuture<WriteResult>> writes = sendReports(first, createKeys(1));
        cluster.simulation.runFor(Duration.ofMillis(900));
        // The store, and probes after about 50, 100, 200, 400, 600 and 800 ms
        assertThat(stores).hasSizeBetween(6, 7);

        writes.forEach(cluster::awaitResult);
    }

    @Test
    void aReplicaWithAHungDiskQueuesNoStoreOrProbeBeyondItsCapacity() {
        SimulatedDisk disk = third.host.getDisk();
        disk.setWriteQueueCapacity(3);
        disk.setLatency(Duration.ofSeconds(20));
        int maxQueuedCount = 0;
        for (Key key : createKeys(10)) {
            cluster.awaitResult(first.set(key, VALUE));
            cluster.simulation.runFor(Duration.ofMillis(300));
            maxQueuedCount = Math.max(maxQueuedCount, disk.getQueuedMutationCount());
        }
        assertThat(maxQueuedCount).isEqualTo(3);

        disk.setLatency(SimulatedDisk.DEFAULT_LATENCY);
        cluster.simulation.runFor(Duration.ofMinutes(5));
        second.host.crash();
        cluster.awaitResult(first.set(KEY, VALUE));
    }

    @Test
    void aStoreThatAFullQueueRefusesIsNotAcknowledged() {
        third.host.getDisk().setWriteQueueCapacity(0);
        second.host.crash();

        cluster.awaitFailure(first.setNewer(KEY, START_MILLIS, VALUE));

        assertThat(third.getStoredRecord(KEY)).isNull();
    }

    @Test
    void aBrieflySlowReplicaGetsTheStoresThatHaveAQuorum() {
        third.host.pause(Duration.ofMillis(100));
        List<Key> keys = createKeys(100);

        sendReports(first, keys).forEach(cluster::awaitResult);
        assertThat(keys).allMatch(key -> third.getStoredRecord(key) == null);
        cluster.simulation.runFor(Duration.ofMillis(200));

        assertThat(keys).allMatch(key -> first.getStoredRecord(key).equals(third.getStoredRecord(key)));
    }

    /** The later stalls reuse the copies of the earlier ones, for values of other sizes. */
    @Test
    void aRepeatedlySlowReplicaGetsEachStoreWithItsOwnValue() {
        List<Key> keys = createKeys(600);
        for (int index = 0; index < keys.size(); index++) {
            if (index % 150 == 0) {
                third.host.pause(Duration.ofMillis(100));
            }
            var _ = first.setNewer(keys.get(index), START_MILLIS, (index + ",").repeat(1 + index * 37 % 1500));
            cluster.simulation.runFor(Duration.ofMillis(1));
        }
        cluster.simulation.runFor(Duration.ofMillis(200));

        assertThat(keys).allMatch(key -> first.getStoredRecord(key).equals(third.getStoredRecord(key)));
    }

    @Test
    void storesThatHaveAQuorumAreLeftToRepairAfterALongStall() {
        third.host.pause(Duration.ofSeconds(1));
        List<Packet> stores = recordStoresTo(third);

        sendReports(first, createKeys(100)).forEach(cluster::awaitResult);
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(countValues(stores)).isLessThan(10);
        assertThat(first.host.getMetrics().getCount("coordinator_dropped_stores"))
                .isEqualTo(100 - countValues(stores));
    }

    @Test
    void storesThatHaveAQuorumDoNotWaitForAReplicaThatIsDown() {
        third.host.crash();
        cluster.view.markDown(2);

        for (Key key : createKeys(10)) {
            cluster.awaitResult(first.set(key, "value"));
        }

        // The window admits four batches, and the backlog would keep the other stores for 250 ms.
        assertThat(first.host.getMetrics().getCount("coordinator_dropped_stores"))
                .isEqualTo(6);
    }

    @Test
    void requestsThatHaveTimedOutAreNotSent() {
        second.host.pause(Duration.ofSeconds(3));
        third.host.crash();
        List<Packet> stores = recordStoresTo(second);

        sendReports(first, createKeys(100)).forEach(cluster::awaitFailure);
        cluster.simulation.runFor(Duration.ofSeconds(3));

        assertThat(countValues(stores)).isLessThan(10);
    }

    @Test
    void hedgesStayWithinTheirBudget() {
        setNetworkDelay(Duration.ofMillis(10));

        createKeys(5000).stream().map(first::delete).toList().forEach(cluster::awaitResult);

        assertThat(first.host.getMetrics().getCount("coordinator_hedges")).isBetween(1L, 2500L);
    }

    @Test
    void aSlowLocalReadOfALargeValueMakesNoOtherReplicaSendIt() {
        String value = "x".repeat(VersionedValue.MAX_VALUE_BYTES);
        cluster.awaitResult(first.set(KEY, value));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        first.host.getDisk().setLatency(Duration.ofMillis(50));
        List<Packet> largePackets = recordPackets(packet -> packet.payload().length > value.length());

        for (int count = 0; count < 10; count++) {
            assertThat(cluster.awaitResult(first.get(KEY))).hasSize(value.length());
        }

        assertThat(largePackets).isEmpty();
    }

    @Test
    void aLargeReadIsHedgedPromptlyIfARemoteOwnerIsDown() {
        cluster.awaitResult(first.set(KEY, "x".repeat(VersionedValue.MAX_VALUE_BYTES)));
        cluster.simulation.runFor(Duration.ofSeconds(1));

        for (TestNode owner : List.of(first, second, third)) {
            outsider.reservationHandler = completion -> {
                owner.host.pause(Duration.ofSeconds(1));
                completion.onComplete(null);
            };
            assertThat(cluster.awaitCompletion(outsider.get(KEY))).isLessThan(Duration.ofMillis(200));
            cluster.simulation.runFor(Duration.ofSeconds(5));
        }
    }

    @Test
    void aMinorOwnerGetsNoQueriesAndFewLargeBatches() {
        List<Key> keys = assignFewTokensToOutsider();
        List<Packet> packets = recordPackets(packet -> packet.destination().equals(outsider.host));

        for (Key key : keys) {
            cluster.awaitResult(third.set(key, VALUE));
        }
        cluster.simulation.runFor(Duration.ofMillis(200));

        assertThat(packets).hasSizeLessThan(keys.size() / 10).allMatch(packet -> packet.type() == STORE_TYPE);
        assertThat(keys).allMatch(key -> outsider.getStoredRecord(key) != null);
    }

    @Test
    void aMinorOwnerIsNotDelayedOnceTheQuorumNeedsIt() {
        List<Key> keys = assignFewTokensToOutsider();
        second.host.crash();

        for (Key key : keys) {
            assertThat(cluster.awaitCompletion(third.setNewer(key, START_MILLIS, VALUE)))
                    .isLessThan(Duration.ofMillis(15));
        }
    }

    /** Makes the outsider replace the first node as the owner of a sixteenth of the ring, and returns keys of that part. */
    private List<Key> assignFewTokensToOutsider() {
        useFastDisks();
        var range = new TokenRange(0, Long.MAX_VALUE / 8);
        var state = new ReplicaState(
                Role.OWNER, true, cluster.getGenesis().withEntry(0, Entry.createGenesis(outsider.member.id())));
        List.of(outsider, second, third).forEach(node -> node.publishState(range, state));
        return createKeys(1000).stream()
                .filter(key -> range.contains(key.getToken()))
                .toList();
    }

    private List<CompletableFuture<WriteResult>> sendReports(StaticCluster.TestNode node, List<Key> keys) {
        List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
        for (Key key : keys) {
            writes.add(node.setNewer(key, START_MILLIS, VALUE));
            cluster.simulation.runFor(REQUEST_INTERVAL);
        }
        return writes;
    }

    private void setNetworkDelay(Duration delay) {
        network.setConditions(NetworkConditions.RELIABLE.withDelay(delay, delay));
    }

    private List<Packet> recordStoresTo(StaticCluster.TestNode node) {
        return recordPackets(
                packet -> packet.type() == STORE_TYPE && packet.destination().equals(node.host));
    }

    private static int countValues(List<Packet> packets) {
        return packets.stream()
                .mapToInt(
                        packet -> new String(packet.payload(), StandardCharsets.ISO_8859_1).split(VALUE, -1).length - 1)
                .sum();
    }
}
