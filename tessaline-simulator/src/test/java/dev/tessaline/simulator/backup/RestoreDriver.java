package dev.tessaline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.LocalRestore;
import dev.tessaline.core.backup.RangeRestore;
import dev.tessaline.core.backup.RestoreAbandonment;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Restores records into a simulated cluster in rounds, as the command line does. */
final class RestoreDriver {
    static final String BACKUP_ID = "backup";
    private static final int RECORDS_PER_CHUNK = 8;
    private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(20);

    private final SimulatedCluster cluster;
    private final List<KeyedValue> records;
    private int runningCount;
    private boolean stopped;
    private long initialPurgedRound;

    RestoreDriver(SimulatedCluster cluster, List<KeyedValue> records) {
        this.cluster = cluster;
        this.records =
                records.stream().sorted(Comparator.comparing(KeyedValue::key)).toList();
    }

    static LocalRestore getRestore(SimulatedNode node) {
        return node.getNode().getBackupService().getRestore();
    }

    static <T> ClientCall<T> createCall(SimulatedNode node, Callback<T> callback) {
        return new SimulatedCall<>(
                node.getHost().getProcess().getDataLoops().getFirst().environment(),
                ReplicationSettings.DEFAULT.requestTimeout(),
                VersionedValue.MAX_VALUE_BYTES,
                callback);
    }

    void begin() {
        initialPurgedRound = cluster.getNodes().getRunningMembers().stream()
                .mapToLong(node -> getRestore(node).getPurgedRound())
                .max()
                .orElseThrow();
        cluster.getNodes()
                .getRunningMembers()
                .forEach(node -> getRestore(node).begin(BACKUP_ID, initialPurgedRound, _ -> {}));
        cluster.runFor(Duration.ofSeconds(1));
    }

    /** Loads until every rack has restored the ring, and then finishes. */
    void complete() {
        for (int roundCount = 0; !isRingCovered(node -> getRestore(node).getRestoredRanges()); roundCount++) {
            assertThat(roundCount).as("rounds of the restore").isLessThan(100);
            cluster.runFor(Duration.ofSeconds(1));
            runningCount = 0;
            cluster.getNodes().getRunningMembers().forEach(this::startLoads);
            var _ = cluster.getSimulation().getScheduler().runUntil(() -> runningCount == 0, ROUND_TIMEOUT);
        }
        finishRestore();
    }

    void abandon() {
        stopped = true;
        List<SimulatedNode> loadingNodes = new ArrayList<>(cluster.getNodes().getRunningMembers());
        List.copyOf(loadingNodes).forEach(node -> getAbandonment(node).stopLoads(_ -> loadingNodes.remove(node)));
        cluster.runUntil("the loads have stopped", loadingNodes::isEmpty);
        for (int roundCount = 0; !isRingCovered(node -> getAbandonment(node).getMergedRanges()); roundCount++) {
            assertThat(roundCount).as("rounds of the abandonment").isLessThan(500);
            cluster.getNodes()
                    .getRunningMembers()
                    .forEach(node -> getAbandonment(node).startMerge());
            cluster.runFor(Duration.ofMillis(200));
        }
        finishRestore();
        cluster.runFor(Duration.ofMillis(100));
    }

    void startLoads(SimulatedNode node) {
        LocalRestore restore = getRestore(node);
        RangeSet ranges = node.getNode().getBackupService().getVotingRanges().subtract(restore.getLoadedRanges());
        runningCount++;
        restore.begin(
                BACKUP_ID,
                initialPurgedRound,
                _ -> loadRanges(restore, ranges.getRanges().iterator()));
    }

    private static RestoreAbandonment getAbandonment(SimulatedNode node) {
        return node.getNode().getBackupService().getAbandonment();
    }

    private void finishRestore() {
        cluster.getNodes().getRunningMembers().forEach(node -> getRestore(node).finish(BACKUP_ID, _ -> {}));
    }

    private boolean isRingCovered(Function<SimulatedNode, RangeSet> ranges) {
        return IntStream.range(0, Member.RACK_COUNT)
                .allMatch(rack -> cluster.getNodes().getRunningMembers().stream()
                        .filter(node -> node.getRack() == rack)
                        .map(ranges)
                        .reduce(RangeSet.EMPTY, RangeSet::union)
                        .equals(RangeSet.ALL));
    }

    private void loadRanges(LocalRestore restore, Iterator<TokenRange> ranges) {
        if (stopped || !ranges.hasNext()) {
            runningCount--;
            return;
        }
        TokenRange range = ranges.next();
        RangeRestore load = restore.openRange(BACKUP_ID, range);
        Iterator<List<KeyedValue>> chunks = records.stream()
                .filter(record -> range.contains(record.key().getToken()))
                .gather(Gatherers.windowFixed(RECORDS_PER_CHUNK))
                .iterator();
        appendChunks(load, chunks, _ -> {
            load.close();
            loadRanges(restore, ranges);
        });
    }

    private static void appendChunks(RangeRestore load, Iterator<List<KeyedValue>> chunks, Completion outcome) {
        if (chunks.hasNext()) {
            load.append(chunks.next(), Completions.continueWith(outcome, () -> appendChunks(load, chunks, outcome)));
        } else {
            load.finish(outcome);
        }
    }
}
