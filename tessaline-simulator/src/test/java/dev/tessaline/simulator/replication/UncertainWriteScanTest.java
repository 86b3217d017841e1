package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan that shows the effect of a write makes it durable, as a read does. */
class UncertainWriteScanTest extends CoordinatorFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyThatAScanOmitsStaysDeleted(boolean hasOlderTombstone) {
        if (hasOlderTombstone) {
            third.plantRecord(KEY, 1, null);
        }
        second.plantRecord(KEY, 2, "value");
        first.plantRecord(KEY, 3, null);

        assertThat(scanWithout(second)).isEmpty();

        first.host.crash();
        assertThat(cluster.awaitResult(third.get(KEY))).isNull();
    }

    @Test
    void aKeyThatAScanListsKeepsAValue() {
        third.plantRecord(KEY, 1, "deleted");
        second.plantRecord(KEY, 2, null);
        first.plantRecord(KEY, 3, "uncertain");

        assertThat(scanWithout(second)).containsExactly(KEY);

        first.host.crash();
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("uncertain");
    }

    @Test
    void aDeleteThatAScanShowsReachesThePendingNode() {
        var handoff = new Entry(
                new Epoch(Epoch.GENESIS.term(), Epoch.GENESIS.sequence() + 1),
                first.member.id(),
                new ProcessRef(outsider.member.id(), 1),
                new ProcessRef(first.member.id(), 1));
        RangeDescriptor descriptor = cluster.getGenesis().withEntry(0, handoff);
        first.publishState(TokenRange.ALL, new ReplicaState(Role.OWNER, true, descriptor));
        outsider.publishState(TokenRange.ALL, new ReplicaState(Role.PENDING, false, descriptor));
        List.of(second, outsider).forEach(node -> node.plantRecord(KEY, 2, "value"));
        List.of(first, third).forEach(node -> node.plantRecord(KEY, 3, null));

        assertThat(scanWithout(second)).isEmpty();

        assertThat(outsider.getStoredRecord(KEY).isTombstone()).isTrue();
    }

    @Test
    void aPageOfSlowLargeValuesEndsEarlyInsteadOfTimingOut() {
        second.host.crash();
        List<Key> keys = createKeys(40);
        keys.forEach(key -> first.plantRecord(key, 1, "x".repeat(5000)));
        var loop =
                third.host.getProcess().getDataLoops().getFirst().environment().loop();
        third.reservationHandler =
                completion -> loop.schedule(Duration.ofMillis(100), () -> completion.onComplete(null));

        List<Key> listedKeys = new ArrayList<>();
        for (ScanPage page = null; page == null || !page.isLast(TokenRange.ALL); ) {
            var range = page == null ? TokenRange.ALL : new TokenRange(page.lastToken() + 1, Long.MAX_VALUE);
            page = cluster.awaitResult(third.<ScanPage>startRequest(call -> third.coordinator.scan(range, 100, call)));
            listedKeys.addAll(page.keys());
        }

        assertThat(listedKeys).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void aPageReplacesItsExpiredValuesTogether() {
        List<Key> keys = createKeys(200);
        long expiresAtMillis = cluster.simulation.getTrueTimeMillis() + 5000;
        keys.stream()
                .map(key -> first.set(key, "x".repeat(500), expiresAtMillis))
                .toList()
                .forEach(cluster::awaitResult);
        cluster.simulation.runFor(Duration.ofSeconds(6));

        var page = third.<ScanPage>startRequest(call -> third.coordinator.scan(TokenRange.ALL, 250, call));

        // One sync per key would take 200 ms.
        assertThat(cluster.awaitCompletion(page)).isLessThan(Duration.ofMillis(100));
        assertThat(page.join().isLast(TokenRange.ALL)).isTrue();
        assertThat(page.join().keys()).isEmpty();
        assertThat(keys)
                .allMatch(key -> Stream.of(first, second, third)
                                .filter(node -> node.getStoredRecord(key).isTombstone())
                                .count()
                        >= 2);
    }

    private List<Key> scanWithout(TestNode node) {
        NetworkRule partition = network.partition(List.of(node.host));
        var range = new TokenRange(KEY.getToken(), KEY.getToken());
        ScanPage page =
                cluster.awaitResult(third.<ScanPage>startRequest(call -> third.coordinator.scan(range, 1, call)));
        partition.remove();
        return page.keys();
    }
}
