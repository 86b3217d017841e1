package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Append;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.protocol.ForwardTicket;
import dev.tessaline.core.replication.protocol.ForwardedBatch;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rival's proposal makes the key contended, so the next request of the proposer goes to the key's home. */
class ForwardingTest extends ProposalFixture {
    private final TestNode home = cluster.nodes.get(Math.floorMod(KEY.getToken(), 3));
    private final List<Packet> batches = recordPackets(ForwardingTest::isBatch);

    @BeforeEach
    void acceptBatches() {
        cluster.nodes.forEach(node -> Coordinator.acceptForwardedBatches(List.of(node.coordinator)));
        useFastDisks();
    }

    @Test
    void aKeyThatOneCoordinatorUsesAtATimeIsNotForwarded() {
        for (TestNode node : List.of(proposer, rival, reader)) {
            cluster.awaitResult(startIncrement(node));
            cluster.awaitResult(startIncrement(node));
            runFor(100);
        }

        assertThat(batches).isEmpty();
        assertThat(readValue()).isEqualTo("6");
    }

    @Test
    void aPipelineKeepsItsOrderAcrossMessages() {
        contendKey();

        List<CompletableFuture<Long>> results =
                IntStream.range(0, 1000).mapToObj(_ -> startIncrement(proposer)).toList();
        CompletableFuture<String> read = proposer.get(KEY);
        CompletableFuture<?> write = proposer.delete(KEY);

        assertThat(results.stream().map(cluster::awaitResult))
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(2, 1001).boxed().toList());
        assertThat(cluster.awaitResult(read)).isEqualTo("1001");
        cluster.awaitResult(write);
        assertThat(readValue()).isNull();
        assertThat(batches).hasSizeGreaterThan(3);
    }

    @Test
    void anErrorOfTheHomeFailsOnlyItsRequest() {
        contendKey();

        CompletableFuture<Long> before = startIncrement(proposer);
        CompletableFuture<?> append = startUpdate(proposer, new Append(toBytes("x")));
        CompletableFuture<Long> after = startIncrement(proposer);

        assertThat(cluster.awaitResult(before)).isEqualTo(2);
        cluster.awaitResult(append);
        assertThat(cluster.awaitFailure(after)).isEqualTo(RequestException.Kind.ERR);
        assertThat(readValue()).isEqualTo("2x");
        assertThat(batches).hasSize(2);
    }

    @Test
    void manyCoordinatorsShareTheProposalsOfTheHome() {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofMillis(10)));
        contendKey();
        List<Packet> otherPrepares =
                recordPackets(packet -> hasPrepare(packet) && !packet.source().equals(home.host));

        List<Long> results = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            cluster.nodes.stream()
                    .map(ProposalFixture::startIncrement)
                    .toList()
                    .forEach(result -> results.add(cluster.awaitResult(result)));
            if (round == 1) {
                otherPrepares.clear();
            }
        }

        assertThat(results.stream().sorted())
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(2, 361).boxed().toList());
        assertThat(otherPrepares).isEmpty();
    }

    @Test
    void lostResultsAreSentAgainWithoutRepeatingTheWrite() {
        contendKey();
        NetworkRule loss = network.drop(packet -> packet.type() == ForwardedBatch.Results.TYPE);
        CompletableFuture<Long> result = startIncrement(proposer);
        runFor(50);
        loss.remove();

        assertThat(cluster.awaitResult(result)).isEqualTo(2);
        assertThat(readValue()).isEqualTo("2");
    }

    @Test
    void aCopyOfAFinishedBatchDoesNotRun() {
        contendKey();
        NetworkRule held = network.hold(ForwardingTest::isBatch);
        CompletableFuture<Long> result = startIncrement(proposer);
        runFor(5);
        held.remove();
        held.deliverCopies();
        cluster.awaitResult(result);
        cluster.awaitResult(startIncrement(proposer));

        held.deliverCopies();
        runFor(5000);
        held.deliverCopies();
        runFor(100);

        assertThat(batches).hasSize(2);
        assertThat(readValue()).isEqualTo("3");
    }

    /** A restarted home has forgotten which batches it has run, and may have the same monotonic clock. */
    @ParameterizedTest
    @CsvSource({"0, 2", "1, 1"})
    void onlyTheProcessOfTheTicketRunsABatch(long processIdOffset, String expectedValue) {
        contendKey();
        NetworkRule loss = network.drop(ForwardingTest::isBatch);
        var _ = startIncrement(proposer);
        runFor(5);
        loss.remove();
        ForwardedBatch sent =
                ForwardedBatch.decode(new WireReader(batches.getFirst().payload()));
        ForwardTicket ticket = sent.deadline();
        var deadline = new ForwardTicket(
                ticket.probeId(),
                ticket.processId() + processIdOffset,
                ticket.monotonicNanos(),
                ticket.clusterTimeMicros());

        proposer.host
                .getProcess()
                .getDataLoops()
                .getFirst()
                .transport()
                .send(
                        Lane.DATA,
                        home.member.address(),
                        new ForwardedBatch(
                                sent.senderId(), sent.batchId(), 0, deadline, 0, KEY, sent.encodedRequests()));
        runFor(20);

        assertThat(readValue()).isEqualTo(expectedValue);
    }

    @Test
    void aWriteThatArrivesAfterItsLeaseDoesNotUndoALaterOne() {
        contendKey();
        NetworkRule held = network.hold(ForwardingTest::isBatch);
        CompletableFuture<?> late = proposer.delete(KEY);
        runFor(5);
        cluster.awaitResult(proposer.set(KEY, "repeated"));
        assertThat(cluster.awaitFailure(late)).isEqualTo(RequestException.Kind.UNCERTAIN);

        held.release();
        runFor(100);

        assertThat(readValue()).isEqualTo("repeated");
    }

    @Test
    void aSuspendedHomeDoesNotUndoALaterWrite() {
        contendKey();
        NetworkRule held = network.hold(ForwardingTest::isBatch);
        CompletableFuture<?> late = proposer.delete(KEY);
        runFor(5);
        Runnable resume = home.host.suspend();
        held.release();
        assertThat(cluster.awaitFailure(late)).isEqualTo(RequestException.Kind.UNCERTAIN);
        cluster.awaitResult(proposer.set(KEY, "repeated"));

        resume.run();
        runFor(100);

        assertThat(readValue()).isEqualTo("repeated");
    }

    @Test
    void aHomeThatDiesFailsOnlyTheConditionalWritesThatItHad() {
        contendKey();
        crashHomeAtFirstWrite();
        var _ = proposer.get(KEY);
        CompletableFuture<VersionedValue> readOfOtherClient =
                startAsClient("other", call -> proposer.coordinator.get(KEY, call));
        CompletableFuture<VersionedValue> readBeforeWrite =
                startAsClient("writer", call -> proposer.coordinator.get(KEY, call));
        CompletableFuture<WriteResult> forwarded =
                startAsClient("writer", call -> proposer.coordinator.delete(KEY, call));
        runFor(10);
        CompletableFuture<?> laterWrite = proposer.set(KEY, "later");
        CompletableFuture<String> laterRead = proposer.get(KEY);

        assertThat(cluster.awaitFailure(forwarded)).isEqualTo(RequestException.Kind.UNCERTAIN);
        assertThat(cluster.awaitResult(readBeforeWrite).value()).isEqualTo(toBytes("1"));
        assertThat(cluster.awaitResult(readOfOtherClient).value()).isEqualTo(toBytes("1"));
        cluster.awaitResult(laterWrite);
        assertThat(cluster.awaitResult(laterRead)).isEqualTo("later");
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "SET", "SETNEWER", "INCR"})
    void aHomeWithoutAQuorumReturnsItsBatchInTimeForTheRequestBehindIt(String command) {
        contendKey();
        isolateHomeAt(this::isHomePrepare);
        CompletableFuture<Long> forwarded = startIncrement(proposer);
        runFor(5);

        CompletableFuture<?> waiting = startCommand(command);

        assertThat(cluster.awaitResult(forwarded)).isEqualTo(2);
        cluster.awaitResult(waiting);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET", "SET", "SETNEWER"})
    void aHomeThatLosesItsQuorumDuringTheAcceptFailsNoRequestBehindIt(String command) {
        contendKey();
        isolateHomeAt(this::isHomeAccept);
        CompletableFuture<Long> forwarded = startIncrement(proposer);
        runFor(5);

        CompletableFuture<?> waiting = startCommand(command);

        assertThat(cluster.awaitFailure(forwarded)).isEqualTo(RequestException.Kind.UNCERTAIN);
        cluster.awaitResult(waiting);
    }

    @Test
    void aWriteThatItsHomeHasReturnedDoesNotRunThere() {
        contendKey();
        NetworkRule prepares = holdPrepares(home, first, second, third);
        CompletableFuture<Long> forwarded = startIncrement(proposer);
        runFor(5);
        var _ = proposer.get(KEY);
        NetworkRule results = network.hold(packet -> packet.type() == ForwardedBatch.Results.TYPE);
        while (results.getMatchCount() == 0) {
            runFor(1);
        }

        prepares.release();
        runFor(10);
        results.release();

        assertThat(cluster.awaitResult(forwarded)).isEqualTo(2);
        assertThat(readValue()).isEqualTo("2");
    }

    /** A batch that starts with a DEL queries no value. */
    @Test
    void theWriteBehindAReturnedDeleteSeesTheValue() {
        contendKey();
        NetworkRule queries = network.hold(
                packet -> packet.type() == QUERY_TYPE && packet.source().equals(home.host));
        var _ = home.get(KEY);
        var _ = proposer.delete(KEY);
        runFor(10);
        CompletableFuture<UpdateResult> append = startUpdate(home, new Append(toBytes("x")));
        NetworkRule prepares = holdPrepares(home, first, second, third);
        queries.release();
        var _ = proposer.get(KEY);
        NetworkRule results = network.hold(packet -> packet.type() == ForwardedBatch.Results.TYPE);
        while (results.getMatchCount() == 0) {
            runFor(1);
        }

        prepares.release();

        cluster.awaitResult(append);
        assertThat(readValue()).isEqualTo("1x");
    }

    @Test
    void withoutAQuorumAReadBehindAForwardedWriteFailsWithinItsTimeout() {
        contendKey();
        isolateHomeAt(this::isHomeAccept);
        CompletableFuture<Long> forwarded = startIncrement(proposer);
        runFor(1600);
        network.drop(packet -> packet.type() == QUERY_TYPE);

        CompletableFuture<String> read = proposer.get(KEY);

        assertThat(cluster.awaitCompletion(read))
                .isLessThanOrEqualTo(ReplicationSettings.DEFAULT
                        .requestTimeout()
                        .dividedBy(4)
                        .multipliedBy(3));
        assertThat(cluster.awaitFailure(forwarded)).isEqualTo(RequestException.Kind.UNCERTAIN);
    }

    @Test
    void aDeepPipelineOfReadsAndWritesStaysWithItsCoordinator() {
        contendKey();
        var _ = proposer.get(KEY);
        List<CompletableFuture<String>> reads = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            reads.add(proposer.get(KEY));
            var _ = startIncrement(proposer);
        }

        assertThat(cluster.awaitResult(reads.getLast())).isEqualTo("1000");
        assertThat(batches).isEmpty();
    }

    /** The rival outbids the accept that the SET shares with the forwarded write, whose lease ends before the retry. */
    @Test
    void aForwardedWriteWhoseLeaseEndsFailsNoSetOfItsHome() {
        contendKey();
        NetworkRule queries = network.hold(
                packet -> packet.type() == QUERY_TYPE && packet.source().equals(home.host));
        var _ = home.get(KEY);
        var _ = startIncrement(proposer);
        runFor(10);
        proposer.host.crash();
        CompletableFuture<?> write = home.set(KEY, "5");
        NetworkRule accepts = holdRecords(home, first, second, third);
        queries.release();
        runFor(20);
        network.drop(packet -> packet.type() == ForwardTicket.Probe.TYPE);
        network.drop(packet -> packet.involvesHost(rival.host) && packet.involvesHost(home.host));
        assertThat(cluster.awaitResult(startIncrement(rival))).isEqualTo(2);
        runFor(900);

        accepts.release();

        cluster.awaitResult(write);
        assertThat(readValue()).isEqualTo("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"reader", "writer"})
    void aReadOfAnOverwrittenBatchRunsAgainUnlessItsClientWritesNext(String client) {
        var _ = proposer.get(KEY);
        NetworkRule accepts = holdRecords(proposer, first, second, third);
        CompletableFuture<WriteResult> write = startAsClient("writer", call -> proposer.coordinator.delete(KEY, call));
        CompletableFuture<VersionedValue> read = startAsClient(client, call -> proposer.coordinator.get(KEY, call));
        var _ = this.<WriteResult>startAsClient("writer", call -> proposer.coordinator.delete(KEY, call));
        runFor(20);
        cluster.awaitResult(startIncrement(rival));
        cluster.awaitResult(reader.setNewer(KEY, cluster.simulation.getTrueTimeMillis() + 60_000, "ahead"));

        accepts.release();

        assertThat(cluster.awaitFailure(write)).isEqualTo(RequestException.Kind.UNCERTAIN);
        if (client.equals("reader")) {
            assertThat(cluster.awaitResult(read).value()).isEqualTo(toBytes("ahead"));
        } else {
            assertThat(cluster.awaitFailure(read)).isEqualTo(RequestException.Kind.NOQUORUM);
        }
    }

    @Test
    void aFutureReportMakesNoKeyContended() {
        cluster.awaitResult(reader.setNewer(KEY, cluster.simulation.getTrueTimeMillis() + 60_000, "0"));

        for (TestNode node : List.of(proposer, rival, reader)) {
            runFor(100);
            cluster.awaitResult(startIncrement(node));
        }
        assertThat(batches).isEmpty();

        cluster.awaitResult(startIncrement(proposer));
        assertThat(batches).hasSize(1);
    }

    private CompletableFuture<?> startCommand(String command) {
        return switch (command) {
            case "GET" -> proposer.get(KEY);
            case "SET" -> proposer.set(KEY, "later");
            case "SETNEWER" -> proposer.setNewer(KEY, cluster.simulation.getTrueTimeMillis(), "later");
            default -> startIncrement(proposer);
        };
    }

    @Test
    @ExpectedToFail(
            value = "The history does not say which forwarded batches a proposal contained",
            withExceptions = AssertionError.class)
    void aWriteOutlastsTheDeathOfItsHome() {
        contendKey();
        crashHomeAtFirstWrite();

        var outcome = startIncrement(proposer).handle((_, failure) -> failure == null ? "OK" : failure.getMessage());

        assertThat(cluster.awaitResult(outcome)).isEqualTo("OK");
    }

    @Test
    void aSlowHomeKeepsItsLease() {
        contendKey();
        NetworkRule prepares = holdPrepares(home, first, second, third);
        CompletableFuture<Long> result = startIncrement(proposer);
        runFor(900);
        prepares.release();

        assertThat(cluster.awaitResult(result)).isEqualTo(2);
        assertThat(proposer.host.getMetrics().getCount("coordinator_proposals")).isZero();
    }

    @Test
    void aWriteOutlastsAPauseOfItsHomeIfNothingWaitsBehindIt() {
        contendKey();
        network.addSendListener(packet -> {
            if (isBatch(packet) && batches.size() == 1) {
                home.host.pause(Duration.ofMillis(900));
            }
        });

        CompletableFuture<Long> result = startIncrement(proposer);

        assertThat(cluster.awaitCompletion(result)).isGreaterThan(Duration.ofMillis(900));
        assertThat(result.join()).isEqualTo(2);
    }

    @Test
    void aWriteOutlastsAShortPauseOfItsHomeAlthoughOthersWaitBehindIt() {
        contendKey();
        network.addSendListener(packet -> {
            if (isBatch(packet) && batches.size() == 1) {
                home.host.pause(Duration.ofMillis(800));
            }
        });

        CompletableFuture<Long> result = startIncrement(proposer);
        CompletableFuture<String> read = proposer.get(KEY);
        CompletableFuture<?> write = proposer.set(KEY, "later");

        assertThat(cluster.awaitCompletion(result)).isGreaterThan(Duration.ofMillis(800));
        assertThat(result.join()).isEqualTo(2);
        assertThat(cluster.awaitResult(read)).isEqualTo("2");
        cluster.awaitResult(write);
        assertThat(readValue()).isEqualTo("later");
    }

    @Test
    void aSetBehindADeadHomeStillHasTimeForASlowQuery() {
        contendKey();
        crashHomeAtFirstBatch();
        var _ = startIncrement(proposer);
        runFor(5);
        NetworkRule queries = network.hold(packet -> packet.type() == QUERY_TYPE);

        CompletableFuture<?> write = proposer.set(KEY, "later");
        runFor(1500);
        queries.release();

        cluster.awaitResult(write);
        assertThat(readValue()).isEqualTo("later");
    }

    @Test
    void aReadInTheBatchOfADeadHomeSucceedsIfNothingWaitsBehindIt() {
        contendKey();
        crashHomeAtFirstBatch();
        var _ = proposer.get(KEY);

        CompletableFuture<Long> write = startIncrement(proposer);
        CompletableFuture<String> read = proposer.get(KEY);

        assertThat(cluster.awaitFailure(write)).isEqualTo(RequestException.Kind.UNCERTAIN);
        assertThat(cluster.awaitResult(read)).isEqualTo("1");
    }

    /** The home starts the first write at once, and reaches the others only after the lease. */
    @Test
    void writesThatTheHomeRefusesDuringAPauseOfTheirCoordinatorRunAgain() {
        contendKey();
        NetworkRule accepts = holdRecords(home, first, second, third);
        var _ = proposer.get(KEY);
        List<CompletableFuture<Long>> results =
                IntStream.range(0, 3).mapToObj(_ -> startIncrement(proposer)).toList();
        runFor(10);
        proposer.host.pause(Duration.ofSeconds(1));
        runFor(950);
        accepts.release();

        assertThat(results.stream().map(cluster::awaitResult)).containsExactly(2L, 3L, 4L);
        assertThat(readValue()).isEqualTo("4");
    }

    /** While their views of a move differ, two nodes can each take the other for the home. */
    @Test
    void aBatchDoesNotWaitBehindOneThatItsHomeHasForwarded() {
        TestNode next = cluster.nodes.get((cluster.nodes.indexOf(home) + 1) % 3);
        network.drop(packet -> packet.type() == ForwardTicket.Probe.TYPE
                && packet.source().equals(proposer.host)
                && packet.destination().equals(home.host));
        contendKey();
        network.hold(packet -> isBatch(packet) && packet.source().equals(next.host));
        var _ = startIncrement(next);
        runFor(3);

        CompletableFuture<Long> result = startIncrement(proposer);

        assertThat(cluster.awaitCompletion(result)).isLessThan(Duration.ofMillis(50));
        assertThat(result.join()).isEqualTo(2);
        assertThat(batches).anyMatch(batch -> batch.destination().equals(next.host));
    }

    @Test
    void aBatchIsNotForwardedWhileAForwardedOneWaitsBehindIt() {
        TestNode next = cluster.nodes.get((cluster.nodes.indexOf(home) + 1) % 3);
        network.drop(packet -> packet.type() == ForwardTicket.Probe.TYPE
                && packet.source().equals(proposer.host)
                && packet.destination().equals(home.host));
        contendKey();
        NetworkRule queries = network.hold(packet -> packet.source().equals(next.host) && packet.type() == QUERY_TYPE);
        CompletableFuture<Long> firstResult = startIncrement(next);
        CompletableFuture<Long> secondResult = startIncrement(proposer);
        runFor(15);
        queries.release();

        assertThat(cluster.awaitResult(firstResult)).isEqualTo(2);
        assertThat(cluster.awaitResult(secondResult)).isEqualTo(3);
        assertThat(batches).hasSize(1).allMatch(batch -> batch.destination().equals(next.host));
    }

    @Test
    void aSetIsNotForwarded() {
        contendKey();

        cluster.awaitResult(proposer.set(KEY, "value"));

        assertThat(batches).isEmpty();
    }

    @Test
    void aWriteAvoidsAHomeThatHasDied() {
        home.host.crash();
        contendKey();

        CompletableFuture<Long> result = startIncrement(proposer);

        assertThat(cluster.awaitResult(result)).isEqualTo(2);
        assertThat(batches).hasSize(1).noneMatch(batch -> batch.destination().equals(home.host));
    }

    @Test
    void aWriteAvoidsAHomeThatIsAboutToStop() {
        home.coordinator.stopAcceptingForwardedBatches();
        contendKey();

        assertThat(cluster.awaitResult(startIncrement(proposer))).isEqualTo(2);

        assertThat(batches).hasSize(1).noneMatch(batch -> batch.destination().equals(home.host));
    }

    @Test
    void aBatchThatArrivesDuringAStopReturnsToItsCoordinator() {
        contendKey();
        network.addSendListener(packet -> {
            if (isBatch(packet)) {
                home.coordinator.stopAcceptingForwardedBatches();
            }
        });
        List<Packet> homePrepares =
                recordPackets(packet -> hasPrepare(packet) && packet.source().equals(home.host));

        assertThat(cluster.awaitResult(startIncrement(proposer))).isEqualTo(2);

        assertThat(batches).hasSize(1);
        assertThat(homePrepares).isEmpty();
    }

    @Test
    void aStopThatWaitsForTheRunningBatchesFailsNoWrite() {
        contendKey();
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofMillis(250)));
        CompletableFuture<Long> result = startIncrement(proposer);
        runFor(10);

        home.coordinator.stopAcceptingForwardedBatches();
        do {
            runFor(10);
        } while (home.coordinator.hasForwardedBatches());
        runFor(10);
        home.host.crash();

        assertThat(batches).isNotEmpty();
        assertThat(cluster.awaitResult(result)).isEqualTo(2);
    }

    /** A read starts anew if its process resumes over 1 s past the deadline, and then has one more timeout. */
    @ParameterizedTest
    @CsvSource({"2500, 1", "3000, 1800"})
    void aForwardedReadEndsInTimeAfterAPauseOfItsCoordinator(int pauseMillis, int maxRemainingMillis) {
        contendKey();
        holdRecords(rival, first, second, third);
        var _ = startIncrement(rival);
        runFor(2);
        CompletableFuture<String> result = proposer.get(KEY);
        runFor(3);
        network.partition(List.of(proposer.host));

        proposer.host.pause(Duration.ofMillis(pauseMillis));
        runFor(pauseMillis + maxRemainingMillis);

        assertThat(batches).hasSize(1);
        assertThat(result).isCompletedExceptionally();
    }

    @Test
    void aReadReturnsFromAHomeThatDies() {
        contendKey();
        NetworkRule accepts = holdRecords(rival, first, second, third);
        var _ = startIncrement(rival);
        runFor(2);
        network.addSendListener(packet -> {
            if (isBatch(packet) && home.host.isRunning()) {
                home.host.crash();
                accepts.release();
            }
        });

        CompletableFuture<String> result = proposer.get(KEY);

        assertThat(cluster.awaitCompletion(result)).isLessThan(Duration.ofMillis(100));
        assertThat(result.join()).isEqualTo("2");
        assertThat(batches).hasSize(1);
    }

    @Test
    void aHomeThatReachesNoMajorityIsAvoided() {
        contendKey();
        network.drop(packet -> packet.type() == QUERY_TYPE && packet.source().equals(home.host));
        cluster.awaitResult(startIncrement(proposer));

        cluster.awaitResult(startIncrement(rival));
        assertThat(cluster.awaitResult(startIncrement(proposer))).isEqualTo(4);

        assertThat(batches.stream()
                        .filter(batch -> batch.source().equals(proposer.host))
                        .toList()
                        .getLast()
                        .destination())
                .isNotEqualTo(home.host);
    }

    @Test
    void aLargeRequestStaysWithItsCoordinator() {
        contendKey();

        cluster.awaitResult(startUpdate(proposer, new Append(new byte[100_000])));

        assertThat(batches).isEmpty();
        assertThat(readValue()).hasSize(100_001);
    }

    private <T> CompletableFuture<T> startAsClient(String client, Consumer<ClientCall<T>> request) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Environment environment =
                proposer.host.getProcess().getDataLoops().getFirst().environment();
        request.accept(
                new SimulatedCall<T>(
                        environment,
                        ReplicationSettings.DEFAULT.requestTimeout(),
                        1024,
                        Callback.of(result::complete, result::completeExceptionally)) {
                    @Override
                    public Object getClient() {
                        return client;
                    }
                });
        return result;
    }

    private void crashHomeAtFirstBatch() {
        network.addSendListener(packet -> {
            if (isBatch(packet) && home.host.isRunning()) {
                home.host.crash();
            }
        });
    }

    /** A batch of reads alone has no lease. */
    private void crashHomeAtFirstWrite() {
        network.addSendListener(packet -> {
            if (isBatch(packet)
                    && home.host.isRunning()
                    && ForwardedBatch.decode(new WireReader(packet.payload())).leaseMarginNanos() > 0) {
                home.host.crash();
            }
        });
    }

    /** Drops the requests of the home to the other owners, from the first packet that satisfies {@code trigger}. */
    private void isolateHomeAt(Predicate<Packet> trigger) {
        var isolated = new AtomicBoolean();
        network.addSendListener(packet -> isolated.compareAndSet(false, trigger.test(packet)));
        network.drop(packet -> isolated.get()
                && packet.source().equals(home.host)
                && !packet.isReply()
                && (packet.type() == STORE_TYPE || packet.type() == QUERY_TYPE));
    }

    private boolean isHomePrepare(Packet packet) {
        return packet.source().equals(home.host) && hasPrepare(packet);
    }

    private boolean isHomeAccept(Packet packet) {
        return packet.source().equals(home.host) && hasAccept(packet);
    }

    private void contendKey() {
        cluster.awaitResult(startIncrement(rival));
    }

    private static boolean isBatch(Packet packet) {
        return packet.type() == ForwardedBatch.TYPE;
    }
}
