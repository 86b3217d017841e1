package dev.tessaline.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.ownership.message.OwnershipRpc;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.RangeRecordCodec;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.settings.OwnershipSettings;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedNetwork;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A simulated cluster with commands and observations in the terms of the ownership protocol. It follows the range of one
 * key, and the simulator's checkers verify every promise while a scenario runs.
 */
public final class OwnershipScenario {
    static final int RACK_A = 0;
    static final int RACK_B = 1;
    static final int RACK_C = 2;
    static final int READ_CLOCKS_TYPE = 33;
    static final String KEY = "vehicle";
    static final long TOKEN = Key.of(KEY).getToken();

    /** Longer than every timeout of the protocol, so what has not happened by then is being refused. */
    static final Duration LONG_WAIT = Duration.ofSeconds(15);

    private static final int FIRST_NODE_MESSAGE_TYPE = 1;
    private static final int LAST_NODE_MESSAGE_TYPE = 15;
    private static final int FIRST_GOSSIP_MESSAGE_TYPE = 16;
    private static final int LAST_LIVENESS_MESSAGE_TYPE = 47;
    private static final int FIRST_REPAIR_MESSAGE_TYPE = 112;

    final SimulatedCluster cluster;
    final SimulatedNetwork network;

    /** The founders that own {@link #KEY}. */
    final SimulatedNode ownerA;

    final SimulatedNode ownerB;
    final SimulatedNode ownerC;

    OwnershipScenario(int nodeCount) {
        this(nodeCount, ClusterSettings.DEFAULT);
    }

    OwnershipScenario(int nodeCount, ClusterSettings settings) {
        this(SimulatedCluster.create(1, nodeCount, settings));
    }

    OwnershipScenario(SimulatedCluster cluster) {
        this.cluster = cluster;
        network = cluster.getNetwork();
        ownerA = cluster.getTarget(KEY, RACK_A);
        ownerB = cluster.getTarget(KEY, RACK_B);
        ownerC = cluster.getTarget(KEY, RACK_C);
    }

    static ClusterSettings createSettings(OwnershipSettings ownership) {
        ProtocolSettings defaults = ClusterSettings.DEFAULT.protocol();
        return ClusterSettings.DEFAULT.withProtocol(
                new ProtocolSettings(defaults.membership(), ownership, defaults.replication(), defaults.repair()));
    }

    /** Returns the node that becomes the target of the key when {@code node} and those before it depart. */
    SimulatedNode getSuccessor(SimulatedNode node) {
        List<NodeId> clockwise = node.getView().getTokenMap().getClockwiseNodes(TOKEN, node.getRack(), Byte.MAX_VALUE);
        return cluster.getNodes().getNode(clockwise.get(clockwise.indexOf(node.getId()) + 1));
    }

    void cancelMove(SimulatedNode node) {
        cluster.runCommand("cancel", callback -> node.getAdmin().cancelMove(_ -> callback.onSuccess(Empty.INSTANCE)));
    }

    /** Starts {@code node} on an old disk while no peer tells it so. */
    void rollBackUndetected(SimulatedNode node, DiskImage image) {
        NetworkRule rule = network.drop(packet -> packet.involvesHost(node.getHost())
                && packet.requestType() >= FIRST_NODE_MESSAGE_TYPE
                && packet.requestType() <= LAST_NODE_MESSAGE_TYPE);
        node.restartWithDisk(disk -> disk.rollBack(image));
        cluster.runUntil(node + " has loaded its ranges", node::hasPublishedRanges);
        rule.remove();
    }

    /** Restarts {@code node}, which has no role for the key, as if it had begun a takeover of the key's token. */
    void restartWithAbandonedClaim(SimulatedNode node) {
        MetadataBatch batch = new MetadataBatch();
        Claim claim = new Claim(new Term(Term.GENESIS.counter() + 1, 0), node.getRack(), node.getId());
        RangeRecordCodec.addRecord(batch, new TokenRange(TOKEN, TOKEN), RangeRecord.EMPTY.withOwnClaim(claim));
        cluster.runCommand(
                "claim",
                callback -> node.getHost()
                        .getProcess()
                        .getMetadataStore()
                        .write(batch, _ -> callback.onSuccess(Empty.INSTANCE)));
        node.restart();
    }

    /** Makes the successor of {@link #ownerA} claim the key. Returns the id of each key's value; the owner has missed all. */
    Map<String, Integer> stallTakeoverFromFullOwner() {
        ownerA.getDisk().setOnReserve(true);
        Map<String, Integer> valueIds = writeKeys(ownerB);
        ownerA.restart();
        cluster.runFor(Duration.ofSeconds(5));
        network.drop(matchTransferRequests(getSuccessor(ownerA)));
        cluster.leave(ownerA.getName());
        cluster.runUntil(
                "rack a is fenced", () -> ownerC.getState(TOKEN).descriptor().isFenced(RACK_A));
        cluster.runFor(Duration.ofSeconds(1));
        return valueIds;
    }

