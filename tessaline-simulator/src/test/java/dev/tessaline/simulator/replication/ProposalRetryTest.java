package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.RestoreReport;
import dev.tessaline.core.replication.Revision;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store that has missed its votes takes effect at most once, and so does a resent request id. */
class ProposalRetryTest extends ProposalFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIncrementCountsOnceWhetherARivalAdoptsItOrNot(boolean adopted) {
        NetworkRule accepts = holdRecords(proposer, second, third);
        var increment = startIncrement(proposer);
        runFor(10);
        NetworkRule rivalCut = network.drop(
                packet -> packet.involvesHost(rival.host) && packet.involvesHost((adopted ? third : first).host));
        long rivalResult = cluster.awaitResult(startIncrement(rival));
        rivalCut.remove();

        accepts.release();

        assertThat(List.of(cluster.awaitResult(increment), rivalResult))
                .isEqualTo(adopted ? List.of(1L, 2L) : List.of(2L, 1L));
        assertThat(readValue()).isEqualTo("2");
    }

    @Test
    void anIncrementIsFoundAfterAnyNumberOfChangesByOneRival() {
        NetworkRule accepts = holdRecords(proposer, second, third);
        var increment = startIncrement(proposer);
        runFor(10);
        NetworkRule polls = network.drop(
                packet -> packet.type() == QUERY_TYPE && packet.source().equals(proposer.host));
        dropQueries(rival, third);
        holdPrepares(rival, third);
        for (int index = 0; index < 50; index++) {
            cluster.awaitResult(startIncrement(rival));
        }

        accepts.release();
        polls.remove();

        assertThat(cluster.awaitResult(increment)).isEqualTo(1);
        assertThat(readValue()).isEqualTo("51");
    }

    @Test
    void anIncrementIsUncertainOnceTheHistoryHasDroppedIt() {
        NetworkRule accepts = holdRecords(proposer, second, third);
        var increment = startIncrement(proposer);
        runFor(10);
        NetworkRule polls = network.drop(
                packet -> packet.type() == QUERY_TYPE && packet.source().equals(proposer.host));
        dropQueries(rival, third);
        holdPrepares(rival, third);
        // No change replaces one with a request id.
        for (int nonce = 0; nonce <= ChangeHistory.CAPACITY; nonce++) {
            var requestId = new RequestId((cluster.simulation.getTrueTimeMillis() + 60) * 1000, nonce);
            cluster.awaitResult(startUpdate(rival, new IdentifiedUpdate(requestId, new Increment(1))));
        }

        accepts.release();
        polls.remove();

        assertThat(cluster.awaitFailure(increment)).isEqualTo(RequestException.Kind.UNCERTAIN);
        assertThat(readValue()).isEqualTo(Integer.toString(ChangeHistory.CAPACITY + 2));
    }

    /** Yielding to other coordinators can delay the loser as long as the dropped queries do here. */
    @Test
    @ExpectedToFail(
            value = "A SET is blind again once the lead of the last ballot has passed, and erases the history",
            withExceptions = AssertionError.class)
    void aDeleteThatLostARaceGetsItsResultAfterALaterSet() {
        NetworkRule accepts = holdRecords(proposer, second, third);
        var outcome = proposer.delete(KEY).handle((_, failure) -> failure == null ? "OK" : failure.getMessage());
        runFor(10);
        NetworkRule polls = network.drop(
                packet -> packet.type() == QUERY_TYPE && packet.source().equals(proposer.host));
        dropQueries(rival, third);
        holdPrepares(rival, third);
        cluster.awaitResult(startIncrement(rival));
        runFor(100);
        cluster.awaitResult(reader.set(KEY, "blind"));

        accepts.release();
        polls.remove();

        assertThat(cluster.awaitResult(outcome)).isEqualTo("OK");
    }

    @Test
    void aQuietKeyKeepsOnlyItsLastChange() {
        for (var node : List.of(proposer, rival, reader)) {
            runFor(11_000);
            cluster.awaitResult(startIncrement(node));
        }
        runFor(50);

        assertThat(first.getStoredRecord(KEY).extension().history().changes()).hasSize(1);
    }

    @Test
    void aReportThatWasReadIsNotRefusedUnderTheWrongFloorOfAConcurrentWrite() {
        NetworkRule stores = holdRecords(proposer, second, third);
        var report = proposer.setNewer(KEY, cluster.simulation.getTrueTimeMillis(), "10");
        runFor(120);
        holdPrepares(rival, third);
        rival.host.setClockSkew(Duration.ofMinutes(1));
        assertThat(cluster.awaitResult(startIncrement(rival))).isEqualTo(11);

        stores.release();

        cluster.awaitResult(report);
        assertThat(readValue()).isEqualTo("11");
    }

    @ParameterizedTest(name = "a proposal follows the SET: {0}")
    @ValueSource(booleans = {false, true})
    void aReportThatWasReadIsNotRefusedUnderTheWrongFloorOfABlindWrite(boolean proposalFollows) {
        long eventTimeMillis = cluster.simulation.getTrueTimeMillis();
        NetworkRule stores = holdRecords(proposer, second, third);
        var report = proposer.setNewer(KEY, eventTimeMillis, "10");
        runFor(120);
        dropQueries(reader, third);
        assertThat(readValue()).isEqualTo("10");
        writeWithWrongClock(proposalFollows);

        stores.release();

        assertThat(cluster.awaitFailure(report)).isEqualTo(RequestException.Kind.UNCERTAIN);
        assertThat(cluster.awaitFailure(proposer.setNewer(KEY, eventTimeMillis + 1, "11")))
                .isEqualTo(RequestException.Kind.ERR);
    }

    @ParameterizedTest(name = "a proposal follows the SET: {0}")
    @ValueSource(booleans = {false, true})
    void aReportThatNoReplicaHasHeldIsRefusedUnderAWrongFloor(boolean proposalFollows) {
        writeWithWrongClock(proposalFollows);

        var report = proposer.setNewer(KEY, cluster.simulation.getTrueTimeMillis(), "10");

        assertThat(cluster.awaitFailure(report)).isEqualTo(RequestException.Kind.ERR);
    }

    @Test
    void aReportUnderAWrongFloorIsUncertainOnceWhileAReplicaIsSilent() {
        writeWithWrongClock(false);
        network.partition(List.of(third.host));
        long eventTimeMillis = cluster.simulation.getTrueTimeMillis();

        var report = proposer.setNewer(KEY, eventTimeMillis, "10");

        assertThat(cluster.awaitCompletion(report)).isLessThan(Duration.ofMillis(500));
        assertThat(cluster.awaitFailure(report)).isEqualTo(RequestException.Kind.UNCERTAIN);
        assertThat(cluster.awaitFailure(proposer.setNewer(KEY, eventTimeMillis, "10")))
                .isEqualTo(RequestException.Kind.ERR);
    }

    @Test
    @ExpectedToFail(
            value = "The reply to the duplicate of a store does not show that the first copy was stored",
            withExceptions = AssertionError.class)
    void aReportThatWasReadIsNotRefusedAfterADuplicateOfItsStore() {
        NetworkRule duplicates = holdRecords(proposer, first);
        NetworkRule stores = holdRecords(proposer, second, third);
        NetworkRule lostReplies = network.cutOneWay(List.of(first.host), List.of(proposer.host));
        var report = proposer.setNewer(KEY, cluster.simulation.getTrueTimeMillis(), "10");
        runFor(120);
        duplicates.deliverCopies();
        runFor(20);
        dropQueries(reader, third);
        if (!readValue().equals("10")) {
            throw new IllegalStateException("the first replica must hold the report");
        }
        writeWithWrongClock(false);

        lostReplies.remove();
        duplicates.release();
        stores.release();

        assertThat(cluster.awaitFailure(report)).isEqualTo(RequestException.Kind.UNCERTAIN);
    }

    private void writeWithWrongClock(boolean proposalFollows) {
        rival.host.setClockSkew(Duration.ofMinutes(1));
        cluster.awaitResult(rival.set(KEY, "20"));
        if (proposalFollows) {
            cluster.awaitResult(startIncrement(rival));
        }
        runFor(200);
    }

    /** The rival's report precedes the SET, which keeps its floor. So no order lets the proposer's report apply. */
    @Test
    void aReportBehindASetIsUncertainIfABlindWriteHasErasedTheHistory() {
        long nowMillis = cluster.simulation.getTrueTimeMillis();
        var _ = proposer.get(KEY);
        NetworkRule accepts = holdRecords(proposer, first, second, third);
        var set = proposer.set(KEY, "plain");
        var restore = startUpdate(proposer, new RestoreReport(new EventTimeWrite(nowMillis + 10_000, toBytes("a"))));
        runFor(20);
        cluster.awaitResult(
                startUpdate(rival, new RestoreReport(new EventTimeWrite(nowMillis + 20_000, toBytes("b")))));
        cluster.awaitResult(reader.setNewer(KEY, nowMillis + 30_000, "c"));

        accepts.release();

        cluster.awaitResult(set);
        assertThat(cluster.awaitFailure(restore)).isEqualTo(RequestException.Kind.UNCERTAIN);
    }

    @Test
    void aBatchThatHasStoredIsNeitherSplitNorRefused() {
        var _ = proposer.get(KEY);
        NetworkRule accepts = holdRecords(proposer, second, third);
        var earlier = proposer.<UpdateResult>startRequest(
                Duration.ofMillis(1760), call -> proposer.coordinator.update(KEY, new Increment(1), call));
        var later = startUpdate(proposer, new Increment(1));
        runFor(20);
        NetworkRule prepares = holdPrepares(rival, third);
        dropQueries(rival, third);
        assertThat(cluster.awaitResult(startIncrement(rival))).isEqualTo(3);
        // Without the rival's promise, the third replica would vote for the held accept.
        prepares.release();
        runFor(20);
        NetworkRule queries = network.drop(
                packet -> packet.type() == QUERY_TYPE && packet.source().equals(proposer.host));
        accepts.release();

        assertThat(cluster.awaitFailure(earlier)).isEqualTo(RequestException.Kind.UNCERTAIN);
        queries.remove();

        assertThat(cluster.awaitFailure(later)).isEqualTo(RequestException.Kind.UNCERTAIN);
        assertThat(readValue()).isEqualTo("3");
    }

    @Test
    void aReportThatErasesTheHistoryFailsNoReadOrSetBesideTheIncrement() {
        cluster.awaitResult(reader.setNewer(KEY, cluster.simulation.getTrueTimeMillis(), "0"));
        runFor(200);
        var _ = proposer.get(KEY);
        NetworkRule accepts = holdRecords(proposer, first, second, third);
        var read = proposer.get(KEY);
        var increment = startUpdate(proposer, new Increment(1));
        var set = proposer.set(KEY, "overwritten");
        var trailingRead = proposer.get(KEY);
        runFor(20);
        cluster.awaitResult(startIncrement(rival));
        cluster.awaitResult(reader.setNewer(KEY, cluster.simulation.getTrueTimeMillis() + 60_000, "ahead"));

        accepts.release();

        assertThat(cluster.awaitFailure(increment)).isEqualTo(RequestException.Kind.UNCERTAIN);
        assertThat(cluster.awaitResult(read)).isEqualTo("0");
        cluster.awaitResult(set);
        assertThat(cluster.awaitResult(trailingRead)).isEqualTo("ahead");
    }

    /** Only one replica has the swap, and the reader's increment shows that it has not taken effect. */
    @Test
    void aReadOfAnOverwrittenBatchNeverReturnsABaseThatNoQuorumHad() {
        NetworkRule replies = network.hold(packet -> packet.destination().equals(proposer.host));
        var _ = proposer.get(KEY);
        runFor(20);
        holdRecords(rival, second, third);
        var _ = startUpdate(rival, createSwap("100"));
        runFor(10);
        network.drop(packet -> packet.involvesHost(rival.host));
        dropQueries(proposer, third);
        NetworkRule prepares = holdPrepares(proposer, third);
        NetworkRule accepts = holdRecords(proposer, first, second, third);
        var read = proposer.get(KEY);
        var _ = startIncrement(proposer);
        var set = proposer.set(KEY, "overwritten");
        replies.release();
        runFor(200);
        NetworkRule cut = network.drop(packet -> packet.involvesHost(reader.host) && packet.involvesHost(first.host));
        assertThat(cluster.awaitResult(startIncrement(reader))).isEqualTo(1);
        cut.remove();
        cluster.awaitResult(reader.setNewer(KEY, cluster.simulation.getTrueTimeMillis() + 60_000, "ahead"));

        prepares.release();
        accepts.release();

        cluster.awaitResult(set);
        assertThat(cluster.awaitResult(read.exceptionally(_ -> "no result"))).isIn("0", "1", "ahead", "no result");
    }

    @Test
    @ExpectedToFail(
            value = "The read follows a write with an unknown outcome, and precedes an overwritten one",
            withExceptions = CompletionException.class)
    void aReportThatErasesTheHistoryFailsNoReadBetweenTheIncrementAndASet() {
        var _ = proposer.get(KEY);
        NetworkRule accepts = holdRecords(proposer, first, second, third);
        var _ = startIncrement(proposer);
        var read = proposer.get(KEY);
        var _ = proposer.set(KEY, "overwritten");
        runFor(20);
        cluster.awaitResult(startIncrement(rival));
        cluster.awaitResult(reader.setNewer(KEY, cluster.simulation.getTrueTimeMillis() + 60_000, "ahead"));

        accepts.release();

        assertThat(cluster.awaitResult(read)).isNotNull();
    }

    @Test
    void aProposalThatHasOnlyPreparedIsRefused() {
        holdPrepares(proposer, second, third);

        assertThat(cluster.awaitFailure(startUpdate(proposer, new Increment(1))))
                .isEqualTo(RequestException.Kind.NOQUORUM);

        assertThat(readValue()).isEqualTo("0");
    }

    @Test
    void aSetThatLosesItsVotesToAProposalFollowsIt() {
        NetworkRule stores = holdRecords(rival, first, second, third);
        var set = rival.set(KEY, "10");
        var read = rival.get(KEY);
        runFor(10);
        assertThat(cluster.awaitResult(startIncrement(proposer))).isEqualTo(1);

        stores.release();

        cluster.awaitResult(set);
        assertThat(cluster.awaitResult(read)).isEqualTo("10");
        assertThat(readValue()).isEqualTo("10");
    }

    @Test
    void aSetThatAProposalHasAdoptedIsNotRepeated() {
        NetworkRule stores = holdRecords(rival, second, third);
        var set = rival.set(KEY, "10");
        runFor(120);
        holdPrepares(proposer, third);
        assertThat(cluster.awaitResult(startIncrement(proposer))).isEqualTo(11);

        stores.release();

        cluster.awaitResult(set);
        assertThat(readValue()).isEqualTo("11");
    }

    @Test
    void onlyOneOfTwoWaitingWritesPassesARevision() {
        Revision revision = readRevision();
        var _ = proposer.get(KEY);

        var writes = List.of(
                startUpdate(proposer, new RevisionWrite(revision, "one")),
                startUpdate(proposer, new RevisionWrite(revision, "two")));

        assertThat(writes)
                .extracting(write -> cluster.awaitResult(write).number())
                .containsExactly(1L, 0L);
        assertThat(readValue()).isEqualTo("one");
    }

    @Test
    void anExpiryEndsARevision() {
        cluster.awaitResult(rival.set(KEY, "lock", cluster.simulation.getTrueTimeMillis() + 500));
        Revision revision = readRevision();
        runFor(1000);

        assertThat(cluster.awaitResult(startUpdate(proposer, new RevisionWrite(revision, "renewed")))
                        .number())
                .isZero();

        assertThat(readValue()).isNull();
    }

    @Test
    void aResentRequestIdGetsItsFirstReply() {
        var increment = new IdentifiedUpdate(createRequestId(), new Increment(1));
        var _ = proposer.get(KEY);
        var requests = List.of(
                startUpdate(proposer, increment),
                startUpdate(proposer, new Increment(10)),
                startUpdate(proposer, increment));
        assertThat(requests)
                .extracting(request -> cluster.awaitResult(request).number())
                .containsExactly(1L, 11L, 1L);

        assertThat(cluster.awaitResult(startUpdate(rival, increment)).number()).isEqualTo(1);

        assertThat(readValue()).isEqualTo("11");
    }

    @Test
    void aResentRequestIdWhoseConditionFailedStaysWithoutEffect() {
        KeyUpdate setIfAbsent = (state, time) -> state.hasValue()
                ? UpdateResult.ofNoChange(0)
                : UpdateResult.ofChange(state.withValue(toBytes("new"), VersionedValue.NO_EXPIRY, time), 1);
        var update = new IdentifiedUpdate(createRequestId(), setIfAbsent);
        assertThat(cluster.awaitResult(startUpdate(proposer, update)).number()).isZero();
        cluster.awaitResult(rival.delete(KEY));

        assertThat(cluster.awaitResult(startUpdate(proposer, update)).number()).isZero();

        assertThat(readValue()).isNull();
    }

    @Test
    void aRequestIdThatABlindWriteMayHideIsUncertainWithoutEffect() {
        var increment = new IdentifiedUpdate(createRequestId(), new Increment(1));
        cluster.awaitResult(startUpdate(proposer, increment));
        runFor(100);
        cluster.awaitResult(rival.set(KEY, "10"));

        assertThat(cluster.awaitFailure(startUpdate(proposer, increment))).isEqualTo(RequestException.Kind.UNCERTAIN);

        assertThat(readValue()).isEqualTo("10");
    }

    private RequestId createRequestId() {
        return new RequestId(cluster.simulation.getTrueTimeMillis() * 1000, 42);
    }

    private Revision readRevision() {
        byte[] encoded = cluster.awaitResult(startUpdate(
                        reader,
                        (state, _) -> UpdateResult.ofNoChange(0)
                                .withValue(state.getRevision().toBytes())))
                .value();
        return Revision.decode(new WireReader(encoded));
    }

    private record RevisionWrite(Revision revision, String value) implements KeyUpdate {
        @Override
        public UpdateResult apply(KeyState state, UpdateTime time) {
            return state.hasRevision(revision)
                    ? UpdateResult.ofChange(state.withValue(toBytes(value), VersionedValue.NO_EXPIRY, time), 1)
                    : UpdateResult.ofNoChange(0);
        }

        @Override
        public boolean isExclusive() {
            return true;
        }
    }

    private record IdentifiedUpdate(RequestId requestId, KeyUpdate update) implements KeyUpdate {
        @Override
        public UpdateResult apply(KeyState state, UpdateTime time) {
            return update.apply(state, time);
        }

        @Override
        public RequestId getRequestId() {
            return requestId;
        }
    }
}
