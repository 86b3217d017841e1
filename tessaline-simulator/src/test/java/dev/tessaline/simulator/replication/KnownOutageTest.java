package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.RequestException.Kind;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a request has timed out at some owners, later ones fail as soon as all that can answer have done so. */
class KnownOutageTest extends CoordinatorFixture {
    /** Three times the hedge delay, and far below the time at which a round regards a replica as silent. */
    private static final Duration MAX_FAILURE_DELAY = Duration.ofMillis(12);

    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void requestsFailAtOnceBesideADownOwnerAndOneThatDoesNotVote(boolean coordinatorIsOwner) {
        useFastDisks();
        TestNode coordinator = coordinatorIsOwner ? first : outsider;
        second.host.crash();
        cluster.view.markDown(1);
        setVoting(third, false);
        assertThat(cluster.awaitCompletion(coordinator.get(KEY))).isGreaterThan(MIN_TIMEOUT);

        for (int count = 0; count < 5; count++) {
            cluster.simulation.runFor(Duration.ofSeconds(30));
            checkFailsAtOnce(coordinator.get(KEY));
            checkFailsAtOnce(coordinator.set(KEY, "refused"));
        }

        setVoting(third, true);
        assertThat(cluster.awaitResult(coordinator.get(KEY))).isNull();
    }

    @Test
    void requestsFailAtOnceIfAllOwnersAreDown() {
        for (int index : List.of(0, 1, 2)) {
            cluster.nodes.get(index).host.crash();
            cluster.view.markDown(index);
        }
        cluster.awaitFailure(outsider.get(KEY));

        checkFailsAtOnce(outsider.get(KEY));
    }

    @Test
    void requestAwaitsASilentOwnerThatIsUp() {
        var partition = network.partition(List.of(first.host));
        cluster.awaitFailure(first.get(KEY));

        CompletableFuture<String> read = first.get(KEY);
        cluster.simulation.runFor(Duration.ofMillis(500));
        partition.remove();

        assertThat(cluster.awaitResult(read)).isNull();
    }

    /** The owners answer only after the hedge delay, so every round has ended by then. */
    @Test
    void wrongDownVerdictsDoNotProlongTheOutage() {
        var partition = network.partition(List.of(first.host));
        cluster.view.markDown(1);
        cluster.view.markDown(2);
        cluster.awaitFailure(first.get(KEY));
        partition.remove();
        var heldReplies = network.hold(packet -> packet.destination().equals(first.host));
        checkFailsAtOnce(first.get(KEY));
        heldReplies.release();
        cluster.simulation.runFor(Duration.ofMillis(100));

        heldReplies = network.hold(packet -> packet.destination().equals(first.host));
        CompletableFuture<String> read = first.get(KEY);
        cluster.simulation.runFor(Duration.ofMillis(100));
        heldReplies.release();

        assertThat(cluster.awaitResult(read)).isNull();
    }

    @Test
    void shortRefusalAfterTheOutageIsAwaited() {
        second.host.crash();
        cluster.view.markDown(1);
        setVoting(third, false);
        cluster.awaitFailure(first.get(KEY));
        setVoting(third, true);
        cluster.awaitResult(first.get(KEY));

        setVoting(third, false);
        CompletableFuture<String> read = first.get(KEY);
        cluster.simulation.runFor(Duration.ofMillis(500));
        setVoting(third, true);

        assertThat(cluster.awaitResult(read)).isNull();
    }

    private void checkFailsAtOnce(CompletableFuture<?> request) {
        assertThat(cluster.awaitCompletion(request)).isLessThan(MAX_FAILURE_DELAY);
        assertThat(cluster.awaitFailure(request)).isEqualTo(Kind.NOQUORUM);
    }

    private void setVoting(TestNode owner, boolean voting) {
        owner.publishState(TokenRange.ALL, new ReplicaState(Role.OWNER, voting, cluster.getGenesis()));
    }
}
