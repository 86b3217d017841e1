package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Append;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a proposal reads and stores, and how reads and blind writes meet it. */
class ProposalTest extends ProposalFixture {
    @Test
    void aReadBehindAProposalSeesTheWriteOfAnotherCoordinator() {
        NetworkRule accepts = holdRecords(proposer, first, second, third);
        var increment = startIncrement(proposer);
        runFor(10);
        NetworkRule replies = network.hold(packet -> packet.destination().equals(proposer.host));
        accepts.release();
        runFor(10);
        cluster.awaitResult(rival.set(KEY, "later"));
        var read = proposer.get(KEY);

        replies.release();

        assertThat(cluster.awaitResult(increment)).isEqualTo(1);
        assertThat(cluster.awaitResult(read)).isEqualTo("later");
    }

    @Test
    void waitingCommandsShareOneProposalAndKeepTheirOrder() {
        List<Packet> prepares = recordPackets(
                packet -> hasPrepare(packet) && packet.destination().equals(first.host));
        var running = proposer.get(KEY);
        var before = proposer.get(KEY);
        var firstIncrement = startIncrement(proposer);
        var between = proposer.get(KEY);
        var delete = proposer.delete(KEY);
        var secondDelete = proposer.delete(KEY);
        var deleted = proposer.get(KEY);
        var set = proposer.set(KEY, "text");
        var invalid = startUpdate(proposer, new Increment(1));
        var append = startUpdate(proposer, new Append(toBytes("s")));

        assertThat(cluster.awaitResult(append).number()).isEqualTo(5);
        assertThat(Stream.of(running, before, between, deleted).map(CompletableFuture::join))
                .containsExactly("0", "0", "1", null);
        assertThat(firstIncrement.join()).isEqualTo(1);
        assertThat(List.of(delete.join().keyExisted(), secondDelete.join().keyExisted()))
                .containsExactly(true, false);
        assertThat(set).isCompleted();
        assertThat(cluster.awaitFailure(invalid)).isEqualTo(RequestException.Kind.ERR);
        assertThat(prepares).hasSize(1);
        assertThat(readValue()).isEqualTo("texts");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyPipelineOfFourCommandsSucceedsInOrder(boolean hasReportHistory) {
        if (hasReportHistory) {
            cluster.awaitResult(rival.setNewer(KEY, 1000, "ignored"));
        }
        for (int pipeline = 0; pipeline < 256; pipeline++) {
            cluster.awaitResult(rival.set(KEY, "0"));
            runFor(100);
            var _ = proposer.get(KEY);
            IdentityHashMap<CompletableFuture<?>, Optional<?>> expectedResults = new IdentityHashMap<>();
            Long value = 0L;
            for (int index = 0; index < 4; index++) {
                switch ((pipeline >> (2 * index)) & 3) {
                    case 0 ->
                        expectedResults.put(
                                proposer.get(KEY), Optional.ofNullable(value).map(String::valueOf));
                    case 1 -> {
                        expectedResults.put(proposer.set(KEY, "10").thenApply(_ -> null), Optional.empty());
                        value = 10L;
                    }
                    case 2 -> {
                        expectedResults.put(
                                proposer.delete(KEY).thenApply(WriteResult::keyExisted), Optional.of(value != null));
                        value = null;
                    }
                    default -> {
                        value = value == null ? 1 : value + 1;
                        expectedResults.put(startIncrement(proposer), Optional.of(value));
                    }
                }
            }

            expectedResults.forEach(
                    (result, expected) -> assertThat(Optional.<Object>ofNullable(cluster.awaitResult(result)))
                            .isEqualTo(expected));
        }
    }

    @Test
    void aDeepPipelineOfSetsAndDeletesOfAKeyWithReportsSucceeds() {
        cluster.awaitResult(rival.setNewer(KEY, cluster.simulation.getTrueTimeMillis(), "report"));
        List<CompletableFuture<WriteResult>> deletes = new ArrayList<>();
        for (int index = 0; index < 3000; index++) {
            var _ = proposer.set(KEY, "value");
            deletes.add(proposer.delete(KEY));
        }

        assertThat(deletes).allMatch(delete -> cluster.awaitResult(delete).keyExisted());
    }

    @Test
    void aBatchEndsOnceItsNewValuesAreLarge() {
        int length = VersionedValue.MAX_VALUE_BYTES / 2;
        cluster.awaitResult(rival.set(KEY, "x".repeat(length)));
        runFor(500);
        List<Packet> prepares = recordPackets(
                packet -> hasPrepare(packet) && packet.destination().equals(first.host));
        List<CompletableFuture<UpdateResult>> appends = IntStream.range(0, 9)
                .mapToObj(_ -> startUpdate(proposer, new Append(toBytes("y"))))
                .toList();

        assertThat(appends)
                .extracting(append -> cluster.awaitResult(append).number() - length)
                .containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
        // The first runs alone, and four values of half the limit fill a batch.
        assertThat(prepares).hasSize(3);
    }

    @Test
    void aDeleteLoadsNoValue() {
        cluster.awaitResult(rival.set(KEY, "x".repeat(100_000)));
        proposer.reservationHandler = _ -> {
            throw new AssertionError("the value was requested");
        };

        assertThat(cluster.awaitResult(proposer.delete(KEY)).keyExisted()).isTrue();
    }

    @Test
    void aConditionThatFailsStoresNothing() {
        List<Packet> stores = recordPackets(packet -> packet.type() == STORE_TYPE);

        assertThat(cluster.awaitResult(startUpdate(proposer, (_, _) -> UpdateResult.ofNoChange(7)))
                        .number())
                .isEqualTo(7);

        assertThat(stores).isEmpty();
    }

    @Test
    void aDeleteOfAnAbsentKeyRejectsALateReport() {
        Key absentKey = Key.of("absent");

        assertThat(cluster.awaitResult(proposer.delete(absentKey)).keyExisted()).isFalse();
        cluster.awaitResult(rival.setNewer(absentKey, START_MILLIS, "late"));

        assertThat(cluster.awaitResult(reader.get(absentKey))).isNull();
    }

    @Test
    void theDeleteOfARestoredReportIsNeverPurged() {
        cluster.awaitResult(proposer.delete(KEY));
        assertThat(cluster.awaitResult(proposer.<Boolean>startRequest(call ->
                        proposer.coordinator.restoreReport(KEY, new EventTimeWrite(2000, toBytes("restored")), call))))
                .isTrue();

        cluster.awaitResult(proposer.delete(KEY));
        runFor(200);

        assertThat(List.of(first, second, third))
                .allMatch(node -> new KeyedValue(KEY, node.getStoredRecord(KEY))
                        .getHeader()
                        .isPermanentTombstone());
    }

    @Test
    void onlyTheFirstLateReportAfterAProposalProposes() {
        runFor(5000);
        cluster.awaitResult(rival.setNewer(KEY, cluster.simulation.getTrueTimeMillis() - 2000, "report"));
        cluster.awaitResult(startUpdate(
                proposer, (state, time) -> UpdateResult.ofChange(state.withExpiry(time.getMillis() + 60_000), 1)));
        List<Packet> prepares = recordPackets(ProposalFixture::hasPrepare);

        for (int index = 0; index < 6; index++) {
            runFor(1000);
            prepares.clear();
            cluster.awaitResult(rival.setNewer(KEY, cluster.simulation.getTrueTimeMillis() - 2000, "report " + index));

            assertThat(readValue()).isEqualTo("report " + index);
            // The event times of the first two are before the proposal, or at about its time.
            assertThat(index < 2 || prepares.isEmpty())
                    .as("report %d is blind", index)
                    .isTrue();
        }
    }

    /** A store that both replicas have merged may have missed its votes, so that a prepared proposal still replaces it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadSeesAnOpenPromiseThatOnlyTheSecondReplyHas(boolean scans) {
        NetworkRule delayedSet = holdRecords(rival, first, second, third);
        var _ = rival.set(KEY, "blind");
        runFor(10);
        holdPrepares(proposer, first);
        NetworkRule accepts = holdRecords(proposer, second, third);
        var swap = startUpdate(proposer, createSwap("swapped"));
        runFor(10);
        network.drop(packet -> packet.destination().equals(rival.host));
        delayedSet.release();
        runFor(10);
        third.host.crash();
        List<Packet> prepares =
                recordPackets(packet -> hasPrepare(packet) && packet.source().equals(first.host));

        if (scans) {
            assertThat(cluster.awaitResult(first.<ScanPage>startRequest(call ->
                                    first.coordinator.scan(new TokenRange(KEY.getToken(), KEY.getToken()), 10, call)))
                            .keys())
                    .containsExactly(KEY);
        } else {
            assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo("blind");
        }
        assertThat(prepares).isNotEmpty();
        network.heal();
        accepts.release();

        assertThat(cluster.awaitResult(swap).value()).asString().isEqualTo("blind");
    }

    @Test
    void aReadClosesThePromiseOfAnAbsentKey() {
        Key absentKey = Key.of("absent");
        var promise = new Version(SimulatedHost.START_WALL_TIME_MICROS, WriteKind.PLAIN.createWriteId(2));
        second.host.getDisk().mergeRecord(new KeyedValue(absentKey, VersionedValue.createPlaceholder(promise)));
        third.host.crash();

        assertThat(cluster.awaitResult(first.get(absentKey))).isNull();

        assertThat(second.getStoredRecord(absentKey).hasOpenPromise()).isFalse();
    }

    @Test
    void aPrepareComparesTheValuesOfRestoredReportsThatShareAVersion() {
        var restored = new Version(
                cluster.simulation.getTrueTimeMillis() * 1000 + 3, WriteKind.REPORT.createWriteId(2000L << 20));
        List.of(first, second, third).forEach(node -> plantRecord(node, restored, "lower"));
        runFor(10);
        NetworkRule prepares = holdPrepares(proposer, first, second, third);
        var swap = startUpdate(proposer, createSwap("swapped"));
        runFor(10);
        List.of(first, second).forEach(node -> plantRecord(node, restored, "upper"));

        prepares.release();

        assertThat(cluster.awaitResult(swap).value()).asString().isEqualTo("upper");
    }

    @Test
    void aProposalTakesNoReportAsItsBaseThatFollowedALaterWrite() {
        long eventTimeMillis = cluster.simulation.getTrueTimeMillis() - 100;
        holdPrepares(proposer, third);
        NetworkRule prepare = holdPrepares(proposer, first);
        var swap = startUpdate(proposer, createSwap("swapped"));
        // The SET is blind only if it sees no promise, and gets votes only once cluster time has passed the ballot.
        runFor(100);
        dropQueries(rival, second);
        holdRecords(rival, first);
        cluster.awaitResult(rival.set(KEY, "later"));
        holdRecords(reader, second, third);
        var _ = reader.setNewer(KEY, eventTimeMillis, "outdated");
        runFor(10);

        prepare.release();

        assertThat(cluster.awaitResult(swap).value()).asString().isEqualTo("later");
    }

    @Test
    void aProposalBuildsOnABlindWriteThatPrecedesItsPrepare() {
        NetworkRule delayedSet = holdRecords(rival, first, second, third);
        var set = rival.set(KEY, "10");
        runFor(10);
        NetworkRule prepares = holdPrepares(proposer, first, second, third);
        var increment = startIncrement(proposer);
        runFor(10);
        delayedSet.release();
        cluster.awaitResult(set);
        List<Packet> queries = recordPackets(packet -> packet.type() == QUERY_TYPE);

        prepares.release();

        assertThat(cluster.awaitResult(increment)).isEqualTo(11);
        assertThat(queries).isEmpty();
    }

    @Test
    void aProposalDoesNotBuildOnABlindWriteAboveItsBallot() {
        NetworkRule prepares = holdPrepares(proposer, first, second, third);
        var increment = startIncrement(proposer);
        // The SET is above the ballot only once cluster time has passed that.
        runFor(100);
        cluster.awaitResult(rival.set(KEY, "10"));

        prepares.release();

        assertThat(cluster.awaitResult(increment)).isEqualTo(11);
        assertThat(readValue()).isEqualTo("11");
    }

    private static void plantRecord(TestNode node, Version version, String value) {
        node.host
                .getDisk()
                .mergeRecord(
                        new KeyedValue(KEY, new VersionedValue(version, toBytes(value), VersionedValue.NO_EXPIRY)));
    }

    @Test
    void aLargeValueOfAStaleReplicaFailsNoPrepare() {
        first.plantRecord(KEY, (START_MILLIS + 1) * 1000 + 100_000, "v".repeat(5000));
        List.of(second, third).forEach(node -> node.plantRecord(KEY, (START_MILLIS + 2) * 1000 + 100_000, "7"));
        List.of(second, third).forEach(node -> node.host.getDisk().setLatency(Duration.ofMillis(20)));
        dropQueries(proposer, first);

        assertThat(cluster.awaitResult(startIncrement(proposer))).isEqualTo(8);
    }
}
