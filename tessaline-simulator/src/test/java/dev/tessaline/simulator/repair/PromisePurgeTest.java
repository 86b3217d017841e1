package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.RepairOnlyCluster.createKey;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.createState;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.setVotingOwners;
import static dev.tessaline.simulator.repair.RepairOnlyCluster.writeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.SimulatedHost;
import dev.tessaline.simulator.repair.RepairOnlyCluster.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Purge rounds leave open promises alone, and the sweeper has the abandoned ones read. */
class PromisePurgeTest {
    private static final Key KEY = createKey(0);
    private static final Duration MINIMUM_AGE =
            RepairOnlyCluster.SETTINGS.purging().minimumAge();

    private final RepairOnlyCluster cluster = new RepairOnlyCluster(1, RepairOnlyCluster.SETTINGS);
    private final Replica[] replicas = {cluster.addReplica(), cluster.addReplica(), cluster.addReplica()};
    private final Set<Key> readKeys = new HashSet<>();

    @BeforeEach
    void recordReads() {
        setVotingOwners(TokenRange.ALL, replicas);
        for (Replica replica : replicas) {
            replica.keyReader = (key, completion) -> {
                readKeys.add(key);
                completion.onComplete(null);
            };
        }
        // A replica starts before it is in the view, so its first sweeps have the long interval of a secondary rack.
        cluster.simulation.runFor(Duration.ofSeconds(15));
    }

    @Test
    void bothTombstonesOfAnExpiredProposalKeepItsExtensionAndThenNothingRemains() {
        VersionedValue proposal = cluster.createProposal(new byte[1]);
        Version version = proposal.version();
        writeRecord(
                KEY,
                new VersionedValue(version, new byte[1], version.timestampMicros() / 1000 + 1, proposal.extension()),
                replicas);

        for (Version tombstoneVersion : List.of(version, version.withPendingErasure())) {
            var expected = new VersionedValue(tombstoneVersion, null, VersionedValue.NO_EXPIRY, proposal.extension());
            cluster.waitUntil("every replica has " + expected, () -> hasEverywhere(Map.of(KEY, expected)));
        }

        cluster.waitUntil("the key is erased", () -> hasEverywhere(Map.of()));
        assertThat(readKeys).isEmpty();
    }

    @Test
    void noRecordWithAnOpenPromiseEntersARound() {
        NetworkRule purgeSteps =
                cluster.simulation.getNetwork().drop(packet -> packet.type() == PurgeProtocol.RUN_STEP.type());
        cluster.writeValues(IntStream.of(0), replicas);
        cluster.writeTombstones(IntStream.of(1), replicas);
        prepareKeys(IntStream.range(0, 3), cluster.createVersion());

        cluster.simulation.runFor(Duration.ofMinutes(1));

        assertThat(purgeSteps.getMatchCount()).isZero();
        assertThat(readKeys).containsOnly(createKey(0), createKey(1), createKey(2));
    }

    @Test
    void aPrepareJustBeforeTheErasureSurvivesOnItsReplicaAndSpreads() {
        VersionedValue tombstone = cluster.createProposal(null);
        writeRecord(KEY, tombstone, replicas);
        cluster.waitUntil(
                "the erasure is prepared",
                () -> Stream.of(replicas)
                        .allMatch(replica ->
                                replica.getRecords().get(KEY).version().isPendingErasure()));
        NetworkRule lostRepairs =
                cluster.simulation.getNetwork().drop(packet -> packet.requestType() != PurgeProtocol.RUN_STEP.type());
        Version promise = cluster.createVersion();
        writeRecord(KEY, VersionedValue.createPlaceholder(promise), replicas[0]);

        cluster.waitUntil(
                "the others have erased the key",
                () -> Stream.of(replicas[1], replicas[2])
                        .allMatch(replica -> replica.getRecords().isEmpty()));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        lostRepairs.remove();
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(replicas)
                .allSatisfy(replica -> assertThat(replica.getRecords())
                        .hasEntrySatisfying(
                                KEY,
                                record ->
                                        assertThat(record.extension().promise()).isEqualTo(promise)));
    }

    @ParameterizedTest(name = "{0} days ahead")
    @ValueSource(ints = {-10_000, 0, 10_000})
    void aKeyIsReadOnceItsPromiseHasBeenOpenForTheMinimumAge(int leadDays) {
        long timestampMicros =
                SimulatedHost.START_WALL_TIME_MICROS + Duration.ofDays(leadDays).toSeconds() * 1_000_000;
        prepareKeys(IntStream.of(0), new Version(timestampMicros, 1));

        Duration delay = cluster.waitUntil("the key is read", () -> readKeys.contains(KEY));

        Duration sweepInterval = RepairOnlyCluster.SETTINGS.purging().sweepInterval();
        assertThat(delay).isBetween(MINIMUM_AGE, MINIMUM_AGE.plus(sweepInterval.multipliedBy(3)));
    }

    @Test
    void aKeyWhosePromiseKeepsRisingIsNotRead() {
        for (int count = 0; count < 30; count++) {
            prepareKeys(IntStream.of(0), new Version(1000 + count, 1));
            cluster.simulation.runFor(MINIMUM_AGE.dividedBy(2));
        }

        assertThat(readKeys).isEmpty();
    }

    @Test
    void aReplicaThatDoesNotVoteReadsNoKey() {
        Stream.of(replicas).forEach(replica -> replica.setState(TokenRange.ALL, createState(Role.OWNER, false)));
        prepareKeys(IntStream.of(0), cluster.createVersion());

        cluster.simulation.runFor(Duration.ofMinutes(1));

        assertThat(readKeys).isEmpty();
    }

    @Test
    void aNodeRunsFourReadsAtATime() {
        List<Completion> runningReads = new ArrayList<>();
        replicas[0].keyReader = (_, completion) -> runningReads.add(completion);
        prepareKeys(IntStream.range(0, 100), cluster.createVersion());

        cluster.simulation.runFor(Duration.ofMinutes(1));
        assertThat(runningReads).hasSize(4);

        runningReads.getFirst().onComplete(new IllegalStateException("simulated timeout"));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(runningReads).hasSize(5);
    }

    @Test
    void manyPromisesAreClosedAtALimitedRateAndLeaveNothing() {
        int keyCount = 6000;
        for (Replica replica : replicas) {
            replica.keyReader = (key, completion) -> {
                VersionedValue record = replica.getRecords().get(key);
                if (record != null && record.hasOpenPromise()) {
                    writeRecord(key, cluster.createProposal(null), replicas);
                }
                readKeys.add(key);
                completion.onComplete(null);
            };
        }
        prepareKeys(IntStream.range(0, keyCount), cluster.createVersion());
        cluster.waitUntil("the first key is read", () -> !readKeys.isEmpty());

        Duration duration = cluster.waitUntil("every key is read", () -> readKeys.size() == keyCount);

        assertThat(duration).isGreaterThan(Duration.ofSeconds(keyCount / (400 * replicas.length) - 1));
        cluster.waitUntil("every key is erased", () -> hasEverywhere(Map.of()));
    }

    private void prepareKeys(IntStream keyIndexes, Version promise) {
        keyIndexes.forEach(index -> writeRecord(createKey(index), VersionedValue.createPlaceholder(promise), replicas));
    }

    private boolean hasEverywhere(Map<Key, VersionedValue> records) {
        return Stream.of(replicas).allMatch(replica -> replica.getRecords().equals(records));
    }
}
