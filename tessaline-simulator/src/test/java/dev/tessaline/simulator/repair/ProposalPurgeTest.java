package dev.tessaline.simulator.repair;

import static dev.tessaline.simulator.repair.ProposalCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.repair.protocol.PurgeProtocol;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.Revision;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.environment.Packet;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that overlap the purge of their key, on whole nodes. Random schedules seldom reach these interleavings. */
class ProposalPurgeTest {
    private final ProposalCluster scenario = new ProposalCluster();
    private final SimulatedCluster cluster = scenario.cluster;

    /** Increments the key if it still has {@code revision}, as an EXEC does. The number is 0 otherwise. */
    private record ConditionalIncrement(
            Revision revision, @Nullable RequestId requestId) implements KeyUpdate {
        @Override
        public UpdateResult apply(KeyState state, UpdateTime time) {
            return state.hasRevision(revision) ? new Increment(1).apply(state, time) : UpdateResult.ofNoChange(0);
        }

        @Override
        public @Nullable RequestId getRequestId() {
            return requestId;
        }

        @Override
        public boolean isExclusive() {
            return true;
        }
    }

    @ParameterizedTest(name = "key exists: {0}")
    @ValueSource(booleans = {false, true})
    void thePromiseOfACrashedCoordinatorIsClosedWithoutAChange(boolean keyExists) {
        if (keyExists) {
            scenario.setValue("10");
        }
        var _ = scenario.startHeldIncrement(scenario.holdAccepts());
        scenario.slowCoordinator.restart();

        cluster.runFor(Duration.ofSeconds(59));
        assertThat(scenario.replicas).allMatch(ProposalPurgeTest::hasOpenPromise);
        cluster.runFor(Duration.ofSeconds(50));
        assertThat(scenario.replicas).noneMatch(ProposalPurgeTest::hasOpenPromise);

        cluster.runFor(Duration.ofSeconds(90));
        assertThat(scenario.replicas).allMatch(replica -> (replica.getStoredValue(KEY) != null) == keyExists);
        assertThat(scenario.readValue()).isEqualTo(keyExists ? "10" : null);
    }

    @Test
    void anErasureKeepsThePromiseOfARunningProposal() {
        NetworkRule erasures = cluster.getNetwork().hold(ProposalPurgeTest::isErasure);
        scenario.deleteKey();
        scenario.waitForMatch(erasures);
        NetworkRule accepts = scenario.holdAccepts();
        CompletableFuture<UpdateResult> increment = scenario.startHeldIncrement(accepts);

        erasures.release();
        cluster.runFor(Duration.ofSeconds(1));
        scenario.sendReport(1000, "100");
        assertThat(scenario.readValue()).isEqualTo("100");
        accepts.release();

        assertThat(scenario.waitForResult(increment).number()).isEqualTo(101);
    }

    @Test
    void aProposalDoesNotTakeTheFloorOfATombstoneThatAnotherQuorumHasErased() {
        scenario.dropPolls(scenario.replicaA, scenario.replicaB);
        cluster.getNetwork()
                .drop(packet -> isErasure(packet) && packet.destination().equals(scenario.replicaC.getHost()));
        scenario.deleteKey();
        scenario.waitUntilErased(scenario.replicaA, scenario.replicaB);
        assertThat(scenario.replicaC.getStoredValue(KEY).version().isPendingErasure())
                .isTrue();
        NetworkRule lostRequests = scenario.dropRequests(scenario.coordinator, scenario.replicaC);
        assertThat(readState().getWriteInfo().floor()).isEqualTo(Version.NONE);
        lostRequests.remove();

        scenario.dropRequests(scenario.coordinator, scenario.replicaB);
        scenario.sendReport(1000, "100");

        assertThat(scenario.readValue()).isEqualTo("100");
    }

    @Test
    void theRevisionOfAnAbsentKeyFailsAfterAWriteThatWasPurged() {
        Revision revision = readState().getRevision();
        scenario.setValue("10");
        scenario.deleteAndPurgeKey();

        assertThat(scenario.runUpdate(new ConditionalIncrement(revision, null)).number())
                .isZero();
        assertThat(scenario.runUpdate(new ConditionalIncrement(readState().getRevision(), null))
                        .number())
                .isOne();
    }

    @Test
    void aRevisionFailsAfterAReadHasClosedAPromiseOnTheTombstoneOfALatePurge() {
        scenario.deleteKey();
        Revision revision = readState().getRevision();
        VersionedValue tombstone = scenario.replicaA.getStoredValue(KEY);
        scenario.setValue("10");
        scenario.deleteAndPurgeKey();
        storePendingErasure(tombstone);
        var _ = scenario.startHeldIncrement(scenario.holdAccepts());
        scenario.slowCoordinator.restart();
        assertThat(scenario.readValue()).isNull();
        cluster.runFor(Duration.ofMillis(100));
        assertThat(scenario.replicas).noneMatch(ProposalPurgeTest::hasOpenPromise);

        assertThat(scenario.runUpdate(new ConditionalIncrement(revision, null)).number())
                .isZero();
    }

