package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tessaline.core.health.Problem;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.ProtocolSettings;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.proxy.ProxyReport;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.protocol.ReplicaRequest;
import dev.tessaline.core.replication.protocol.ReplyBatch;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.simulator.client.Call;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A proxy in front of six nodes. The clients of a1 send their requests to it. */
class ProxyTest {
    private static final Key KEY = Key.of("vehicle");
    private static final byte[] VALUE = {1};
    private static final Expiry EXPIRY = Expiry.ofTimeToLive(30_000);
    private static final Duration LONG_PAUSE = Duration.ofMinutes(2);

    private SimulatedCluster cluster = SimulatedCluster.create(1, 6);
    private SimulatedProxy proxy;

    @ParameterizedTest
    @ValueSource(strings = {"crash", "pause", "cut"})
    void failsNoRequestWhileAnyRackFails(String fault) {
        startProxy(true);
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            List<SimulatedNode> nodes = cluster.getNodes().getActiveNodes(rack);
            switch (fault) {
                case "crash" -> nodes.forEach(SimulatedNode::crash);
                case "pause" -> nodes.forEach(node -> node.getHost().pause(Duration.ofSeconds(12)));
                default ->
                    cluster.partition(nodes.stream().map(SimulatedNode::getName).toArray(String[]::new));
            }
            assertRequestsSucceed(Duration.ofSeconds(8));
            assertThat(nodes).noneMatch(node -> getView().isUp(node.getId()));
            cluster.getNetwork().heal();
            nodes.stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
            cluster.awaitSettled();
        }
    }

    @Test
    void aLargeValueCrossesTheNetworkOnceAndSurvivesTheSilenceOfAnyRack() {
        startProxy(true);
        byte[] value = new byte[100_000];
        this.<WriteResult>sendRequest((service, call) -> service.set(KEY, value, Expiry.NONE, call));
        cluster.runFor(Duration.ofSeconds(1));
        Supplier<byte[]> readValue = () -> awaitResult(
                        this.<VersionedValue>startRequest(value.length, (service, call) -> service.get(KEY, call)))
                .value();
        List<Packet> packets = new ArrayList<>();
        cluster.getNetwork().addSendListener(packets::add);

        assertThat(readValue.get()).isEqualTo(value);
        assertThat(packets)
                .filteredOn(packet -> packet.payload().length >= value.length)
                .hasSize(1);

        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            cluster.getNodes()
                    .getActiveNodes(rack)
                    .forEach(node -> node.getHost().pause(Duration.ofSeconds(2)));
            assertThat(readValue.get()).isEqualTo(value);
            cluster.runFor(Duration.ofSeconds(10));
        }
    }

    /** The write keeps its deadline, because its client may have written again through another proxy. */
    @Test
    void aPauseOfTheProxyFailsARunningWriteButNoRead() {
        startProxy(false);
        this.<WriteResult>sendRequest((service, call) -> service.set(KEY, VALUE, Expiry.NONE, call));
        NetworkRule loss = cluster.getNetwork().drop(packet -> packet.type() == ReplyBatch.TYPE);
        CompletableFuture<VersionedValue> read = startRequest(VALUE.length, (service, call) -> service.get(KEY, call));
        CompletableFuture<WriteResult> write =
                startRequest(VALUE.length, (service, call) -> service.set(KEY, new byte[] {2}, Expiry.NONE, call));
        cluster.runFor(Duration.ofMillis(10));

        proxy.getHost().pause(Duration.ofMinutes(1));
        cluster.runFor(Duration.ofSeconds(30));
        loss.remove();

        assertThat(awaitResult(read).value()).isEqualTo(VALUE);
        assertThatThrownBy(() -> awaitResult(write)).hasMessageContaining("was not applied");
        assertThat(this.<VersionedValue>sendRequest((service, call) -> service.get(KEY, call))
                        .value())
                .isEqualTo(VALUE);
    }

    @Test
    void followsTheClusterAfterAllItsSeedsHaveLeft() {
        startProxy(false);
        List<SimulatedNode> founders = cluster.getNodes().getActiveNodes();
        List.of("a3", "b3", "c3").forEach(cluster::join);
        cluster.awaitSettled();
        founders.forEach(node -> cluster.leave(node.getName()));

        assertRequestsSucceed(Duration.ofSeconds(10));

        assertThat(founders).noneMatch(SimulatedNode::isRunning);
        assertThat(getView().getTokenMap().getDigest())
                .isEqualTo(cluster.getNode("a3").getView().getTokenMap().getDigest());
    }

    @Test
    void learnsOfEveryAnnouncedStopAtOnce() {
        startProxy(false);
        for (SimulatedNode node : cluster.getNodes().getActiveNodes()) {
            cluster.runFor(Duration.ofSeconds(2));
            assertThat(getView().isUp(node.getId())).isTrue();

            node.getNode().announceStop();
            cluster.runFor(Duration.ofMillis(200));

            assertThat(getView().isUp(node.getId())).as(node.getName()).isFalse();
            node.restart();
            cluster.awaitSettled();
        }
    }

    @Test
    void aNodeThatMissedADepartureDoesNotUndoIt() {
        startProxy(false);
        SimulatedNode outdated = cluster.getNode("c2");
        cluster.getNetwork()
                .drop(packet -> packet.involvesHost(outdated.getHost()) && !packet.involvesHost(proxy.getHost()));
        cluster.getNode("a2").crash();
        cluster.remove("b1", "a2");
        NodeId removedId = cluster.getNode("a2").getId();
        cluster.runUntil(
                "the proxy knows the removal",
                () -> getView().getMember(removedId).state().isDeparted());

        cluster.getNetwork()
                .drop(packet -> packet.involvesHost(proxy.getHost()) && !packet.involvesHost(outdated.getHost()));
        cluster.runUntil(
                "the proxy follows c2",
                () -> outdated.getNode().getProxyService().getProxyCount() > 0);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(outdated.isKnownDeparted(removedId)).isFalse();
        assertThat(getView().getMember(removedId).state()).isEqualTo(NodeState.REMOVED);
    }

    @Test
    void isNotReadyWhileItReachesOnlyAnIsolatedNode() {
        startProxy(false);
        List<SimulatedNode> others = cluster.getNodes().getActiveNodes().stream()
                .filter(node -> !node.getName().equals("a1"))
                .toList();
        others.forEach(SimulatedNode::crash);
        cluster.runFor(Duration.ofSeconds(30));

        for (int probeCount = 0; probeCount < 100; probeCount++) {
            assertThat(proxy.getProxy().findReadinessProblem()).isPresent();
            cluster.runFor(Duration.ofMillis(200));
        }

        others.forEach(SimulatedNode::start);
        cluster.runUntil(
                "the proxy is ready",
                () -> proxy.getProxy().findReadinessProblem().isEmpty());
    }

    @Test
    void isNotReadyWhileItIsCutOffFromTwoRacks() {
        startProxy(false);
        NetworkRule cut = cluster.getNetwork()
                .drop(packet -> packet.involvesHost(proxy.getHost())
                        && cluster.getNodes().getActiveNodes().stream()
                                .anyMatch(node -> node.getRack() != 0 && packet.involvesHost(node.getHost())));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(proxy.getProxy().findReadinessProblem()).isPresent();

        cut.remove();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(proxy.getProxy().findReadinessProblem()).isEmpty();
    }

    @Test
    void isNotReadyWithoutMembers() {
        startProxy(false);
        NetworkRule cut = cluster.getNetwork().partition(List.of(proxy.getHost()));
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(proxy.getProxy().findReadinessProblem()).contains("no member answers");

        cut.remove();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(proxy.getProxy().findReadinessProblem()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {-3650, 3650})
    void itsWallClockHasNoEffect(int skewDays) {
        proxy = cluster.getNodes().addProxy(cluster.getNode("a1"), true);
        proxy.getHost().setClockSkew(Duration.ofDays(skewDays));
        proxy.start();
        cluster.runUntil("the proxy serves", proxy::isServing);

        assertWriteTakesThePresentTime();
        proxy.getHost().setClockSkew(Duration.ofDays(-skewDays));
        assertWriteTakesThePresentTime();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadSeesAnExpiryAfterAPauseTogetherWithARack(boolean inRack) {
        startProxy(inRack);
        this.<WriteResult>sendRequest((service, call) -> service.set(KEY, VALUE, EXPIRY, call));
        Runnable resume = proxy.getHost().suspendWithWallClock();
        pauseRack(0);
        resume.run();

        assertThat(this.<VersionedValue>sendRequest((service, call) -> service.get(KEY, call)))
                .isNull();
        assertWriteTakesThePresentTime();
    }

    /** Only the rack tells the proxy that the replicas which confirm its time may share its fault. */
    @Test
    void aJumpOfTheClockSourceOfItsRackExpiresNoKey() {
        startProxy(true);
        this.<WriteResult>sendRequest((service, call) -> service.set(KEY, VALUE, Expiry.ofTimeToLive(2000), call));
        cluster.getNetwork().delay(packet -> packet.lane() != Lane.DATA, Duration.ofMillis(100));
        proxy.getHost().advanceClockSource(Duration.ofSeconds(3));
        cluster.getNodes().getActiveNodes(0).forEach(node -> node.getHost().advanceClockSource(Duration.ofSeconds(3)));

        assertThat(this.<VersionedValue>sendRequest((service, call) -> service.get(KEY, call)))
                .isNotNull();
    }

    /** Without datagrams the paused rack cannot correct its time, and reports it as exact. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneRackWithAWrongTimeDoesNotSetItsTime(boolean thirdRackDown) {
        cluster.getNetwork()
                .partition(
                        cluster.getNodes().getActiveNodes(0).stream()
                                .map(SimulatedNode::getHost)
                                .toList(),
                        Set.of(Lane.DATAGRAM));
        pauseRack(0);
        if (thirdRackDown) {
            cluster.getNodes().getActiveNodes(2).forEach(SimulatedNode::crash);
        }
        startProxy(true);

        TimeBounds time = proxy.getProxy().getClusterClock().getTime();
        assertIsPresentTime(time.getLatestMillis());
        assertThat(time.isExact()).isEqualTo(!thirdRackDown);
    }

    @Test
    void aLargeJumpOfTheClockSourceLeavesTheTimeUnknownUntilTwoRacksAnswer() {
        startProxy(true);
        ClusterClock clock = proxy.getProxy().getClusterClock();
        NetworkRule cut = cluster.getNetwork().partition(List.of(proxy.getHost()), Set.of(Lane.CONTROL));
        cluster.runFor(Duration.ofSeconds(10));
        assertWriteTakesThePresentTime();

        proxy.getHost().advanceClockSource(Duration.ofMinutes(4));
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(clock.getTime().isKnown()).isFalse();

        cut.remove();
        cluster.runFor(Duration.ofSeconds(2));
        assertIsPresentTime(clock.getTime().getLatestMillis());
    }

    @Test
    void doesNotServeWithTheTimeOfOneRack() {
        IntStream.of(1, 2)
                .forEach(rack -> cluster.getNodes().getActiveNodes(rack).forEach(SimulatedNode::crash));
        proxy = cluster.getNodes().addProxy(cluster.getNode("a1"), true);
        proxy.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(proxy.getProxy().findReadinessProblem()).contains("waiting for the time of two racks");
    }

    @ParameterizedTest
    @CsvSource({"99, true", "101, false"})
    void aReplicaLimitsTheTimestampsOfAProxy(int leadYears, boolean accepted) {
        startProxy(false);
        long timeMillis = cluster.getSimulation().getTrueTimeMillis()
                + Duration.ofDays(365L * leadYears).toMillis();
        var record = new RecordBuffer();
        record.setKey(KEY);
        record.setRecord(new VersionedValue(
                new Version(timeMillis * 1000, WriteKind.PLAIN.createWriteId(2)), VALUE, VersionedValue.NO_EXPIRY));
        var request = new ReplicaRequest(RequestKind.STORE, record);
        request.prepareStore(record, 0, false, ReplicaRequest.NO_DEADLINE);
        var batch = new RequestBatch(RequestKind.STORE);
        batch.addRequest(request);
        batch.setHeader(1, Duration.ofSeconds(1).toNanos());
        SimulatedNode replica = cluster.getTarget("vehicle", 0);

        getDataLoop().transport().send(Lane.DATA, replica.getHost().getAddress(), batch);
        cluster.runFor(Duration.ofMillis(100));

        assertThat(replica.getStoredValue(KEY) != null).isEqualTo(accepted);
    }

    @Test
    void statusListsAProxyOnceUntilItHasStopped() {
        startProxy(true);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getStatus("b1").proxies())
                .extracting(ProxyReport::name)
                .containsExactly("proxy-a1");

        proxy.crash();
        cluster.runFor(Duration.ofSeconds(6));
        assertThat(cluster.getStatus("b1").proxies()).isEmpty();
    }

    @Test
    void aProxyOfAnOlderReleaseDelaysTheFeatureLevelAndANewerOneWaitsForIt() {
        cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        MixedReleases releases = MixedReleases.initializeCluster(cluster, 3, TokenScheme.GROUPED);
        List.of("a1", "b1").forEach(name -> releases.upgradeNode(cluster.getNode(name)));
        SimulatedProxy older = cluster.getNodes().addProxy(cluster.getNode("b1"), false);
        older.getHost().setSupportedLevel(MixedReleases.OLD_LEVEL);
        older.start();
        // The process keeps its level, and the network now passes its messages.
        older.getHost().setSupportedLevel(FeatureLevel.LATEST);
        proxy = cluster.getNodes().addProxy(cluster.getNode("a1"), false);
        proxy.start();
        cluster.runFor(Duration.ofSeconds(10));

        releases.upgradeNode(cluster.getNode("c1"));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(ProblemFinder.findProblems(cluster.getStatus("c1")))
                .extracting(Problem::cause)
                .anyMatch(cause -> cause.matches("the feature level stays at 4 .*: proxy proxy-b1"));
        assertThat(proxy.getProxy().findReadinessProblem().orElseThrow()).contains("at feature level 4");
        older.crash();
        cluster.runUntil("the proxy serves", proxy::isServing);
    }

    @Test
    void appliesTheLimitOnEventTimesThatTheNodesHaveNow() {
        var maxLead = new AtomicReference<>(Duration.ofMinutes(5));
        ProtocolSettings defaults = ClusterSettings.DEFAULT.protocol();
        cluster = SimulatedCluster.create(
                1,
                3,
                ClusterSettings.DEFAULT.withProtocol(new ProtocolSettings(
                        defaults.membership(),
                        defaults.ownership(),
                        defaults.replication().withMaxEventTimeLeadSource(maxLead::get),
                        defaults.repair(),
                        defaults.healing())));
        startProxy(false);

        for (Duration lead : List.of(Duration.ofSeconds(5), Duration.ofHours(1))) {
            maxLead.set(lead);
            for (SimulatedNode node : cluster.getNodes().getActiveNodes()) {
                node.restart();
                cluster.awaitSettled();
            }
            cluster.runFor(Duration.ofSeconds(3));
            long maxMillis = cluster.getSimulation().getTrueTimeMillis() + lead.toMillis();

            assertThatThrownBy(() -> sendReport(maxMillis + 4000)).hasMessageContaining("event_time_ms must be in");
            sendReport(maxMillis - 4000);
        }
    }

    private void sendReport(long eventTimeMillis) {
        this.<WriteResult>sendRequest((service, call) ->
                service.setNewer(KEY, new EventTimeWrite(eventTimeMillis, VALUE, Expiry.NONE), call));
    }

    private void startProxy(boolean inRack) {
        proxy = cluster.getNodes().addProxy(cluster.getNode("a1"), inRack);
        proxy.start();
        cluster.runUntil("the proxy serves", proxy::isServing);
    }

    private ClusterView getView() {
        return proxy.getProxy().getClusterView();
    }

    private SimulatedLoop getDataLoop() {
        return proxy.getHost().getProcess().getDataLoops().getFirst();
    }

    private void pauseRack(int rack) {
        List<Runnable> resumeActions = cluster.getNodes().getActiveNodes(rack).stream()
                .map(node -> node.getHost().suspendWithWallClock())
                .toList();
        cluster.runFor(LONG_PAUSE);
        resumeActions.forEach(Runnable::run);
    }

    private void assertRequestsSucceed(Duration duration) {
        for (int index = 0; index < duration.toMillis() / 100; index++) {
            assertThat(cluster.set("a1", "key-" + index % 16)).matches(Call::isSuccessful);
            assertThat(cluster.get("a1", "key-" + index % 15)).matches(Call::isSuccessful);
            cluster.runFor(Duration.ofMillis(100));
        }
    }

    private void assertWriteTakesThePresentTime() {
        WriteResult result = sendRequest((service, call) -> service.set(KEY, VALUE, EXPIRY, call));
        assertIsPresentTime(result.version().timestampMicros() / 1000);
    }

    private void assertIsPresentTime(long timeMillis) {
        assertThat(timeMillis).isCloseTo(cluster.getSimulation().getTrueTimeMillis(), within(1000L));
    }

    private <T> T sendRequest(BiConsumer<KeyValueService, ClientCall<T>> request) {
        return awaitResult(startRequest(VALUE.length, request));
    }

    private <T> CompletableFuture<T> startRequest(
            int maxReadBytes, BiConsumer<KeyValueService, ClientCall<T>> request) {
        Environment environment = getDataLoop().environment();
        CompletableFuture<T> result = new CompletableFuture<>();
        ClientCall<T> call =
                new SimulatedCall<>(
                        environment,
                        ReplicationSettings.DEFAULT.requestTimeout(),
                        maxReadBytes,
                        Callback.of(result::complete, result::completeExceptionally)) {
                    @Override
                    public boolean canPostponeDeadline() {
                        return true;
                    }
                };
        environment.loop().execute(() -> request.accept(proxy.getCoordinator(0), call));
        return result;
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        cluster.runUntil("the request is answered", result::isDone);
        return result.join();
    }
}
