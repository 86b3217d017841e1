package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.node.status.InitProgress;
import dev.tessaline.core.node.status.InitProgress.Phase;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterCreationTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);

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
    void refusesWrongRackCountAndSurplusNodes() {
        startBlankNodes("a1", "b1", "a2");
        assertThatThrownBy(() -> initialize("a1", 3)).hasMessageContaining("exactly 3 racks, found 2: [a, b]");

        startBlankNodes("c1");
        assertThatThrownBy(() -> initialize("a1", 3)).hasMessageContaining("expected 3 nodes, found 4");
    }

    @Test
    void founderThatRestartedFirstIsNamedAndRebuilds() {
        startBlankNodes("a1", "b1", "c1", "c2");
        cluster.getNode("c2").crash();
        initialize("a1", 4);
        cluster.getNode("c2").start();
        cluster.awaitSettled();

        assertThatThrownBy(() -> initialize("a1", 4)).hasMessageContaining("founders [c2] stopped or restarted");
        assertThat(cluster.getNode("c2").getMember().generation()).isEqualTo(2);
    }

    private void startBlankNodes(String... names) {
        List.of(names).forEach(cluster::join);
        cluster.runFor(Duration.ofSeconds(2));
    }

    private InitProgress initialize(String nodeName, int expectedCount) {
        return cluster.runCommand(
                "init", callback -> cluster.getNode(nodeName).getAdmin().initialize(expectedCount, callback));
    }
}
