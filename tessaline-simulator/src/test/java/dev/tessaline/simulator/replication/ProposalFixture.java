package dev.tessaline.simulator.replication;

import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Coordinators that own no range, so that the network rules of a test apply to all their requests. */
abstract class ProposalFixture extends CoordinatorFixture {
    final TestNode proposer = outsider;
    final TestNode rival = cluster.nodes.get(4);
    final TestNode reader = cluster.nodes.get(5);

    /** Lets each coordinator learn the owners, and gives the key the value 0. */
    @BeforeEach
    void initializeKey() {
        cluster.awaitResult(first.set(KEY, "0"));
        cluster.nodes.forEach(node -> cluster.awaitResult(node.get(KEY)));
        runFor(200);
    }

    static CompletableFuture<UpdateResult> startUpdate(TestNode node, KeyUpdate update) {
        return node.startRequest(call -> node.coordinator.update(KEY, update, call));
    }

    static CompletableFuture<Long> startIncrement(TestNode node) {
        return startUpdate(node, new Increment(1)).thenApply(UpdateResult::number);
    }

    final String readValue() {
        return cluster.awaitResult(reader.get(KEY));
    }

    final void runFor(long millis) {
        cluster.simulation.runFor(Duration.ofMillis(millis));
    }

    /** Holds the prepares of {@code coordinator} for {@code replicas}. */
    final NetworkRule holdPrepares(TestNode coordinator, TestNode... replicas) {
        return holdStores(coordinator, true, replicas);
    }

    /** Holds the other stores of {@code coordinator} for {@code replicas}. */
    final NetworkRule holdRecords(TestNode coordinator, TestNode... replicas) {
        return holdStores(coordinator, false, replicas);
    }

    /** Makes the queries of {@code coordinator} use the other two replicas. */
    final NetworkRule dropQueries(TestNode coordinator, TestNode replica) {
        return network.drop(packet -> packet.type() == QUERY_TYPE
                && packet.source().equals(coordinator.host)
                && packet.destination().equals(replica.host));
    }

    static boolean hasPrepare(Packet packet) {
        return listStores(packet).anyMatch(ReplicaRequest::isPrepare);
    }

    static boolean hasAccept(Packet packet) {
        return listStores(packet).anyMatch(request -> !request.isPrepare());
    }

    /** A held batch is followed by probes, which would report it as lost, so those are held too. */
    private NetworkRule holdStores(TestNode coordinator, boolean prepares, TestNode... replicas) {
        Set<SimulatedHost> blocked = new HashSet<>();
        return network.hold(packet -> {
            if (packet.type() != STORE_TYPE
                    || !packet.source().equals(coordinator.host)
                    || Stream.of(replicas).noneMatch(replica -> replica.host.equals(packet.destination()))) {
                return false;
            }
            if (listStores(packet).anyMatch(request -> request.isPrepare() == prepares)) {
                blocked.add(packet.destination());
            }
            return blocked.contains(packet.destination());
        });
    }

    private static Stream<ReplicaRequest> listStores(Packet packet) {
        if (packet.type() != STORE_TYPE) {
            return Stream.empty();
        }
        var batch = new RequestBatch(RequestKind.STORE);
        batch.decode(new WireReader(packet.payload()));
        return IntStream.range(0, batch.getRequestCount()).mapToObj(batch::getRequest);
    }

    static byte[] toBytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** Sets the value to {@code text}, and returns the former one. */
    static KeyUpdate createSwap(String text) {
        return (state, time) -> UpdateResult.ofChange(state.withValue(toBytes(text), VersionedValue.NO_EXPIRY, time), 0)
                .withValue(state.getValue());
    }
}
