package dev.tessaline.simulator.repair;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Six whole nodes and one key. The coordinators are not its replicas, so a test controls every message of a command.
 * Commands time out only after ten minutes, so they can span moves and purges.
 */
final class ProposalCluster {
    static final Key KEY = Key.of("counter");
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    final SimulatedCluster cluster = SimulatedCluster.create(1, 6);
    final SimulatedNode replicaA = cluster.getTarget(KEY.toString(), 0);
    final SimulatedNode replicaB = cluster.getTarget(KEY.toString(), 1);
    final SimulatedNode replicaC = cluster.getTarget(KEY.toString(), 2);
    final List<SimulatedNode> replicas = List.of(replicaA, replicaB, replicaC);

    /** The node that takes the key if {@link #replicaA} departs. */
    final SimulatedNode successorA = findOtherNode(replicaA);

    final SimulatedNode slowCoordinator = findOtherNode(replicaB);
    final SimulatedNode coordinator = findOtherNode(replicaC);

    ProposalCluster() {
        // Once every replica has its cursors, continuous repair streams nothing past dropPolls.
        cluster.runFor(Duration.ofSeconds(10));
    }

    <T extends @Nullable Object> CompletableFuture<T> startCall(
            SimulatedNode node, BiConsumer<KeyValueService, ClientCall<T>> command) {
        var result = new CompletableFuture<T>();
        SimulatedLoop loop = node.getHost().getProcess().getDataLoops().getFirst();
        Callback<T> callback = Callback.<T>of(result::complete, result::completeExceptionally);
        loop.eventLoop()
                .execute(() -> command.accept(
                        node.getNode().getCoordinator(0),
                        new SimulatedCall<>(loop.environment(), TIMEOUT, VersionedValue.MAX_VALUE_BYTES, callback)));
        return result;
    }

    /** Throws if the call fails. */
    <T extends @Nullable Object> T waitForResult(CompletableFuture<T> call) {
        waitUntilDone(call);
        return call.join();
    }

    void waitUntilDone(CompletableFuture<?> call) {
        cluster.getSimulation().runUntil("the call has ended", TIMEOUT.multipliedBy(2), call::isDone);
    }

    CompletableFuture<UpdateResult> startUpdate(SimulatedNode node, KeyUpdate update) {
        return startCall(node, (service, call) -> service.update(KEY, update, call));
    }

    CompletableFuture<UpdateResult> startIncrement(SimulatedNode node) {
        return startUpdate(node, new Increment(1));
    }

    CompletableFuture<WriteResult> startSet(SimulatedNode node, String value) {
        return startCall(node, (service, call) -> service.set(KEY, value.getBytes(US_ASCII), Expiry.NONE, call));
    }

    UpdateResult runUpdate(KeyUpdate update) {
        return waitForResult(startUpdate(coordinator, update));
    }

    void setValue(String value) {
        waitForResult(startSet(coordinator, value));
    }

    void deleteKey() {
        waitForResult(this.<WriteResult>startCall(coordinator, (service, call) -> service.delete(KEY, call)));
    }

    void sendReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(US_ASCII));
        waitForResult(this.<WriteResult>startCall(coordinator, (service, call) -> service.setNewer(KEY, report, call)));
    }

    void resetEventTime() {
        waitForResult(this.<Boolean>startCall(coordinator, (service, call) -> service.resetEventTime(KEY, call)));
    }

    @Nullable
    String readValue() {
        VersionedValue record = waitForResult(
                this.<@Nullable VersionedValue>startCall(coordinator, (service, call) -> service.get(KEY, call)));
        return record == null ? null : new String(record.value(), US_ASCII);
    }

    /** Starts an INCR at {@link #slowCoordinator}, and runs until {@code heldStores} holds one of its stores. */
    CompletableFuture<UpdateResult> startHeldIncrement(NetworkRule heldStores) {
        CompletableFuture<UpdateResult> increment = startIncrement(slowCoordinator);
        waitForMatch(heldStores);
        assertThat(increment).isNotDone();
        return increment;
    }

    /** Also lets the messages arrive that were sent together with the matched one. */
    void waitForMatch(NetworkRule rule) {
        cluster.runUntil("the rule has matched a packet", () -> rule.getMatchCount() > 0);
        cluster.runFor(Duration.ofMillis(100));
    }

    void waitUntilErased(SimulatedNode... nodes) {
        cluster.getSimulation()
                .runUntil(
                        "the key is erased",
                        TIMEOUT.dividedBy(2),
                        () -> Stream.of(nodes).allMatch(node -> node.getStoredValue(KEY) == null));
        cluster.runFor(Duration.ofMillis(100));
    }

    void deleteAndPurgeKey() {
        deleteKey();
        waitUntilErased(replicaA, replicaB, replicaC);
    }

    /** Holds the stores of {@link #slowCoordinator} whose record satisfies {@code filter}. */
    NetworkRule holdStores(Predicate<RecordBuffer> filter) {
        return cluster.getNetwork()
                .hold(packet -> packet.source().equals(slowCoordinator.getHost()) && hasStore(packet, filter));
    }

    NetworkRule holdQueries() {
        return cluster.getNetwork()
                .hold(packet ->
                        packet.source().equals(slowCoordinator.getHost()) && packet.type() == RequestBatch.QUERY_TYPE);
    }

    NetworkRule holdAccepts() {
        return holdStores(record -> !record.isPlaceholder());
    }

    /** Drops the queries and stores from {@code source} to {@code destinations}. */
    NetworkRule dropRequests(SimulatedNode source, SimulatedNode... destinations) {
        return cluster.getNetwork()
                .drop(packet -> (packet.type() == RequestBatch.QUERY_TYPE || packet.type() == RequestBatch.STORE_TYPE)
                        && isBetween(packet, source, destinations));
    }

    /** Keeps {@code nodes} from reading the change logs of their peers, as continuous repair does. */
    NetworkRule dropPolls(SimulatedNode... nodes) {
        return cluster.getNetwork()
                .drop(packet -> (packet.type() == CopyProtocol.CHECK_CHANGES.type()
                                || packet.type() == CopyProtocol.READ_CHANGES.type()
                                || packet.type() == CopyProtocol.COMPARE.type())
                        && Stream.of(nodes).anyMatch(node -> packet.source().equals(node.getHost())));
    }

    static boolean isBetween(Packet packet, SimulatedNode source, SimulatedNode... destinations) {
        return packet.source().equals(source.getHost())
                && Stream.of(destinations).anyMatch(node -> packet.destination().equals(node.getHost()));
    }

    static boolean hasStore(Packet packet, Predicate<RecordBuffer> filter) {
        if (packet.type() != RequestBatch.STORE_TYPE) {
            return false;
        }
        var batch = new RequestBatch(RequestKind.STORE);
        batch.decode(new WireReader(packet.payload()));
        return IntStream.range(0, batch.getRequestCount())
                .anyMatch(index -> filter.test(batch.getRequest(index).getRecord()));
    }

    private SimulatedNode findOtherNode(SimulatedNode replica) {
        return cluster.getNodes().getActiveNodes(replica.getRack()).stream()
                .filter(node -> !node.equals(replica))
                .findFirst()
                .orElseThrow();
    }
}
