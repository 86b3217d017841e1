package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.RequestException.Kind;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which write a key keeps, with wrong clocks, event times and purges. */
class WriteOrderTest extends CoordinatorFixture {
    @Test
    void laterWriteWinsDespiteASlowerClock() {
        first.host.setClockSkew(Duration.ofHours(1));
        cluster.awaitResult(first.set(KEY, "old"));
        cluster.awaitResult(second.set(KEY, "new"));
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("new");
    }

    @Test
    void setNewerKeepsTheLatestEventWithoutAQuery() {
        NetworkRule noQueries = network.drop(packet -> packet.type() == QUERY_TYPE);
        cluster.awaitResult(first.setNewer(KEY, 2000, "later"));
        cluster.awaitResult(second.setNewer(KEY, 1000, "earlier"));
        assertThat(noQueries.getMatchCount()).isZero();
        noQueries.remove();
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("later");
    }

    @Test
    void setAndDeleteOverrideAnyReportAndItsRetries() {
        long futureMillis = START_MILLIS + 60_000;
        cluster.awaitResult(first.setNewer(KEY, futureMillis, "report"));
        cluster.awaitResult(second.set(KEY, "manual"));
        cluster.awaitResult(third.setNewer(KEY, futureMillis, "report"));
        assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo("manual");
        cluster.awaitResult(second.delete(KEY));
        cluster.awaitResult(third.setNewer(KEY, futureMillis, "report"));
        assertThat(cluster.awaitResult(first.get(KEY))).isNull();
        cluster.awaitResult(third.setNewer(KEY, futureMillis + 1, "next"));
        assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo("next");
    }

    @Test
    void reportsBelowThePurgedRoundStayOrderedWithOneReplicaDown() {
        raisePurgeFence(SimulatedHost.START_WALL_TIME_MICROS);
        third.host.crash();
        for (long eventTimeMillis : new long[] {2000, 3000, 1000}) {
            cluster.awaitResult(first.setNewer(KEY, eventTimeMillis, "at" + eventTimeMillis));
        }
        assertThat(cluster.awaitResult(second.get(KEY))).isEqualTo("at3000");
    }

    @Test
    void aReadReturnsNoReportWhoseHistoryOnlyOneReplicaKeeps() {
        third.host.crash();
        first.host.getDisk().mergeRecord(new KeyedValue(KEY, new EventTimeWrite(2000, new byte[] {1}).toRecord(0)));
        NetworkRule writeBacks = network.hold(packet -> packet.type() == STORE_TYPE);
        CompletableFuture<String> read = first.get(KEY);
        cluster.simulation.runFor(Duration.ofMillis(50));
        assertThat(writeBacks.getMatchCount()).isPositive();
        var version = new Version(SimulatedHost.START_WALL_TIME_MICROS, WriteKind.PLAIN.createWriteId(0));
        second.host.getDisk().mergeRecord(new KeyedValue(KEY, VersionedValue.createTombstone(version)));
        raisePurgeFence(version.timestampMicros() - 1);

        writeBacks.release();

        assertThat(cluster.awaitResult(read)).isNull();
    }

    @Test
    void anOutdatedReportBelowThePurgedRoundNeedsNoQueryIfItsKeyHasAReportHistory() {
        cluster.awaitResult(first.setNewer(KEY, 1000, "first"));
        cluster.awaitResult(first.set(KEY, "value"));
        raisePurgeFence(SimulatedHost.START_WALL_TIME_MICROS);
        network.drop(packet -> packet.type() == QUERY_TYPE);

        assertThat(cluster.awaitResult(first.setNewer(KEY, 2000, "outdated"))).isNotNull();
    }

    @Test
    void anOutdatedReportBelowThePurgedRoundIsIgnoredByAKeyWithoutOne() {
        cluster.awaitResult(first.set(KEY, "value"));
        raisePurgeFence(SimulatedHost.START_WALL_TIME_MICROS);

        cluster.awaitResult(first.setNewer(KEY, 2000, "outdated"));

        assertThat(cluster.awaitResult(second.get(KEY))).isEqualTo("value");
    }

    @Test
    void storeDelayedPastAPurgeIsRefused() {
        NetworkRule delayed = network.hold(packet -> packet.type() == STORE_TYPE);
        assertThat(cluster.awaitFailure(outsider.set(KEY, "late"))).isEqualTo(Kind.UNCERTAIN);
        raisePurgeFence(first.host.getWallTimeMicros() + 1_000_000_000);
        delayed.release();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.awaitResult(first.get(KEY))).isNull();
        assertThat(cluster.awaitResult(first.set(KEY, "new")).version().timestampMicros())
                .isGreaterThan(first.purgedRound);
    }

    private void raisePurgeFence(long timestampMicros) {
        for (TestNode node : cluster.nodes) {
            node.replicatedRound = timestampMicros;
            node.purgedRound = timestampMicros;
        }
    }
}
