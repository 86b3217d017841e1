package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.client.SimulatedJob.Kind;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.ClusterSettings;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports and restores of a key whose floor or version is in the future. */
class FutureTimestampJobTest extends JobFixture {
    private static final Duration YEAR = Duration.ofDays(365);

    @ParameterizedTest
    @MethodSource("getKindsAndHistories")
    void aJobResetsNoKey(Kind kind, boolean hasReportHistory) {
        writeWhileClocksAreAhead(YEAR, hasReportHistory);

        runJob(kind, createValue("job"));

        assertReportIsRefused();
        assertThat(readAfterDelayedStores()).isEqualTo("job");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aJobShortlyBeforeTheFutureTimestampKeepsTheRefusal(Kind kind) {
        writeWhileClocksAreAhead(Duration.ofMinutes(4), true);

        for (int index = 0; index < 2; index++) {
            runJob(kind, createValue("job" + index));
            assertReportIsRefused();
        }
    }

    @ParameterizedTest
    @MethodSource("getKindsAndHistories")
    void aReportIsOrderedAgainstTheValueOfAResetKeyByItsTrueTime(Kind kind, boolean hasReportHistory) {
        resetKeyFromTheFuture(hasReportHistory);
        long beforeMillis = getTimeMillis() - 10;
        runJob(kind, createValue("job"));

        sendReport(beforeMillis, "before");
        assertThat(readAfterDelayedStores()).isEqualTo("job");
        sendReport(getTimeMillis(), "after");
        assertThat(readAfterDelayedStores()).isEqualTo("after");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aDeletedReportStaysIgnoredAfterAnEarlierOneIsRestored(Kind kind) {
        resetKeyFromTheFuture(true);
        long eventTimeMillis = getTimeMillis() + 10;
        sendReport(eventTimeMillis, "deleted");
        deleteKey();
        runJob(kind, createReport(eventTimeMillis - 1000, "restored"));

        sendReport(eventTimeMillis, "deleted");

        assertThat(readAfterDelayedStores()).isEqualTo("restored");
        assertThat(this.<VersionedValue>runRequest((service, call) -> service.get(KEY, call))
                        .getEventTimeMillis())
                .hasValue(eventTimeMillis - 1000);
        sendReport(getTimeMillis(), "later");
        assertThat(readAfterDelayedStores()).isEqualTo("later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldReportReplacesNoSetFromWhileAllClocksWereBehind(boolean holdsRestoredReport) {
        sendReport(getTimeMillis(), "current");
        if (holdsRestoredReport) {
            deleteKey();
            restoreReport(1000, "restored");
        }
        skewAllClocks(Duration.ofHours(-2));
        setValue("set");
        skewAllClocks(Duration.ZERO);

        assertThat(importReport(getTimeMillis() - 3_600_000, "old")).isEqualTo("set");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatedImportOfAReportThatIsAheadReplacesNoLaterSet(boolean wasReset) {
        if (wasReset) {
            resetKeyFromTheFuture(true);
        }
        long eventTimeMillis = getTimeMillis() + 120_000;
        assertThat(importReport(eventTimeMillis, "imported")).isEqualTo("imported");
        setValue("set");

        assertThat(importReport(eventTimeMillis, "imported")).isEqualTo("set");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void anImportedReportIsOrderedAgainstAValueByItsTrueTime(boolean valueImported, boolean hasReportHistory) {
        if (hasReportHistory) {
            resetKeyFromTheFuture(true);
        } else {
            purgeWhileClocksAreAhead();
        }
        long beforeMillis = getTimeMillis() - 10;
        if (valueImported) {
            runJob(Kind.IMPORT, createValue("value"));
        } else {
            setValue("value");
        }

        assertThat(importReport(beforeMillis, "before")).isEqualTo("value");
        assertThat(importReport(getTimeMillis(), "after")).isEqualTo("after");
        sendReport(beforeMillis, "before");
        assertThat(readAfterDelayedStores()).isEqualTo("after");
    }

    @Test
    void aRepeatedImportOfAValueAndAFutureReportEndsWithTheReport() {
        resetKeyFromTheFuture(true);
        long eventTimeMillis = getTimeMillis() + 120_000;

        for (int runIndex = 0; runIndex < 2; runIndex++) {
            runJob(Kind.IMPORT, createValue("value"));

            assertThat(importReport(eventTimeMillis, "report"))
                    .as("run %d", runIndex)
                    .isEqualTo("report");
        }
    }

    @Test
    void anImportedReportReplacesNoValueWithAFutureFloor() {
        writeWhileClocksAreAhead(YEAR, true);

        var record = new ImportedRecord(
                new byte[1], VersionedValue.NO_EXPIRY, OptionalLong.of(getTimeMillis()), new byte[0]);

        assertThat(this.<ImportedRecord.Outcome>awaitFailure(
                        (service, call) -> service.importRecord(KEY, record, call)))
                .hasMessageContaining("RESETEVENTTIME");
        assertThat(readAfterDelayedStores()).isEqualTo("ahead");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatedReportChangesNothingAfterAnImportAndAConcurrentDelete(boolean importEnded) {
        resetKeyFromTheFuture(true);
        for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 500) {
            setValue("set");
            if (importEnded) {
                interruptJob(Kind.IMPORT, createValue("ended"));
            } else {
                assertThat(importReport(getTimeMillis() + 20, "imported")).isEqualTo("imported");
            }
            List<WriteResult> results = new ArrayList<>();
            SimulatedNode node = cluster.getNode("c1");
            scheduleTask(
                    delayMicros,
                    () -> node.getNode()
                            .getCoordinator(0)
                            .delete(KEY, RestoreDriver.createCall(node, Callback.of(results::add, _ -> {}))));
            long eventTimeMillis = getTimeMillis() + 2000;
            sendReport(eventTimeMillis, "report");
            cluster.runUntil("the DEL has ended", () -> !results.isEmpty());
            String value = readAfterDelayedStores();

            sendReport(eventTimeMillis, "report");

            assertThat(readAfterDelayedStores())
                    .as("delayMicros=%d", delayMicros)
                    .isEqualTo(value);
        }
    }

    @ParameterizedTest
    @CsvSource({"SETNEWER, false", "RESTOREREPORT, false", "RESTOREREPORT, true"})
    void aLateReportReplacesNoValueOfAConcurrentJob(String command, boolean deleted) {
        resetKeyFromTheFuture(true);
        if (deleted) {
            deleteKey();
        }
        var report = new EventTimeWrite(getTimeMillis() + 10, "late".getBytes(UTF_8));
        cluster.runFor(Duration.ofSeconds(30));
        SimulatedNode node = cluster.getNode("b1");
        // From its first query on, the node of the report is cut off until the import has ended.
        var querySent = new AtomicBoolean();
        NetworkRule rule = cluster.getNetwork().hold(packet -> {
            boolean fromNode = packet.source().equals(node.getHost());
            querySent.compareAndSet(false, fromNode && packet.type() == RequestBatch.QUERY_TYPE);
            return querySent.get() && fromNode && packet.type() == RequestBatch.STORE_TYPE;
        });
        List<Object> results = new ArrayList<>();
        KeyValueService service = node.getNode().getCoordinator(0);
        if (command.equals("SETNEWER")) {
            service.setNewer(KEY, report, RestoreDriver.createCall(node, Callback.of(results::add, _ -> {})));
        } else {
            service.restoreReport(KEY, report, RestoreDriver.createCall(node, Callback.of(results::add, _ -> {})));
        }
        cluster.runUntil("the report has read the key", () -> rule.getMatchCount() > 0);
        runJob(Kind.IMPORT, createValue("job"));
        rule.release();
        cluster.runUntil("the report has succeeded", () -> !results.isEmpty());

        assertThat(readAfterDelayedStores()).isEqualTo("job");
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "false, true"})
    void aDeletedReportStaysIgnoredAfterARestoreAndAWriteThatFollowsWrongClocks(boolean purged, boolean valueImported) {
        long eventTimeMillis = getTimeMillis() + 290_000;
        sendReport(eventTimeMillis, "deleted");
        deleteKey();
        restoreReport(1000, "restored");
        if (purged) {
            purgeWhileClocksAreAhead();
        } else {
            skewAllClocks(YEAR);
            interruptJob(Kind.IMPORT, createValue("ended"));
            skewAllClocks(Duration.ZERO);
        }
        if (valueImported) {
            runJob(Kind.IMPORT, createValue("value"));
        } else {
            setValue("value");
        }

        sendReport(eventTimeMillis, "deleted");

        assertThat(readAfterDelayedStores()).isEqualTo("value");
    }

    @Test
    void anInterruptedImportAboveAPurgeUnderWrongClocksLosesToASetAfterTheFirstReport() {
        purgeWhileClocksAreAhead();
        interruptJob(Kind.IMPORT, createValue("ended"));
        sendReport(getTimeMillis(), "first");
        setValue("set");

        assertThat(readAfterDelayedStores()).isEqualTo("set");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aJobThatReadItsKeyUnderWrongClocksLeavesNoFutureFloor(Kind kind) {
        skewAllClocks(YEAR);
        SimulatedJob job = startJob(kind, createValue("job"));
        skewAllClocks(Duration.ZERO);
        finishJob(job);
        assertThat(readAfterDelayedStores()).isEqualTo("job");

        sendReport(getTimeMillis(), "later");

        assertThat(readAfterDelayedStores()).isEqualTo("later");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void jobsAboveAValidReportThatIsAheadCauseNoRefusal(Kind kind) {
        long eventTimeMillis = getTimeMillis() + 240_000;
        sendReport(eventTimeMillis, "ahead");
        for (int index = 0; index < 2; index++) {
            runJob(kind, createValue("job" + index));
            sendReport(eventTimeMillis, "ahead");
            assertThat(readAfterDelayedStores()).isEqualTo("job" + index);
        }
        deleteKey();
        restoreReport(1000, "restored");

        sendReport(eventTimeMillis, "ahead");

        assertThat(readAfterDelayedStores()).isEqualTo("restored");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aValueRejectsEveryReportWithTheEventTimeOfTheFutureReportThatItReplaced(Kind kind) {
        // One of the two orders gives the second report the higher hash.
        for (List<String> values : List.of(List.of("one", "two"), List.of("two", "one"))) {
            long eventTimeMillis = getTimeMillis() + 60_000;
            sendReport(eventTimeMillis, values.getFirst());
            runJob(kind, createValue("job"));

            sendReport(eventTimeMillis, values.getLast());

            assertThat(readAfterDelayedStores()).isEqualTo("job");
        }
    }

    @Test
    void aReportTakesEffectAfterASetAboveTheFutureReportOfAnInterruptedImport() {
        interruptJob(Kind.IMPORT, createReport(getTimeMillis() + 240_000, "ended"));
        setValue("set");

        sendReport(getTimeMillis() + 10, "later");

        assertThat(readAfterDelayedStores()).isEqualTo("later");
    }

    @Test
    void theWriteTimesAreExactOnlyAfterTheFutureTimestampOfASetFromBeforeAnUpgrade() {
        assertThat(cluster.getNode("a1").getNode().getBackupService().getWriteTimesStartMicros())
                .hasValue(0);
        cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        MixedReleases releases = MixedReleases.initializeCluster(cluster, 3, TokenScheme.GROUPED);
        long eventTimeMillis = getTimeMillis() + 290_000;
        sendReport(eventTimeMillis, "ahead");
        setValue("set");
        for (String name : List.of("a1", "b1", "c1")) {
            assertThat(cluster.getNode("a1").getNode().getBackupService().getWriteTimesStartMicros())
                    .isEmpty();
            releases.upgradeNode(cluster.getNode(name));
            cluster.awaitSettled();
        }
        cluster.runFor(Duration.ofSeconds(10));

        long startMicros = cluster.getNode("a1")
                .getNode()
                .getBackupService()
                .getWriteTimesStartMicros()
                .orElseThrow();

        assertThat(startMicros / 1000).isBetween(eventTimeMillis + 1, getTimeMillis() + 310_000);
        assertThat(replaceKey(startMicros, Long.MAX_VALUE).replacedCount()).isZero();
    }

    private void writeWhileClocksAreAhead(Duration skew, boolean hasReportHistory) {
        if (hasReportHistory) {
            sendReport(getTimeMillis() - 1000, "initial");
        }
        skewAllClocks(skew);
        setValue("ahead");
        skewAllClocks(Duration.ZERO);
    }

    /** The key keeps its future version. */
    private void resetKeyFromTheFuture(boolean hasReportHistory) {
        writeWhileClocksAreAhead(YEAR, hasReportHistory);
        resetEventTime();
        cluster.runFor(Duration.ofSeconds(30));
    }

    private void purgeWhileClocksAreAhead() {
        skewAllClocks(YEAR);
        cluster.delete("a1", "{vehicle:1}:other");
        cluster.getLiveness().awaitTombstonesPurged();
        skewAllClocks(Duration.ZERO);
    }

    /** Returns the value of the key afterwards. */
    private String importReport(long eventTimeMillis, String value) {
        var job = new SimulatedJob(
                Kind.IMPORT,
                new KeyedValue(KEY, createReport(eventTimeMillis, value)),
                cluster.getClient(),
                (_, permit) -> permit.run(),
                _ -> {});
        job.startTask(cluster.getNode("a1"));
        cluster.runUntil("the import has ended", job::hasEnded);
        return readAfterDelayedStores();
    }

    private void assertReportIsRefused() {
        var report = new EventTimeWrite(getTimeMillis() + 10, new byte[1]);
        assertThat(this.<WriteResult>awaitFailure((service, call) -> service.setNewer(KEY, report, call)))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getKind()).isEqualTo(RequestException.Kind.ERR));
    }
}
