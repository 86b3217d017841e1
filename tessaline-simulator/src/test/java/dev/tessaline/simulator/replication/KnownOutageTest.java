package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.RequestException.Kind;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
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
    private static final TokenRange KEY_RANGE = new TokenRange(KEY.getToken(), KEY.getToken());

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

    @Test
    void writesToAHandoffBetweenDownNodesFailAtOnceWhileOtherRangesServe() {
        useFastDisks();
        beginHandoff();
        first.host.crash();
        outsider.host.crash();
        cluster.view.markDown(0);
        cluster.view.markDown(3);
        assertThat(cluster.awaitCompletion(second.set(KEY, "first"))).isGreaterThan(MIN_TIMEOUT);

        for (int count = 0; count < 5; count++) {
            cluster.awaitResult(second.set(Key.of("vehicle:2"), "stored"));
            CompletableFuture<?> write = second.set(KEY, "uncertain");
            assertThat(cluster.awaitCompletion(write)).isLessThan(MAX_FAILURE_DELAY);
            assertThat(cluster.awaitFailure(write)).isEqualTo(Kind.UNCERTAIN);
        }
    }

    @Test
    void shortRefusalAfterTheOutageOfAHandoffIsAwaited() {
        RangeDescriptor descriptor = beginHandoff();
        var partition = network.partition(List.of(first.host, outsider.host));
        cluster.view.markDown(0);
        cluster.view.markDown(3);
        cluster.awaitFailure(second.set(KEY, "first"));
        partition.remove();
        cluster.view.markUp(0);
        cluster.view.markUp(3);

        List.of(second, third)
                .forEach(node -> node.publishState(KEY_RANGE, new ReplicaState(Role.OWNER, false, descriptor)));
        CompletableFuture<?> write = second.setNewer(KEY, START_MILLIS + 10_000, "second");
        cluster.simulation.runFor(Duration.ofMillis(500));
        List.of(second, third)
                .forEach(node -> node.publishState(KEY_RANGE, new ReplicaState(Role.OWNER, true, descriptor)));

        cluster.awaitResult(write);
    }

    /** Makes {@code outsider} the pending receiver of {@link #KEY_RANGE}, which {@code first} owns. */
    private RangeDescriptor beginHandoff() {
        var handoff = new Entry(
                new Epoch(Epoch.GENESIS.term(), Epoch.GENESIS.sequence() + 1),
                first.member.id(),
                new ProcessRef(outsider.member.id(), 1),
                new ProcessRef(first.member.id(), 1));
        RangeDescriptor descriptor = cluster.getGenesis().withEntry(0, handoff);
        List.of(first, second, third)
                .forEach(node -> node.publishState(KEY_RANGE, new ReplicaState(Role.OWNER, true, descriptor)));
        outsider.publishState(KEY_RANGE, new ReplicaState(Role.PENDING, false, descriptor));
        return descriptor;
    }

    private void checkFailsAtOnce(CompletableFuture<?> request) {
        assertThat(cluster.awaitCompletion(request)).isLessThan(MAX_FAILURE_DELAY);
        assertThat(cluster.awaitFailure(request)).isEqualTo(Kind.NOQUORUM);
    }

    private void setVoting(TestNode owner, boolean voting) {
        owner.publishState(TokenRange.ALL, new ReplicaState(Role.OWNER, voting, cluster.getGenesis()));
    }
}
