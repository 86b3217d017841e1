package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes a1, b1 and c1 are the intended cluster; a2, b2 and c2 are another one. */
class ProxyClusterChoiceTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
    private final List<SimulatedNode> intendedNodes = addNodes("a1", "b1", "c1");
    private final SimulatedProxy proxy = cluster.getNodes().addProxy(intendedNodes.getFirst(), false);

    @Test
    void servesTheClusterOfMostSeedsAtEveryStart() {
        createClusters();
        for (int count = 0; count < 12; count++) {
            startProxy("a1", "b1", "c2");
            assertServesIntendedCluster();
            proxy.crash();
        }
    }

    @Test
    void doesNotTrustTheOnlySeedThatAnswers() {
        createClusters();
        NetworkRule partition = cluster.partition("a1", "b1", "c1");
        startProxy("a1", "b1", "c2");
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(proxy.getProxy().findReadinessProblem().orElseThrow())
                .contains("correct --seeds", "does not answer");
        partition.remove();
        assertServesIntendedCluster();
    }

    @Test
    void servesNeitherOfTwoClustersUntilItHasTheName() {
        createClusters();
        startProxy("a1", "c2");
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(proxy.isServing()).isFalse();
        proxy.crash();

        proxy.setClusterName("fleet");
        startProxy("a1", "b2", "c2");

        assertServesIntendedCluster();
    }

    @Test
    void startsWhileOneOfTwoSeedsIsDown() {
        createCluster("fleet", intendedNodes);
        cluster.getNode("b1").crash();
        cluster.runFor(Duration.ofSeconds(10));

        startProxy("a1", "b1");

        assertServesIntendedCluster();
    }

    @ParameterizedTest
    @CsvSource({"fleet, fleet, true", "'', '', true", "fleet, staging, false", "fleet, '', false"})
    void followsOnlyANewClusterWithTheSameName(String firstName, String secondName, boolean expectedReplacement) {
        createCluster(firstName, intendedNodes);
        startProxy("a1", "b1", "c1");
        assertServesIntendedCluster();

        intendedNodes.forEach(SimulatedNode::crash);
        intendedNodes.forEach(node -> node.getDisk().wipe());
        createCluster(secondName, intendedNodes);
        cluster.runFor(Duration.ofSeconds(40));

        assertThat(proxy.isClusterReplaced()).isEqualTo(expectedReplacement);
        assertThat(proxy.getProxy().findReadinessProblem().orElseThrow()).contains("belongs to another cluster");
        assertThat(cluster.getStatus("a1").proxies()).isEmpty();
    }

    @Test
    void doesNotFollowOneOutdatedSeedWhileItsClusterIsDown() {
        createCluster("", intendedNodes);
        createCluster("", addNodes("a2", "b2", "c2"));
        startProxy("a1", "b1", "c2");
        assertServesIntendedCluster();

        intendedNodes.forEach(SimulatedNode::crash);
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(proxy.isClusterReplaced()).isFalse();
    }

    /** The nodes send their name only from feature level 6. */
    @Test
    void stopsOnceAnUpgradeShowsThatItsClusterHasAnotherName() {
        intendedNodes.forEach(node -> node.getHost().setSupportedLevel(FeatureLevel.LEVEL_5));
        createCluster("staging", intendedNodes);
        proxy.setClusterName("fleet");
        startProxy("a1", "b1", "c1");
        assertServesIntendedCluster();

        assertThatThrownBy(() -> {
                    for (SimulatedNode node : intendedNodes) {
                        node.crash();
                        node.getHost().setSupportedLevel(FeatureLevel.LATEST);
                        node.start();
                        cluster.runFor(Duration.ofSeconds(10));
                    }
                    cluster.runFor(Duration.ofMinutes(1));
                })
                .hasStackTraceContaining("--cluster-name is 'fleet'");
    }

    private void startProxy(String... seedNames) {
        proxy.setSeeds(Stream.of(seedNames).map(cluster::getNode).toList());
        proxy.start();
    }

    private void assertServesIntendedCluster() {
        cluster.runUntil("the proxy serves", proxy::isServing);
        assertThat(proxy.getProxy().getClusterView().getMembers())
                .extracting(Member::name)
                .containsExactlyInAnyOrder("a1", "b1", "c1");
    }

    private List<SimulatedNode> addNodes(String... names) {
        return Stream.of(names).map(cluster.getNodes()::addNode).toList();
    }

    private void createClusters() {
        createCluster("fleet", intendedNodes);
        createCluster("staging", addNodes("a2", "b2", "c2"));
    }

    private void createCluster(String clusterName, List<SimulatedNode> founders) {
        for (SimulatedNode founder : founders) {
            founder.setClusterName(clusterName);
            founder.setSeeds(founders);
            founder.start();
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.<InitProgress>runCommand(
                "init", callback -> founders.getFirst().getAdmin().initialize(3, TokenScheme.GROUPED, callback));
        cluster.runUntil("the founders are ready", () -> founders.stream().allMatch(SimulatedNode::isReady));
    }
}
