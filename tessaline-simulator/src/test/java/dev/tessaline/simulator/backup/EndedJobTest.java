package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.client.SimulatedJob.Kind;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job ends while its permit is on the way to a node. That node writes the key only after a later write. */
class EndedJobTest extends JobFixture {
    @ParameterizedTest
    @MethodSource("getKindPairs")
    void losesToALaterJobThatReadTheSameRecord(Kind endedKind, Kind laterKind) {
        // Hashes break ties, so each of two values is the later one once.
        for (List<String> values : List.of(List.of("one", "two"), List.of("two", "one"))) {
            setValue("current");
            interruptJob(endedKind, createValue(values.getFirst()));
            runJob(laterKind, createValue(values.getLast()));

            assertThat(readAfterDelayedStores()).isEqualTo(values.getLast());
        }
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToALaterRestoreThatFindsTheKeyUnchanged(Kind kind) {
        setValue("good");
        interruptJob(kind, createValue("wrong"));
        runJob(Kind.RESTORE, createValue("good"));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToALaterRestoreOfAnEarlierReport(Kind kind) {
        interruptJob(kind, createReport(9000, "wrong"));
        sendReport(2000, "between");
        runJob(Kind.RESTORE, createReport(1000, "good"));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToALaterRestoreOverAFirstReportFromBeforeTheLastPurge(Kind kind) {
        setValue("deleted");
        deleteAndPurge();
        interruptJob(kind, createValue("wrong"));
        sendReport(2000, "first");
        runJob(Kind.RESTORE, createReport(1000, "good"));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToASetAlthoughItsReportIsInTheFuture(Kind kind) {
        interruptJob(kind, createReport(cluster.getSimulation().getTrueTimeMillis() + 120_000, "wrong"));
        setValue("good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToASetAfterClusterTimeHasSteppedBack(Kind kind) {
        interruptJob(kind, createValue("wrong"));
        skewAllClocks(Duration.ofHours(-1));
        setValue("good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToASetAfterManyInterruptedJobs(Kind kind) {
        sendReport(cluster.getSimulation().getTrueTimeMillis() + 120_000, "future");
        for (int index = 0; index < 6; index++) {
            interruptJob(kind, createValue("wrong" + index));
        }
        setValue("good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToADeleteWhoseTombstoneIsPurged(Kind kind) {
        setValue("current");
        interruptJob(kind, createValue("wrong"));
        deleteAndPurge();

        assertThat(readAfterDelayedStores()).isNull();
        assertThat(this.<VersionedValue>runRequest((service, call) -> service.get(KEY, call)))
                .isNull();
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToARestoreReportOfAKeyThatWasRestoredBefore(Kind kind) {
        sendReport(9000, "bad");
        runJob(Kind.RESTORE, createReport(1000, "restored"));
        interruptJob(kind, createReport(2000, "wrong"));
        var report = new EventTimeWrite(3000, "good".getBytes(UTF_8));

        assertThat(this.<Boolean>runRequest((service, call) -> service.restoreReport(KEY, report, call)))
                .isTrue();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void losesToAReportOfAKeyThatWasResetFromTheFarFuture() {
        skewAllClocks(Duration.ofHours(1));
        setValue("future");
        skewAllClocks(Duration.ZERO);
        resetEventTime();
        runJob(Kind.RESTORE, createReport(1000, "restored"));
        cluster.runFor(Duration.ofSeconds(10));
        long eventTimeMillis = getTimeMillis();
        cluster.runFor(Duration.ofSeconds(10));
        interruptJob(Kind.RESTORE, createReport(2000, "wrong"));
        sendReport(eventTimeMillis, "good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToASetOfAnExistingKeyAfterClusterTimeHasSteppedBack(Kind kind) {
        setValue("current");
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(kind, createValue("wrong"));
        skewAllClocks(Duration.ofHours(-1));
        setValue("good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToASetOfAnAbsentKeyMinutesLaterAfterClusterTimeHasSteppedBack(Kind kind) {
        interruptJob(kind, createValue("wrong"));
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getStoredValue(KEY)).isNull();
        skewAllClocks(Duration.ofHours(-1));
        setValue("good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aJobThatEndsBeforeItsStoreChangesNoAnswer(Kind kind) {
        setValue("current");
        long setMillis = getTimeMillis();
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(kind, createValue("wrong"));
        delayedPermits.clear();

        assertThat(readAfterDelayedStores()).isEqualTo("current");
        sendReport(setMillis + 1000, "late");
        assertThat(readAfterDelayedStores()).isEqualTo("late");
    }

    @Test
    void losesToASetAfterAnOverlappingSetAndAStepBackOfClusterTime() {
        byte[] ticket = readTicketDuringSet();

        assertTicketLosesToASetAfterAStepBack(ticket, "a1");
    }

    @Test
    void losesToASetAfterAllReplicasHaveRestartedAndClusterTimeHasSteppedBack() {
        byte[] ticket = readTicketDuringSet();
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::restart);
        cluster.awaitSettled();

        assertTicketLosesToASetAfterAStepBack(ticket, "a1");
    }

    @Test
    void losesToASetAfterAllReplicasHaveMovedAndClusterTimeHasSteppedBack() {
        byte[] ticket = readTicket("wrong");
        moveReplicas("a", "b", "c");

        assertTicketLosesToASetAfterAStepBack(ticket, "a2");
    }

    @Test
    void losesToASetWhoseQuorumHasMovedAfterClusterTimeHasSteppedBack() {
        byte[] ticket = readTicket("wrong");
        moveReplicas("a", "c");
        skewAllClocks(Duration.ofHours(-1));
        NetworkRule partition = cluster.partition("b1");
        setValue("a2", "good");
        partition.remove();
        cluster.runFor(Duration.ofSeconds(15));

        sendImport("b1", "wrong", ticket);

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aJobThatEndsBeforeItsStoreLeavesNoRecordOfAnAbsentKey(Kind kind) {
        interruptJob(kind, createReport(getTimeMillis() + 120_000, "wrong"));
        delayedPermits.clear();

        assertThat(readAfterDelayedStores()).isNull();
    }

    @ParameterizedTest
    @MethodSource("getKindPairs")
    void losesToALaterJobOfARestoredKeyWhateverTheEventTimes(Kind endedKind, Kind laterKind) {
        for (boolean restored : List.of(false, true)) {
            for (long laterMillis : List.of(1000L, 2000L, 3000L, 4000L)) {
                sendReport(1000, "first");
                deleteKey();
                if (restored) {
                    restoreReport(1000, "first");
                }
                interruptJob(endedKind, createReport(3000, "wrong"));
                runJob(laterKind, createReport(laterMillis, "first"));

                assertThat(readAfterDelayedStores()).isEqualTo("first");
            }
        }
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToASetAfterARecoveryAndAStepBackOfClusterTime(Kind kind) {
        setValue("current");
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(kind, createValue("wrong"));
        recoverFromRackOfJob();
        skewAllClocks(Duration.ofHours(-1));
        // Only the recovered replicas answer.
        NetworkRule partition = cluster.partition("b1");
        setValue("good");
        partition.remove();
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreReportAfterAKilledImportHidesNoLaterReport(boolean hasEventTime) {
        deleteKey();
        restoreReport(1000, "first");
        long eventTimeMillis = getTimeMillis() + 1000;
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(Kind.IMPORT, hasEventTime ? createReport(getTimeMillis(), "ended") : createValue("ended"));
        delayedPermits.clear();
        restoreReport(2000, "replayed");
        sendReport(eventTimeMillis, "latest");

        assertThat(readAfterDelayedStores()).isEqualTo("latest");
    }

    @Test
    void theFirstOfTwoInterruptedJobsLosesToALaterRestoreReport() {
        deleteKey();
        restoreReport(5000, "first");
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(Kind.RESTORE, createReport(2000, "wrong"));
        interruptJob(Kind.IMPORT, createValue("unstored"));
        delayedPermits.removeLast();
        restoreReport(6000, "good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theSecondOfTwoInterruptedJobsLosesToALaterRestoreReport() {
        deleteKey();
        restoreReport(5000, "first");
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(Kind.IMPORT, createValue("unstored"));
        delayedPermits.clear();
        interruptJob(Kind.RESTORE, createReport(2000, "wrong"));
        restoreReport(6000, "good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void itsFutureReportLosesToASetThatFollowsAnotherReport(Kind kind) {
        interruptJob(kind, createReport(getTimeMillis() + 120_000, "wrong"));
        sendReport(getTimeMillis(), "between");
        setValue("good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void losesToASetAfterTwoRacksHaveLostTheirDisksAndClusterTimeHasSteppedBack() {
        byte[] ticket = readTicket("wrong");
        recoverFromRackOfJob();

        assertTicketLosesToASetAfterAStepBack(ticket, "a1");
    }

    @Test
    void losesToARestoreReportAfterADeleteAndAPurgeOfAnotherKey() {
        interruptJob(Kind.IMPORT, createReport(getTimeMillis() + 60_000, "job"));
        deleteKey();
        restoreReport(1000, "client");
        cluster.runFor(Duration.ofSeconds(70));
        this.<WriteResult>runRequest((service, call) -> service.delete(Key.of("{vehicle:1}:other"), call));
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(readAfterDelayedStores()).isEqualTo("client");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void losesToADeleteOfAnAbsentKeyWhoseTombstoneIsPurged(Kind kind) {
        interruptJob(kind, createValue("wrong"));
        deleteAndPurge();

        assertThat(readAfterDelayedStores()).isNull();
    }

    static Stream<Arguments> getKindPairs() {
        return Stream.of(Kind.values())
                .flatMap(first -> Stream.of(Kind.values()).map(second -> Arguments.of(first, second)));
    }

    private void assertTicketLosesToASetAfterAStepBack(byte[] ticket, String nodeName) {
        skewAllClocks(Duration.ofHours(-1));
        setValue(nodeName, "good");

        sendImport(nodeName, "wrong", ticket);

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    /** The store of a SET whose query preceded the import arrives after its read. */
    private byte[] readTicketDuringSet() {
        setValue("current");
        cluster.runFor(Duration.ofSeconds(30));
        long timestampMicros =
                cluster.getNode("a1").getStoredValue(KEY).version().timestampMicros();
        byte[] ticket = readTicket("wrong");
        var overlapping = new VersionedValue(
                new Version(timestampMicros + 1000, WriteKind.PLAIN.createWriteId(2)),
                new byte[1],
                VersionedValue.NO_EXPIRY);
        cluster.getNodes().getAllNodes().forEach(node -> node.getDisk().mergeRecord(new KeyedValue(KEY, overlapping)));
        return ticket;
    }

    private void moveReplicas(String... racks) {
        for (String rack : racks) {
            cluster.join(rack + "2");
            cluster.awaitSettled();
            cluster.leave(rack + "1");
            cluster.awaitSettled();
        }
    }
}
