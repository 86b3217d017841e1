package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.RequestException.Kind;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.protocol.ReplyBatch;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Waiting is free while the work ahead on the same replicas succeeds, and otherwise counts towards the timeout. */
class WaitingRequestTest extends CoordinatorFixture {
    private static final Duration TIMEOUT = ReplicationSettings.DEFAULT.requestTimeout();
    private static final TokenRange OTHER_RANGE = new TokenRange(Long.MAX_VALUE - 1000, Long.MAX_VALUE);

    @Test
    void alternatingWritesAndReadsOfOneKeyAllSucceed() {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofMillis(5)));
        List<CompletableFuture<String>> reads = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            var _ = first.setNewer(KEY, START_MILLIS + index, "v" + index);
            reads.add(first.get(KEY));
        }

        cluster.simulation.runFor(Duration.ofSeconds(30));

        for (int index = 0; index < reads.size(); index++) {
            assertThat(reads.get(index)).isCompletedWithValue("v" + index);
        }
    }

    @Test
    void keyHasABacklogWhileManyBatchesWait() {
        RecordBuffer key = RecordBuffer.of(KEY, null);
        for (int index = 0; index < 100; index++) {
            var _ = first.get(KEY);
        }
        assertThat(first.coordinator.hasBacklog(key)).isFalse();

        for (int index = 0; index < 50; index++) {
            var _ = first.setNewer(KEY, START_MILLIS, "value");
            var _ = first.get(KEY);
        }
        assertThat(first.coordinator.hasBacklog(key)).isTrue();

        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(first.coordinator.hasBacklog(key)).isFalse();
    }

    @Test
    void requestWithAnEarlierDeadlineDoesNotAwaitTheBatchAhead() {
        network.partition(List.of(first.host));
        var _ = first.setNewer(KEY, START_MILLIS, "value");

        CompletableFuture<VersionedValue> read =
                first.startRequest(Duration.ofMillis(600), call -> first.coordinator.get(KEY, call));

        assertThat(cluster.awaitCompletion(read)).isLessThan(Duration.ofMillis(600));
        assertThat(cluster.awaitFailure(read)).isEqualTo(Kind.NOQUORUM);
    }

    @Test
    void waitCountsForEveryClientUntilTheReplicasFormAQuorumAgain() {
        NetworkRule partition = network.partition(List.of(first.host));
        long sinceNanos = getTimeNanos();
        cluster.awaitFailure(first.setNewer(KEY, START_MILLIS, "value"));

        assertThat(getCountedWait(KEY.getToken(), sinceNanos, Duration.ZERO)).isGreaterThan(TIMEOUT.minusMillis(10));
        assertThat(first.coordinator.getCountedWaitNanos(sinceNanos, getTimeNanos()))
                .isGreaterThan(TIMEOUT.minusMillis(10).toNanos());
        assertThat(getCountedWait(KEY.getToken(), getTimeNanos(), Duration.ZERO))
                .isZero();

        partition.remove();
        cluster.awaitResult(first.set(KEY, "value"));
        assertThat(getCountedWait(KEY.getToken(), sinceNanos, TIMEOUT)).isZero();
        assertThat(first.coordinator.getCountedWaitNanos(sinceNanos, getTimeNanos()))
                .isZero();
    }

    /** Before the verdicts, nothing shows that the fault has spared the other replicas. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitBehindDownReplicasIsFreeForKeysOfOthers(boolean down) {
        List<Entry> entries = Stream.of(0, 4, 5)
                .map(index ->
                        Entry.createGenesis(cluster.nodes.get(index).member.id()))
                .toList();
        first.publishState(OTHER_RANGE, new ReplicaState(Role.OWNER, true, new RangeDescriptor(entries, List.of())));
        for (int index : List.of(1, 2)) {
            cluster.nodes.get(index).host.crash();
            if (down) {
                cluster.view.markDown(index);
            }
        }
        long sinceNanos = getTimeNanos();

        cluster.awaitFailure(first.setNewer(KEY, START_MILLIS, "value"));

        assertThat(getCountedWait(KEY.getToken(), sinceNanos, TIMEOUT)).isPositive();
        assertThat(getCountedWait(OTHER_RANGE.first(), sinceNanos, TIMEOUT).isZero())
                .isEqualTo(down);
    }

    /** The pause begins at several phases of the round's timer, so that in some the replies are handled before it. */
    @ParameterizedTest
    @ValueSource(ints = {70, 90, 110, 140})
    void writeTakesNoVersionAfterItsDeadline(int delayMillis) {
        NetworkRule heldReplies = network.hold(packet ->
                packet.type() == ReplyBatch.TYPE && packet.destination().equals(first.host));
        CompletableFuture<WriteResult> write = first.set(KEY, "old");
        cluster.simulation.runFor(Duration.ofMillis(delayMillis));
        first.host.pause(TIMEOUT.multipliedBy(2));
        heldReplies.release();
        cluster.awaitResult(second.set(KEY, "new"));

        cluster.simulation.runFor(TIMEOUT.multipliedBy(3));

        assertThat(cluster.awaitFailure(write)).isEqualTo(Kind.NOQUORUM);
        assertThat(cluster.awaitResult(second.get(KEY))).isEqualTo("new");
    }

    @Test
    void writeBehindALongQueueKeepsItsDeadline() {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofMillis(10)));
        for (int index = 0; index < 500; index++) {
            var _ = first.setNewer(KEY, START_MILLIS + index, "report");
            var _ = first.get(KEY);
        }
        CompletableFuture<WriteResult> write = first.set(KEY, "old");
        cluster.simulation.runFor(TIMEOUT.plusMillis(700));
        cluster.awaitResult(second.set(KEY, "new"));

        cluster.simulation.runFor(Duration.ofSeconds(60));

        assertThat(cluster.awaitResult(second.get(KEY))).isEqualTo("new");
        assertThat(cluster.awaitFailure(write)).isEqualTo(Kind.NOQUORUM);
    }

    @Test
    void writeThatIsCancelledTakesNoVersion() {
        var outcome = new CompletableFuture<Boolean>();
        KeyRequest write = new KeyRequest() {
            @Override
            public boolean isCancelled(long nowNanos) {
                return true;
            }

            @Override
            public int getMaxReadBytes() {
                return 1024;
            }

            @Override
            public void reserveReadBytes(int valueBytes, Completion completion) {
                throw new AssertionError("all values are small");
            }

            @Override
            public void onSuccess(boolean keyExisted) {
                outcome.complete(keyExisted);
            }

            @Override
            public void onFailure(RequestException cause) {
                outcome.completeExceptionally(cause);
            }
        };
        write.getRecord().setKey(KEY);
        write.prepareDelete();
        write.setDeadlineNanos(getTimeNanos() + TIMEOUT.toNanos());
        var _ = first.set(KEY, "value");
        first.coordinator.submit(write);
        CompletableFuture<String> read = first.get(KEY);

        assertThat(cluster.awaitResult(read)).isEqualTo("value");
        assertThat(cluster.awaitFailure(outcome)).isEqualTo(Kind.NOQUORUM);
    }

    @Test
    void restoreThatIsCancelledRevivesNoKey() {
        cluster.awaitResult(second.delete(KEY));
        var outcome = new CompletableFuture<Boolean>();
        long deadlineNanos = getTimeNanos() + TIMEOUT.toNanos();
        var report = new EventTimeWrite(START_MILLIS - 1000, new byte[] {'x'}, Expiry.NONE);

        first.coordinator.restoreReport(KEY, report, new ClientCall<>() {
            @Override
            public boolean isCancelled(long nowNanos) {
                return true;
            }

            @Override
            public long getDeadlineNanos() {
                return deadlineNanos;
            }

            @Override
            public int getMaxReadBytes() {
                return 1024;
            }

            @Override
            public void reserveReadBytes(int valueBytes, Completion completion) {
                throw new AssertionError("all values are small");
            }

            @Override
            public void onSuccess(Boolean restored) {
                outcome.complete(restored);
            }

            @Override
            public void onFailure(Exception cause) {
                outcome.completeExceptionally(cause);
            }
        });

        assertThat(cluster.awaitFailure(outcome)).isEqualTo(Kind.NOQUORUM);
        assertThat(cluster.awaitResult(second.get(KEY))).isNull();
    }

    private Duration getCountedWait(long token, long sinceNanos, Duration pipelineWait) {
        return Duration.ofNanos(first.coordinator.getCountedWaitNanos(
                token, true, sinceNanos, sinceNanos, getTimeNanos(), pipelineWait.toNanos()));
    }

    private long getTimeNanos() {
        return first.host
                .getProcess()
                .getDataLoops()
                .getFirst()
                .environment()
                .clock()
                .getTimeNanos();
    }
}
