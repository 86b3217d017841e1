package dev.tessaline.simulator.replication;

import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Three owners of every range, and nodes that own none. */
abstract class CoordinatorFixture {
    static final int QUERY_TYPE = RequestBatch.QUERY_TYPE;
    static final int STORE_TYPE = RequestBatch.STORE_TYPE;
    static final Key KEY = Key.of("vehicle:1");
    static final long START_MILLIS = SimulatedHost.START_WALL_TIME_MICROS / 1000;

    final StaticCluster cluster = new StaticCluster(18);
    final SimulatedNetwork network = cluster.simulation.getNetwork();
    final TestNode first = cluster.nodes.get(0);
    final TestNode second = cluster.nodes.get(1);
    final TestNode third = cluster.nodes.get(2);
    final TestNode outsider = cluster.nodes.get(3);

    static List<Key> createKeys(int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> Key.of("key" + index))
                .toList();
    }

    /** Keeps every read well below the hedge delay. */
    final void useFastDisks() {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofNanos(20_000)));
    }

    /** Returns a list that receives each matching packet that is sent from now on. */
    final List<Packet> recordPackets(Predicate<Packet> filter) {
        List<Packet> packets = new ArrayList<>();
        network.addSendListener(packet -> {
            if (filter.test(packet)) {
                packets.add(packet);
            }
        });
        return packets;
    }
}