    /** Returns what the running {@code node} has on disk for the key. */
    static RangeRecord getRecord(SimulatedNode node) {
        return RangeRecordCodec.loadRecords(node.getHost().getProcess().getMetadataStore())
                .get(TOKEN);
    }

    static Entry getEntry(SimulatedNode node) {
        return getRecord(node).descriptor().getEntry(node.getRack());
    }

    static boolean isVoting(SimulatedNode node) {
        return node.getState(TOKEN).voting();
    }

    /** Stops as soon as {@code stage} is durable, before the node tells anyone. */
    void awaitStage(SimulatedNode node, Stage stage) {
        cluster.runUntil(
                "%s is %s".formatted(node, stage), () -> getRecord(node).stage() == stage);
    }

    void awaitVoting(SimulatedNode node) {
        cluster.runUntil(node + " votes", () -> isVoting(node));
    }

    long countEvents(OwnershipEvent event) {
        return cluster.getNodes()
                .sumCounter("ownership_events", "event", event.name().toLowerCase(Locale.ROOT));
    }

    long getStreamedBytes() {
        return cluster.getNodes().sumCounter("streaming_sent_bytes");
    }

    /** Writes the key, and returns the id of the value. */
    int writeKey(SimulatedNode coordinator) {
        return writeKey(coordinator, KEY);
    }

    /** Writes keys all over the ring, and returns the id of each key's value. */
    Map<String, Integer> writeKeys(SimulatedNode coordinator) {
        Map<String, Integer> valueIds = new TreeMap<>();
        Stream.concat(Stream.of(KEY), IntStream.range(0, 40).mapToObj(index -> KEY + index))
                .forEach(key -> valueIds.put(key, writeKey(coordinator, key)));
        return valueIds;
    }

    /** Stops the periodic exchange, so that owners learn entries only from Record requests. */
    void stopDescriptorExchange() {
        network.drop(packet -> packet.requestType() == OwnershipRpc.GET_DIGEST.type());
    }

    /** Keeps {@code node} from receiving stores and repairs until the rule is removed. */
    NetworkRule withholdWrites(SimulatedNode node) {
        return network.drop(matchTransferRequests(node)
                .or(packet -> packet.lane() == Lane.DATA && packet.destination().equals(node.getHost())));
    }

    void assertReadable(SimulatedNode coordinator, Map<String, Integer> valueIds) {
        valueIds.forEach((key, valueId) -> {
            Call call = cluster.get(coordinator.getName(), key);
            assertThat(call.isSuccessful()).as("read of %s succeeds", key).isTrue();
            assertThat(call.getValueId()).as("value of %s", key).isEqualTo(valueId);
        });
    }

    void assertKeyIsRefused(SimulatedNode coordinator) {
        assertThat(cluster.get(coordinator.getName(), KEY).isSuccessful())
                .as("read succeeds")
                .isFalse();
    }

    /** Heals the network, and verifies that all moves finish and every key is intact. */
    void healAndVerify() {
        network.heal();
        cluster.verifyFinalState();
    }

    /** Matches the batches of {@code source} that contain a request of {@code kind}. */
    public static Predicate<Packet> matchRequests(SimulatedNode source, RangeRequest.Kind kind) {
        return matchRangeMessages(source).and(packet -> {
            if (packet.isReply() || !packet.source().equals(source.getHost())) {
                return false;
            }
            WireReader body = new WireReader(packet.payload(), Long.BYTES, packet.payload().length - Long.BYTES);
            return body.read(OwnershipRpc.REQUEST_RANGES.requestDecoder()).items().stream()
                    .anyMatch(item -> item.value().getKind() == kind);
        });
    }

    /** Matches the range requests and replies that {@code node} sends or receives. */
    static Predicate<Packet> matchRangeMessages(SimulatedNode node) {
        return packet ->
                packet.requestType() == OwnershipRpc.REQUEST_RANGES.type() && packet.involvesHost(node.getHost());
    }

    /** Matches the gossip and heartbeats that {@code node} sends or receives. */
    public static Predicate<Packet> matchGossip(SimulatedNode node) {
        return packet -> packet.involvesHost(node.getHost())
                && packet.lane() == Lane.DATAGRAM
                && packet.requestType() >= FIRST_GOSSIP_MESSAGE_TYPE
                && packet.requestType() <= LAST_LIVENESS_MESSAGE_TYPE;
    }

    /** Matches the requests with which {@code receiver} pulls records. */
    static Predicate<Packet> matchTransferRequests(SimulatedNode receiver) {
        return packet -> packet.requestType() >= FIRST_REPAIR_MESSAGE_TYPE
                && !packet.isReply()
                && packet.source().equals(receiver.getHost());
    }

    private int writeKey(SimulatedNode coordinator, String key) {
        Call call = cluster.set(coordinator.getName(), key);
        assertThat(call.isSuccessful()).as("write of %s succeeds", key).isTrue();
        return call.getValueId();
    }
}
