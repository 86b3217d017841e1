package dev.tessaline.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.RequestException.Kind;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.protocol.ReplyBatch;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.replication.StaticCluster.TestNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoordinatorTest extends CoordinatorFixture {
    @Test
    void writeWithoutQueryQuorumIsNotApplied() {
        NetworkRule partition = network.partition(List.of(first.host));
        CompletableFuture<WriteResult> write = first.set(KEY, "value");
        assertThat(cluster.awaitCompletion(write)).isLessThan(ReplicationSettings.DEFAULT.requestTimeout());
        assertThat(cluster.awaitFailure(write)).isEqualTo(Kind.NOQUORUM);
        partition.remove();
        assertThat(cluster.awaitResult(first.get(KEY))).isNull();
    }

    @Test
    void writeWithoutStoreQuorumIsUncertain() {
        network.drop(packet -> packet.type() == STORE_TYPE);
        assertThat(cluster.awaitFailure(first.set(KEY, "value"))).isEqualTo(Kind.UNCERTAIN);
    }

    @Test
    void fullDisksAreNeverAcknowledged() {
        second.host.getDisk().setFull(true);
        cluster.awaitResult(first.set(KEY, "value"));
        third.host.getDisk().setFull(true);
        assertThat(cluster.awaitFailure(first.set(KEY, "other"))).isEqualTo(Kind.UNCERTAIN);
    }

    @Test
    void resendsLostMessages() {
        NetworkRule partition = network.partition(List.of(first.host));
        CompletableFuture<WriteResult> write = first.set(KEY, "value");
        cluster.simulation.runFor(Duration.ofMillis(500));
        partition.remove();
        assertThat(cluster.awaitResult(write).keyExisted()).isFalse();
    }

    @Test
    void queuedRequestKeepsItsOwnDeadline() {
        NetworkRule partition = network.partition(List.of(first.host));
        List<CompletableFuture<String>> earlyReads = List.of(first.get(KEY), first.get(KEY));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        CompletableFuture<String> lateRead = first.get(KEY);
        earlyReads.forEach(read -> assertThat(cluster.awaitFailure(read)).isEqualTo(Kind.NOQUORUM));
        partition.remove();
        assertThat(cluster.awaitResult(lateRead)).isNull();
    }

    @Test
    void requestThatHasWaitedFailsWithinTheRestOfItsTimeout() {
        network.partition(List.of(first.host));
        Duration timeout = ReplicationSettings.DEFAULT.requestTimeout();
        for (Duration elapsed = Duration.ZERO; elapsed.compareTo(timeout) < 0; elapsed = elapsed.plusMillis(250)) {
            CompletableFuture<VersionedValue> read =
                    first.startRequest(timeout.minus(elapsed), call -> first.coordinator.get(KEY, call));
            CompletableFuture<WriteResult> write =
                    first.startRequest(timeout.minus(elapsed), call -> first.coordinator.delete(Key.of("other"), call));
            assertThat(cluster.awaitCompletion(CompletableFuture.allOf(read, write)))
                    .isLessThan(timeout.minus(elapsed));
            assertThat(List.of(cluster.awaitFailure(read), cluster.awaitFailure(write)))
                    .containsOnly(Kind.NOQUORUM);
        }
    }

    @Test
    void timeoutIsPromptWhenSlowRepliesRaiseTheHedgeDelay() {
        useFastDisks();
        NetworkRule heldReplies = network.hold(packet -> packet.type() == ReplyBatch.TYPE);
        for (Key key : createKeys(4)) {
            var _ = first.get(key);
            cluster.simulation.runFor(Duration.ofNanos(100_000));
        }
        cluster.simulation.runFor(Duration.ofMillis(140));
        heldReplies.release();
        network.drop(packet -> packet.type() == QUERY_TYPE);

        // A write reserves 600 ms for its store, so its query has 10 ms.
        CompletableFuture<WriteResult> write =
                first.startRequest(Duration.ofMillis(610), call -> first.coordinator.delete(KEY, call));

        assertThat(cluster.awaitCompletion(write)).isLessThan(Duration.ofMillis(12));
        assertThat(cluster.awaitFailure(write)).isEqualTo(Kind.NOQUORUM);
    }

    @Test
    void readStoresAPartialWriteBeforeReturningIt() {
        first.plantRecord(KEY, 5, "partial");
        assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo("partial");
        first.host.crash();
        assertThat(cluster.awaitResult(third.get(KEY))).isEqualTo("partial");
    }

    @Test
    void writeReachesAPendingNodeThatOnlyAReplyNames() {
        Entry handoff = new Entry(
                new Epoch(Epoch.GENESIS.term(), Epoch.GENESIS.sequence() + 1),
                first.member.id(),
                new ProcessRef(outsider.member.id(), 1),
                new ProcessRef(first.member.id(), 1));
        RangeDescriptor descriptor = cluster.getGenesis().withEntry(0, handoff);
        first.publishState(TokenRange.ALL, new ReplicaState(Role.OWNER, true, descriptor));
        outsider.publishState(TokenRange.ALL, new ReplicaState(Role.PENDING, false, descriptor));
        third.host.crash();
        WriteResult result = cluster.awaitResult(second.setNewer(KEY, START_MILLIS, "value"));
        assertThat(outsider.getStoredRecord(KEY).version()).isEqualTo(result.version());
    }

    @Test
    void concurrentRequestsOnOneKeyTakeEffectInCallOrder() {
        List<CompletableFuture<String>> reads = new ArrayList<>();
        List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
        writes.add(first.set(KEY, "a"));
        reads.add(first.get(KEY));
        writes.add(first.set(KEY, "b"));
        reads.add(first.get(KEY));
        writes.add(first.delete(KEY));
        writes.add(first.delete(KEY));
        reads.add(first.get(KEY));
        writes.add(first.set(KEY, "expired", 1));
        reads.add(first.get(KEY));
        writes.add(first.setNewer(KEY, START_MILLIS + 60_000, "c"));
        reads.add(first.get(KEY));
        assertThat(reads.stream().map(cluster::awaitResult)).containsExactly("a", "b", null, null, "c");
        assertThat(writes.stream().limit(4).map(write -> write.join().keyExisted()))
                .containsExactly(false, true, true, false);
    }

    @Test
    void hotKeyCostsTwoBatches() {
        List<Packet> packets = new ArrayList<>();
        network.addSendListener(packets::add);
        int writeCount = 8192;
        List<CompletableFuture<WriteResult>> writes = IntStream.rangeClosed(1, writeCount)
                .mapToObj(index -> first.set(KEY, "v" + index))
                .toList();

        writes.forEach(cluster::awaitResult);
        assertThat(packets.stream().filter(packet -> packet.type() == STORE_TYPE))
                .hasSize(4);
        assertThat(cluster.awaitResult(second.get(KEY))).isEqualTo("v" + writeCount);
    }

    @Test
    void largeValueIsNotSentUntilItsCallHasRoom() {
        String value = "x".repeat(100_000);
        List.of(first, second, third).forEach(node -> node.plantRecord(KEY, 5, value));
        NetworkRule heldValues = network.hold(packet -> packet.payload().length > value.length());
        List<Completion> reservations = new ArrayList<>();
        outsider.reservationHandler = reservations::add;

        CompletableFuture<String> read = outsider.get(KEY);
        cluster.simulation.runFor(Duration.ofMillis(300));
        assertThat(heldValues.getMatchCount()).isZero();

        heldValues.release();
        reservations.getFirst().onComplete(null);
        assertThat(cluster.awaitResult(read)).isEqualTo(value);
    }

    @Test
    void refusedReservationFailsTheReadAndFreesItsKey() {
        first.plantRecord(KEY, 5, "x".repeat(100_000));
        first.reservationHandler = completion -> completion.onComplete(new RequestException(Kind.OVERLOADED));

        CompletableFuture<String> read = first.get(KEY);
        cluster.awaitResult(first.set(KEY, "small"));

        assertThat(cluster.awaitFailure(read)).isEqualTo(Kind.OVERLOADED);
        assertThat(cluster.awaitResult(second.get(KEY))).isEqualTo("small");
    }

    @Test
    void scanEndsAtTheLastTokenOfItsRange() {
        List<Key> keys = plantKeys(300, "key", "value", List.of(first, second, third));
        TokenRange range =
                new TokenRange(keys.get(100).getToken(), keys.get(149).getToken());

        for (int recordCount : new int[] {7, 2000}) {
            assertThat(scanPages(range, recordCount).stream().flatMap(List::stream))
                    .containsExactlyElementsOf(keys.subList(100, 150));
        }
    }

    @Test
    void scanPagesOfLongKeysAreBoundedInBytes() {
        List<Key> keys = plantKeys(300, "k".repeat(4000), "value", List.of(first, second, third));

        for (int recordCount : new int[] {1, 2000}) {
            List<List<Key>> pages = scanPages(recordCount);
            assertThat(pages).allMatch(page -> page.size() * 4000 < 256 << 10);
            assertThat(pages.stream().flatMap(List::stream)).containsExactlyElementsOf(keys);
        }
    }

    @Test
    void scanReadsLargeUndecidedValuesOneAtATimeAndEndsSlowPagesEarly() {
        third.host.crash();
        List<Key> keys = plantKeys(80, "key", "x".repeat(600_000), List.of(first));
        second.host.getDisk().setLatency(Duration.ofMillis(10));

        List<List<Key>> pages = scanPages(2000);

        assertThat(pages).hasSizeGreaterThan(1);
        assertThat(pages.stream().flatMap(List::stream)).containsExactlyElementsOf(keys);
    }

    @Test
    void valueStaysExpiredForACoordinatorWithASlowerClock() {
        cluster.awaitResult(first.set(KEY, "value", START_MILLIS + 60_000));
        assertThat(cluster.awaitResult(first.get(KEY))).isEqualTo("value");
        second.host.setClockSkew(Duration.ofMinutes(2));
        assertThat(cluster.awaitResult(second.get(KEY))).isNull();
        assertThat(cluster.awaitResult(first.get(KEY))).isNull();
    }

    @Test
    void scanMergesReplicasAndSkipsDeletedAndExpiredKeys() {
        List<Key> expected = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            // Groups of five keys share a token, which is more than one page holds.
            Key key = new Key(Key.of("group" + index / 5).getToken(), ("key" + index).getBytes(StandardCharsets.UTF_8));
            cluster.nodes.get(index % 3).plantRecord(key, 5, "value");
            cluster.nodes.get((index + 1) % 3).plantRecord(key, 5, "value");
            if (index % 4 == 0) {
                cluster.nodes.get((index + 1) % 3).plantRecord(key, 6, null);
                cluster.nodes.get((index + 2) % 3).plantRecord(key, 6, null);
            } else {
                expected.add(key);
            }
        }
        cluster.awaitResult(first.set(KEY, "expired", 1));
        assertThat(scanPages(3).stream().flatMap(List::stream))
                .isSorted()
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private static List<Key> plantKeys(int keyCount, String prefix, String value, List<TestNode> replicas) {
        List<Key> keys = IntStream.range(0, keyCount)
                .mapToObj(index -> Key.of(prefix + index))
                .sorted()
                .toList();
        replicas.forEach(node -> keys.forEach(key -> node.plantRecord(key, 5, value)));
        return keys;
    }

    private List<List<Key>> scanPages(int recordCount) {
        return scanPages(TokenRange.ALL, recordCount);
    }

    private List<List<Key>> scanPages(TokenRange range, int recordCount) {
        List<List<Key>> pages = new ArrayList<>();
        ScanPage page = null;
        while (page == null || !page.isLast(range)) {
            TokenRange remaining = page == null ? range : new TokenRange(page.lastToken() + 1, range.last());
            page = cluster.awaitResult(
                    outsider.<ScanPage>startRequest(call -> outsider.coordinator.scan(remaining, recordCount, call)));
            pages.add(page.keys());
        }
        return pages;
    }
}
