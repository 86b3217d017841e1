package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What can change between the query of an operation and its store. */
class DelayedStoreTest extends CoordinatorFixture {
    @Test
    void aWriteBackPassesThePurgedRoundOnlyIfTheReplyWithItsValueDoes() {
        third.host.crash();
        first.plantRecord(KEY, 5, "deleted");
        second.replicatedRound = 100;
        NetworkRule stores = network.hold(packet -> packet.type() == STORE_TYPE);
        var _ = first.get(KEY);
        cluster.simulation.runFor(Duration.ofMillis(50));
        assertThat(stores.getMatchCount()).isPositive();
        second.purgedRound = 100;

        stores.release();
        cluster.simulation.runFor(Duration.ofMillis(50));

        assertThat(second.getStoredRecord(KEY)).isNull();
    }

    @Test
    void onlyOneOfTwoConcurrentDeletesFindsTheValue() {
        cluster.awaitResult(first.set(KEY, "value"));
        NetworkRule stores = network.hold(packet -> packet.type() == STORE_TYPE);
        var deletes = List.of(outsider.delete(KEY), cluster.nodes.getLast().delete(KEY));
        cluster.simulation.runFor(Duration.ofMillis(100));

        stores.release();

        assertThat(deletes)
                .extracting(delete -> cluster.awaitResult(delete).keyExisted())
                .containsExactlyInAnyOrder(true, false);
    }
}
