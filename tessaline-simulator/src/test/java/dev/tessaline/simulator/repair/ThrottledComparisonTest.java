package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.setVotingOwners;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Full comparisons at a streaming rate at which one page of headers takes longer than their usual slice. */
class ThrottledComparisonTest {
    private static final int BYTES_PER_SECOND = 5000;
    private static final int KEY_COUNT = 1000;

    private final RepairOnlyCluster cluster =
            new RepairOnlyCluster(1, RepairOnlyCluster.SETTINGS.withStreamingRate(BYTES_PER_SECOND));
    private final Replica source = cluster.addReplica();
    private final Replica second = cluster.addReplica();
    private final Replica third = cluster.addReplica();

    @Test
    void aComparisonStreamsTheBlocksThatItFindsSparse() {
        List<Integer> indexes = IntStream.range(0, KEY_COUNT)
                .boxed()
                .sorted(Comparator.comparing(RepairOnlyCluster::createKey))
                .toList();
        cluster.writeValues(indexes.stream().limit(60).mapToInt(index -> index), source, second);
        cluster.writeValues(indexes.stream().skip(60).mapToInt(index -> index), source, second, third);
        startWithoutCursors();

        cluster.waitUntil(
                "the missing records have arrived", () -> third.getRecords().size() == KEY_COUNT);

        assertThat(third.getCount("repair_compared_keys"))
                .as("the missing records are in the first page, which need not be compared again")
                .isEqualTo(RepairOnlyCluster.SETTINGS.streaming().pageHeaderCount());
    }

    @Test
    void aTransferGetsMostOfTheRateBesideComparisons() {
        cluster.writeValues(IntStream.range(0, KEY_COUNT), source);
        startWithoutCursors();
        cluster.waitUntil(
                "both peers are comparing",
                () -> !second.getRecords().isEmpty() && !third.getRecords().isEmpty());
        int startCount = countRepairedRecords();

        cluster.addReplica().mergeSnapshot(source);

        assertThat(countRepairedRecords() - startCount)
                .as("background records, which get at most an eighth of the rate")
                .isLessThanOrEqualTo(KEY_COUNT / 7);
    }

    private int countRepairedRecords() {
        return second.getRecords().size() + third.getRecords().size();
    }

    /** Leaves the replicas with neither a change log nor recent writes that reach back to their records. */
    private void startWithoutCursors() {
        for (Replica replica : List.of(source, second, third)) {
            replica.host.getDisk().setChangeLogCapacity(1);
            replica.restart();
        }
        setVotingOwners(TokenRange.ALL, source, second, third);
    }
}
