package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.environment.NetworkRule;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests that meet a record which is on one replica only. Random schedules seldom have these timings. */
class PartialStoreTest extends ProposalFixture {
    @Test
    void aWriteBackThatIsOutbidDoesNotAnswerItsRead() {
        storeOnFirstReplica("10");
        dropQueries(reader, third);
        NetworkRule writeBack = holdRecords(reader, first, second, third);
        var read = reader.get(KEY);
        runFor(50);
        dropQueries(proposer, first);
        holdPrepares(proposer, first);
        NetworkRule accept = holdRecords(proposer, second, third);
        var increment = startIncrement(proposer);
        runFor(50);
        assertThat(second.getStoredRecord(KEY).hasOpenPromise()).isTrue();

        writeBack.release();
        runFor(5);
        accept.release();

        // The SET either precedes the increment, or has no effect.
        assertThat(List.of(cluster.awaitResult(read), cluster.awaitResult(increment), readValue()))
                .isIn(List.of("10", 11L, "11"), List.of("11", 11L, "11"), List.of("1", 1L, "1"));
    }

    @Test
    void aReadThatProposesStoresWhatItReturns() {
        storeOnFirstReplica("10");
        holdPrepares(proposer, first, third);
        var _ = startIncrement(proposer);
        runFor(50);
        proposer.host.crash();
        assertThat(second.getStoredRecord(KEY).hasOpenPromise()).isTrue();

        NetworkRule partition = network.partition(List.of(third.host));
        assertThat(readValue()).isEqualTo("10");
        partition.remove();
        first.host.crash();

        assertThat(readValue()).isEqualTo("10");
    }

    @Test
    void anUpdateWithoutAChangeDoesNotSeeAReportThatFollowedALaterWrite() {
        long eventTimeMillis = cluster.simulation.getTrueTimeMillis() - 100;
        NetworkRule otherQueries = dropQueries(proposer, third);
        NetworkRule delayedQuery = network.hold(packet -> packet.type() == QUERY_TYPE
                && packet.source().equals(proposer.host)
                && packet.destination().equals(first.host));
        var read =
                startUpdate(proposer, (state, _) -> UpdateResult.ofNoChange(0).withValue(state.getValue()));
        runFor(50);
        holdRecords(rival, first);
        cluster.awaitResult(rival.set(KEY, "later"));
        holdRecords(reader, second, third);
        var _ = reader.setNewer(KEY, eventTimeMillis, "outdated");
        runFor(20);

        delayedQuery.release();
        runFor(10);
        otherQueries.remove();

        assertThat(cluster.awaitResult(read).value()).asString().isIn("0", "later");
    }

    @Test
    void theBlindStoreOfARetriedSetDoesNotReplaceALaterWrite() {
        long aheadMicros = (cluster.simulation.getTrueTimeMillis() + 10_000) * 1000;
        first.plantRecord(KEY, aheadMicros, "ahead");
        NetworkRule firstQuery = dropQueries(rival, third);
        NetworkRule otherStores = network.drop(packet -> packet.type() == STORE_TYPE
                && packet.source().equals(rival.host)
                && !packet.destination().equals(first.host));
        NetworkRule blindStore = holdRecords(rival, first);
        var set = rival.set(KEY, "retried");
        runFor(100);

        var promise = new Version(aheadMicros + 1000, WriteKind.PLAIN.createWriteId(2));
        first.host.getDisk().mergeRecord(new KeyedValue(KEY, VersionedValue.createPlaceholder(promise)));
        NetworkRule secondQuery = network.hold(packet -> packet.type() == QUERY_TYPE);
        blindStore.release();
        runFor(20);
        assertThat(first.getStoredRecord(KEY).value()).asString().isEqualTo("retried");
        NetworkRule partition = network.partition(List.of(first.host));
        dropQueries(rival, first);
        List.of(firstQuery, otherStores, secondQuery).forEach(NetworkRule::remove);
        cluster.awaitResult(set);
        cluster.awaitResult(proposer.set(KEY, "later"));

        partition.remove();
        third.host.crash();
        assertThat(readValue()).isEqualTo("later");
    }

    /** Leaves a SET on {@link #first} only, by crashing its coordinator. */
    private void storeOnFirstReplica(String value) {
        holdRecords(rival, second, third);
        var _ = rival.set(KEY, value);
        runFor(20);
        rival.host.crash();
        assertThat(first.getStoredRecord(KEY).value()).asString().isEqualTo(value);
    }
}
