package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.backup.WritePermits;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.JobWriter;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.client.SimulatedJob.Kind;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job ends while its permit is on the way to a node. That node stores the key only after a later write. */
class EndedJobTest {
    private static final Key KEY = Key.of("vehicle:1");
    private static final Key JOB_TIME_KEY = ReservationKeys.createJobTimeKey(KEY);

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);
    private final List<Runnable> delayedPermits = new ArrayList<>();

    static Stream<Arguments> getKindPairs() {
        return Stream.of(Kind.values())
                .flatMap(first -> Stream.of(Kind.values()).map(second -> Arguments.of(first, second)));
    }

    static Stream<Arguments> getKindsAndHistories() {
        return Stream.of(Kind.values()).flatMap(kind -> Stream.of(Arguments.of(kind, false), Arguments.of(kind, true)));
    }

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
    void aSetAfterAReadOfItsValueStays(Kind kind) {
        for (VersionedValue value : List.of(createValue("job"), createReport(getTimeMillis() + 120_000, "job"))) {
            SimulatedJob job = startJob(kind, value);
            delayedPermits.removeLast().run();
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(cluster.getNode("a1").getStoredValue(KEY).value())
                    .asString(UTF_8)
                    .isEqualTo("job");
            setValue("client");
            cluster.runFor(Duration.ofSeconds(10));
            finishJob(job);

            assertThat(readAfterDelayedStores()).isEqualTo("client");
        }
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
    void aLateReportFromAfterTheTimesOfARestoreStays() {
        setValue("bad");
        cluster.runFor(Duration.ofSeconds(30));
        SimulatedJob job = createDelayedJob(Kind.RESTORE, createValue("backup"));
        job.setChangedBefore((getTimeMillis() - 20_000) * 1000);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        sendReport(getTimeMillis() - 10_000, "good");
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void anImportThatRepeatsItsStoreAfterAFailoverLeavesALaterSet() {
        SimulatedJob job = startJob(Kind.IMPORT, createValue("job"));
        Runnable store = delayedPermits.removeLast();
        store.run();
        cluster.runFor(Duration.ofSeconds(1));
        delayedPermits.clear();
        setValue("client");
        cluster.runFor(Duration.ofSeconds(10));

        store.run();
        cluster.runFor(Duration.ofSeconds(1));
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("client");
    }

    @Test
    void theTimesOfARestoreFindTheValueOfAStoppedImport() {
        setValue("good");
        cluster.runFor(Duration.ofSeconds(30));
        startJob(Kind.IMPORT, createValue("wrong")).endJob(false);
        assertThat(readAfterDelayedStores()).isEqualTo("wrong");

        replaceKey(new KeyReplacer.Selection((getTimeMillis() - 15_000) * 1000, getTimeMillis() * 1000, false, 0));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void losesToASetAfterAnOverlappingSetAndAStepBackOfClusterTime() {
        interruptJobDuringSet();
        skewAllClocks(Duration.ofHours(-1));
        setValue("good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void losesToASetAfterAllReplicasHaveRestartedAndClusterTimeHasSteppedBack() {
        interruptJobDuringSet();
        long dueMicros = getMinDueMicros();
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::restart);
        cluster.awaitSettled();
        skewAllClocks(Duration.ofHours(-1));
        setValue("good");

        assertThat(getTimestampMicros("a1")).isGreaterThan(dueMicros);
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void losesToASetAfterAllReplicasHaveMovedAndClusterTimeHasSteppedBack() {
        interruptJobDuringSet();
        long dueMicros = getMinDueMicros();
        for (String rack : List.of("a", "b", "c")) {
            cluster.join(rack + "2");
            cluster.awaitSettled();
            cluster.leave(rack + "1");
            cluster.awaitSettled();
        }
        skewAllClocks(Duration.ofHours(-1));
        cluster.awaitReply(cluster.set("a2", "vehicle:1"));

        assertThat(getTimestampMicros("a2")).isGreaterThan(dueMicros);
    }

    @Test
    void losesToASetWhoseQuorumHasMovedAfterClusterTimeHasSteppedBack() {
        interruptJobDuringSet();
        for (String rack : List.of("a", "c")) {
            cluster.join(rack + "2");
            cluster.awaitSettled();
            cluster.leave(rack + "1");
            cluster.awaitSettled();
        }
        skewAllClocks(Duration.ofHours(-1));
        // The node of the job keeps its delayed store, and its fence must not answer.
        NetworkRule partition = cluster.partition("b1");
        assertThat(cluster.awaitReply(cluster.set("a2", "vehicle:1")).isSuccessful())
                .isTrue();
        partition.remove();
        cluster.runFor(Duration.ofSeconds(15));
        VersionedValue expected = cluster.getNode("a2").getStoredValue(KEY);
        delayedPermits.removeLast().run();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getNodes().getRunningMembers())
                .extracting(node -> node.getStoredValue(KEY))
                .containsOnly(expected);
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aJobThatEndsBeforeItsStoreLeavesNoRecordOfAnAbsentKey(Kind kind) {
        interruptJob(kind, createReport(getTimeMillis() + 120_000, "wrong"));
        delayedPermits.clear();

        assertThat(readAfterDelayedStores()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "true, 2000, imported, 3000, client",
        "true, 3000, imported, 2000, imported",
        "true, 1000, imported, 3000, client",
        "true, 1000, first, 3000, client",
        "false, 2000, imported, 3000, client",
        "false, 3000, imported, 2000, imported"
    })
    void eventTimesDecideBetweenAnImportAndAConcurrentRestoreReport(
            boolean restored, long importMillis, String importValue, long clientMillis, String expected) {
        for (int delayMicros = -20_000; delayMicros < 20_000; delayMicros += 500) {
            sendReport(1000, "first");
            this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
            if (restored) {
                restoreReport(1000, "first");
            }
            SimulatedJob job = createDelayedJob(Kind.IMPORT, createReport(importMillis, importValue));
            scheduleTask(20_000 + delayMicros, () -> job.startTask(cluster.getNode("b1")));
            cluster.runFor(Duration.ofMillis(20));
            restoreReport(clientMillis, "client");
            cluster.runUntil("the job has read the key", () -> job.hasEnded() || !delayedPermits.isEmpty());
            finishJob(job);

            assertThat(this.<VersionedValue>runRequest((service, call) -> service.get(KEY, call))
                            .value())
                    .as("with the import %d us after RESTOREREPORT", delayMicros)
                    .asString(UTF_8)
                    .isEqualTo(expected);
        }
    }

    @Test
    @ExpectedToFail(
            value = "the import must exceed the reservation of the ended job, whose timestamp RESTOREREPORT shares",
            withExceptions = AssertionError.class)
    void anImportAfterAnInterruptedJobLeavesALaterReportThatIsRestoredConcurrently() {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        restoreReport(1000, "first");
        interruptJob(Kind.IMPORT, createReport(9000, "ended"));
        delayedPermits.clear();
        // From its store on, the node of RESTOREREPORT is cut off until the import has ended.
        var storeSent = new AtomicBoolean();
        NetworkRule rule = cluster.getNetwork().hold(packet -> {
            storeSent.compareAndSet(false, new String(packet.payload(), UTF_8).contains("client"));
            return storeSent.get() && packet.involvesHost(cluster.getNode("a1").getHost());
        });
        scheduleTask(
                100_000,
                () -> new SimulatedJob(
                                Kind.IMPORT,
                                new KeyedValue(KEY, createReport(2000, "imported")),
                                cluster.getClient(),
                                (_, permit) -> permit.run(),
                                _ -> rule.release())
                        .startTask(cluster.getNode("b1")));
        restoreReport(3000, "client");

        assertThat(readAfterDelayedStores()).isEqualTo("client");
    }

    @Test
    void aRunningImportBeatsAnEarlierRestoreReportWhoseStoreIsDelayed() {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        restoreReport(1000, "first");
        SimulatedJob job = startJob(Kind.IMPORT, createReport(9000, "imported"));
        // From its store on, the node of RESTOREREPORT is cut off until the import has ended.
        var storeSent = new AtomicBoolean();
        NetworkRule rule = cluster.getNetwork().hold(packet -> {
            storeSent.compareAndSet(false, new String(packet.payload(), UTF_8).contains("client"));
            return storeSent.get() && packet.involvesHost(cluster.getNode("a1").getHost());
        });
        scheduleTask(100_000, delayedPermits.removeLast());
        scheduleTask(900_000, rule::release);
        restoreReport(3000, "client");

        assertThat(job.hasEnded()).isTrue();
        assertThat(readAfterDelayedStores()).isEqualTo("imported");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anImportOfALaterValueBeatsAReportThatIsRestoredBeforeItsStore(boolean hasEventTime) {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        restoreReport(1000, "first");
        cluster.runFor(Duration.ofSeconds(10));
        SimulatedJob job = startJob(
                Kind.IMPORT, hasEventTime ? createReport(getTimeMillis(), "imported") : createValue("imported"));
        restoreReport(2000, "client");
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("imported");
    }

    @ParameterizedTest
    @MethodSource("getKindPairs")
    void losesToALaterJobOfARestoredKeyWhateverTheEventTimes(Kind endedKind, Kind laterKind) {
        for (boolean restored : List.of(false, true)) {
            for (long laterMillis : List.of(1000L, 2000L, 3000L, 4000L)) {
                sendReport(1000, "first");
                this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
                if (restored) {
                    restoreReport(1000, "first");
                }
                interruptJob(endedKind, createReport(3000, "wrong"));
                runJob(laterKind, createReport(laterMillis, "first"));

                assertThat(readAfterDelayedStores()).isEqualTo("first");
            }
        }
    }

    @Test
    void anImportedReportReplacesARestoredOneOfTheSameEventTime() {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        restoreReport(1000, "exported");
        for (String value : List.of("one", "two", "three", "one", "exported")) {
            runJob(Kind.IMPORT, createReport(1000, value));

            assertThat(readAfterDelayedStores()).isEqualTo(value);
        }
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).containsOnlyKeys(KEY, JOB_TIME_KEY);
    }

    @Test
    void aRestoreLeavesTheTimeOfAnUnchangedKey() {
        sendReport(1000, "old");
        runJob(Kind.IMPORT, createValue("good"));
        long importMillis = getTimeMillis();
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(replaceKey(KeyReplacer.Selection.ALL).replacedCount()).isZero();
        sendReport(importMillis + 1000, "late");

        assertThat(readAfterDelayedStores()).isEqualTo("late");
    }

    @Test
    void theTimesOfARestoreFindARestoredReportByItsEventTime() {
        sendReport(9000, "replaced");
        runJob(Kind.RESTORE, createReport(1000, "wrong"));

        assertThat(replaceKey(new KeyReplacer.Selection(500_000, 1_500_000, false, getTimeMillis() * 1000))
                        .replacedCount())
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theTimesOfARestoreLeaveAReplayedReportFromBeforeThem(boolean imported) {
        long eventTimeMillis = getTimeMillis() - 60_000;
        sendReport(eventTimeMillis, "latest");
        long minMicros = (getTimeMillis() - 1000) * 1000;
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        cluster.runFor(Duration.ofSeconds(10));
        long maxMicros = getTimeMillis() * 1000;
        if (imported) {
            runJob(Kind.IMPORT, createReport(eventTimeMillis, "latest"));
        } else {
            restoreReport(eventTimeMillis, "latest");
        }

        replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));

        assertThat(readAfterDelayedStores()).isEqualTo("latest");
    }

    @Test
    void aRestoreRefusesAnAbsentKeyOnceAPurgeHasPassedItsStart() {
        long startMicros = (getTimeMillis() - 500) * 1000;
        deleteAndPurge();
        var result = new CompletableFuture<KeyReplacer.Result>();
        startReplacement(
                new KeyReplacer.Selection(0, 1, false, startMicros),
                Callback.of(result::complete, result::completeExceptionally));
        cluster.runUntil("the restore has ended", result::isDone);

        assertThat(readAfterDelayedStores()).isNull();
        assertThat(result.exceptionNow()).hasMessageContaining("may have been deleted during the command");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "DEL", "import"})
    void theTimesOfARestoreFindAWriteAboveAFutureReportByItsTrueTime(String command) {
        sendReport(getTimeMillis() + 120_000, "ahead");

        assertTimesSelectWrite(command);
    }

    @ParameterizedTest
    @CsvSource({"false, SET", "false, SETNEWER", "false, import", "true, SET", "true, DEL", "true, SETNEWER"})
    void theTimesOfARestoreFindAWriteAboveAFarFutureTimestampByItsTrueTime(boolean hasReport, String command) {
        if (hasReport) {
            sendReport(1000, "old");
        }
        skewAllClocks(Duration.ofHours(2));
        setValue("ahead");
        skewAllClocks(Duration.ZERO);
        if (hasReport) {
            this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
            restoreReport(1000, "reset");
        }
        setValue("dated");

        assertTimesSelectWrite(command);
    }

    @Test
    void theTimesOfARestoreFindASetAboveAFarFutureTimestampAfterAnIgnoredReport() {
        skewAllClocks(Duration.ofHours(2));
        setValue("ahead");
        skewAllClocks(Duration.ZERO);
        long minMicros = getMinDueMicros();
        setValue("current");
        long maxMicros = (getTimeMillis() + 1) * 1000;
        sendReport(1000, "ignored");
        cluster.runFor(Duration.ofSeconds(10));
        long startMicros = getTimeMillis() * 1000;

        replaceKey(new KeyReplacer.Selection(maxMicros, Long.MAX_VALUE, false, startMicros));
        assertThat(readAfterDelayedStores()).as("with times after the SET").isEqualTo("current");

        replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, startMicros));
        assertThat(readAfterDelayedStores()).as("with times around the SET").isEqualTo("good");
    }

    private void writeBadValue(String command) {
        switch (command) {
            case "SET" -> setValue("bad");
            case "SETNEWER" -> sendReport(getTimeMillis(), "bad");
            case "DEL" -> this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
            default -> runJob(Kind.IMPORT, createValue("bad"));
        }
    }

    private void assertTimesSelectWrite(String command) {
        cluster.runFor(Duration.ofSeconds(10));
        long minMicros = getMinDueMicros();
        writeBadValue(command);
        long maxMicros = (getTimeMillis() + 1) * 1000;
        cluster.runFor(Duration.ofMinutes(10));
        long startMicros = getTimeMillis() * 1000;

        assertThat(replaceKey(new KeyReplacer.Selection(maxMicros, Long.MAX_VALUE, false, startMicros))
                        .replacedCount())
                .as("with times after the write")
                .isZero();
        replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, startMicros));
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theTimesOfARestoreLeaveALaterSetAboveAFutureReport() {
        sendReport(getTimeMillis() + 120_000, "ahead");
        setValue("bad");
        long maxMicros = (getTimeMillis() + 1) * 1000;
        cluster.runFor(Duration.ofSeconds(10));
        setValue("later");

        replaceKey(new KeyReplacer.Selection(0, maxMicros, false, getTimeMillis() * 1000));

        assertThat(readAfterDelayedStores()).isEqualTo("later");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aJobThatOverlapsARecoveryStoresItsValue(Kind kind) {
        setValue("current");
        SimulatedJob job = startJob(kind, createValue("job"));
        recoverFromRackOfJob();
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("job");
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

    @Test
    void theTimesOfARestoreFindTheDeletionOfAnEarlierRestore() {
        sendReport(1000, "first");
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        cluster.runFor(Duration.ofSeconds(1));
        VersionedValue tombstone = cluster.getNode("a1").getStoredValue(KEY);
        sendReport(getTimeMillis(), "current");
        cluster.runFor(Duration.ofSeconds(30));
        long minMicros = getMinDueMicros();
        runJob(Kind.RESTORE, tombstone);
        long maxMicros = getTimeMillis() * 1000;
        cluster.runFor(Duration.ofSeconds(10));

        replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));

        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getNode("a1").getStoredValue(KEY).isTombstone()).isFalse();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theKeyCountOmitsReservations() {
        setValue("current");
        interruptJob(Kind.IMPORT, createValue("wrong"));
        cluster.getNode("a1").getNode().getHealthMonitor().start(() -> 0);
        cluster.runFor(Duration.ofMinutes(10));

        assertThat(cluster.getNode("a1").getNode().getHealthMonitor().getKeyCount())
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"absent", "report", "deleted", "value"})
    void twoConcurrentImportsEndWithTheLaterRecord(String scenario) {
        assertLaterRecordBeatsConcurrentImport(Kind.IMPORT, scenario);
    }

    @ParameterizedTest
    @ValueSource(strings = {"absent", "report", "deleted", "value"})
    void aRestoreAndAConcurrentImportEndWithTheLaterRecordOfTheBackup(String scenario) {
        assertLaterRecordBeatsConcurrentImport(Kind.RESTORE, scenario);
    }

    private void assertLaterRecordBeatsConcurrentImport(Kind laterKind, String scenario) {
        RandomGenerator random = cluster.getSimulation().createRandom();
        for (int index = 0; index < 40; index++) {
            Key key = Key.of("vehicle:" + index);
            if (!scenario.equals("absent")) {
                var report = new EventTimeWrite(1000, "first".getBytes(UTF_8));
                this.<WriteResult>runRequest((service, call) -> service.setNewer(key, report, call));
            }
            if (scenario.equals("deleted")) {
                this.<WriteResult>runRequest((service, call) -> service.delete(key, call));
            }
            VersionedValue later = scenario.equals("value") ? createValue("later") : createReport(3000, "later");
            // Some permits are so late that the reservation of the other job has been purged.
            int maxDelayMicros = index % 10 == 9 ? 100_000_000 : 20_000;
            List<SimulatedJob> jobs = Stream.of(later, createReport(2000, "earlier"))
                    .map(value -> new SimulatedJob(
                            value.equals(later) ? laterKind : Kind.IMPORT,
                            new KeyedValue(key, value),
                            cluster.getClient(),
                            (_, permit) -> scheduleTask(random.nextInt(maxDelayMicros), permit),
                            _ -> {}))
                    .toList();
            jobs.getFirst().startTask(cluster.getNode("a1"));
            scheduleTask(random.nextInt(20_000), () -> jobs.getLast().startTask(cluster.getNode("b1")));
            cluster.runFor(Duration.ofNanos(5000L * maxDelayMicros));
            cluster.runUntil("both jobs have ended", () -> jobs.stream().allMatch(SimulatedJob::hasEnded));

            assertThat(this.<VersionedValue>runRequest((service, call) -> service.get(key, call))
                            .value())
                    .as("key %s", key)
                    .asString(UTF_8)
                    .isEqualTo("later");
        }
    }

    @Test
    @ExpectedToFail(
            value = "the store of the earlier report is not conditional, and stays until the other import stores again",
            withExceptions = AssertionError.class)
    void noReadFindsTheEarlierReportOfAConcurrentImportAfterTheLaterOne() {
        SimulatedJob laterJob = createDelayedJob(Kind.IMPORT, createReport(3000, "later"));
        runUntilPermit(() -> laterJob.startTask(cluster.getNode("a1")));
        startJob(Kind.IMPORT, createReport(2000, "earlier"));
        // From its store on, the node of the second import is cut off until the later report has been read.
        var storeSent = new AtomicBoolean();
        NetworkRule rule = cluster.getNetwork().hold(packet -> {
            storeSent.compareAndSet(false, new String(packet.payload(), UTF_8).contains("earlier"));
            return storeSent.get() && packet.involvesHost(cluster.getNode("b1").getHost());
        });
        delayedPermits.removeLast().run();
        cluster.runUntil("the second import has sent its store", storeSent::get);
        delayedPermits.removeLast().run();
        cluster.runFor(Duration.ofMillis(500));
        VersionedValue first = this.runRequest((service, call) -> service.get(KEY, call));
        rule.release();
        cluster.runFor(Duration.ofMillis(500));
        VersionedValue second = this.runRequest((service, call) -> service.get(KEY, call));

        assertThat(Stream.of(first, second).map(record -> new String(record.value(), UTF_8)))
                .isNotEqualTo(List.of("later", "earlier"));
    }

    @Test
    void aLateImportLeavesAnEarlierReportThatAClientHasRestoredAfterADelete() {
        SimulatedJob job = startJob(Kind.IMPORT, createReport(getTimeMillis() + 60_000, "job"));
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        restoreReport(1000, "client");
        // The purge of another key's tombstone makes the store fail, so the import reads the key again.
        cluster.runFor(Duration.ofSeconds(70));
        this.<WriteResult>runRequest((service, call) -> service.delete(Key.of("{vehicle:1}:other"), call));
        cluster.runFor(Duration.ofMinutes(3));
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("client");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReportThatIsRestoredBetweenTheReservationAndTheStoreOfALimitedRestoreStays(boolean hasEventTime) {
        sendReport(1000, "first");
        long minMicros = (getTimeMillis() - 1000) * 1000;
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        cluster.runFor(Duration.ofSeconds(30));
        SimulatedJob job =
                createDelayedJob(Kind.RESTORE, hasEventTime ? createReport(3000, "backup") : createValue("backup"));
        job.setTimes(minMicros, (getTimeMillis() - 20_000) * 1000);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        restoreReport(2000, "client");
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("client");
    }

    @Test
    void aRestoreBeatsAConcurrentImportOfAnEarlierReport() {
        SimulatedJob restore = startJob(Kind.RESTORE, createReport(3000, "restored"));
        runJob(Kind.IMPORT, createReport(2000, "imported"));
        finishJob(restore);

        assertThat(readAfterDelayedStores()).isEqualTo("restored");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreReportAfterAKilledImportHidesNoLaterReport(boolean hasEventTime) {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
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
    @ExpectedToFail(
            value = "one record holds the reservations of both jobs, and RESTOREREPORT loses to the higher one",
            withExceptions = AssertionError.class)
    void theFirstOfTwoInterruptedJobsLosesToALaterRestoreReport() {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        restoreReport(5000, "first");
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(Kind.RESTORE, createReport(2000, "wrong"));
        interruptJob(Kind.IMPORT, createValue("unstored"));
        delayedPermits.removeLast();
        restoreReport(6000, "good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    @ExpectedToFail(
            value =
                    "the second job's report has the timestamp of the first job's value, whose reservation hides its own",
            withExceptions = AssertionError.class)
    void theSecondOfTwoInterruptedJobsLosesToALaterRestoreReport() {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        restoreReport(5000, "first");
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(Kind.IMPORT, createValue("unstored"));
        delayedPermits.clear();
        interruptJob(Kind.RESTORE, createReport(2000, "wrong"));
        restoreReport(6000, "good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theLaterOfTwoRestoredReportsWinsAlthoughAnImportIsKilledBetweenThem() {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        restoreReport(5000, "first");
        cluster.runFor(Duration.ofSeconds(30));
        SimulatedNode node = cluster.getNode("c1");
        NetworkRule heldStores = cluster.getNetwork()
                .hold(packet -> packet.type() == RequestBatch.STORE_TYPE
                        && packet.source().equals(node.getHost()));
        cluster.getNetwork()
                .drop(packet -> packet.type() == RequestBatch.QUERY_TYPE
                        && !packet.source().equals(node.getHost())
                        && packet.destination().equals(node.getHost()));
        List<Boolean> results = new ArrayList<>();
        node.getNode()
                .getCoordinator(0)
                .restoreReport(
                        KEY,
                        new EventTimeWrite(9000, "later".getBytes(UTF_8)),
                        RestoreDriver.createCall(node, Callback.of(results::add, _ -> {})));
        cluster.runUntil("the later report is being stored", () -> heldStores.getMatchCount() > 0);
        interruptJob(Kind.IMPORT, createValue("unstored"));
        delayedPermits.clear();
        restoreReport(6000, "earlier");
        heldStores.release();
        cluster.runUntil("the later report has succeeded", () -> !results.isEmpty());

        assertThat(readAfterDelayedStores()).isEqualTo("later");
    }

    @Test
    void theTimesOfARestoreFindTheValueOfAnEarlierLimitedRestore() {
        setValue("bad");
        cluster.runFor(Duration.ofSeconds(30));
        long minMicros = getMinDueMicros();
        SimulatedJob job = createDelayedJob(Kind.RESTORE, createValue("wrong"));
        job.setChangedBefore((getTimeMillis() - 20_000) * 1000);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        finishJob(job);

        replaceKey(new KeyReplacer.Selection(minMicros, getTimeMillis() * 1000, false, getTimeMillis() * 1000));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theTimesOfARestoreFindTheReportOfAnEarlierRestore() {
        long minMicros = (getTimeMillis() - 1000) * 1000;
        sendReport(getTimeMillis(), "bad");
        cluster.runFor(Duration.ofSeconds(30));
        runJob(Kind.RESTORE, createReport(1000, "wrong"));

        replaceKey(new KeyReplacer.Selection(minMicros, getTimeMillis() * 1000, false, getTimeMillis() * 1000));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @CsvSource({"SET, false", "SET, true", "SETNEWER, false", "SETNEWER, true", "DEL, false", "DEL, true"})
    void aRestoreOfWrongBackupsIsCorrectedWithTheSameTimes(String command, boolean hasEventTime) {
        long minMicros = getMinDueMicros();
        writeBadValue(command);
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofMinutes(3));
        for (String value : List.of("wrong", "wrong too")) {
            SimulatedJob job =
                    createDelayedJob(Kind.RESTORE, hasEventTime ? createReport(1000, value) : createValue(value));
            job.setTimes(minMicros, maxMicros);
            runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
            finishJob(job);
            assertThat(readAfterDelayedStores()).isEqualTo(value);
        }

        replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @MethodSource("getKindsAndHistories")
    void onlyTimesThatEncloseAJobFindItsReportAfterLaterJobs(Kind kind, boolean hasOldReport) {
        if (hasOldReport) {
            sendReport(1000, "old");
            this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        }
        cluster.runFor(Duration.ofSeconds(30));
        long minMicros = (getTimeMillis() - 1000) * 1000;
        runJob(kind, createReport(2000, "wrong"));
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofSeconds(30));
        // The last job writes the equal report again, above the open reservations.
        interruptJob(Kind.RESTORE, createReport(3000, "interrupted"));
        interruptJob(Kind.IMPORT, createValue("interrupted"));
        delayedPermits.clear();
        runJob(kind, createReport(2000, "wrong"));

        replaceKey(new KeyReplacer.Selection(maxMicros, Long.MAX_VALUE, false, getTimeMillis() * 1000));
        assertThat(readAfterDelayedStores()).as("with times after the job").isEqualTo("wrong");

        replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));
        assertThat(readAfterDelayedStores()).as("with times around the job").isEqualTo("good");
    }

    @Test
    @ExpectedToFail(
            value = "two jobs read the job times of the key, and the store of one then replaces the entry of the other",
            withExceptions = AssertionError.class)
    void theTimesOfARestoreFindAReportThatTwoImportsWroteAtOnce() {
        long minMicros = getMinDueMicros();
        List<KeyedValue> backup = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            Key key = Key.of("vehicle:" + index);
            backup.add(new KeyedValue(key, createValue("good")));
            for (String nodeName : List.of("a1", "b1")) {
                var record = new KeyedValue(key, createReport(nodeName.equals("a1") ? 3000 : 2000, "wrong"));
                new SimulatedJob(Kind.IMPORT, record, cluster.getClient(), (_, permit) -> permit.run(), _ -> {})
                        .startTask(cluster.getNode(nodeName));
            }
            cluster.runFor(Duration.ofSeconds(1));
        }
        var selection = new KeyReplacer.Selection(minMicros, Long.MAX_VALUE, true, getTimeMillis() * 1000);

        KeyReplacer.Result result = cluster.runCommand(
                "replace",
                callback -> cluster.getNode("a1")
                        .getNode()
                        .getBackupService()
                        .replaceKeys(backup, selection, permit -> permit.onComplete(null), callback));

        assertThat(result.replacedCount()).isEqualTo(backup.size());
    }

    @Test
    @ExpectedToFail(
            value = "the store of the restore is not conditional, and RESTOREREPORT cannot tell whether it will arrive",
            withExceptions = AssertionError.class)
    void aReportThatIsRestoredBetweenTheLastReadAndTheStoreOfALimitedRestoreStays() {
        sendReport(1000, "first");
        long minMicros = (getTimeMillis() - 1000) * 1000;
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        cluster.runFor(Duration.ofSeconds(30));
        SimulatedJob job = createDelayedJob(Kind.RESTORE, createValue("backup"));
        job.setTimes(minMicros, (getTimeMillis() - 20_000) * 1000);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        // From its store on, the node of the job is cut off until RESTOREREPORT has returned.
        var storeSent = new AtomicBoolean();
        NetworkRule rule = cluster.getNetwork().hold(packet -> {
            storeSent.compareAndSet(false, new String(packet.payload(), UTF_8).contains("backup"));
            return storeSent.get() && packet.involvesHost(cluster.getNode("b1").getHost());
        });
        delayedPermits.removeLast().run();
        cluster.runUntil("the job has sent its store", storeSent::get);
        restoreReport(2000, "client");
        rule.release();

        assertThat(readAfterDelayedStores()).isEqualTo("client");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "SETNEWER", "purged"})
    void aRestoreOfAnExpiredReportKeepsTheTimeOfAnAbsentKey(String scenario) {
        long minMicros = getMinDueMicros();
        byte[] value = "bad".getBytes(UTF_8);
        Expiry expiry = Expiry.ofUnixTime(getTimeMillis() + 1000);
        if (!scenario.equals("purged")) {
            sendReport(1000, "first");
        }
        var report = new EventTimeWrite(getTimeMillis(), value, expiry);
        this.<WriteResult>runRequest((service, call) -> {
            if (scenario.equals("SETNEWER")) {
                service.setNewer(KEY, report, call);
            } else {
                service.set(KEY, value, expiry, call);
            }
        });
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofSeconds(scenario.equals("purged") ? 180 : 3));
        SimulatedJob job = createDelayedJob(
                Kind.RESTORE, new EventTimeWrite(1000, value, Expiry.ofUnixTime(maxMicros / 1000)).toRecord(0));
        job.setTimes(minMicros, maxMicros);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        finishJob(job);

        assertThat(replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000))
                        .replacedCount())
                .isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void aRestoreNamesNoKeyWhoseWriteTimeARunningSetHasReplaced() {
        sendReport(getTimeMillis() + 120_000, "ahead");
        long minMicros = getMinDueMicros();
        setValue("bad");
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofSeconds(10));
        // From its store on, the node of the SET is cut off for a second.
        SimulatedNode node = cluster.getNode("b1");
        var storeSent = new AtomicBoolean();
        NetworkRule rule = cluster.getNetwork().hold(packet -> {
            storeSent.compareAndSet(false, new String(packet.payload(), UTF_8).contains("client"));
            return storeSent.get() && packet.involvesHost(node.getHost());
        });
        node.getNode()
                .getCoordinator(0)
                .set(
                        KEY,
                        "client".getBytes(UTF_8),
                        Expiry.NONE,
                        RestoreDriver.createCall(node, Callback.of(_ -> {}, _ -> {})));
        cluster.runUntil("the SET has sent its store", storeSent::get);
        scheduleTask(1_000_000, rule::release);

        assertThat(replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000)))
                .isEqualTo(new KeyReplacer.Result(1, 0, 0, 0, 0, List.of(), 0));
        assertThat(readAfterDelayedStores()).isEqualTo("client");
    }

    @Test
    void timesThatEncloseARestoreLeaveAReportThatWasReplayedAtItsTimestamp() {
        long minMicros = getMinDueMicros();
        sendReport(getTimeMillis(), "bad");
        runJob(Kind.RESTORE, createReport(1000, "backup"));
        restoreReport(2000, "replayed");

        replaceKey(new KeyReplacer.Selection(minMicros, Long.MAX_VALUE, false, getTimeMillis() * 1000));

        assertThat(readAfterDelayedStores()).isEqualTo("replayed");
    }

    @Test
    void theTimesOfARestoreFindAValueAboveAFutureReportWhoseImportDiedAfterItsStore() {
        sendReport(getTimeMillis() + 120_000, "ahead");
        long minMicros = getMinDueMicros();
        startJob(Kind.IMPORT, createValue("wrong")).endJob(false);
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        // No message of the job's node follows the store.
        var storeSent = new AtomicBoolean();
        NetworkRule rule = cluster.getNetwork().drop(packet -> {
            boolean store = new String(packet.payload(), UTF_8).contains("wrong");
            storeSent.compareAndSet(false, store);
            return storeSent.get()
                    && !store
                    && packet.involvesHost(cluster.getNode("b1").getHost());
        });
        assertThat(readAfterDelayedStores()).isEqualTo("wrong");
        cluster.getNode("b1").restart();
        rule.remove();
        cluster.runFor(Duration.ofMinutes(3));

        replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void aRestoreNamesAKeyWhoseWriteTimeAFailedSetHasReplaced() {
        sendReport(getTimeMillis() + 120_000, "ahead");
        long minMicros = getMinDueMicros();
        setValue("bad");
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofSeconds(10));
        // Only the coordinator stores the value, and then loses its disk.
        NetworkRule rule = cluster.getNetwork().drop(packet -> new String(packet.payload(), UTF_8).contains("unsent"));
        SimulatedNode node = cluster.getNode("a1");
        cluster.<Exception>runCommand(
                "set",
                callback -> node.getNode()
                        .getCoordinator(0)
                        .set(
                                KEY,
                                "unsent".getBytes(UTF_8),
                                Expiry.NONE,
                                RestoreDriver.createCall(node, Callback.of(_ -> {}, callback::onSuccess))));
        node.restartWithDisk(SimulatedDisk::wipe);
        rule.remove();
        cluster.runFor(Duration.ofMinutes(3));

        assertKeyIsUndecided(minMicros, maxMicros);
    }

    @Test
    void aRestoreNamesAKeyWhoseDateAnInterruptedRestoreHasReplaced() {
        skewAllClocks(Duration.ofHours(2));
        setValue("ahead");
        skewAllClocks(Duration.ZERO);
        long minMicros = getMinDueMicros();
        setValue("bad");
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(Kind.RESTORE, createValue("interrupted"));
        delayedPermits.clear();

        assertKeyIsUndecided(minMicros, maxMicros);
    }

    @Test
    void aRestoreNamesAKeyWithoutReportsThatWasWrittenShortlyBeforeItsTimestamp() {
        long minMicros = setValueShortlyBeforeItsTimestamp();

        assertKeyIsUndecided(minMicros, (getTimeMillis() + 1000) * 1000);
    }

    @Test
    @ExpectedToFail(
            value = "a key without reports keeps no write time, so its timestamp counts once that has passed",
            withExceptions = AssertionError.class)
    void theTimesOfARestoreFindASetOfAKeyWithoutReportsAfterItsFutureTimestampHasPassed() {
        long minMicros = setValueShortlyBeforeItsTimestamp();
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofMinutes(3));

        KeyReplacer.Result result =
                replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));

        assertThat(result.replacedCount() + result.undecidedCount()).isOne();
    }

    /** Returns a time before the SET. */
    private long setValueShortlyBeforeItsTimestamp() {
        skewAllClocks(Duration.ofMinutes(2));
        setValue("ahead");
        skewAllClocks(Duration.ZERO);
        long minMicros = getMinDueMicros();
        setValue("bad");
        return minMicros;
    }

    /** The times enclose the SET of "bad". */
    private void assertKeyIsUndecided(long minMicros, long maxMicros) {
        KeyReplacer.Result result =
                replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));
        assertThat(result.undecidedKeys()).containsExactly("vehicle:1");
        assertThat(result.undecidedCount()).isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("bad");

        long laterMicros = (getTimeMillis() + 1000) * 1000;
        assertThat(replaceKey(new KeyReplacer.Selection(laterMicros, Long.MAX_VALUE, false, laterMicros)))
                .as("with times after every write")
                .usingRecursiveComparison()
                .ignoringFields("unfinishedCount")
                .isEqualTo(new KeyReplacer.Result(1, 0, 0, 0, 0, List.of(), 0));
        replaceKey(KeyReplacer.Selection.ALL);
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void aRepeatedImportEndsWithTheSameFutureReport() {
        VersionedValue report = createReport(getTimeMillis() + 120_000, "second line");
        for (int index = 0; index < 2; index++) {
            runJob(Kind.IMPORT, createValue("first line"));
            runJob(Kind.IMPORT, report);

            assertThat(readAfterDelayedStores()).isEqualTo("second line");
        }
    }

    @Test
    void aDeletedKeyKeepsItsTimeWhileARestoreSuspendsPurges() {
        long startMicros = (getTimeMillis() - 500) * 1000;
        RestoreDriver.getRestore(cluster.getNode("c1")).setPurgesSuspended(1, true);
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(replaceKey(new KeyReplacer.Selection(0, 1, false, startMicros))
                        .replacedCount())
                .isZero();
        cluster.runFor(Duration.ofMinutes(10));
        assertThat(cluster.getNode("a1").getStoredValue(KEY))
                .as("after the command has been silent")
                .isNull();
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void itsFutureReportLosesToASetThatFollowsAnotherReport(Kind kind) {
        interruptJob(kind, createReport(getTimeMillis() + 120_000, "wrong"));
        sendReport(getTimeMillis(), "between");
        setValue("good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @ParameterizedTest
    @MethodSource("getKindsAndHistories")
    void aValueRejectsTheReportsFromBeforeItsJob(Kind kind, boolean hasOldReport) {
        if (hasOldReport) {
            sendReport(1000, "old");
        }
        runJob(kind, createValue("job"));

        sendReport(getTimeMillis() - 4000, "late");
        assertThat(readAfterDelayedStores()).isEqualTo("job");
        sendReport(getTimeMillis() - 4000, "later");
        assertThat(readAfterDelayedStores()).isEqualTo("later");
    }

    @Test
    void anImportOfThePresentValueRejectsEarlierReportsToo() {
        setValue("same");
        cluster.runFor(Duration.ofSeconds(30));
        runJob(Kind.IMPORT, createValue("same"));
        sendReport(getTimeMillis() - 10_000, "late");

        assertThat(readAfterDelayedStores()).isEqualTo("same");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aReportKeepsItsEventTime(Kind kind) {
        for (long eventTimeMillis : List.of(5000L, getTimeMillis() + 120_000)) {
            runJob(kind, createReport(eventTimeMillis, "job"));

            sendReport(eventTimeMillis - 1, "earlier");
            assertThat(readAfterDelayedStores()).isEqualTo("job");
            sendReport(eventTimeMillis + 1, "later");
            assertThat(readAfterDelayedStores()).isEqualTo("later");
        }
    }

    @Test
    void anImportedReportReplacesOneOfTheSameEventTime() {
        sendReport(1000, "exported");
        for (String value : List.of("one", "two", "three", "one", "exported")) {
            runJob(Kind.IMPORT, createReport(1000, value));

            assertThat(readAfterDelayedStores()).isEqualTo(value);
        }
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aSetBetweenTheReservationAndTheStoreOfAJobStays(Kind kind) {
        SimulatedJob job = startJob(kind, createValue("job"));
        setValue("client");
        finishJob(job);
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(readAfterDelayedStores()).isEqualTo("client");
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).containsOnlyKeys(KEY);
    }

    @Test
    void aRestoreThatReadsAKeyAgainLeavesAReportFromAfterItsTimes() {
        setValue("bad");
        cluster.runFor(Duration.ofSeconds(30));
        // An open reservation that is not older than the due time makes the next job write twice.
        interruptJob(Kind.RESTORE, createReport(getTimeMillis() + 1000, "ended"));
        interruptJob(Kind.RESTORE, createValue("ended"));
        delayedPermits.clear();
        SimulatedJob job = createDelayedJob(Kind.RESTORE, createValue("backup"));
        job.setChangedBefore((getTimeMillis() - 20_000) * 1000);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        sendReport(getTimeMillis() + 2000, "good");
        // With this reservation above the report, only the times tell the job to leave the key.
        interruptJob(Kind.RESTORE, createReport(getTimeMillis() + 60_000, "ended"));
        delayedPermits.removeLast();
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theTimesOfARestoreFindTheValueOfAnImport() {
        setValue("good");
        cluster.runFor(Duration.ofSeconds(30));
        long startMicros = getTimeMillis() * 1000;
        cluster.runFor(JobWriter.MAX_BACKDATING);
        runJob(Kind.IMPORT, createValue("wrong"));

        assertThat(replaceKey(new KeyReplacer.Selection(startMicros, getTimeMillis() * 1000, false, 0))
                        .replacedCount())
                .isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void aDryRunCountsADeletedKeyAsARunAfterItsPurgeDoes() {
        long startMicros = getTimeMillis() * 1000;
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        cluster.runFor(Duration.ofSeconds(1));
        var dryRun = new KeyReplacer.Selection(0, 1, true, getTimeMillis() * 1000);

        assertThat(replaceKey(dryRun.withStartTime(startMicros - 500_000)).replacedCount())
                .as("deleted during the job")
                .isZero();
        assertThat(replaceKey(dryRun).replacedCount()).isOne();
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getStoredValue(KEY)).isNull();
        assertThat(replaceKey(new KeyReplacer.Selection(0, 1, false, getTimeMillis() * 1000))
                        .replacedCount())
                .isOne();
    }

    @Test
    void aJobOnSlowDisksShowsProgressEverySecond() {
        cluster.getNodes().getAllNodes().forEach(node -> node.getDisk().setLatency(Duration.ofMillis(60)));
        List<KeyedValue> records = IntStream.range(0, 1000)
                .mapToObj(index -> new KeyedValue(Key.of("{depot}" + index), createReport(1000, "good")))
                .toList();
        Set<Long> progressSeconds = new HashSet<>();
        var permits = new WritePermits() {
            @Override
            public void requestPermit(Completion permit) {
                permit.onComplete(null);
            }

            @Override
            public void recordProgress() {
                progressSeconds.add(getTimeMillis() / 1000);
            }
        };
        long startSeconds = getTimeMillis() / 1000;

        cluster.<KeyReplacer.Result>runCommand(
                "replace",
                callback -> cluster.getNode("a1")
                        .getNode()
                        .getBackupService()
                        .replaceKeys(records, KeyReplacer.Selection.ALL, permits, callback));

        assertThat(LongStream.range(startSeconds + 1, getTimeMillis() / 1000))
                .isNotEmpty()
                .isSubsetOf(progressSeconds);
    }

    @Test
    void aScanOmitsReservations() {
        setValue("current");
        interruptJob(Kind.RESTORE, createValue("wrong"));

        assertThat(this.<ScanPage>runRequest((service, call) -> service.scan(TokenRange.ALL, 100, call))
                        .keys())
                .containsExactly(KEY);
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aFinishedJobLeavesOnlyItsKeyAndTheTimeOfAReport(Kind kind) {
        runJob(kind, createValue("good"));
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).containsOnlyKeys(KEY);

        runJob(kind, createReport(getTimeMillis(), "good"));
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).containsOnlyKeys(KEY, JOB_TIME_KEY);
    }

    @Test
    void replicasConvergeAfterAnInterruptedRestoreOfAReportThatItsKeyHolds() {
        setValue("replaced");
        runJob(Kind.RESTORE, createReport(1000, "good"));
        // The reservation is purged, but c1 still has its fingerprint.
        cluster.runFor(Duration.ofMinutes(3));
        NetworkRule lostStores = cluster.getNetwork()
                .drop(packet -> packet.type() == RequestBatch.STORE_TYPE
                        && packet.destination().equals(cluster.getNode("c1").getHost()));
        interruptJob(Kind.RESTORE, createReport(1000, "good"));
        cluster.runFor(Duration.ofSeconds(5));
        lostStores.remove();
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.getNode("c1").getDisk().getImage().getRecords())
                .isEqualTo(cluster.getNode("a1").getDisk().getImage().getRecords());
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theReservationsOfALargeJobAreNoPurgeBacklog() {
        List<KeyedValue> records = IntStream.range(0, 3000)
                .mapToObj(index -> new KeyedValue(Key.of("{depot}" + index), createValue("good")))
                .toList();
        cluster.<KeyReplacer.Result>runCommand(
                "replace",
                callback -> cluster.getNode("a1")
                        .getNode()
                        .getBackupService()
                        .replaceKeys(records, KeyReplacer.Selection.ALL, permit -> permit.onComplete(null), callback));
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).hasSameSizeAs(records);
        assertThat(cluster.getNodes().getAllNodes())
                .noneMatch(node -> node.getDisk().hadPurgeBacklog());
    }

    private static VersionedValue createValue(String value) {
        return new VersionedValue(
                new Version(1, WriteKind.PLAIN.createWriteId(0)), value.getBytes(UTF_8), VersionedValue.NO_EXPIRY);
    }

    private static VersionedValue createReport(long eventTimeMillis, String value) {
        return new EventTimeWrite(eventTimeMillis, value.getBytes(UTF_8)).toRecord(0);
    }

    private long getTimeMillis() {
        return cluster.getSimulation().getTrueTimeMillis();
    }

    private KeyReplacer.Result replaceKey(KeyReplacer.Selection selection) {
        return cluster.runCommand("replace", callback -> startReplacement(selection, callback));
    }

    private void startReplacement(KeyReplacer.Selection selection, Callback<KeyReplacer.Result> callback) {
        cluster.getNode("a1")
                .getNode()
                .getBackupService()
                .replaceKeys(
                        List.of(new KeyedValue(KEY, createValue("good"))),
                        selection,
                        permit -> permit.onComplete(null),
                        callback);
    }

    private SimulatedJob createDelayedJob(Kind kind, VersionedValue value) {
        return new SimulatedJob(
                kind,
                new KeyedValue(KEY, value),
                cluster.getClient(),
                (_, permit) -> delayedPermits.add(permit),
                _ -> {});
    }

    private void runUntilPermit(Runnable step) {
        int permitCount = delayedPermits.size();
        step.run();
        cluster.runUntil("the job has sent a permit", () -> delayedPermits.size() > permitCount);
    }

    /** Returns a job whose first permit is delayed. */
    private SimulatedJob startJob(Kind kind, VersionedValue value) {
        SimulatedJob job = createDelayedJob(kind, value);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        return job;
    }

    private void finishJob(SimulatedJob job) {
        while (!job.hasEnded()) {
            delayedPermits.removeLast().run();
            cluster.runUntil("the job has ended or sent a permit", () -> job.hasEnded() || !delayedPermits.isEmpty());
        }
    }

    private void interruptJob(Kind kind, VersionedValue value) {
        startJob(kind, value).endJob(false);
    }

    /** Leaves an ended import's reservation 30 s above the store of a SET whose query preceded the import. */
    private void interruptJobDuringSet() {
        setValue("current");
        long timestampMicros = getTimestampMicros("a1");
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(Kind.IMPORT, createValue("wrong"));
        var overlapping = new VersionedValue(
                new Version(timestampMicros + 1000, WriteKind.PLAIN.createWriteId(2)),
                new byte[1],
                VersionedValue.NO_EXPIRY);
        cluster.getNodes().getAllNodes().forEach(node -> node.getDisk().mergeRecord(new KeyedValue(KEY, overlapping)));
    }

    /** Returns the lowest timestamp of a value without an event time whose job reads its key now. */
    private long getMinDueMicros() {
        return (getTimeMillis() - JobWriter.MAX_BACKDATING.toMillis()) * 1000;
    }

    /** Waits for the third replica first. */
    private long getTimestampMicros(String nodeName) {
        cluster.runFor(Duration.ofSeconds(1));
        return cluster.getNode(nodeName).getStoredValue(KEY).version().timestampMicros();
    }

    private void runJob(Kind kind, VersionedValue value) {
        var job = new SimulatedJob(
                kind,
                new KeyedValue(KEY, value),
                cluster.getClient(),
                (_, permit) -> permit.run(),
                successful -> assertThat(successful).isTrue());
        job.startTask(cluster.getNode("a1"));
        cluster.runUntil("the job has ended", job::hasEnded);
    }

    private String readAfterDelayedStores() {
        delayedPermits.forEach(Runnable::run);
        delayedPermits.clear();
        cluster.runFor(Duration.ofSeconds(5));
        List<VersionedValue> values = cluster.getNodes().getAllNodes().stream()
                .map(node -> node.getStoredValue(KEY))
                .toList();
        assertThat(values).containsOnly(values.getFirst());
        return values.getFirst() == null ? null : new String(values.getFirst().value(), UTF_8);
    }

    /** Wipes the disks of the two other racks. */
    private void recoverFromRackOfJob() {
        cluster.runFor(Duration.ofSeconds(1));
        cluster.acceptDataLoss();
        List<SimulatedNode> damagedNodes = List.of(cluster.getNode("a1"), cluster.getNode("c1"));
        damagedNodes.forEach(node -> node.restartWithDisk(SimulatedDisk::wipe));
        cluster.runFor(Duration.ofSeconds(30));
        cluster.<RangeSet>runCommand(
                "recover", callback -> cluster.getNode("b1").getAdmin().recoverUnavailableRanges(callback::onSuccess));
        cluster.awaitSettled();
    }

    private void scheduleTask(int delayMicros, Runnable task) {
        cluster.getSimulation().getScheduler().schedule(Duration.ofNanos(1000L * delayMicros), task);
    }

    private void skewAllClocks(Duration skew) {
        cluster.getNodes().getAllNodes().forEach(node -> node.getHost().setClockSkew(skew));
        cluster.runFor(Duration.ofSeconds(10));
    }

    private void deleteAndPurge() {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getStoredValue(KEY)).isNull();
    }

    private void setValue(String value) {
        this.<WriteResult>runRequest((service, call) -> service.set(KEY, value.getBytes(UTF_8), Expiry.NONE, call));
    }

    private void sendReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(UTF_8));
        this.<WriteResult>runRequest((service, call) -> service.setNewer(KEY, report, call));
    }

    private void restoreReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(UTF_8));
        this.<Boolean>runRequest((service, call) -> service.restoreReport(KEY, report, call));
    }

    private <T> T runRequest(BiConsumer<KeyValueService, ClientCall<T>> request) {
        return cluster.runCommand(
                "request",
                callback -> request.accept(
                        cluster.getNode("a1").getNode().getCoordinator(0),
                        RestoreDriver.createCall(cluster.getNode("a1"), callback)));
    }
}
