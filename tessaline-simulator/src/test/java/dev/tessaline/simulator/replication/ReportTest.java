package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports that are repeated, restored, ignored or refused. */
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
        cluster.awaitResult(first.delete(KEY));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        long deleteTimeMillis = first.getStoredRecord(KEY).getWriteInfo().getFloorMillis();
        assertThat(deleteTimeMillis).isCloseTo(cluster.simulation.getTrueTimeMillis() - 1000, Offset.offset(20L));

        assertThat(List.of(restore(2000), restore(2000), restore(3000), restore(1000)))
                .containsExactly(true, true, true, false);

        assertThat(readRecord(third).getEventTimeMillis()).hasValue(3000);
        cluster.awaitResult(first.setNewer(KEY, deleteTimeMillis - 1, "before the delete"));
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("at3000");
        cluster.awaitResult(first.setNewer(KEY, deleteTimeMillis + 1, "after the delete"));
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("after the delete");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatedRestoreWithARelativeExpirySucceedsAndKeepsTheExpiry(boolean deleted) {
        if (deleted) {
            cluster.awaitResult(first.delete(KEY));
        }
        var report = new EventTimeWrite(2000, new byte[1], Expiry.ofTimeToLive(TIME_TO_LIVE_MILLIS));
        assertThat(cluster.awaitResult(startRestore(first, report))).isTrue();
        long expiresAtMillis = readRecord(third).expiresAtMillis();
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.awaitResult(startRestore(second, report))).isTrue();

        assertThat(readRecord(third).expiresAtMillis()).isEqualTo(expiresAtMillis);
    }

    @Test
    void aRestoreThatFindsAnExpiryReplacesNoLaterConcurrentRestore() {
        cluster.awaitResult(first.delete(KEY));
        cluster.awaitResult(startRestore(first, new EventTimeWrite(2000, new byte[1], Expiry.ofTimeToLive(200))));
        NetworkRule heldStores = holdStores(first);
        third.host.setClockSkew(Duration.ofMillis(500));
        cluster.simulation
                .getNetwork()
                .drop(packet -> packet.type() == RequestBatch.QUERY_TYPE
                        && packet.source().equals(third.host)
                        && packet.destination().equals(first.host));
        var later = startRestore(first, new EventTimeWrite(3000, "at3000".getBytes(StandardCharsets.UTF_8)));
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.awaitResult(startRestore(third, new EventTimeWrite(1000, new byte[1])));

        heldStores.release();

        assertThat(cluster.awaitResult(later)).isTrue();
        assertThat(cluster.awaitResult(second.get(KEY))).isEqualTo("at3000");
    }

    @Test
    void aRestoreReplacesNoConcurrentReportFromJustAfterTheDelete() {
        for (int timeMicros = 996; timeMicros < 1000; timeMicros++) {
            long deleteMillis = cluster.simulation.getTrueTimeMillis();
            first.fixedTime = TimeBounds.ofExact(deleteMillis * 1000 + timeMicros);
            cluster.awaitResult(first.delete(KEY));
            NetworkRule heldStores = holdStores(second);
            var restore = startRestore(second, new EventTimeWrite(1000, new byte[1]));
            cluster.simulation.runFor(Duration.ofMillis(50));
            cluster.awaitResult(third.setNewer(KEY, deleteMillis + 1, "later"));

            heldStores.release();
            cluster.awaitResult(restore);

            assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("later");
        }
    }

    @Test
    void aRestoreReplacesNoConcurrentReportWithTheEventTimeOfAnExpiredOne() {
        var expired = new EventTimeWrite(2000, new byte[1], Expiry.ofUnixTime(1));
        cluster.awaitResult(first.setNewer(KEY, expired));
        cluster.simulation.runFor(Duration.ofMillis(50));
        NetworkRule heldStores = holdStores(second);
        cluster.simulation
                .getNetwork()
                .drop(packet -> packet.type() == RequestBatch.QUERY_TYPE
                        && packet.destination().equals(second.host));
        var restore = startRestore(second, new EventTimeWrite(1000, new byte[1]));
        cluster.simulation.runFor(Duration.ofMillis(50));
        // Each has an even chance to win the tie by its hash.
        for (int index = 0; index < 20; index++) {
            cluster.awaitResult(first.setNewer(KEY, 2000, "tie " + index));
        }
        String winner = Objects.requireNonNull(cluster.awaitResult(first.get(KEY)));

        heldStores.release();
        cluster.awaitResult(restore);

        assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo(winner);
    }

    @Test
    void concurrentRestoresWithEqualEventTimesHaveOneWinner() {
        cluster.awaitResult(first.delete(KEY));
        cluster.simulation.runFor(Duration.ofMillis(100));
        List<NetworkRule> heldStores = List.of(holdStores(first), holdStores(second));
        var restores = List.of(
                startRestore(first, new EventTimeWrite(2000, "{\"speed\":782}".getBytes(StandardCharsets.UTF_8))),
                startRestore(second, new EventTimeWrite(2000, "{\"speed\":1810}".getBytes(StandardCharsets.UTF_8))));
        cluster.simulation.runFor(Duration.ofMillis(50));
        cluster.simulation.getNetwork().partition(List.of(third.host));

        heldStores.forEach(NetworkRule::release);
        restores.forEach(cluster::awaitResult);
        cluster.simulation.runFor(Duration.ofMillis(100));

        assertThat(readRecord(first).value()).asString().isEqualTo("{\"speed\":782}");
        assertThat(List.of(first, second))
                .extracting(node -> node.getStoredRecord(KEY))
                .containsOnly(readRecord(first));
    }

    @Test
    void aReadReconcilesRestoredReportsWithEqualVersions() {
        var version = new Version(1001, WriteKind.REPORT.createWriteId(0));
        first.host.getDisk().mergeRecord(new KeyedValue(KEY, new VersionedValue(version, new byte[] {1}, 0)));
        second.host.getDisk().mergeRecord(new KeyedValue(KEY, new VersionedValue(version, new byte[] {2}, 0)));
        third.host.crash();

        assertThat(readRecord(first)).isEqualTo(readRecord(second)).isEqualTo(first.getStoredRecord(KEY));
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

    @Test
    void aReportBeyondTheLeadIsRefusedAndHidesNoLaterOne() {
        long nowMillis = cluster.simulation.getTrueTimeMillis();
        var running = first.delete(KEY);
        var refused = first.setNewer(KEY, nowMillis + Duration.ofHours(23).toMillis(), "x");
        var sameBatch = first.setNewer(KEY, nowMillis + 1000, "y");

        assertThat(cluster.awaitFailure(refused)).isEqualTo(RequestException.Kind.ERR);
        cluster.awaitResult(running);
        cluster.awaitResult(sameBatch);
        assertThat(refused.exceptionNow())
                .hasMessageStartingWith("event_time_ms must be in")
                .hasMessageContaining("--max-event-time-lead-ms");
        assertThat(cluster.awaitFailure(first.setNewer(KEY, nowMillis * 1000, "microseconds")))
                .isEqualTo(RequestException.Kind.ERR);
        assertThat(cluster.awaitFailure(first.setNewer(KEY, -1, "negative"))).isEqualTo(RequestException.Kind.ERR);
        assertThat(cluster.awaitResult(second.get(KEY))).isEqualTo("y");
        assertThat(first.host.getMetrics().getCount("reports_refused")).isEqualTo(3);
    }

    @Test
    void countsEachIgnoredReportOnceAndNoRepeat() {
        for (long eventTimeMillis : List.of(2000L, 2000L, 1000L, 3000L)) {
            cluster.awaitResult(first.setNewer(KEY, eventTimeMillis, "v"));
        }
        cluster.awaitResult(first.delete(KEY));
        cluster.awaitResult(first.setNewer(KEY, 4000, "v"));

        assertThat(cluster.nodes)
                .extracting(node -> node.host.getMetrics().getCount("reports_ignored"))
                .containsExactly(2L, 0L, 0L);
    }

    @Test
    void aKeyWithAVersionFarInTheFutureTakesReportsAgainOnceItIsReset() {
        long nowMillis = cluster.simulation.getTrueTimeMillis();
        cluster.nodes.forEach(
                node -> node.plantRecord(KEY, (nowMillis + Duration.ofDays(365).toMillis()) * 1000, "frozen"));
        cluster.awaitResult(first.delete(KEY));
        assertThat(cluster.awaitFailure(first.setNewer(KEY, nowMillis, "refused")))
                .isEqualTo(RequestException.Kind.ERR);
        assertThat(readRecord(third)).isNull();

        assertThat(cluster.awaitResult(
                        first.<Boolean>startRequest(call -> first.coordinator.resetEventTime(KEY, call))))
                .isTrue();

        assertThat(restore(nowMillis)).isTrue();
        long restoredMillis = cluster.simulation.getTrueTimeMillis() + 100;
        assertThat(restore(restoredMillis)).isTrue();
        for (long offsetMillis : List.of(1L, 3L, 2L, -1L)) {
            cluster.awaitResult(first.setNewer(KEY, restoredMillis + offsetMillis, "offset " + offsetMillis));
        }

        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("offset 3");
        assertThat(readRecord(third).getEventTimeMillis()).hasValue(restoredMillis + 3);
    }

    private long sendExpiringReport(TestNode node) {
        long expiresAtMillis = node.host.getWallTimeMicros() / 1000 + TIME_TO_LIVE_MILLIS;
        cluster.awaitResult(startExpiringReport(node));
        return expiresAtMillis;
    }

    private static CompletableFuture<WriteResult> startExpiringReport(TestNode node) {
        return node.setNewer(
                KEY,
                new EventTimeWrite(
                        2000, "expiring".getBytes(StandardCharsets.UTF_8), Expiry.ofTimeToLive(TIME_TO_LIVE_MILLIS)));
    }

    private boolean restore(long eventTimeMillis) {
        EventTimeWrite report =
                new EventTimeWrite(eventTimeMillis, ("at" + eventTimeMillis).getBytes(StandardCharsets.UTF_8));
        return cluster.awaitResult(startRestore(second, report));
    }

    private static CompletableFuture<Boolean> startRestore(TestNode node, EventTimeWrite report) {
        return node.startRequest(callback -> node.coordinator.restoreReport(KEY, report, callback));
    }

    private NetworkRule holdStores(TestNode coordinator) {
        return cluster.simulation
                .getNetwork()
                .hold(packet -> packet.type() == RequestBatch.STORE_TYPE
                        && packet.source().equals(coordinator.host));
    }

    private VersionedValue readRecord(TestNode node) {
        return cluster.awaitResult(node.<VersionedValue>startRequest(callback -> node.coordinator.get(KEY, callback)));
    }
}
