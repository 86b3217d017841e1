package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Claim;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.descriptor.Term;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.Packet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Requests share their messages, but each has its own outcome. */
class BatchTest extends CoordinatorFixture {
    private static final TokenRange NEGATIVE_TOKENS = new TokenRange(Long.MIN_VALUE, -1);

    @Test
    void theRequestsOfATurnShareOneMessagePerPeer() {
        useFastDisks();
        List<Packet> stores = recordPackets(packet -> packet.type() == STORE_TYPE);
        createKeys(100).stream()
                .map(key -> first.setNewer(key, 1, "value"))
                .toList()
                .forEach(cluster::awaitResult);
        assertThat(stores).hasSize(2);

        List<Packet> queries = recordPackets(packet -> packet.type() == QUERY_TYPE);
        createKeys(100).stream().map(key -> first.set(key, "value")).toList().forEach(cluster::awaitResult);
        assertThat(queries).hasSize(1);
    }

    @Test
    void eachKeyOfABatchCountsUnderTheStateOfItsOwnRange() {
        third.host.crash();
        RangeDescriptor claimed = cluster.getGenesis().withClaim(new Claim(new Term(5, 1), 0, outsider.member.id()));
        second.publishState(NEGATIVE_TOKENS, new ReplicaState(Role.OWNER, true, claimed));

        assertOnlyNegativeTokensFail(key -> first.get(key));
    }

    @Test
    void aRefusedStoreDoesNotCountBesideAcceptedOnes() {
        third.host.crash();
        second.loadFence.refuseOlderWrites(NEGATIVE_TOKENS, Long.MAX_VALUE);

        assertOnlyNegativeTokensFail(key -> first.set(key, "value"));
    }

    @Test
    void aReadFromDiskDoesNotDelayTheOthersOfItsBatch() {
        third.host.crash();
        second.host.getDisk().setLatency(Duration.ofMillis(100));

        List<CompletableFuture<String>> reads =
                createKeys(100).stream().map(first::get).toList();
        cluster.simulation.runFor(Duration.ofMillis(20));

        assertThat(reads).anyMatch(CompletableFuture::isDone).anyMatch(read -> !read.isDone());
        assertThat(reads.stream().map(cluster::awaitResult)).containsOnlyNulls();
    }

    @Test
    void aStoreIsRepeatedUnderTheStateThatReplacedItsOwn() {
        third.host.crash();
        second.host.getDisk().setLatency(Duration.ofMillis(100));
        CompletableFuture<WriteResult> write = first.setNewer(KEY, START_MILLIS, "value");
        cluster.simulation.runFor(Duration.ofMillis(2));

        second.publishState(TokenRange.ALL, new ReplicaState(Role.OWNER, false, cluster.getGenesis()));

        assertThat(cluster.awaitFailure(write)).isEqualTo(RequestException.Kind.UNCERTAIN);
    }

    /** The control loop's barrier is an empty write in each data loop's session. */
    @Test
    void aBarrierWaitsForABatchThatHasPassedItsChecks() {
        second.host.getDisk().setLatency(Duration.ofMillis(100));
        CompletableFuture<WriteResult> write = first.setNewer(KEY, START_MILLIS, "value");
        cluster.simulation.runFor(Duration.ofMillis(2));

        CompletableFuture<VersionedValue> recordAtBarrier = new CompletableFuture<>();
        second.host
                .getProcess()
                .getDataLoops()
                .getFirst()
                .store()
                .writeAll(List.of(), _ -> recordAtBarrier.complete(second.getStoredRecord(KEY)));

        assertThat(cluster.awaitResult(recordAtBarrier))
                .extracting(VersionedValue::version)
                .isEqualTo(cluster.awaitResult(write).version());
    }

    private void assertOnlyNegativeTokensFail(Function<Key, CompletableFuture<?>> request) {
        Map<Key, CompletableFuture<?>> results = new LinkedHashMap<>();
        createKeys(40).forEach(key -> results.put(key, request.apply(key)));
        results.values().forEach(cluster::awaitCompletion);
        results.forEach(
                (key, result) -> assertThat(result.isCompletedExceptionally()).isEqualTo(key.getToken() < 0));
    }
}
