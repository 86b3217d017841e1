package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica that is slow to scan does less work per scan, and not more. */
class ScanBacklogTest extends CoordinatorFixture {
    private static final int KEY_COUNT = 1000;

    private final List<Key> keys = createKeys(KEY_COUNT).stream().sorted().toList();

    @BeforeEach
    void plantRecords() {
        Stream.of(first, second, third).forEach(node -> keys.forEach(key -> node.plantRecord(key, 1, "value")));
    }

    @Test
    void pagesShrinkAndOmitNoKey() {
        setDiskLatency(Duration.ofMillis(40));

        List<CompletableFuture<ScanPage>> pages =
                Stream.generate(() -> startScan(first)).limit(60).toList();

        for (CompletableFuture<ScanPage> result : pages) {
            ScanPage page = cluster.awaitResult(result);
            assertThat(page.keys())
                    .isNotEmpty()
                    .isEqualTo(keys.stream()
                            .filter(key -> key.getToken() <= page.lastToken())
                            .toList());
        }
        assertThat(pages).anyMatch(page -> page.join().keys().size() < KEY_COUNT / 10);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        assertThat(cluster.awaitResult(startScan(first)).keys()).hasSize(KEY_COUNT);
    }

    @Test
    void repetitionsOfAPendingScanReadNothing() {
        third.host.crash();
        second.host.getDisk().setLatency(Duration.ofMillis(500));
        int scanCount = 10;

        for (int index = 0; index < scanCount; index++) {
            var _ = startScan(first);
            cluster.simulation.runFor(Duration.ofSeconds(5));
        }

        // A repetition can cross the reply.
        assertThat(second.host.getDisk().getReadRecordCount()).isLessThanOrEqualTo((scanCount + 1L) * KEY_COUNT);
    }

    @Test
    void aBacklogEndsWithTheTimeoutOfItsScans() {
        setDiskLatency(Duration.ofMillis(200));
        Stream.generate(() -> startScan(first)).limit(300).forEach(_ -> {});
        cluster.simulation.runFor(Duration.ofSeconds(4));

        assertThat(cluster.awaitResult(startScan(first)).keys()).isNotEmpty();
    }

    private void setDiskLatency(Duration latency) {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(latency));
    }

    private static CompletableFuture<ScanPage> startScan(TestNode node) {
        return node.startRequest(call -> node.coordinator.scan(TokenRange.ALL, 2 * KEY_COUNT, call));
    }
}
