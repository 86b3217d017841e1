package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiredKeyRetentionTest {
    private static final Key KEY = Key.of("session");
    private static final Duration TIME_TO_LIVE = Duration.ofMinutes(3);

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);

    /** The rack that sweeps the key gets its tombstone by a store in some cases, and by repair in one. */
    @ParameterizedTest
    @ValueSource(strings = {"a1", "b1", "c1"})
    void aKeyThatIsReadAfterItsExpiryIsKeptForAMinuteFromThatExpiry(String isolatedName) {
        String readerName = isolatedName.equals("a1") ? "b1" : "a1";
        long expiresAtMillis = cluster.getSimulation().getTrueTimeMillis() + TIME_TO_LIVE.toMillis();
        cluster.awaitReply(cluster.getClient().startSet(cluster.getNode(readerName), KEY, expiresAtMillis));
        cluster.runFor(TIME_TO_LIVE.plusSeconds(1));
        NetworkRule partition = cluster.partition(isolatedName);
        assertThat(cluster.get(readerName, KEY.toString()).isSuccessful()).isTrue();
        cluster.runFor(Duration.ofSeconds(3));
        partition.remove();

        cluster.runFor(Duration.ofSeconds(55));

        assertThat(cluster.getNodes().getAllNodes())
                .allSatisfy(
                        node -> assertThat(node.getStoredValue(KEY)).isNotNull().matches(VersionedValue::isTombstone));
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getNodes().getAllNodes())
                .extracting(node -> node.getStoredValue(KEY))
                .containsOnlyNulls();
    }
}