    @Test
    void aRevisionFailsIfTheKeyIsWrittenAndPurgedBetweenTheQueryAndThePrepare() {
        // The id puts the ballot above the other writes, so the purged round does not refuse the prepare.
        var requestId = new RequestId(scenario.coordinator.getHost().getWallTimeMicros() + 900_000, 1);
        var update = new ConditionalIncrement(readState().getRevision(), requestId);
        NetworkRule prepares = scenario.holdStores(RecordBuffer::isPlaceholder);
        CompletableFuture<UpdateResult> call = scenario.startUpdate(scenario.slowCoordinator, update);
        scenario.waitForMatch(prepares);

        scenario.setValue("10");
        scenario.deleteAndPurgeKey();
        prepares.release();

        assertThat(scenario.waitForResult(call).number()).isZero();
        assertThat(scenario.readValue()).isNull();
    }

    @Test
    void anIncrementThatWasAdoptedAndPurgedIsNotAppliedAgain() {
        NetworkRule lostAccepts = cluster.getNetwork()
                .drop(packet -> ProposalCluster.isBetween(
                                packet, scenario.slowCoordinator, scenario.replicaB, scenario.replicaC)
                        && ProposalCluster.hasStore(packet, record -> !record.isPlaceholder()));
        CompletableFuture<UpdateResult> increment = scenario.startHeldIncrement(lostAccepts);
        NetworkRule lostRetries = scenario.dropRequests(scenario.slowCoordinator, scenario.replicaA);
        NetworkRule lostRequests = scenario.dropRequests(scenario.coordinator, scenario.replicaC);
        assertThat(scenario.runUpdate(new Increment(1)).number()).isEqualTo(2);
        lostRequests.remove();
        cluster.runUntil(
                "repair has reached rack C",
                () -> scenario.replicaC.getStoredValue(KEY).equals(scenario.replicaB.getStoredValue(KEY)));

        // The accept is outbid, and the query that follows arrives only after the purge.
        NetworkRule queries = scenario.holdQueries();
        lostAccepts.remove();
        lostRetries.remove();
        scenario.waitForMatch(queries);
        scenario.deleteAndPurgeKey();
        queries.release();

        checkUncertain(increment);
        assertThat(scenario.readValue()).isNull();
    }

    @Test
    void aRecordFromAfterAPurgeDoesNotVoteForAnAcceptThatWasOutbidBeforeIt() {
        NetworkRule accepts = scenario.holdAccepts();
        CompletableFuture<UpdateResult> increment = scenario.startHeldIncrement(accepts);
        assertThat(scenario.runUpdate(new Increment(1)).number()).isOne();
        scenario.deleteAndPurgeKey();
        scenario.setValue("10");

        accepts.release();

        checkUncertain(increment);
        assertThat(scenario.readValue()).isEqualTo("10");
    }

    @Test
    void aReplicaDoesNotVoteForAnOutbidAcceptIfItReadsThePromiseOnlyAfterAPurge() {
        scenario.dropPolls(scenario.replicaC);
        NetworkRule accepts = scenario.holdAccepts();
        CompletableFuture<UpdateResult> increment = scenario.startIncrement(scenario.slowCoordinator);
        cluster.runUntil("one accept per replica is held", () -> accepts.getMatchCount() == scenario.replicas.size());
        accepts.remove();
        NetworkRule lostRetries = scenario.dropRequests(
                scenario.slowCoordinator, scenario.replicaA, scenario.replicaB, scenario.replicaC);
        NetworkRule lostRequests = scenario.dropRequests(scenario.coordinator, scenario.replicaC);
        assertThat(scenario.runUpdate(new Increment(1)).number()).isOne();
        lostRequests.remove();

        // Rack C has missed the higher promise and votes. The others store the accept, and then wait for their disks.
        List<Runnable> reads = List.of(
                scenario.replicaA.getDisk().holdNextRead(),
                scenario.replicaB.getDisk().holdNextRead());
        accepts.release();
        cluster.runFor(Duration.ofMillis(100));
        scenario.deleteAndPurgeKey();
        reads.forEach(Runnable::run);
        cluster.runFor(Duration.ofMillis(100));
        lostRetries.remove();

        checkUncertain(increment);
    }

