package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.node.context.NodeListener.StopReason;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.node.identity.MemberList;
import dev.tessaline.core.node.identity.SeedDiscovery;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes a1, b1 and c1 are the intended cluster; a2, b2 and c2 are another one. */
class ClusterChoiceTest {
    private static final long LOCAL_PROCESS_ID = 99;

    private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);

    @Test
    void doesNotJoinOrInitializeWhileSeedsDisagree() {
        createClusters("", "");
        SimulatedNode joiner = startJoiner("", "c2", "a1", "b1");
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(joiner.isMember()).isFalse();
        assertThatThrownBy(() -> initialize(joiner))
                .hasMessageContainingAll("seeds belong to different clusters", "c2:", "a1:");

        cluster.getNode("c2").crash();
        assertJoinsIntendedCluster(joiner, Duration.ofSeconds(6));
    }

    @Test
    void onlySeedThatAnswersIsNotTrustedAtOnce() {
        createClusters("", "");
        NetworkRule partition = cluster.partition("a1", "b1", "c1");
        SimulatedNode joiner = startJoiner("", "c2", "a1", "b1");
        cluster.runFor(Duration.ofSeconds(25));
        partition.remove();
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(joiner.isMember()).isFalse();
    }

    @Test
    void onlySeedThatAnswersIsNeverTrustedAlone() {
        createClusters("", "");
        cluster.partition("a1", "b1", "c1");
        SimulatedNode joiner = startJoiner("", "c2", "a1", "b1");
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(joiner.isMember()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"'', ''", "fleet, ''", "fleet, staging"})
    void twoSeedsOfAnotherClusterAreNotTrusted(String intendedName, String otherName) {
        createClusters(intendedName, otherName);
        cluster.partition("a1", "b1", "c1");
        SimulatedNode joiner = startJoinerOnSharedNetwork(intendedName, "b2", "c2", "a1");
        cluster.runFor(Duration.ofSeconds(6));

        assertThat(joiner.isMember()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"'', '', needs --cluster-name", "fleet, '', name not set", "fleet, staging, name 'staging'"})
    void singleSeedOfAnotherClusterIsNotTrusted(String intendedName, String otherName, String expectedMessage) {
        createClusters(intendedName, otherName);
        SimulatedNode joiner = startJoinerOnSharedNetwork(intendedName, "c2");

        assertRejected(joiner, expectedMessage);
        assertThat(joiner.getId()).isEqualTo(NodeId.NONE);
    }

    @Test
    void membersOnASharedNetworkRestartWithoutANameAndAdmitANodeOnceTheyHaveOne() {
        createCluster("", "a1", "b1", "c1");
        List<SimulatedNode> members = cluster.getNodes().getActiveNodes();
        members.forEach(SimulatedNode::requireClusterName);
        members.forEach(SimulatedNode::restart);
        cluster.runFor(Duration.ofSeconds(6));
        assertThat(members).allMatch(SimulatedNode::isReady);

        members.forEach(member -> restartWithName(member.getName(), "fleet"));

        assertJoinsIntendedCluster(startJoinerOnSharedNetwork("fleet", "a1"), Duration.ofSeconds(6));
    }

    @Test
    @ExpectedToFail(
            value = "nodes with seeds of their own have no sign of the first cluster",
            withExceptions = AssertionError.class)
    void nodesWithSeedsOfTheirOwnFoundNoSecondCluster() {
        createCluster("", "a1", "b1", "c1");
        List<SimulatedNode> founders = startBlankNodes(List.of("a2", "b2", "c2"), "a2", "b2", "c2");
        cluster.runFor(Duration.ofSeconds(1));

        initialize(founders.getFirst());
        cluster.runFor(Duration.ofSeconds(6));

        assertThat(founders).noneMatch(SimulatedNode::isMember);
    }

    @Test
    void seedOfAnotherClusterIsNotTrustedBesideABlankSeed() {
        createClusters("", "");
        SimulatedNode blankSeed = cluster.getNodes().addNode("b3");
        blankSeed.setSeeds(List.of());
        blankSeed.start();
        SimulatedNode joiner = startJoiner("", "b3", "c2");
        cluster.runFor(Duration.ofSeconds(6));

        assertThat(joiner.isMember()).isFalse();
    }

    @Test
    void foundersWithOneSeedOfAnotherClusterNameTheRemedy() {
        createCluster("", "a2", "b2", "c2");
        List<SimulatedNode> founders = startBlankNodes(List.of("a1", "b1", "c1"), "a1", "b1", "c2");
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(founders).noneMatch(SimulatedNode::isMember);
        assertThatThrownBy(() -> initialize(founders.getLast()))
                .hasMessageContainingAll("a1:", "b1:", "are blank", "c2:", "--seeds");
    }

    @Test
    void restartedSeedOfAnotherClusterIsNoSecondMember() {
        createCluster("", "a2", "b2", "c2");
        List<SimulatedNode> founders = startBlankNodes(List.of("a1", "b1", "c1"), "a1", "b1", "c2");
        cluster.runFor(Duration.ofSeconds(5));

        cluster.getNode("c2").restart();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(founders).noneMatch(SimulatedNode::isMember);
    }

    @Test
    void blankNodesThatListEachOtherJoinThroughTwoMembers() {
        createCluster("", "a1", "b1", "c1");
        List<SimulatedNode> joiners = startBlankNodes(List.of("a3", "b3", "c3"), "a3", "b3", "c3", "a1", "b1");
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(joiners).allMatch(SimulatedNode::isMember);
    }

    @Test
    void blankNodesJoinTogetherThroughTheirOnlySeed() {
        createCluster("", "a1", "b1", "c1");
        List<SimulatedNode> joiners = startBlankNodes(List.of("a3", "b3", "c3"), "a1");
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(joiners).allMatch(SimulatedNode::isMember);
    }

    @Test
    void wipedSeedsRejoinThroughTheRemainingMember() {
        createCluster("", "a1", "b1", "c1");
        List<SimulatedNode> wipedNodes = List.of(cluster.getNode("b1"), cluster.getNode("c1"));
        cluster.acceptDataLoss();
        wipedNodes.forEach(node -> node.restartWithDisk(SimulatedDisk::wipe));
        cluster.runFor(Duration.ofSeconds(6));

        assertThat(wipedNodes).allMatch(SimulatedNode::isMember);
    }

    @Test
    void ownAnswerUnderAnotherAddressIsNoBlankSeed() {
        createCluster("", "a1", "b1", "c1");
        ClusterIdentity identity =
                Objects.requireNonNull(cluster.getStatus("a1").cluster());
        MemberList memberList =
                new MemberList(identity, cluster.getNode("a1").getView().getMembers(), false);
        NodeAddress memberSeed = cluster.getNode("a1").getMember().address();
        NodeAddress ownAlias = new NodeAddress("alias.test", memberSeed.port());
        SeedDiscovery seedDiscovery = new SeedDiscovery(ClusterName.NONE, LOCAL_PROCESS_ID);
        seedDiscovery.startRound(List.of(memberSeed, ownAlias));
        seedDiscovery.recordAnswer(new SeedDiscovery.Answer(
                memberSeed, 1, identity.clusterId(), cluster.getNode("a1").getId(), ClusterName.NONE));
        seedDiscovery.recordAnswer(new SeedDiscovery.Answer(
                ownAlias, LOCAL_PROCESS_ID, ProcessStamp.NO_CLUSTER, NodeId.NONE, ClusterName.NONE));

        assertThat(seedDiscovery.isConfirmed(memberList, List::of)).isTrue();
    }

    @Test
    void silentSeedIsRecognizedAsAMemberUnderAnotherSpelling() {
        createCluster("", "a1", "b1", "c1");
        ClusterIdentity identity =
                Objects.requireNonNull(cluster.getStatus("a1").cluster());
        MemberList memberList =
                new MemberList(identity, cluster.getNode("a1").getView().getMembers(), false);
        NodeAddress answeringSeed = cluster.getNode("a1").getMember().address();
        NodeAddress memberAddress = cluster.getNode("b1").getMember().address();
        NodeAddress alias = new NodeAddress("alias.test", memberAddress.port());
        SeedDiscovery seedDiscovery = new SeedDiscovery(ClusterName.NONE, LOCAL_PROCESS_ID);
        seedDiscovery.startRound(List.of(answeringSeed, alias));
        seedDiscovery.recordAnswer(new SeedDiscovery.Answer(
                answeringSeed, 1, identity.clusterId(), cluster.getNode("a1").getId(), ClusterName.NONE));

        assertThat(seedDiscovery.isConfirmed(memberList, List::of)).isFalse();
        assertThat(seedDiscovery.isConfirmed(
                        memberList, address -> List.of(address.equals(alias) ? memberAddress : address)))
                .isTrue();
        assertThat(seedDiscovery.isConfirmed(
                        memberList, address -> List.of(address.equals(memberAddress) ? alias : address)))
                .isTrue();
    }

    @Test
    void deadSeedThatIsAMemberDelaysAJoinBriefly() {
        createClusters("", "");
        cluster.getNode("c1").crash();

        assertJoinsIntendedCluster(startJoiner("", "c1", "a1"), Duration.ofSeconds(6));
    }

    @Test
    void deadSeedsThatAreNoMembersDoNotBlockAJoinThatIsConfirmed() {
        createClusters("", "");
        cluster.partition("a2", "b2", "c2");

        assertJoinsIntendedCluster(startJoiner("", "a2", "b2", "a1", "b1"), Duration.ofSeconds(6));
    }

    @Test
    void deadSeedsThatAreNoMembersDoNotBlockAJoinOfANamedCluster() {
        createClusters("fleet", "");
        cluster.partition("a2", "b2", "c2");

        assertJoinsIntendedCluster(startJoiner("fleet", "a2", "b2", "a1"), Duration.ofSeconds(6));
    }

    @Test
    void nodeWithOutdatedSeedsNamesTheRemedy() {
        createClusters("", "");
        cluster.partition("a2", "b2", "c2");
        SimulatedNode joiner = startJoiner("", "a2", "b2", "a1");
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.getStatus("a3").joinWaitCause()).contains("a2:", "b2:", "take them out of --seeds");

        joiner.setSeeds(List.of(cluster.getNode("a1")));
        joiner.restart();
        assertJoinsIntendedCluster(joiner, Duration.ofSeconds(2));
    }

    @Test
    void nameSelectsTheCluster() {
        createClusters("fleet", "staging");

        assertJoinsIntendedCluster(startJoiner("fleet", "a2", "b2", "c1"), Duration.ofSeconds(2));
    }

    @Test
    void namedClusterIsNeverJoinedInPlaceOfAnUnreachableOne() {
        createClusters("", "staging");
        cluster.partition("a1", "b1", "c1");
        SimulatedNode joiner = startJoiner("", "a2", "b2", "c1");
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(joiner.isMember()).isFalse();
    }

    @Test
    void blankNodeStopsIfEverySeedHasAnotherName() {
        createClusters("fleet", "");
        SimulatedNode joiner = startJoiner("fleat", "a1", "a2");

        assertRejected(joiner, "--cluster-name is 'fleat'", "(name 'fleet') at [a1:", "(name not set) at [a2:");
    }

    @Test
    void directoryKeepsItsName() {
        createClusters("fleet", "");
        SimulatedNode node = restartWithName("a1", "");
        cluster.runUntil("a1 is ready", node::isReady);

        assertThat(cluster.getStatus("a1").clusterName().text()).isEqualTo("fleet");
        assertRejected(restartWithName("a1", "staging"), "belongs to cluster 'fleet', but --cluster-name is 'staging'");
    }

    @Test
    void rejectedStartDoesNotNameTheCluster() {
        createClusters("", "");
        cluster.getNode("a1").setMemberName("other");
        assertRejected(restartWithName("a1", "staging"), "belongs to node a1");

        cluster.getNode("a1").setMemberName("a1");
        cluster.runUntil("a1 is ready", restartWithName("a1", "")::isReady);

        assertThat(cluster.getStatus("a1").clusterName().isSet()).isFalse();
    }

    @Test
    void rollingRestartGivesAClusterOneName() {
        createClusters("", "");
        cluster.runUntil("a1 is ready", restartWithName("a1", "fleet")::isReady);

        assertRejected(restartWithName("b1", "fleat"), "member a1 has the cluster name 'fleet'");

        cluster.runUntil("b1 is ready", restartWithName("b1", "fleet")::isReady);
        assertJoinsIntendedCluster(startJoiner("fleet", "c1", "b1", "c2"), Duration.ofSeconds(2));
    }

    @Test
    void blankNodeWithAnotherNameIsNoFounder() {
        List.of("a1", "b1", "c1").forEach(cluster::join);
        startJoiner("fleet", "a1");
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(initialize(cluster.getNode("a1")).foundCount()).isEqualTo(3);
    }

    private void createClusters(String intendedName, String otherName) {
        createCluster(intendedName, "a1", "b1", "c1");
        createCluster(otherName, "a2", "b2", "c2");
    }

    private void createCluster(String clusterName, String... nodeNames) {
        List<SimulatedNode> founders =
                Stream.of(nodeNames).map(cluster.getNodes()::addNode).toList();
        for (SimulatedNode founder : founders) {
            founder.setClusterName(clusterName);
            founder.setSeeds(founders);
            founder.start();
        }
        cluster.runFor(Duration.ofSeconds(1));
        initialize(founders.getFirst());
        cluster.runUntil("the founders are ready", () -> founders.stream().allMatch(SimulatedNode::isReady));
    }

    private InitProgress initialize(SimulatedNode node) {
        return cluster.runCommand("init", callback -> node.getAdmin().initialize(3, TokenScheme.GROUPED, callback));
    }

    private SimulatedNode startJoiner(String clusterName, String... seedNames) {
        cluster.getNodes()
                .addNode("a3")
                .setSeeds(Stream.of(seedNames).map(cluster::getNode).toList());
        return restartWithName("a3", clusterName);
    }

    private SimulatedNode startJoinerOnSharedNetwork(String clusterName, String... seedNames) {
        SimulatedNode joiner = cluster.getNodes().addNode("a3");
        joiner.requireClusterName();
        joiner.setSeeds(Stream.of(seedNames).map(cluster::getNode).toList());
        return restartWithName("a3", clusterName);
    }

    private List<SimulatedNode> startBlankNodes(List<String> nodeNames, String... seedNames) {
        List<SimulatedNode> nodes =
                nodeNames.stream().map(cluster.getNodes()::addNode).toList();
        for (SimulatedNode node : nodes) {
            node.setSeeds(Stream.of(seedNames).map(cluster::getNode).toList());
            node.start();
        }
        return nodes;
    }

    private SimulatedNode restartWithName(String nodeName, String clusterName) {
        SimulatedNode node = cluster.getNode(nodeName);
        node.setClusterName(clusterName);
        node.restart();
        return node;
    }

    private void assertJoinsIntendedCluster(SimulatedNode joiner, Duration timeout) {
        cluster.runFor(timeout);
        assertThat(joiner.isMember()).isTrue();
        assertThat(joiner.getView().getMembers()).extracting(Member::name).containsOnly("a1", "b1", "c1", "a3");
    }

    private void assertRejected(SimulatedNode node, String... messageParts) {
        cluster.runUntil(node + " stops", () -> !node.isRunning());
        assertThat(node.getStopReason()).isEqualTo(StopReason.REJECTED);
        assertThat(node.getStopMessage()).contains(messageParts);
    }
}
