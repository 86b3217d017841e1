package dev.tessaline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tessaline.core.healing.HealingSettings;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.MessageDispatcher;
import dev.tessaline.core.messaging.Padded;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.messaging.Sender;
import dev.tessaline.core.node.context.AdminException;
import dev.tessaline.core.node.context.NodeListener;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.identity.CreationAttempt;
import dev.tessaline.core.repair.protocol.ExportProtocol;
import dev.tessaline.core.repair.protocol.FileProtocol;
import dev.tessaline.core.repair.protocol.FingerprintProtocol;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.ThrottledRequest;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedLoop;
import dev.tessaline.simulator.environment.SimulatedProcess;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.node.SimulatedProxy;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Delivers mutated copies of real messages to the handlers of a working cluster. A copy arrives just before its
 * original, so a mutated reply finds its call still pending. A mutation that decodes is a lie by a trusted peer, so the
 * cluster may then misbehave, but nothing other than a {@link WireFormatException} may be thrown, at once or later.
 */
@Tag("slow")
class MessageFuzzTest {
    private static final int SEED_COUNT = Integer.getInteger("fuzz.seedCount", 16);
    private static final int TYPE_COUNT = 256;

    /** The load poll, which only the server starts, and the census of a recovery. */
    private static final List<Integer> RARE_EMPTY_REQUEST_TYPES = List.of(41, 51);

    /** The padded load poll, and the padded ping of a probe. */
    private static final List<Integer> PADDED_REQUEST_TYPES = List.of(44, 165);

    private static final int MUTATIONS_PER_MESSAGE = 4;
    private static final int ALWAYS_MUTATED_MESSAGE_COUNT = 40;
    private static final Duration STEP_DURATION = Duration.ofSeconds(3);
    private static final HealingSettings HEALING =
            new HealingSettings(STEP_DURATION, STEP_DURATION, STEP_DURATION.multipliedBy(10), 1, 1);
    private static final List<Encodable> EXTREME_FIELDS = LongStream.of(
                    0, -1, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE)
            .boxed()
            .flatMap(value ->
                    Stream.<Encodable>of(writer -> writer.writeLong(value), writer -> writer.writeVarLong(value)))
            .toList();

    private final Set<Integer> fuzzedTypes = new TreeSet<>();
    private long rejectedCount;