    @Test
    void aSetDoesNotPairAVoteFromBeforeAPurgeWithALaterRecordFromAfterIt() {
        scenario.dropPolls(scenario.replicaA, scenario.replicaB, scenario.replicaC);
        NetworkRule lostStores = cluster.getNetwork()
                .drop(packet -> ProposalCluster.isBetween(
                                packet, scenario.slowCoordinator, scenario.replicaB, scenario.replicaC)
                        && ProposalCluster.hasStore(packet, _ -> true));
        CompletableFuture<WriteResult> set = scenario.startSet(scenario.slowCoordinator, "20");
        scenario.waitForMatch(lostStores);
        assertThat(scenario.replicaA.getStoredValue(KEY)).isNotNull();
        scenario.dropRequests(scenario.slowCoordinator, scenario.replicaA, scenario.replicaB);

        // A proposal that changes nothing, and misses the SET, leaves a higher tombstone to be purged.
        NetworkRule lostRequests = scenario.dropRequests(scenario.coordinator, scenario.replicaA);
        scenario.resetEventTime();
        lostRequests.remove();
        scenario.waitUntilErased(scenario.replicaA, scenario.replicaB, scenario.replicaC);
        // Stands for a later SET that has reached only one replica.
        var laterValue = new VersionedValue(createVersion(Duration.ZERO), new byte[1], VersionedValue.NO_EXPIRY);
        scenario.replicaC.getDisk().mergeRecord(new KeyedValue(KEY, laterValue));
        lostStores.remove();

        checkUncertain(set);
        scenario.dropRequests(scenario.coordinator, scenario.replicaC);
        assertThat(scenario.readValue()).isNull();
    }

    @Test
    void aReportHistoryCannotBringBackAFloorThatAResetFoundPendingErasure() {
        cluster.getNetwork().drop(packet -> packet.type() == PurgeProtocol.RUN_STEP.type());
        scenario.dropPolls(scenario.replicaA, scenario.replicaB, scenario.replicaC);
        // The clocks were a day ahead during a DEL and its purge, whose second pass has reached only one replica.
        Version version = createVersion(Duration.ofDays(1));
        scenario.replicas.forEach(
                replica -> replica.getDisk().mergeRecord(new KeyedValue(KEY, VersionedValue.createTombstone(version))));
        scenario.replicaC
                .getDisk()
                .mergeRecord(new KeyedValue(KEY, VersionedValue.createTombstone(version.withPendingErasure())));
        NetworkRule lostRequests = scenario.dropRequests(scenario.coordinator, scenario.replicaB);
        scenario.resetEventTime();
        lostRequests.remove();

        scenario.dropRequests(scenario.coordinator, scenario.replicaC);
        scenario.sendReport(scenario.coordinator.getHost().getWallTimeMicros() / 1000 + 1, "100");

        assertThat(scenario.readValue()).isEqualTo("100");
    }

    /** Stands for the second pass of a purge round that another round has overtaken. */
    private void storePendingErasure(VersionedValue tombstone) {
        VersionedValue pending = VersionedValue.createTombstone(
                        tombstone.version().withPendingErasure())
                .withExtension(tombstone.extension());
        scenario.replicas.forEach(replica -> replica.getDisk().mergeRecord(new KeyedValue(KEY, pending)));
    }

    private KeyState readState() {
        List<KeyState> states = new ArrayList<>();
        scenario.runUpdate((state, _) -> {
            states.add(state);
            return UpdateResult.ofNoChange(0);
        });
        return states.getLast();
    }

    private Version createVersion(Duration lead) {
        return new Version(
                scenario.coordinator.getHost().getWallTimeMicros() + lead.toNanos() / 1000,
                WriteKind.PLAIN.createWriteId(0));
    }

    private void checkUncertain(CompletableFuture<?> call) {
        scenario.waitUntilDone(call);
        assertThat(call).isCompletedExceptionally();
        assertThat(call.exceptionNow())
                .isInstanceOfSatisfying(
                        RequestException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(RequestException.Kind.UNCERTAIN));
    }

    private static boolean hasOpenPromise(SimulatedNode replica) {
        VersionedValue record = replica.getStoredValue(KEY);
        return record != null && record.hasOpenPromise();
    }

    private static boolean isErasure(Packet packet) {
        if (packet.type() != PurgeProtocol.RUN_STEP.type()) {
            return false;
        }
        var reader = new WireReader(packet.payload());
        reader.skip(Long.BYTES);
        PurgeProtocol.Request request = PurgeProtocol.RUN_STEP.requestDecoder().apply(reader);
        return request.step() == PurgeProtocol.Step.PURGE
                && !request.tombstones().getRecords().isEmpty();
    }
}
