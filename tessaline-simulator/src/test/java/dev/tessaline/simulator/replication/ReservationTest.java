package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.replication.protocol.RequestKind;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.environment.Packet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests below feature level 5, while a member may still run release 0.6.0. */
class ReservationTest extends ProposalFixture {
    @BeforeEach
    void lowerFeatureLevel() {
        cluster.nodes.forEach(node -> node.host.getProcess().getLocalProcess().setFeatureLevel(FeatureLevel.LEVEL_4));
    }

    @ParameterizedTest
    @CsvSource({"SET, false", "SET, true", "DEL, true"})
    void theDelayedStoreOfAnEndedJobLosesToALaterWrite(String command, boolean hasReportHistory) {
        long reservedMicros = (START_MILLIS + 240_000) * 1000;
        var reservation = new VersionedValue(
                new Version(reservedMicros, WriteKind.PLAIN.createWriteId(0)), new byte[0], VersionedValue.NO_EXPIRY);
        for (var node : List.of(first, second)) {
            node.reservationFence.inheritFence(
                    reservedMicros, failure -> assertThat(failure).isNull());
            node.host
                    .getDisk()
                    .mergeRecord(
                            new KeyedValue(ReservationKeys.createReservationKey(KEY, hasReportHistory), reservation));
        }
        runFor(50);

        cluster.awaitResult(command.equals("SET") ? proposer.set(KEY, "later") : proposer.delete(KEY));
        List.of(first, second, third).forEach(node -> node.plantRecord(KEY, reservedMicros, "imported"));

        assertThat(readValue()).isEqualTo(command.equals("SET") ? "later" : null);
    }

    @Test
    void noWriteStoresAnExtension() {
        cluster.awaitResult(proposer.setNewer(KEY, START_MILLIS + 240_000, "ahead"));
        cluster.awaitResult(proposer.set(KEY, "value"));

        assertThat(cluster.awaitResult(proposer.delete(KEY)).keyExisted()).isTrue();

        runFor(200);
        assertThat(List.of(first, second, third))
                .allMatch(node -> node.getStoredRecord(KEY).extension().isNone());
    }

    @Test
    void aReportIsNotProposedIfTheRecordThatRejectedItIsGone() {
        Key key = Key.of("purged");
        List.of(first, second, third).forEach(node -> {
            node.replicatedRound = START_MILLIS * 1000;
            node.purgedRound = node.replicatedRound;
        });
        first.plantRecord(key, START_MILLIS * 1000 + 500, "uncertain");
        // Only the query for the header reaches the replica with that record.
        network.drop(packet -> {
            if (packet.type() != QUERY_TYPE) {
                return false;
            }
            var batch = new RequestBatch(RequestKind.QUERY);
            batch.decode(new WireReader(packet.payload()));
            return batch.getRequestCount() > 0
                    && packet.destination().equals((batch.getRequest(0).getMaxValueBytes() == 0 ? third : first).host);
        });
        List<Packet> prepares = recordPackets(ProposalFixture::hasPrepare);
        var report = proposer.setNewer(key, 2000, "report");
        runFor(20);
        first.host.crash();
        network.heal();

        cluster.awaitResult(report);

        assertThat(prepares).isEmpty();
        assertThat(cluster.awaitResult(reader.get(key))).isEqualTo("report");
    }

    @Test
    void anUpdateIsRefusedAlone() {
        var _ = proposer.get(KEY);
        var set = proposer.set(KEY, "1");
        var increment = startUpdate(proposer, new Increment(1));
        var read = proposer.get(KEY);

        assertThat(cluster.awaitResult(read)).isEqualTo("1");
        assertThat(set).isCompleted();
        assertThat(increment.exceptionNow()).hasMessageContaining("finish the upgrade first");
    }
}
