package dev.tessaline.simulator.replication;

import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;

/** Three owners of every range, and nodes that own none. */
abstract class CoordinatorFixture {
    static final int QUERY_TYPE = ReplicaRequest.Query.TYPE;
    static final int STORE_TYPE = ReplicaRequest.Store.TYPE;
    static final Key KEY = Key.of("vehicle:1");
    static final long START_MILLIS = SimulatedHost.START_WALL_TIME_MICROS / 1000;

    final StaticCluster cluster = new StaticCluster(18);
    final SimulatedNetwork network = cluster.simulation.getNetwork();
    final TestNode first = cluster.nodes.get(0);
    final TestNode second = cluster.nodes.get(1);
    final TestNode third = cluster.nodes.get(2);
    final TestNode outsider = cluster.nodes.get(3);
}