    @Test
    void mutatedMessagesRaiseOnlyFormatErrors() {
        Map<List<StackTraceElement>, String> failuresByOrigin = new LinkedHashMap<>();
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            // The first run mutates nothing before its end, so that it sends messages of every type.
            double mutatedTypeShare = seed == 1 ? 0 : 0.25;
            FuzzRun run = new FuzzRun(seed);
            Throwable failure = catchThrowable(() -> run.runScenario(mutatedTypeShare));
            if (failure != null) {
                failuresByOrigin.putIfAbsent(findOrigin(failure), "seed %d: %s%n".formatted(seed, failure));
            }
        }
        assertThat(failuresByOrigin).isEmpty();
        assertThat(fuzzedTypes).containsAll(findRegisteredTypes());
        assertThat(rejectedCount).isPositive();
    }

    private static Set<Integer> findRegisteredTypes() {
        List<SimulatedLoop> loops = SimulatedCluster.create(1, 3)
                .getNode("a1")
                .getHost()
                .getProcess()
                .getLoops();
        return IntStream.range(0, TYPE_COUNT)
                .filter(type -> loops.stream()
                        .anyMatch(loop -> catchThrowable(() -> loop.dispatcher().register(type, (_, _) -> {})) != null))
                .boxed()
                .collect(Collectors.toSet());
    }

    private static List<StackTraceElement> findOrigin(Throwable failure) {
        return Stream.of(failure.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("dev.tessaline"))
                .limit(3)
                .toList();
    }

    private record DiscardingSender(ProcessStamp stamp, boolean proxy) implements Sender {
        @Override
        public boolean isProxy() {
            return proxy;
        }

        @Override
        public FeatureLevel getFeatureLevel() {
            return FeatureLevel.OLDEST_SERVED;
        }

        @Override
        public ProcessStamp getStamp() {
            return stamp;
        }

        @Override
        public void reply(Message message) {
            message.encode(new WireWriter());
        }
    }

    private final class FuzzRun {
        private final SimulatedCluster cluster;
        private final RandomGenerator random;
        private final boolean upgraded;
        private SimulatedProxy proxy;
        private final Map<Integer, Packet> lastPackets = new TreeMap<>();
        private final int[] messageCounts = new int[TYPE_COUNT];
        /** Only some types are mutated in a run, so that the cluster lives long enough to send the others. */
        private final BitSet mutatedTypes = new BitSet();

        FuzzRun(long seed) {
            upgraded = seed % 2 == 0;
            cluster = new SimulatedCluster(
                    seed,
                    ClusterSettings.DEFAULT.withProtocol(
                            ClusterSettings.DEFAULT.protocol().withHealing(HEALING)));
            random = cluster.getSimulation().createRandom();
        }

        void runScenario(double mutatedTypeShare) {
            cluster.getNetwork().addSendListener(this::observePacket);
            if (upgraded) {
                MixedReleases releases = MixedReleases.initializeCluster(cluster, 4, TokenScheme.INDEPENDENT);
                cluster.getNodes().getAllNodes().forEach(releases::upgradeNode);
                cluster.awaitSettled();
            } else {
                cluster.initialize(4);
            }
            proxy = cluster.getNodes().addProxy(cluster.getNode("a1"), false);
            proxy.start();
            IntStream.range(0, TYPE_COUNT)
                    .forEach(type -> mutatedTypes.set(type, random.nextDouble() < mutatedTypeShare));
            cluster.getNode("b1").getNode().getHealthMonitor().start(() -> 0);
            runStep(() -> RARE_EMPTY_REQUEST_TYPES.forEach(type -> sendRequest(type, Empty.INSTANCE)));
            PADDED_REQUEST_TYPES.forEach(type -> sendRequest(type, new Padded<>(Empty.INSTANCE)));
            // Only a founder of an earlier release gets these types.
            for (var method : List.of(NodeMessages.RESERVE_FOR_LEVEL_4, NodeMessages.RESERVE_FOR_LEVEL_5)) {
                sendRequest(method.type(), new NodeMessages.ReservationRequest(new CreationAttempt(1, 1, "a1"), null));
            }
            // The stores are too small for a clone.
            sendRequest(FileProtocol.CREATE_SNAPSHOT.type(), new FileProtocol.SnapshotId(1));
            sendRequest(FileProtocol.DELETE_SNAPSHOT.type(), new FileProtocol.SnapshotId(1));
            sendRequest(
                    FingerprintProtocol.SCAN_FINGERPRINTS.type(),
                    new ThrottledRequest<>(Priority.BACKGROUND, new FingerprintProtocol.Request(TokenRange.ALL, null)));
            // No export lasts long enough for this.
            sendRequest(ExportProtocol.RENEW_EXPORT.type(), new FileProtocol.SnapshotId(1));
            sendRequest(FileProtocol.VERIFY_FILE.type(), new StoreFile("table-0", 1, 1));
            sendRequest(
                    FileProtocol.READ_FILE.type(),
                    new ThrottledRequest<>(
                            Priority.TRANSFER,
                            new FileProtocol.FileChunkRequest(new StoreFile("table-0", 1, 1), 0, 1)));
            runStep(() -> cluster.getNodes().getRunningMembers().forEach(node -> {
                node.getNode().getProxyService().measureKeyRates(Duration.ofSeconds(1), _ -> {}, () -> {});
                node.getAdmin().getStatus(_ -> {});
            }));
            runStep(() -> cluster.join("b2"));
            runStep(() -> cluster.getNodes().getRunningMembers().forEach(this::requestRebalance));
            runStep(() -> cluster.getNode("c1").crash());
            runStep(() -> cluster.getNode("c1").start());
            runStep(() -> cluster.getNodes().getRunningMembers().forEach(this::confirmDisk));
            runStep(this::runCloneInIsolation);
            runStep(() -> cluster.getNode("a2").restartWithDisk(SimulatedDisk::wipe));
            runStep(() -> cluster.getNodes().getRunningMembers().forEach(this::requestRecovery));
            runStep(this::replaceNode);
            runStep(this::healNode);
            runStep(() -> cluster.getNodes().getRunningMembers().forEach(this::requestLeave));
            cluster.runFor(Duration.ofSeconds(90));
            for (Packet packet : List.copyOf(lastPackets.values())) {
                IntStream.range(0, ALWAYS_MUTATED_MESSAGE_COUNT).forEach(_ -> deliverMutations(packet));
            }
            cluster.runFor(STEP_DURATION);
        }

        private void sendRequest(int type, Encodable body) {
            SimulatedLoop loop = cluster.getNode("a1").getHost().getProcess().getControlLoop();
            loop.transport().send(Lane.CONTROL, cluster.getNode("b1").getHost().getAddress(), new Message() {
                @Override
                public int getType() {
                    return type;
                }

                @Override
                public void encode(WireWriter writer) {
                    writer.writeLong(0);
                    body.encode(writer);
                }
            });
        }

        private void runStep(Runnable command) {
            command.run();
            for (SimulatedNode node : cluster.getNodes().getRunningMembers()) {
                KeyValueService service = node.getNode().getCoordinator(0);
                for (int index = 0; index < 5; index++) {
                    service.set(drawKey(), new byte[8], Expiry.NONE, createCall(node));
                    service.setNewer(drawKey(), new EventTimeWrite(index, new byte[8]), createCall(node));
                    service.delete(drawKey(), createCall(node));
                    service.get(drawKey(), createCall(node));
                    service.scan(new TokenRange(random.nextLong(), Long.MAX_VALUE), 5, createCall(node));
                }
            }
            cluster.runFor(STEP_DURATION);
        }

        private void confirmDisk(SimulatedNode node) {
            assertThatCode(() -> node.getAdmin().confirmDisk(node.getMemberName(), Callback.of(_ -> {}, _ -> {})))
                    .doesNotThrowAnyException();
        }

        private void runCloneInIsolation() {
            SimulatedNode original = cluster.getNode("b1");
            SimulatedNode clone =
                    cluster.getNodes().addClone(original, original.getDisk().getImage());
            NetworkRule partition = cluster.partition(clone.getName());
            clone.start();
            cluster.runFor(STEP_DURATION.multipliedBy(2));
            partition.remove();
        }

        private void replaceNode() {
            SimulatedNode spare = cluster.getNodes().addNode("c2");
            spare.setReplacedName("c1");
            spare.start();
            cluster.runFor(STEP_DURATION.multipliedBy(2));
        }

        private void healNode() {
            SimulatedNode spare = cluster.getNodes().addNode("b3");
            spare.markSpare();
            spare.start();
            cluster.getNode("b2").crash();
            cluster.runFor(STEP_DURATION.multipliedBy(7));
            cluster.getNode("b2").start();
        }

        private void requestRecovery(SimulatedNode node) {
            assertThatCode(() -> node.getAdmin().recoverUnavailableRanges(_ -> {}))
                    .doesNotThrowAnyException();
        }

        private void requestRebalance(SimulatedNode node) {
            assertThatCode(() -> node.getAdmin().startRebalance(node.getRackName()))
                    .doesNotThrowAnyException();
        }

        private void requestLeave(SimulatedNode node) {
            // The replaced node can finish its own leave while the nodes before it are asked.
            if (node.getStopReason() == NodeListener.StopReason.LEFT) {
                assertThat(node.getName())
                        .as("node that left without a command")
                        .isEqualTo("c1");
                return;
            }
            try {
                node.getAdmin().startLeave(_ -> {});
            } catch (AdminException lastNodeOfRack) {
                return;
            }
            cluster.runFor(STEP_DURATION);
        }

        private void observePacket(Packet packet) {
            lastPackets.put(packet.type(), packet);
            int type = packet.type() == 0 ? packet.requestType() : packet.type();
            if (mutatedTypes.get(type) && random.nextInt(++messageCounts[type]) < ALWAYS_MUTATED_MESSAGE_COUNT) {
                deliverMutations(packet);
            }
        }

        private void deliverMutations(Packet packet) {
            if (!packet.destination().isRunning()) {
                return;
            }
            SimulatedProcess process = packet.destination().getProcess();
            for (SimulatedLoop loop :
                    packet.lane() == Lane.DATA ? process.getDataLoops() : List.of(process.getControlLoop())) {
                for (int index = 0; index < MUTATIONS_PER_MESSAGE; index++) {
                    loop.eventLoop().execute(() -> dispatchMutation(loop.dispatcher(), packet));
                }
            }
        }

        private void dispatchMutation(MessageDispatcher dispatcher, Packet packet) {
            fuzzedTypes.add(packet.type());
            try {
                dispatcher.dispatch(
                        new DiscardingSender(
                                packet.stamp(), proxy != null && packet.source().equals(proxy.getHost())),
                        packet.type(),
                        new WireReader(mutatePayload(packet.payload())));
            } catch (WireFormatException expected) {
                rejectedCount++;
            }
        }

        /** Replaces a random slice of {@code payload} with random bytes, a flipped bit or an extreme number. */
        private byte[] mutatePayload(byte[] payload) {
            int offset = random.nextInt(payload.length + 1);
            byte[] replacement = new byte[random.nextInt(4)];
            random.nextBytes(replacement);
            if (random.nextInt(3) == 0) {
                replacement = EXTREME_FIELDS
                        .get(random.nextInt(EXTREME_FIELDS.size()))
                        .toBytes();
            } else if (offset < payload.length && random.nextBoolean()) {
                replacement = new byte[] {(byte) (payload[offset] ^ (1 << random.nextInt(Byte.SIZE)))};
            }
            List<Integer> sliceLengths = List.of(replacement.length, replacement.length, 0, 1, payload.length);
            int resumeOffset = Math.min(payload.length, offset + sliceLengths.get(random.nextInt(sliceLengths.size())));
            WireWriter writer = new WireWriter();
            writer.writeRaw(payload, 0, offset);
            writer.writeRaw(replacement, 0, replacement.length);
            writer.writeRaw(payload, resumeOffset, payload.length - resumeOffset);
            return writer.toByteArray();
        }

        private Key drawKey() {
            return Key.of("key-" + random.nextInt(100));
        }

        private static <T> ClientCall<T> createCall(SimulatedNode node) {
            return new SimulatedCall<>(
                    node.getHost().getProcess().getDataLoops().getFirst().environment(),
                    ReplicationSettings.DEFAULT.requestTimeout(),
                    VersionedValue.MAX_VALUE_BYTES,
                    Callback.of(_ -> {}, _ -> {}));
        }
    }
}
