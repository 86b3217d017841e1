package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.client.SimulatedJob.Kind;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys that the times of {@code restore --match} select. */
class RestoreSelectionTest extends JobFixture {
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
    void theTimesOfARestoreFindTheValueOfAStoppedImport() {
        setValue("good");
        cluster.runFor(Duration.ofSeconds(30));
        startJob(Kind.IMPORT, createValue("wrong")).endJob(false);
        assertThat(readAfterDelayedStores()).isEqualTo("wrong");

        replaceKey(new KeyReplacer.Selection((getTimeMillis() - 15_000) * 1000, getTimeMillis() * 1000, false, 0));

        assertThat(readAfterDelayedStores()).isEqualTo("good");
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
        deleteKey();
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
                createValue("good"),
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
        resetEventTime();
        setValue("reset");

        assertTimesSelectWrite(command);
    }

    @Test
    void theTimesOfARestoreFindASetAboveAFarFutureTimestampAfterAnIgnoredReport() {
        skewAllClocks(Duration.ofHours(2));
        setValue("ahead");
        skewAllClocks(Duration.ZERO);
        resetEventTime();
        cluster.runFor(Duration.ofSeconds(10));
        long minMicros = getChangedAfterMicros();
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

    @Test
    void theTimesOfARestoreFindTheDeletionOfAnEarlierRestore() {
        sendReport(1000, "first");
        deleteKey();
        cluster.runFor(Duration.ofSeconds(1));
        VersionedValue tombstone = cluster.getNode("a1").getStoredValue(KEY);
        sendReport(getTimeMillis(), "current");
        cluster.runFor(Duration.ofSeconds(30));
        long minMicros = getChangedAfterMicros();
        runJob(Kind.RESTORE, tombstone);
        long maxMicros = getTimeMillis() * 1000;
        cluster.runFor(Duration.ofSeconds(10));

        replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));

        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getNode("a1").getStoredValue(KEY).isTombstone()).isFalse();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theTimesOfARestoreFindTheValueOfAnEarlierLimitedRestore() {
        setValue("bad");
        cluster.runFor(Duration.ofSeconds(30));
        long minMicros = getChangedAfterMicros();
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
        long minMicros = getChangedAfterMicros();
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
            deleteKey();
        }
        cluster.runFor(Duration.ofSeconds(30));
        long minMicros = (getTimeMillis() - 1000) * 1000;
        runJob(kind, createReport(2000, "wrong"));
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofSeconds(30));
        // The last job finds the equal report, and changes only its revision.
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
    void theTimesOfARestoreFindAReportThatTwoImportsWroteAtOnce() {
        long minMicros = getChangedAfterMicros();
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

    @ParameterizedTest
    @ValueSource(strings = {"SET", "SETNEWER", "purged"})
    void aRestoreOfAnExpiredReportKeepsTheTimeOfAnAbsentKey(String scenario) {
        long minMicros = getChangedAfterMicros();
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
        replaceKey(
                new EventTimeWrite(1000, value, Expiry.ofUnixTime(maxMicros / 1000)).toRecord(0),
                new KeyReplacer.Selection(minMicros, maxMicros, false, 0));

        assertThat(replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000))
                        .replacedCount())
                .isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void aRestoreLeavesARunningSetAboveAFutureReport() {
        sendReport(getTimeMillis() + 120_000, "ahead");
        long minMicros = getChangedAfterMicros();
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

        replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));

        assertThat(readAfterDelayedStores()).isEqualTo("client");
    }

    @Test
    void timesThatEncloseARestoreLeaveAReportThatWasReplayedAtItsTimestamp() {
        long minMicros = getChangedAfterMicros();
        sendReport(getTimeMillis(), "bad");
        runJob(Kind.RESTORE, createReport(1000, "backup"));
        restoreReport(2000, "replayed");

        replaceKey(new KeyReplacer.Selection(minMicros, Long.MAX_VALUE, false, getTimeMillis() * 1000));

        assertThat(readAfterDelayedStores()).isEqualTo("replayed");
    }

    @Test
    void theTimesOfARestoreFindAValueAboveAFutureReportWhoseImportDiedAfterItsStore() {
        sendReport(getTimeMillis() + 120_000, "ahead");
        long minMicros = getChangedAfterMicros();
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
    void theTimesOfARestoreFindASetAboveAFutureReportAfterAFailedSet() {
        sendReport(getTimeMillis() + 120_000, "ahead");
        long minMicros = getChangedAfterMicros();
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

        assertTimesSelectBadValue(minMicros, maxMicros);
    }

    @Test
    void theTimesOfARestoreFindASetAboveAFarFutureTimestampAfterAnInterruptedRestore() {
        skewAllClocks(Duration.ofHours(2));
        setValue("ahead");
        skewAllClocks(Duration.ZERO);
        long minMicros = getChangedAfterMicros();
        setValue("bad");
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofSeconds(30));
        interruptJob(Kind.RESTORE, createValue("interrupted"));
        delayedPermits.clear();

        assertTimesSelectBadValue(minMicros, maxMicros);
    }

    @Test
    void theTimesOfARestoreFindASetOfAKeyWithoutReportsShortlyBeforeItsTimestamp() {
        long minMicros = setValueShortlyBeforeItsTimestamp();

        assertTimesSelectBadValue(minMicros, (getTimeMillis() + 1000) * 1000);
    }

    @Test
    void theTimesOfARestoreFindASetOfAKeyWithoutReportsAfterItsFutureTimestampHasPassed() {
        long minMicros = setValueShortlyBeforeItsTimestamp();
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofMinutes(3));

        assertTimesSelectBadValue(minMicros, maxMicros);
    }

    @Test
    void aDeletedKeyKeepsItsTimeWhileARestoreSuspendsPurges() {
        long startMicros = (getTimeMillis() - 500) * 1000;
        RestoreDriver.getRestore(cluster.getNode("c1")).setPurgesSuspended(1, true);
        deleteKey();
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(replaceKey(new KeyReplacer.Selection(0, 1, false, startMicros))
                        .replacedCount())
                .isZero();
        cluster.runFor(Duration.ofMinutes(10));
        assertThat(cluster.getNode("a1").getStoredValue(KEY))
                .as("after the command has been silent")
                .isNull();
    }

    @Test
    void aRestoreThatReadsAKeyAgainLeavesAReportFromAfterItsTimes() {
        setValue("bad");
        cluster.runFor(Duration.ofSeconds(30));
        SimulatedJob job = createDelayedJob(Kind.RESTORE, createValue("backup"));
        job.setChangedBefore((getTimeMillis() - 20_000) * 1000);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        restoreReport(getTimeMillis() + 2000, "good");
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theTimesOfARestoreFindTheValueOfAnImport() {
        setValue("good");
        cluster.runFor(Duration.ofSeconds(30));
        long startMicros = getChangedAfterMicros();
        runJob(Kind.IMPORT, createValue("wrong"));

        assertThat(replaceKey(new KeyReplacer.Selection(startMicros, (getTimeMillis() + 1000) * 1000, false, 0))
                        .replacedCount())
                .isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void aDryRunCountsADeletedKeyAsARunAfterItsPurgeDoes() {
        long startMicros = getTimeMillis() * 1000;
        deleteKey();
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
    void aDryRunChangesNoRecord() {
        for (String value : List.of("good", "bad")) {
            setValue(value);
            cluster.runFor(Duration.ofSeconds(1));
            VersionedValue record = cluster.getNode("a1").getStoredValue(KEY);

            replaceKey(new KeyReplacer.Selection(Long.MIN_VALUE, Long.MAX_VALUE, true, 0));

            assertThat(cluster.getNode("a1").getStoredValue(KEY)).isEqualTo(record);
        }
    }

    @Test
    void aKeyWithoutARecordStaysSelectedByAllTimesAfterARestoreOfAnExpiredReport() {
        long nowMicros = getTimeMillis() * 1000;
        replaceKey(
                new EventTimeWrite(1000, new byte[1], Expiry.ofUnixTime(2000)).toRecord(0),
                new KeyReplacer.Selection(nowMicros - 20_000_000, nowMicros - 10_000_000, false, nowMicros));

        KeyReplacer.Result result = replaceKey(nowMicros - 40_000_000, nowMicros - 30_000_000);

        assertThat(result.replacedCount()).isOne();
        assertThat(result.undatedCount()).isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void theDelayedStoreOfAnImportDoesNotAppearAfterARestoreThatEnclosesIt() {
        setValue("current");
        cluster.runFor(Duration.ofSeconds(30));
        long minMicros = getChangedAfterMicros();
        interruptJob(Kind.IMPORT, createValue("wrong"));

        assertThat(replaceKey(minMicros, (getTimeMillis() + 1000) * 1000).replacedCount())
                .isZero();

        assertThat(readAfterDelayedStores()).isEqualTo("current");
    }

    /** The times leave the first value, and the second equals the backup's. */
    @ParameterizedTest
    @ValueSource(strings = {"current", "good"})
    void theUncertainSetOfAnAbsentNodeDoesNotAppearAfterARestoreThatEnclosesIt(String value) {
        setValue(value);
        cluster.runFor(Duration.ofSeconds(30));
        long minMicros = getChangedAfterMicros();
        NetworkRule lostStores =
                cluster.getNetwork().drop(packet -> new String(packet.payload(), UTF_8).contains("uncertain"));
        SimulatedNode node = cluster.getNode("c1");
        node.getNode()
                .getCoordinator(0)
                .set(
                        KEY,
                        "uncertain".getBytes(UTF_8),
                        Expiry.NONE,
                        RestoreDriver.createCall(node, Callback.of(_ -> {}, _ -> {})));
        cluster.runUntil("the SET has sent its store", () -> lostStores.getMatchCount() > 0);
        NetworkRule partition = cluster.partition("c1");
        lostStores.remove();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(node.getStoredValue(KEY).value()).asString(UTF_8).isEqualTo("uncertain");

        replaceKey(minMicros, getTimeMillis() * 1000);

        partition.remove();
        cluster.runFor(Duration.ofMinutes(1));
        assertThat(readAfterDelayedStores()).isEqualTo(value);
    }

    @Test
    void aRestoreReplacesAnEarlierUncertainSetThatAppearsAfterItsRead() {
        long minMicros = getChangedAfterMicros();
        setValue("bad");
        cluster.runFor(Duration.ofSeconds(10));
        SimulatedJob job = createDelayedJob(Kind.RESTORE, createValue("good"));
        job.setTimes(minMicros, (getTimeMillis() - 5000) * 1000);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        var uncertain = new VersionedValue(
                new Version((getTimeMillis() - 8000) * 1000 + 500, WriteKind.PLAIN.createWriteId(2)),
                new byte[1],
                VersionedValue.NO_EXPIRY);
        cluster.getNodes().getAllNodes().forEach(node -> node.getDisk().mergeRecord(new KeyedValue(KEY, uncertain)));
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    private void writeBadValue(String command) {
        switch (command) {
            case "SET" -> setValue("bad");
            case "SETNEWER" -> sendReport(getTimeMillis(), "bad");
            case "DEL" -> deleteKey();
            default -> runJob(Kind.IMPORT, createValue("bad"));
        }
    }

    private void assertTimesSelectWrite(String command) {
        cluster.runFor(Duration.ofSeconds(10));
        long minMicros = getChangedAfterMicros();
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

    /** Returns a time before the SET. */
    private long setValueShortlyBeforeItsTimestamp() {
        skewAllClocks(Duration.ofMinutes(2));
        setValue("ahead");
        skewAllClocks(Duration.ZERO);
        long minMicros = getChangedAfterMicros();
        setValue("bad");
        return minMicros;
    }

    /** Returns the present with the margin that the manual asks for. */
    private long getChangedAfterMicros() {
        return (getTimeMillis() - 1000) * 1000;
    }

    /** The times enclose the SET of "bad". */
    private void assertTimesSelectBadValue(long minMicros, long maxMicros) {
        replaceKey(maxMicros, Long.MAX_VALUE);
        assertThat(readAfterDelayedStores()).as("with times after the SET").isEqualTo("bad");

        assertThat(replaceKey(minMicros, maxMicros).replacedCount()).isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }
}
