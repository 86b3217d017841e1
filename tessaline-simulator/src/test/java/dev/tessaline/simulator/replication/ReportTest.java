package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated reports with a relative expiry, and restored reports. */
class ReportTest {
    private static final Key KEY = Key.of("vehicle:1");
    private static final long TIME_TO_LIVE_MILLIS = 10_000;

    private final StaticCluster cluster = new StaticCluster(3);
    private final TestNode first = cluster.nodes.get(0);
    private final TestNode second = cluster.nodes.get(1);
    private final TestNode third = cluster.nodes.get(2);

    @Test
    void aRepeatDoesNotExtendTheExpiryThroughAReplicaThatMissedTheOriginal() {
        NetworkRule partition = cluster.simulation.getNetwork().partition(List.of(third.host));
        long expiresAtMillis = sendExpiringReport(first);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        partition.remove();

        sendExpiringReport(third);
        cluster.simulation.runFor(Duration.ofMillis(100));

        assertThat(third.getStoredRecord(KEY).expiresAtMillis()).isGreaterThan(expiresAtMillis);
        assertThat(readRecord(third).expiresAtMillis()).isEqualTo(expiresAtMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3600, 0, 3600})
    void aRepeatDoesNotUndoAnExpiryWhateverItsClock(int skewSeconds) {
        sendExpiringReport(first);
        cluster.simulation.runFor(Duration.ofMillis(TIME_TO_LIVE_MILLIS));
        assertThat(readRecord(first)).isNull();
        second.host.setClockSkew(Duration.ofSeconds(skewSeconds));

        sendExpiringReport(second);

        assertThat(readRecord(second)).isNull();
    }

    @Test
    void aRestoreUndoesADeleteAndKeepsTheEventTime() {
        cluster.awaitResult(first.setNewer(KEY, 2000, "at2000"));
        long deleteTimeMillis = cluster.awaitResult(first.delete(KEY)).version().timestampMicros() / 1000;
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(List.of(restore(2000), restore(2000), restore(3000), restore(1000)))
                .containsExactly(true, true, true, false);

        assertThat(Versions.getEventTimeMillis(readRecord(third).version())).hasValue(3000);
        cluster.awaitResult(first.setNewer(KEY, deleteTimeMillis - 1, "before the delete"));
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("at3000");
        cluster.awaitResult(first.setNewer(KEY, deleteTimeMillis + 1, "after the delete"));
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("after the delete");
    }

    @Test
    void aRestoreReplacesALaterValueOnlyOnceThatHasExpired() {
        sendExpiringReport(first);
        assertThat(restore(1000)).isFalse();
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("expiring");

        cluster.simulation.runFor(Duration.ofMillis(TIME_TO_LIVE_MILLIS));

        assertThat(restore(1000)).isTrue();
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("at1000");
    }

    private long sendExpiringReport(TestNode node) {
        long expiresAtMillis = node.host.getWallTimeMicros() / 1000 + TIME_TO_LIVE_MILLIS;
        cluster.awaitResult(node.setNewer(
                KEY,
                new EventTimeWrite(
                        2000, "expiring".getBytes(StandardCharsets.UTF_8), Expiry.ofTimeToLive(TIME_TO_LIVE_MILLIS))));
        return expiresAtMillis;
    }

    private boolean restore(long eventTimeMillis) {
        EventTimeWrite report =
                new EventTimeWrite(eventTimeMillis, ("at" + eventTimeMillis).getBytes(StandardCharsets.UTF_8));
        return cluster.awaitResult(
                second.<Boolean>startRequest(callback -> second.coordinator.restoreReport(KEY, report, callback)));
    }

    private VersionedValue readRecord(TestNode node) {
        return cluster.awaitResult(node.<VersionedValue>startRequest(callback -> node.coordinator.get(KEY, callback)));
    }
}
