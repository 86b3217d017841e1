package dev.tessaline.simulator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sweep asks storage to slow short-lived writes only while purges succeed and are behind. */
class PurgeBacklogTest {
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(60);
    /** A tombstone written at the start is then due just before the earliest first sweep. */
    private static final Duration MINIMUM_AGE = SWEEP_INTERVAL.dividedBy(2);

    private static final Duration OVERDUE_AGE = Duration.ofHours(1);
    private static final int PAGE_WEIGHT = 64;
    private static final int SECTOR_COUNT = 12;
    private static final int SEVERAL_PAGES_KEY_COUNT = 3 * PAGE_WEIGHT * SECTOR_COUNT;

    private final RepairOnlyCluster cluster = new RepairOnlyCluster(
            1,
            new RepairSettings(
                    RepairOnlyCluster.SETTINGS.streaming(),
                    RepairOnlyCluster.SETTINGS.polling(),
                    new RepairSettings.Purging(SWEEP_INTERVAL, MINIMUM_AGE, Duration.ofMillis(250), PAGE_WEIGHT)));
    private final Replica[] replicas = {cluster.addReplica(), cluster.addReplica(), cluster.addReplica()};

    @BeforeEach
    void assignRanges() {
        RepairOnlyCluster.setVotingOwners(TokenRange.ALL, replicas);
        // A replica first starts before it is a member, and so schedules no sweep as the primary one.
        Stream.of(replicas).forEach(Replica::restart);
    }

    @Test
    void fullPagesOfOverdueTombstonesAreABacklog() {
        writeTombstones(SEVERAL_PAGES_KEY_COUNT, OVERDUE_AGE);

        runSweeps();

        assertThat(replicas).allMatch(replica -> replica.getRecords().isEmpty()).allMatch(this::hadBacklog);
    }

    @Test
    void tombstonesThatFitOnePageAreNoBacklog() {
        writeTombstones(PAGE_WEIGHT * SECTOR_COUNT / 4, OVERDUE_AGE);

        runSweeps();

        assertThat(replicas).allMatch(replica -> replica.getRecords().isEmpty()).noneMatch(this::hadBacklog);
    }

    @Test
    void tombstonesThatBecameDueWithinOneSweepIntervalAreNoBacklog() {
        writeTombstones(SEVERAL_PAGES_KEY_COUNT, Duration.ZERO);

        runSweeps();

        assertThat(replicas).allMatch(replica -> replica.getRecords().isEmpty()).noneMatch(this::hadBacklog);
    }

    @Test
    void failedRoundsAreNoBacklog() {
        writeTombstones(SEVERAL_PAGES_KEY_COUNT, OVERDUE_AGE);
        replicas[2].host.crash();

        runSweeps();

        assertThat(replicas[0].getCount("purge_aborted_rounds")).isPositive();
        assertThat(replicas).noneMatch(this::hadBacklog);
    }

    @Test
    void tombstonesOfAMovingRangeAreNoBacklog() {
        writeTombstones(SEVERAL_PAGES_KEY_COUNT, OVERDUE_AGE);
        var handoff =
                new Entry(Epoch.GENESIS, replicas[2].id, new ProcessRef(cluster.addReplica().id, 1), ProcessRef.NONE);
        ReplicaState stable = RepairOnlyCluster.createState(Role.OWNER, true, replicas);
        for (Replica replica : replicas) {
            replica.setState(
                    TokenRange.ALL,
                    new ReplicaState(Role.OWNER, true, stable.descriptor().withEntry(2, handoff)));
        }

        runSweeps();

        assertThat(replicas)
                .allMatch(replica -> replica.getRecords().size() == SEVERAL_PAGES_KEY_COUNT)
                .noneMatch(this::hadBacklog);
    }

    private void writeTombstones(int keyCount, Duration age) {
        var version = new Version(cluster.createVersion().timestampMicros() - 1000 * age.toMillis(), 1);
        IntStream.range(0, keyCount)
                .forEach(index -> RepairOnlyCluster.writeRecord(
                        RepairOnlyCluster.createKey(index), VersionedValue.createTombstone(version), replicas));
    }

    private void runSweeps() {
        cluster.simulation.runFor(SWEEP_INTERVAL.multipliedBy(3));
    }

    private boolean hadBacklog(Replica replica) {
        return replica.host.getDisk().hadPurgeBacklog();
    }
}
