package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A replica that lacks an acknowledged write stores an older report that follows it, which no reader may observe. */
class IgnoredReportTest extends CoordinatorFixture {
    private static final EventTimeWrite OLDER_REPORT = new EventTimeWrite(2000, new byte[] {'x'});

    @Test
    void aSlowReadReturnsNoReportThatFollowsADelete() {
        assertThat(runAroundIgnoredReport(() -> first.get(KEY), () -> third.delete(KEY), OLDER_REPORT))
                .isIn("former", null);
    }

    @Test
    void aSlowReadSeesNoExpiryOfAReportThatFollowsALaterOne() {
        var expired = new EventTimeWrite(2000, new byte[0], Expiry.ofUnixTime(1));

        assertThat(runAroundIgnoredReport(() -> first.get(KEY), () -> third.setNewer(KEY, 3000, "later"), expired))
                .isIn("former", "later");
    }

    @Test
    void aSlowReadThatSharesItsQueryWithAWriteReturnsNoIgnoredReport() {
        Supplier<CompletableFuture<String>> readAndWrite = () -> {
            var repeat = first.setNewer(KEY, 1000, "former");
            CompletableFuture<String> read = first.get(KEY);
            var write = first.set(KEY, "written");
            cluster.awaitResult(repeat);
            return write.thenCompose(_ -> read);
        };

        assertThat(runAroundIgnoredReport(readAndWrite, () -> third.delete(KEY), OLDER_REPORT))
                .isIn("former", null);
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("written");
    }

    @Test
    void aSlowRestoreYieldsToNoIgnoredReport() {
        var restored = new EventTimeWrite(1500, new byte[1]);

        assertThat(runAroundIgnoredReport(
                        () -> first.<Boolean>startRequest(call -> first.coordinator.restoreReport(KEY, restored, call)),
                        () -> third.delete(KEY),
                        OLDER_REPORT))
                .isTrue();
    }

    @Test
    void readsOfAKeyThatManyCoordinatorsReportAtOnceEndWithinAFewRoundTrips() {
        cluster.awaitResult(first.setNewer(KEY, 0, "first"));
        long[] eventTimeMillis = {0};
        for (TestNode node : cluster.nodes.subList(1, cluster.nodes.size())) {
            sendReportsContinuously(node, eventTimeMillis);
        }

        for (int index = 0; index < 50; index++) {
            CompletableFuture<String> read = first.get(KEY);
            assertThat(cluster.awaitCompletion(read)).isLessThan(Duration.ofMillis(100));
            assertThat(read.join()).isNotNull();
        }
    }

    private static void sendReportsContinuously(TestNode node, long[] eventTimeMillis) {
        var _ = node.setNewer(KEY, ++eventTimeMillis[0], "next")
                .thenRun(() -> sendReportsContinuously(node, eventTimeMillis));
    }

    /** The first node answers the query of {@code request} before {@code write}, which misses the second. That answers after {@code report}. */
    private <T> T runAroundIgnoredReport(
            Supplier<CompletableFuture<T>> request, Supplier<CompletableFuture<?>> write, EventTimeWrite report) {
        cluster.awaitResult(first.setNewer(KEY, 1000, "former"));
        cluster.simulation.runFor(Duration.ofMillis(100));
        NetworkRule heldQueries = network.hold(packet -> packet.type() == QUERY_TYPE
                && packet.source().equals(first.host)
                && packet.destination().equals(second.host));
        network.drop(packet -> packet.type() == QUERY_TYPE
                && packet.source().equals(first.host)
                && packet.destination().equals(third.host));
        network.cutOneWay(List.of(third.host), List.of(second.host));
        CompletableFuture<T> result = request.get();
        cluster.simulation.runFor(Duration.ofMillis(20));
        cluster.awaitResult(write.get());
        cluster.awaitResult(second.setNewer(KEY, report));
        assertThat(result).isNotDone();

        heldQueries.release();
        return cluster.awaitResult(result);
    }
}
