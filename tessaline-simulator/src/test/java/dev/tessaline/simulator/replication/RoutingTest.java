package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.ring.SlotReport;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a coordinator finds owners, and avoids slow ones. */
class RoutingTest extends CoordinatorFixture {
    @Test
    void findsOwnersThatTheTokenMapDoesNotName() {
        for (int index = 0; index < 30; index++) {
            Key key = Key.of("key" + index);
            cluster.awaitResult(outsider.set(key, "value" + index));
            assertThat(cluster.awaitResult(cluster.nodes.getLast().get(key))).isEqualTo("value" + index);
        }
    }

    @Test
    void remembersTheOwnersOfARangeThatHasNotMovedYet() {
        List<Key> keys =
                IntStream.range(0, 30).mapToObj(index -> Key.of("key" + index)).toList();
        keys.forEach(key -> cluster.awaitResult(outsider.set(key, "value")));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        NetworkRule misroutedQueries = dropRequestsToNonOwners(QUERY_TYPE);

        assertThat(keys).allMatch(key -> cluster.awaitResult(outsider.get(key)).equals("value"));

        assertThat(misroutedQueries.getMatchCount()).isZero();
    }

    @Test
    void aShortStallOfAllOwnersSendsNoStoreToOtherNodes() {
        NetworkRule misroutedStores = dropRequestsToNonOwners(STORE_TYPE);
        cluster.awaitResult(outsider.get(KEY));
        NetworkRule stores = network.hold(packet -> packet.type() == STORE_TYPE);
        CompletableFuture<?> write = outsider.set(KEY, "value");
        cluster.simulation.runFor(Duration.ofMillis(100));
        stores.release();

        cluster.awaitResult(write);

        assertThat(misroutedStores.getMatchCount()).isZero();
    }

    @Test
    void findsOwnersBehindManySilentNodes() {
        StaticCluster large = new StaticCluster(33);
        large.nodes.stream().skip(4).forEach(node -> node.host.crash());

        for (int index = 0; index < 60; index++) {
            assertThat(large.awaitResult(large.nodes.get(3).get(Key.of("key" + index))))
                    .isNull();
        }
    }

    @Test
    void hedgesOnceAndThenAvoidsASilentReplica() {
        cluster.awaitResult(first.set(KEY, "value"));
        cluster.simulation.runFor(Duration.ofMillis(50));
        second.host.pause(Duration.ofSeconds(2));
        Duration hedgeDelay = ReplicationSettings.DEFAULT.minHedgeDelay();
        assertThat(cluster.awaitCompletion(first.get(KEY))).isBetween(hedgeDelay, Duration.ofMillis(10));
        assertThat(cluster.awaitCompletion(first.get(KEY))).isLessThan(hedgeDelay);
    }

    @Test
    void queriesAvoidAReplicaWithoutAShareUnlessTheOtherIsSilent() {
        useFastDisks();
        cluster.view.setSlotReport(1, new SlotReport(0, List.of()));
        List<Packet> queries = recordPackets(packet -> packet.type() == QUERY_TYPE);

        cluster.awaitResult(first.get(KEY));
        assertThat(queries).extracting(Packet::destination).containsExactly(third.host);

        third.host.crash();
        assertThat(cluster.awaitResult(first.get(KEY))).isNull();
    }

    @Test
    void doesNotWaitForItsOwnSlowDisk() {
        first.host.getDisk().setLatency(Duration.ofMillis(500));
        for (int index = 0; index < 20; index++) {
            assertThat(cluster.awaitCompletion(first.set(KEY, "value" + index))).isLessThan(Duration.ofMillis(25));
            CompletableFuture<String> read = first.get(KEY);
            assertThat(cluster.awaitCompletion(read)).isLessThan(Duration.ofMillis(25));
            assertThat(read).isCompletedWithValue("value" + index);
        }
    }

    @Test
    void queriesAvoidAReplicaForAsLongAsItsStoresLag() {
        List<Packet> queries = recordPackets(packet -> packet.type() == QUERY_TYPE);
        network.drop(
                packet -> packet.type() == STORE_TYPE && packet.destination().equals(second.host));
        cluster.awaitResult(first.set(KEY, "value"));
        cluster.simulation.runFor(Duration.ofMillis(50));

        cluster.awaitResult(first.get(KEY));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.awaitResult(first.get(KEY));

        assertThat(queries).extracting(Packet::destination).containsExactly(second.host, third.host, second.host);
    }

    @Test
    void queriesAvoidAReplicaWithASlowDisk() {
        useFastDisks();
        second.host.getDisk().setLatency(Duration.ofMillis(3));
        for (Key key : createKeys(50)) {
            cluster.awaitResult(first.set(key, "value"));
        }

        assertQueriesAvoidSecondForAWhile();
    }

    @Test
    void queriesGoToTheFasterOfTwoReplicasThatBothMeetTheHedgeDelay() {
        useFastDisks();
        network.delay(
                packet -> packet.type() == STORE_TYPE && packet.destination().equals(second.host),
                Duration.ofMillis(6));
        for (Key key : createKeys(50)) {
            cluster.awaitResult(first.set(key, "value"));
            cluster.simulation.runFor(Duration.ofMillis(10));
        }

        assertQueriesAvoidSecondForAWhile();
    }

    private void assertQueriesAvoidSecondForAWhile() {
        cluster.simulation.runFor(Duration.ofMillis(20));
        List<Packet> queries = recordPackets(packet -> packet.type() == QUERY_TYPE);

        cluster.awaitResult(first.get(KEY));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.awaitResult(first.get(KEY));

        assertThat(queries).extracting(Packet::destination).containsExactly(third.host, second.host);
    }

    private NetworkRule dropRequestsToNonOwners(int type) {
        List<SimulatedHost> owners = List.of(first.host, second.host, third.host);
        return network.drop(packet -> packet.type() == type && !owners.contains(packet.destination()));
    }
}
