package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.RecordBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Hundreds of clients alternate reports and reads of one key, each with one request at a time. */
class HotKeyTest extends CoordinatorFixture {
    private static final int CLIENT_COUNT = 1000;

    @Test
    void aWriteBehindThemSucceeds() {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofMillis(5)));
        List<Read> reads = startRequests();

        CompletableFuture<WriteResult> write = first.set(KEY, "value");

        cluster.awaitResult(write);
        assertThat(reads).allMatch(read -> read.result.isDone() && !read.result.isCompletedExceptionally());
        assertThat(cluster.awaitResult(second.get(KEY))).isEqualTo("value");
    }

    @Test
    @ExpectedToFail(value = "No write overtakes another, so each needs a batch", withExceptions = AssertionError.class)
    void aWriteBehindAlternatingWritesAndReportsSucceeds() {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofMillis(5)));
        for (int index = 0; index < CLIENT_COUNT / 2; index++) {
            var _ = first.setNewer(KEY, START_MILLIS + index, "report");
            var _ = first.set(KEY, "earlier");
        }

        CompletableFuture<WriteResult> write = first.set(KEY, "value");
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(write).isCompleted();
    }

    @Test
    void theWritesOfAPipelineSucceedUpToItsBacklogOnSlowDisks() {
        cluster.nodes.forEach(node -> node.host.getDisk().setLatency(Duration.ofMillis(100)));
        createKeys(20).stream().map(key -> first.set(key, "value")).toList().forEach(cluster::awaitResult);
        List<CompletableFuture<?>> results = new ArrayList<>();

        while (!first.coordinator.hasBacklog(RecordBuffer.of(KEY, null))) {
            results.add(first.set(KEY, "value", START_MILLIS + 60_000));
            results.add(first.get(KEY));
        }
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(results)
                .isNotEmpty()
                .noneMatch(CompletableFuture::isCompletedExceptionally)
                .allMatch(CompletableFuture::isDone);
    }

    @Test
    void aPipelinedReadStillFollowsTheReportOfItsClient() {
        startRequests();
        var _ = first.setNewer(KEY, START_MILLIS + CLIENT_COUNT, "own");

        assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo("own");
    }

    @Test
    void withoutAQuorumEachFailsWithinItsTimeout() {
        network.partition(List.of(first.host));
        List<Read> earlyReads = startRequests();
        CompletableFuture<WriteResult> earlyReport = first.setNewer(KEY, START_MILLIS, "value");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        List<Read> lateReads = startRequests();

        cluster.simulation.runFor(Duration.ofMillis(900));
        assertThat(earlyReads).allMatch(read -> read.result.isCompletedExceptionally());
        assertThat(earlyReport).isCompletedExceptionally();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(lateReads).allMatch(read -> read.result.isCompletedExceptionally());
    }

    @Test
    void everyReadOfABatchGetsTheTimeAtWhichItsValueWasLive() {
        cluster.awaitResult(first.set(KEY, "value", START_MILLIS + 60_000));
        long startMillis = cluster.simulation.getTrueTimeMillis();
        List<Read> reads = List.of(startRead(), startRead(), startRead());

        for (Read read : reads) {
            cluster.awaitResult(read.result);
            assertThat(read.getReadTime().getLatestMillis())
                    .isBetween(startMillis, cluster.simulation.getTrueTimeMillis());
        }
    }

    private List<Read> startRequests() {
        List<Read> reads = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT / 2; index++) {
            var _ = first.setNewer(KEY, START_MILLIS + index, "report");
            reads.add(startRead());
        }
        return reads;
    }

    private Read startRead() {
        var read = new Read();
        read.prepareGet();
        read.getRecord().setKey(KEY);
        read.setDeadlineNanos(first.host
                        .getProcess()
                        .getDataLoops()
                        .getFirst()
                        .environment()
                        .clock()
                        .getTimeNanos()
                + ReplicationSettings.DEFAULT.requestTimeout().toNanos());
        first.coordinator.submit(read);
        return read;
    }

    private static final class Read extends KeyRequest {
        final CompletableFuture<Boolean> result = new CompletableFuture<>();

        @Override
        public boolean isOnlyRequestOfClient() {
            return true;
        }

        @Override
        public int getMaxReadBytes() {
            return 1024;
        }

        @Override
        public void reserveReadBytes(int valueBytes, Completion completion) {
            throw new AssertionError("valueBytes must be at most 1024, got " + valueBytes);
        }

        @Override
        public void onSuccess(boolean keyExisted) {
            result.complete(keyExisted);
        }

        @Override
        public void onFailure(RequestException cause) {
            result.completeExceptionally(cause);
        }
    }
}
