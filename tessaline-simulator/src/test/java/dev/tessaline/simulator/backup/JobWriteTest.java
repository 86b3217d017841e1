package dev.tessaline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.backup.WritePermits;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.client.SimulatedJob.Kind;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.ClusterSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What a job leaves in its key, and which reports that key then takes. */
class JobWriteTest extends JobFixture {
    @Test
    void anImportedReportReplacesARestoredOneOfTheSameEventTime() {
        deleteKey();
        restoreReport(1000, "exported");
        for (String value : List.of("one", "two", "three", "one", "exported")) {
            runJob(Kind.IMPORT, createReport(1000, value));

            assertThat(readAfterDelayedStores()).isEqualTo(value);
        }
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).containsOnlyKeys(KEY);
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

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aJobThatOverlapsARecoveryStoresItsValue(Kind kind) {
        setValue("current");
        SimulatedJob job = startJob(kind, createValue("job"));
        recoverFromRackOfJob();
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("job");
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

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aFinishedJobLeavesOnlyItsKey(Kind kind) {
        runJob(kind, createValue("good"));
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).containsOnlyKeys(KEY);

        runJob(kind, createReport(getTimeMillis(), "good"));
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).containsOnlyKeys(KEY);
    }

    @Test
    void replicasConvergeAfterOneMissesARestoreOfAReportThatItsKeyHolds() {
        setValue("replaced");
        runJob(Kind.RESTORE, createReport(1000, "good"));
        cluster.runFor(Duration.ofMinutes(3));
        NetworkRule lostStores = cluster.getNetwork()
                .drop(packet -> packet.type() == RequestBatch.STORE_TYPE
                        && packet.destination().equals(cluster.getNode("c1").getHost()));
        runJob(Kind.RESTORE, createReport(1000, "good"));
        cluster.runFor(Duration.ofSeconds(5));
        lostStores.remove();
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.getNode("c1").getDisk().getImage().getRecords())
                .isEqualTo(cluster.getNode("a1").getDisk().getImage().getRecords());
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void aLargeJobLeavesNoPurgeBacklog() {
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

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aJobWritesAnAbsentKeyAfterAPurgeOfAnEarlierTombstone(Kind kind) {
        Key otherKey = Key.of("{vehicle:1}:other");
        this.<WriteResult>runRequest((service, call) -> service.delete(otherKey, call));
        cluster.runFor(Duration.ofSeconds(59));
        SimulatedJob job = startJob(kind, createValue("job"));
        cluster.runUntil("the tombstone is purged", () -> cluster.getNode("b1").getStoredValue(otherKey) == null);

        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("job");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void onlyANewJobWritesAnAbsentKeyAfterAPurgeHasPassedItsRead(Kind kind) {
        SimulatedJob job = startJob(kind, createValue("job"));
        this.<WriteResult>runRequest((service, call) -> service.delete(Key.of("{vehicle:1}:other"), call));
        cluster.runFor(Duration.ofMinutes(3));

        // The key looks as if the job had written it, and a client had deleted it before that purge.
        assertThat(readAfterDelayedStores()).isNull();
        assertThat(job.hasEnded()).isFalse();
        runJob(kind, createValue("job"));
        assertThat(readAfterDelayedStores()).isEqualTo("job");
    }

    @Test
    void bothJobsAreRefusedDuringAnUpgrade() {
        cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        MixedReleases.initializeCluster(cluster, 3, TokenScheme.GROUPED).upgradeNode(cluster.getNode("a1"));
        cluster.awaitSettled();
        var record = new ImportedRecord(new byte[1], VersionedValue.NO_EXPIRY, OptionalLong.empty(), new byte[0]);

        Exception importFailure =
                this.<ImportedRecord.Outcome>awaitFailure((service, call) -> service.importRecord(KEY, record, call));
        Exception restoreFailure = cluster.runCommand(
                "replace",
                callback -> startReplacement(
                        createValue("good"), KeyReplacer.Selection.ALL, Callback.of(_ -> {}, callback::onSuccess)));

        assertThat(List.of(importFailure, restoreFailure))
                .allSatisfy(failure -> assertThat(failure).hasMessageContainingAll("0.7.0", "upgrade"));
        assertThat(readAfterDelayedStores()).isNull();
    }

    @Test
    void aRestoreThatLeavesAKeyAbsentLeavesNoRecord() {
        replaceKey(
                new VersionedValue(new Version(1, WriteKind.PLAIN.createWriteId(0)), new byte[1], 2000),
                KeyReplacer.Selection.ALL);

        assertThat(this.<ScanPage>runRequest((service, call) -> service.scan(TokenRange.ALL, 100, call))
                        .keys())
                .isEmpty();
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).isEmpty();
    }

    @Test
    void aRestoredTombstoneRejectsTheReportsFromBeforeItsDelete() {
        var tombstone = VersionedValue.createTombstone(new Version(5_000_500, WriteKind.AFTER_REPORT.createWriteId(2)));

        assertThat(replaceKey(tombstone, KeyReplacer.Selection.ALL).replacedCount())
                .isZero();

        cluster.runFor(Duration.ofMinutes(3));
        sendReport(5000, "deleted");
        assertThat(readAfterDelayedStores()).isNull();
        sendReport(5001, "later");
        assertThat(readAfterDelayedStores()).isEqualTo("later");
    }

    @Test
    void aRestoredEventTimeBeyondTheLimitCountsAsThePresent() {
        runJob(Kind.RESTORE, createReport(getTimeMillis() + 3_600_000, "future"));

        sendReport(getTimeMillis() - 2000, "earlier");
        assertThat(readAfterDelayedStores()).isEqualTo("future");
        sendReport(getTimeMillis(), "later");
        assertThat(readAfterDelayedStores()).isEqualTo("later");
    }
}
