package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.SETTINGS;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.createState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.NetworkConditions;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import dev.tessaline.simulator.repair.RepairOnlyCluster.TransferResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SnapshotTransferTest {
    private static final TokenRange UPPER_HALF = new TokenRange(0, Long.MAX_VALUE);

    private final RepairOnlyCluster cluster = new RepairOnlyCluster(1, SETTINGS);
    private final Replica source = cluster.addReplica();
    private final Replica receiver = cluster.addReplica();

    SnapshotTransferTest() {
        source.setState(TokenRange.ALL, createState(Role.OWNER, false));
    }

    @Property(seed = "1", tries = 40)
    void mergesExactlyTheRequestedRangesOverAFaultyNetwork(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        cluster.simulation
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE
                        .withLoss(0.05)
                        .withDuplication(0.1)
                        .withLongDelays(0.05, Duration.ofSeconds(3)));
        cluster.writeValues(random.ints(random.nextInt(600), 0, 600), source, receiver);
        cluster.writeValues(random.ints(random.nextInt(300), 0, 600), source);
        cluster.writeTombstones(random.ints(random.nextInt(30), 0, 600), receiver);
        long[] bounds = random.longs(2L * random.nextInt(1, 150)).sorted().toArray();
        RangeSet ranges = RangeSet.of(IntStream.range(0, bounds.length / 2)
                .mapToObj(index -> new TokenRange(bounds[2 * index], bounds[2 * index + 1]))
                .toList());
        Map<Key, VersionedValue> expected = new TreeMap<>(receiver.getRecords());
        source.getRecords().forEach((key, value) -> {
            if (ranges.contains(key.getToken()) && value.supersedes(expected.get(key))) {
                expected.put(key, value);
            }
        });

        assertThat(receiver.startTransfer(source, ranges).waitForMergedRanges()).isEqualTo(ranges);
        assertThat(receiver.getRecords()).isEqualTo(expected);
    }

    @Test
    void keysOfOneTokenMaySpanManyChunks() {
        for (int index = 0; index < 1000; index++) {
            Key key = new Key(Long.MAX_VALUE, RepairOnlyCluster.createKey(index).getBytes());
            VersionedValue value = new VersionedValue(cluster.createVersion(), new byte[100], 0);
            RepairOnlyCluster.writeRecord(key, value, source, index == 999 ? source : receiver);
        }

        receiver.mergeSnapshot(source);

        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
    }

    @Test
    void keepsToTheConfiguredRate() {
        cluster.writeValues(IntStream.range(0, 10_000), source);

        receiver.mergeSnapshot(source);

        double seconds = (double) cluster.simulation.getScheduler().getTimeNanos() / 1e9;
        assertThat((double) receiver.getCount("streaming_received_bytes") / seconds)
                .isBetween(800_000.0, 1_050_000.0);
    }

    @Test
    void slowsDownOnlyWhileClientsWait() {
        cluster.writeValues(IntStream.range(0, 50_000), source);
        receiver.startTransfer(source, RangeSet.ALL);
        assertThat(measureBytesPerSecondAfter(Duration.ofSeconds(1))).isGreaterThan(800_000);

        AtomicLong roundMillis = new AtomicLong(500);
        source.host
                .getProcess()
                .getControlLoop()
                .eventLoop()
                .scheduleRepeatedly(
                        Duration.ofMillis(10),
                        () -> source.requestHealth.addEvents(
                                RequestHealth.Stage.ROUND, 1, roundMillis.get() * 1_000_000));
        assertThat(measureBytesPerSecondAfter(Duration.ofSeconds(2))).isBetween(200_000L, 300_000L);

        roundMillis.set(1);
        assertThat(measureBytesPerSecondAfter(Duration.ofSeconds(8))).isGreaterThan(800_000);
    }

    @Test
    void anOverloadedSourceSendsNothingInVain() {
        RepairOnlyCluster slowCluster = new RepairOnlyCluster(
                1,
                new RepairSettings(
                        new RepairSettings.Streaming(8192, 16_384, Long.MAX_VALUE, 128, 4, 8192, Duration.ofSeconds(1)),
                        SETTINGS.polling(),
                        SETTINGS.purging()));
        Replica slowSource = slowCluster.addReplica();
        slowSource.setState(TokenRange.ALL, createState(Role.OWNER, false));
        slowCluster.writeValues(IntStream.range(0, 300), slowSource);
        List<Replica> receivers =
                Stream.generate(slowCluster::addReplica).limit(20).toList();

        receivers.stream()
                .map(replica -> replica.startTransfer(slowSource, RangeSet.ALL))
                .toList()
                .forEach(TransferResult::waitForMergedRanges);

        assertThat(slowSource.getCount("streaming_sent_bytes"))
                .isEqualTo(receivers.size() * receivers.getFirst().getCount("streaming_received_bytes"));
    }

    @Test
    void anInterruptionRepeatsOnlyTheChunksInFlight() {
        cluster.writeValues(IntStream.range(0, 10_000), source);
        TransferResult result = receiver.startTransfer(source, RangeSet.ALL);
        int interruptionCount = 9;
        for (int index = 0; index < interruptionCount; index++) {
            int recordCount = receiver.getRecords().size() + 500;
            cluster.waitUntil(
                    "the transfer resumes", () -> receiver.getRecords().size() >= recordCount);
            switch (index % 3) {
                case 0 -> source.restart();
                case 1 -> source.host.pause(Duration.ofSeconds(20));
                default -> cluster.simulation.getNetwork().partition(List.of(source.host));
            }
            cluster.simulation.getScheduler().schedule(Duration.ofSeconds(20), cluster.simulation.getNetwork()::heal);
        }

        assertThat(result.waitForMergedRanges()).isEqualTo(RangeSet.ALL);
        assertThat(receiver.getRecords()).isEqualTo(source.getRecords());
        long bytesInFlight = 2L
                * SETTINGS.streaming().maxConcurrentChunks()
                * SETTINGS.streaming().chunkBytes();
        assertThat(source.getCount("streaming_sent_bytes"))
                .isLessThan(10_000 * 250 + interruptionCount * bytesInFlight);
    }

    @Test
    void rejectsOnlyTheRangesThatTheSourceLosesMidway() {
        cluster.writeValues(IntStream.range(0, 5000), source);
        TransferResult result = receiver.startTransfer(source, RangeSet.ALL);
        cluster.simulation.runFor(Duration.ofMillis(100));

        source.setState(UPPER_HALF, ReplicaState.NONE);

        assertThat(result.waitForMergedRanges())
                .isEqualTo(RangeSet.of(UPPER_HALF).complement());
    }

    @Test
    void nothingIsWrittenToDiscardedRanges() {
        cluster.writeValues(IntStream.range(0, 5000), source);
        TransferResult result = receiver.startTransfer(source, RangeSet.ALL);
        cluster.simulation.runFor(Duration.ofMillis(500));

        receiver.service.getRangeTransfer().discardCopy(RangeSet.of(UPPER_HALF), _ -> {});

        assertThat(result.waitForMergedRanges())
                .isEqualTo(RangeSet.of(UPPER_HALF).complement());
        assertThat(receiver.getRecords()).isEqualTo(source.getRecords().headMap(new Key(0, new byte[0])));
    }

    @Test
    void aCancelledTransferStopsAndFreesTheThrottle() {
        cluster.writeValues(IntStream.range(0, 5000), source);
        TransferResult result = receiver.startTransfer(source, RangeSet.ALL);
        cluster.simulation.runFor(Duration.ofMillis(100));

        result.transfer.cancel();
        long recordCount = receiver.getCount("streaming_received_records");
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(receiver.getCount("streaming_received_records")).isEqualTo(recordCount);
        assertThat(result.merged.union(result.rejected)).isEqualTo(RangeSet.EMPTY);
        receiver.mergeSnapshot(source);
    }

    @Test
    void theSecondSourceSendsOnlyWhatDiffers() {
        Replica secondSource = cluster.addReplica();
        secondSource.setState(TokenRange.ALL, createState(Role.OWNER, false));
        cluster.writeValues(IntStream.range(0, 5000), source, secondSource);
        cluster.writeValues(IntStream.range(0, 5), secondSource);

        receiver.mergeSnapshot(source);
        receiver.mergeSnapshot(secondSource);

        assertThat(receiver.getRecords()).isEqualTo(secondSource.getRecords());
        assertThat(receiver.getCount("streaming_received_records")).isEqualTo(5005);
    }

    private long measureBytesPerSecondAfter(Duration delay) {
        cluster.simulation.runFor(delay);
        long startBytes = receiver.getCount("streaming_received_bytes");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        return receiver.getCount("streaming_received_bytes") - startBytes;
    }
}
