package dev.tessaline.simulator.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.node.context.NodeListener.StopReason;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.node.status.InitProgress.Phase;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.simulator.check.SingleClusterChecker;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterCreationTest {
    private static final Set<Integer> RESERVE_TYPES = Set.of(
            NodeMessages.RESERVE.type(),
            NodeMessages.RESERVE_FOR_LEVEL_5.type(),
            NodeMessages.RESERVE_FOR_LEVEL_4.type());

    private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);

    @BeforeEach
    void checkForSecondCluster() {
        cluster.getNetwork().addSendListener(new SingleClusterChecker()::checkPacket);
    }

    @Test
    void waitsForExpectedCountAndRunsOnANodeThatIsNoSeed() {
        startBlankNodes("a1", "b1", "c1", "a2", "b2");
        assertThat(initialize("b2", 6)).isEqualTo(new InitProgress(Phase.DISCOVERING, 5, List.of()));

        startBlankNodes("c2");
        assertThat(initialize("b2", 6).phase()).isEqualTo(Phase.DISTRIBUTING);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(initialize("b2", 6).phase()).isEqualTo(Phase.DONE);
        assertThat(initialize("a1", 6).phase()).isEqualTo(Phase.ALREADY_INITIALIZED);
        assertThat(cluster.set("c2", "vehicle").isSuccessful()).isTrue();
    }

    @Test
    void nodeWithRecordsButNoMetadataIsNoFounder() {
        startBlankNodes("a1", "b1", "c1");
        SimulatedNode node = cluster.getNode("c1");
        node.restartWithDisk(SimulatedDisk::corruptMetadata);
        cluster.runFor(Duration.ofSeconds(6));

        initialize("a1", 3);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(node.getStopReason()).isEqualTo(StopReason.REJECTED);
        assertThat(node.getStopMessage()).contains("holds records");
        node.restartWithDisk(SimulatedDisk::wipe);
        cluster.runUntil("the emptied node is ready", node::isReady);
    }

    @Test
    void joinerDropsTheRecordsOfAnotherCluster() {
        cluster.initialize(3);
        SimulatedNode joiner = cluster.getNodes().addNode("a2");
        List<Key> keys = storeForeignRecords(joiner.getDisk());

        joiner.start();
        cluster.awaitSettled();

        assertThat(keys).noneMatch(key -> joiner.getStoredValue(key) != null);
    }

    @Test
    void rejectedFounderThatRestartsUnchangedDropsTheRecordsOfAnotherCluster() {
        SimulatedNode founder = cluster.getNodes().addNode("c1");
        List<Key> keys = storeForeignRecords(founder.getDisk());
        founder.start();
        startBlankNodes("a1", "b1");
        cluster.runFor(Duration.ofSeconds(6));
        initialize("a1", 3);
        cluster.runUntil("the founder is rejected", () -> !founder.isRunning());

        founder.start();
        cluster.runUntil("the founder is ready", founder::isReady);

        assertThat(keys).noneMatch(key -> founder.getStoredValue(key) != null);
    }

    @Test
    void refusesWrongRackCountAndSurplusNodes() {
        startBlankNodes("a1", "b1", "a2");
        assertThatThrownBy(() -> initialize("a1", 3)).hasMessageContaining("exactly 3 racks, found 2: [a, b]");

        startBlankNodes("c1");
        assertThatThrownBy(() -> initialize("a1", 3)).hasMessageContaining("expected 3 nodes, found 4");
    }

    @Test
    void partitionedSetsWithTheSameSeedsCreateOneCluster() {
        List<SimulatedNode> nodes = Stream.of("a1", "b1", "c2", "a2", "b2", "c1")
                .map(cluster.getNodes()::addNode)
                .toList();
        NetworkRule partition = cluster.partition("a2", "b2", "c2");
        for (SimulatedNode node : nodes) {
            node.setSeeds(nodes.subList(0, 3));
            node.start();
        }
        cluster.runFor(Duration.ofSeconds(2));

        initialize("a1", 3);
        assertThat(initialize("c2", 3).phase()).isEqualTo(Phase.DISCOVERING);
        cluster.runFor(Duration.ofSeconds(11));

        assertThatThrownBy(() -> initialize("c2", 3)).hasMessageContainingAll("a1:", "b1:", "do not answer", "--seeds");
        assertThat(cluster.getNodes().getRunningMembers())
                .extracting(SimulatedNode::getName)
                .containsExactlyInAnyOrder("a1", "b1", "c1");
        partition.remove();
        cluster.runUntil("every node is ready", () -> nodes.stream().allMatch(SimulatedNode::isReady));
    }

    /** The addresses of a9, b9 and c9, which never start, are the second records of the founders' advertised names. */
    @Test
    void secondRecordsOfTheFoundersAreNoSilentSeeds() {
        List<SimulatedNode> seeds = Stream.of("a1", "b1", "c1", "a9", "b9", "c9")
                .map(cluster.getNodes()::addNode)
                .toList();
        List<NodeAddress> addresses =
                seeds.stream().map(seed -> seed.getHost().getAddress()).toList();
        List<SimulatedNode> founders = seeds.subList(0, 3);
        for (SimulatedNode founder : founders) {
            founder.setSeeds(seeds);
            founder.setAddressResolver(address -> addresses.indexOf(address) < founders.size()
                    ? List.of(address, addresses.get(addresses.indexOf(address) + founders.size()))
                    : List.of(address));
            founder.start();
        }
        cluster.runFor(Duration.ofSeconds(2));

        initialize("a1", 3);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(founders).allMatch(SimulatedNode::isReady);
    }

    @Test
    void initThroughTheRestartedInitiatorIsDone() {
        startBlankNodes("a1", "b1", "c1");
        initialize("a1", 3);
        cluster.runUntil("a1 has created the cluster", cluster.getNode("a1")::isMember);
        cluster.getNode("a1").restart();

        assertThat(initialize("a1", 3).phase()).isEqualTo(Phase.DONE);
        cluster.awaitSettled();
        assertThat(initialize("a1", 3).phase()).isEqualTo(Phase.DONE);
        assertThat(initialize("a1", 4).phase()).isEqualTo(Phase.ALREADY_INITIALIZED);
        assertThat(initialize("b1", 3).phase()).isEqualTo(Phase.ALREADY_INITIALIZED);
    }

    @Test
    void founderThatRestartedFirstIsNamedAndRebuilds() {
        startBlankNodes("a1", "b1", "c1", "c2");
        initialize("a1", 4);
        cluster.runUntil("a1 has created the cluster", cluster.getNode("a1")::isMember);
        NetworkRule blockedStreams = cluster.getNetwork().drop(packet -> packet.lane() == Lane.BULK);
        cluster.getNode("c2").restart();
        cluster.runFor(Duration.ofSeconds(15));
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> initialize("a1", 4)).hasMessageContaining("founders [c2] stopped or restarted");
        }

        blockedStreams.remove();
        cluster.awaitSettled();

        assertThat(cluster.getNode("c2").getMember().generation()).isEqualTo(2);
        assertThat(initialize("a1", 4).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void recoverStartsAClusterWhoseFoundersOfTwoRacksRestartedFirst() {
        startBlankNodes("a1", "b1", "c1");
        initialize("a1", 3);
        cluster.runUntil("a1 has created the cluster", cluster.getNode("a1")::isMember);
        Stream.of("b1", "c1").map(cluster::getNode).forEach(SimulatedNode::restart);
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(cluster.get("a1", "vehicle").isSuccessful()).isFalse();
        assertThatThrownBy(() -> initialize("a1", 3)).hasMessageContaining("recover --accept-data-loss");

        cluster.<RangeSet>runCommand(
                "recover", callback -> cluster.getNode("a1").getAdmin().recoverUnavailableRanges(callback::onSuccess));

        cluster.verifyFinalState();
    }

    @Test
    @ExpectedToFail(
            value = "a founder that restarts blank looks like one that has lost its disk",
            withExceptions = AssertionError.class)
    void clusterWhoseFoundersOfTwoRacksRestartedFirstServesWithoutAnOperator() {
        startBlankNodes("a1", "b1", "c1");
        initialize("a1", 3);
        cluster.runUntil("a1 has created the cluster", cluster.getNode("a1")::isMember);
        Stream.of("b1", "c1").map(cluster::getNode).forEach(SimulatedNode::restart);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.get("a1", "vehicle").isSuccessful()).isTrue();
    }

    @Test
    void restartedInitiatorThatIsNoSeedInvitesTheFoundersAgain() {
        List<SimulatedNode> founders = Stream.of("a1", "b1", "c1", "a2")
                .map(cluster.getNodes()::addNode)
                .toList();
        for (SimulatedNode founder : founders) {
            founder.setSeeds(founders.subList(0, 3));
            founder.start();
        }
        cluster.runFor(Duration.ofSeconds(2));
        SimulatedNode initiator = founders.getLast();
        NetworkRule loss = cluster.getNetwork().drop(packet -> packet.type() == NodeMessages.INVITE.type());
        initialize("a2", 4);
        cluster.runUntil("a2 has created the cluster", initiator::isMember);
        initiator.crash();
        loss.remove();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(founders).noneMatch(SimulatedNode::isMember);

        initiator.start();

        cluster.runUntil("every founder is ready", () -> founders.stream().allMatch(SimulatedNode::isReady));
        assertThat(cluster.set("b1", "vehicle").isSuccessful()).isTrue();
    }

    @Test
    void founderOfAnEarlierReleaseBecomesAMember() {
        SimulatedNode oldFounder = cluster.getNodes().addNode("c1");
        oldFounder.getHost().setSupportedLevel(FeatureLevel.LEVEL_4);
        oldFounder.start();
        startBlankNodes("a1", "b1");

        initialize("a1", 3);
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(oldFounder.isReady()).isTrue();
        assertThat(cluster.getStatus("a1").featureLevel()).isEqualTo(FeatureLevel.LEVEL_4);
        assertThat(cluster.set("c1", "vehicle").isSuccessful()).isTrue();
    }

    @Test
    void clusterOfThisReleaseBeginsAtItsLevel() {
        startBlankNodes("a1", "b1", "c1");
        initialize("a1", 3);
        cluster.runUntil("a1 has created the cluster", cluster.getNode("a1")::isMember);

        assertThat(cluster.getNode("a1")
                        .getHost()
                        .getProcess()
                        .getLocalProcess()
                        .getFeatureLevel())
                .isEqualTo(FeatureLevel.LATEST);
    }

    @Test
    void levelRisesAfterAFounderWasMistakenForAnEarlierRelease() {
        cluster.getNetwork().drop(packet -> packet.type() == NodeMessages.RESERVE.type());
        startBlankNodes("a1", "b1", "c1");

        initialize("a1", 3);
        cluster.runFor(Duration.ofSeconds(6));

        assertThat(Stream.of("a1", "b1", "c1")
                        .map(name -> cluster.getStatus(name).featureLevel()))
                .containsOnly(FeatureLevel.LATEST);
        cluster.verifyFinalState();
    }

    @Test
    void concurrentInitsCreateOneCluster() {
        startBlankNodes("a1", "b1", "c1");
        for (SimulatedNode node : cluster.getNodes().getAllNodes()) {
            node.getAdmin().initialize(3, TokenScheme.GROUPED, Callback.of(_ -> {}, _ -> {}));
        }
        cluster.awaitSettled();

        assertThat(Stream.of("a1", "b1", "c1").map(name -> initialize(name, 3).phase()))
                .filteredOn(Phase.ALREADY_INITIALIZED::equals)
                .hasSize(2);
    }

    @Test
    void retryThroughAnotherNodeSucceedsAfterTheInitiatorRestartsBlank() {
        startBlankNodes("a1", "b1", "c1");
        reserveFoundersAndCrash("a1");
        cluster.getNode("a1").start();
        cluster.runFor(Duration.ofSeconds(2));

        // The command polls. Its first attempt only learns of the earlier one.
        initialize("b1", 3);
        cluster.runFor(Duration.ofSeconds(5));
        initialize("b1", 3);
        cluster.awaitSettled();

        assertThat(cluster.set("a1", "vehicle").isSuccessful()).isTrue();
    }

    @Test
    void foundersOfAnUnreachableInitiatorCreateNoOtherCluster() {
        startBlankNodes("a1", "b1", "c1");
        reserveFoundersAndCrash("a1");
        startBlankNodes("a2");

        for (int attempt = 0; attempt < 3; attempt++) {
            initialize("a2", 3);
            cluster.runFor(Duration.ofSeconds(5));
            assertThatThrownBy(() -> initialize("a2", 3)).hasMessageContaining("reserved by an init through node a1");
        }
        assertThat(cluster.getNodes().getRunningMembers()).isEmpty();
    }

    @Test
    void creationFinishesAfterTheInitiatorRestartsWithTheGenesisRecord() {
        startBlankNodes("a1", "b1", "c1");
        initialize("a1", 3);
        cluster.runUntil("a1 has created the cluster", cluster.getNode("a1")::isMember);
        cluster.getNode("a1").restart();
        cluster.awaitSettled();

        assertThat(cluster.set("b1", "vehicle").isSuccessful()).isTrue();
    }

    @Test
    void answerOfAnEarlierProcessDoesNotEndItsSuccessorsAttempt() {
        startBlankNodes("a1", "b1", "c1");
        SimulatedNode first = cluster.getNode("a1");
        SimulatedNode second = cluster.getNode("b1");
        NetworkRule loss = cluster.getNetwork()
                .drop(packet -> RESERVE_TYPES.contains(packet.type())
                        && packet.source().equals(first.getHost())
                        && !packet.destination().equals(second.getHost()));
        // The first attempt times out, so that the next outranks that of a restarted process.
        NetworkRule totalLoss = cluster.getNetwork().drop(packet -> RESERVE_TYPES.contains(packet.type()));
        initialize("a1", 3);
        cluster.runFor(Duration.ofSeconds(11));
        totalLoss.remove();
        initialize("a1", 3);
        cluster.runFor(Duration.ofSeconds(1));
        second.restart();
        second.getDisk().setFull(true);
        cluster.runFor(Duration.ofSeconds(1));
        initialize("b1", 3);
        cluster.runFor(Duration.ofSeconds(1));

        loss.remove();
        cluster.runFor(Duration.ofSeconds(1));
        second.getDisk().setFull(false);
        cluster.awaitSettled();

        assertThat(initialize("a1", 3).phase()).isEqualTo(Phase.ALREADY_INITIALIZED);
    }

    private void reserveFoundersAndCrash(String initiatorName) {
        SimulatedNode initiator = cluster.getNode(initiatorName);
        initiator.getDisk().setFull(true);
        initialize(initiatorName, 3);
        cluster.runFor(Duration.ofSeconds(1));
        initiator.crash();
        initiator.getDisk().setFull(false);
        cluster.runFor(Duration.ofSeconds(10));
    }

    /** Leaves {@code disk} with records of another cluster and no metadata, and returns their keys. */
    private static List<Key> storeForeignRecords(SimulatedDisk disk) {
        SimulatedCluster otherCluster = SimulatedCluster.create(2, 3);
        List<String> names =
                IntStream.range(0, 20).mapToObj(index -> "foreign" + index).toList();
        names.forEach(name -> otherCluster.set("a1", name));
        otherCluster.runFor(Duration.ofSeconds(1));
        List<Key> keys = names.stream().map(Key::of).toList();
        for (Key key : keys) {
            disk.mergeRecord(new KeyedValue(
                    key, requireNonNull(otherCluster.getNode("a1").getStoredValue(key))));
        }
        disk.corruptMetadata();
        return keys;
    }

    private void startBlankNodes(String... names) {
        List.of(names).forEach(cluster::join);
        cluster.runFor(Duration.ofSeconds(2));
    }

    /** A refusal is thrown only after the command, since an exception from its callback would end the node's control loop. */
    private InitProgress initialize(String nodeName, int expectedCount) {
        Object result = cluster.<Object>runCommand(
                "init",
                callback -> cluster.getNode(nodeName)
                        .getAdmin()
                        .initialize(
                                expectedCount,
                                TokenScheme.GROUPED,
                                Callback.of(callback::onSuccess, callback::onSuccess)));
        if (result instanceof Exception refusal) {
            throw new IllegalStateException("init failed: " + refusal.getMessage(), refusal);
        }
        return (InitProgress) result;
    }
}
