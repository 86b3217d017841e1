package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.command.Append;
import dev.tessaline.core.replication.command.ChangeExpiry;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.replication.command.SetRange;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.protocol.ForwardedBatch;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.update.Transaction;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch retains and computes a bounded amount, whatever the value turns out to be. */
class BatchMemoryTest extends ProposalFixture {
    private static final int MEBIBYTE = 1 << 20;
    private static final KeyUpdate GET_AND_PERSIST = new ChangeExpiry(Expiry.NONE, 0, true);

    private final Map<Long, Integer> applyCountsByNanos = new HashMap<>();

    @BeforeEach
    void speedUpDisks() {
        useFastDisks();
    }

    @Test
    void noResultRetainsTheValueThatItsUpdateHasProduced() {
        List<CompletableFuture<UpdateResult>> appends = startUpdates(20, new Append(new byte[100]));

        assertThat(appends)
                .extracting(append -> cluster.awaitResult(append).newState().getValue())
                .containsOnlyNulls();
    }

    @Test
    void eachResultWithItsOwnValueReservesIt() {
        var reservationCount = new AtomicInteger();
        cluster.awaitResult(startUpdate(proposer, new Append(new byte[100_000])));
        proposer.reservationHandler = completion -> {
            reservationCount.incrementAndGet();
            completion.onComplete(null);
        };

        startUpdates(8, createSwap("x".repeat(100_000))).forEach(cluster::awaitResult);

        assertThat(reservationCount).hasValue(8);
    }

    @Test
    void updatesWithoutAChangeCountTheValueThatTheyRead() {
        cluster.awaitResult(startUpdate(proposer, new Append(new byte[MEBIBYTE])));

        startUpdates(100, countApplications((_, _) -> UpdateResult.ofNoChange(0)))
                .forEach(cluster::awaitResult);

        assertThat(applyCountsByNanos.values()).allMatch(count -> count <= 16);
    }

    @Test
    void batchThatLostARaceIsDividedOnALargerBase() {
        CompletableFuture<Long> leading = startIncrement(proposer);
        List<CompletableFuture<UpdateResult>> appends = startUpdates(100, countApplications(new Append(toBytes("y"))));
        cluster.awaitResult(leading);
        NetworkRule accepts = holdRecords(proposer, first, second, third);
        runFor(10);
        // The next query of the proposer then finds the large value on only one of two replicas.
        holdRecords(rival, third);
        dropQueries(proposer, first);
        cluster.awaitResult(rival.set(KEY, "x".repeat(MEBIBYTE)));
        applyCountsByNanos.clear();

        accepts.release();

        assertThat(appends)
                .extracting(append -> cluster.awaitResult(append).number() - MEBIBYTE)
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, 100).boxed().toList());
        assertThat(applyCountsByNanos.values()).allMatch(count -> count <= 64);
    }

    @Test
    void transactionsWithoutAWatchShareAProposal() {
        List<Packet> prepares = recordPackets(
                packet -> hasPrepare(packet) && packet.destination().equals(first.host));

        startUpdates(50, new Transaction(null, List.of(new Increment(1), new Increment(1))))
                .forEach(cluster::awaitResult);

        assertThat(readValue()).isEqualTo("100");
        assertThat(prepares).hasSize(2);
    }

    @Test
    void forwardedResultsOfALargeValueAreDivided() {
        List<Packet> results = contendKey(60_000);

        List<CompletableFuture<UpdateResult>> reads = IntStream.range(0, 200)
                .mapToObj(_ -> startWithRoom(GET_AND_PERSIST))
                .toList();

        assertThat(reads)
                .allSatisfy(
                        read -> assertThat(cluster.awaitResult(read).value()).hasSize(60_001));
        assertThat(results).isNotEmpty().allMatch(packet -> packet.payload().length < 256 << 10);
    }

    @Test
    void homeReturnsTheRequestsWhoseResultsHaveOutgrownTheMessage() {
        List<Packet> results = contendKey(1);
        CompletableFuture<UpdateResult> leading = startWithRoom(GET_AND_PERSIST);
        List<CompletableFuture<UpdateResult>> reads = IntStream.range(0, 100)
                .mapToObj(index -> startWithRoom(index % 2 == 0 ? GET_AND_PERSIST : new Append(toBytes("y"))))
                .toList();
        cluster.awaitResult(leading);
        NetworkRule batches = network.hold(packet ->
                packet.type() == ForwardedBatch.TYPE && packet.source().equals(proposer.host));
        runFor(5);
        cluster.awaitResult(startUpdate(rival, new SetRange(199_999, toBytes("x"))));

        batches.release();

        for (int index = 0; index < 100; index += 2) {
            assertThat(cluster.awaitResult(reads.get(index)).value()).hasSize(200_000 + index / 2);
        }
        assertThat(results).anyMatch(packet -> packet.payload().length > 200_000);
        assertThat(results).allMatch(packet -> packet.payload().length < 512 << 10);
    }

    /** Returns the messages with the results of forwarded batches. */
    private List<Packet> contendKey(int appendedBytes) {
        cluster.nodes.forEach(node -> Coordinator.acceptForwardedBatches(List.of(node.coordinator)));
        cluster.awaitResult(startUpdate(rival, new Append(new byte[appendedBytes])));
        return recordPackets(packet -> packet.type() == ForwardedBatch.Results.TYPE);
    }

    private CompletableFuture<UpdateResult> startWithRoom(KeyUpdate update) {
        var result = new CompletableFuture<UpdateResult>();
        proposer.coordinator.update(
                KEY,
                update,
                new SimulatedCall<>(
                        proposer.host.getProcess().getDataLoops().getFirst().environment(),
                        ReplicationSettings.DEFAULT.requestTimeout(),
                        VersionedValue.MAX_VALUE_BYTES,
                        Callback.of(result::complete, result::completeExceptionally)));
        return result;
    }

    private List<CompletableFuture<UpdateResult>> startUpdates(int count, KeyUpdate update) {
        return IntStream.range(0, count)
                .mapToObj(_ -> startUpdate(proposer, update))
                .toList();
    }

    /** The simulated time stands still during a task. */
    private KeyUpdate countApplications(KeyUpdate update) {
        return (state, time) -> {
            long nowNanos = proposer.host
                    .getProcess()
                    .getDataLoops()
                    .getFirst()
                    .environment()
                    .clock()
                    .getTimeNanos();
            applyCountsByNanos.merge(nowNanos, 1, Integer::sum);
            return update.apply(state, time);
        };
    }
}
