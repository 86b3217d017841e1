package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.client.SimulatedJob.Kind;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A running job shares its key with clients and other jobs. */
class ConcurrentJobTest extends JobFixture {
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
            deleteKey();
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
    void anImportAfterAnInterruptedJobLeavesALaterReportThatIsRestoredConcurrently() {
        deleteKey();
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
        deleteKey();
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
        deleteKey();
        restoreReport(1000, "first");
        cluster.runFor(Duration.ofSeconds(10));
        SimulatedJob job = startJob(
                Kind.IMPORT, hasEventTime ? createReport(getTimeMillis(), "imported") : createValue("imported"));
        restoreReport(2000, "client");
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("imported");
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

    @Test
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReportThatIsRestoredBetweenTheReadAndTheStoreOfALimitedRestoreStays(boolean hasEventTime) {
        sendReport(1000, "first");
        long minMicros = (getTimeMillis() - 1000) * 1000;
        deleteKey();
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

    @Test
    void theLaterOfTwoRestoredReportsWinsAlthoughAnImportIsKilledBetweenThem() {
        deleteKey();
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
    void aReportThatIsRestoredBetweenTheLastReadAndTheStoreOfALimitedRestoreStays() {
        sendReport(1000, "first");
        long minMicros = (getTimeMillis() - 1000) * 1000;
        deleteKey();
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
    @EnumSource(Kind.class)
    void aSetBetweenTheReadAndTheStoreOfAJobStays(Kind kind) {
        SimulatedJob job = startJob(kind, createValue("job"));
        setValue("client");
        finishJob(job);
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(readAfterDelayedStores()).isEqualTo("client");
        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).containsOnlyKeys(KEY);
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aValueReplacesALateReportThatArrivesBetweenItsReadAndItsStore(Kind kind) {
        SimulatedJob job = startJob(kind, createValue("job"));
        sendReport(getTimeMillis() - 10_000, "late");
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("job");
    }

    @Test
    void anImportThatRepeatsItsStoreAfterAFailoverLeavesALaterUpdate() {
        byte[] ticket = readTicket("job");
        sendImport("b1", "job", ticket);
        appendValue("+client");

        assertThat(sendImport("c1", "job", ticket)).isEqualTo(new ImportedRecord.Finished(true));
        assertThat(readAfterDelayedStores()).isEqualTo("job+client");
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void aJobFollowsAnUpdateBetweenItsReadAndItsStore(Kind kind) {
        setValue("current");
        SimulatedJob job = startJob(kind, createValue("job"));
        appendValue("+client");
        finishJob(job);

        assertThat(readAfterDelayedStores()).isEqualTo("job");
    }

    @Test
    void aRestoreNamesAKeyThatIsUpdatedAfterEveryRead() {
        setValue("current");
        var result = new CompletableFuture<KeyReplacer.Result>();
        List<Completion> permits = new ArrayList<>();
        cluster.getNode("b1")
                .getNode()
                .getBackupService()
                .replaceKeys(
                        List.of(new KeyedValue(KEY, createValue("good"))),
                        KeyReplacer.Selection.ALL,
                        permits::add,
                        Callback.of(result::complete, result::completeExceptionally));

        for (int index = 0; index < 1000 && !result.isDone(); index++) {
            cluster.runUntil("the job has read the key", () -> result.isDone() || !permits.isEmpty());
            appendValue("");
            permits.forEach(permit -> permit.onComplete(null));
            permits.clear();
        }

        assertThat(result.exceptionNow()).hasMessageContainingAll("vehicle:1", "stop the clients");
        assertThat(KeyReplacer.isPermanent(result.exceptionNow())).isTrue();
        assertThat(readAfterDelayedStores()).isEqualTo("current");
    }

    @Test
    void importsOfOneKeyThatRunInLockstepEndOneAfterTheOther() {
        List<String> values = new ArrayList<>(List.of("one", "two", "three"));
        List<byte[]> tickets =
                new ArrayList<>(values.stream().map(this::readTicket).toList());

        for (int round = 0; round < 3; round++) {
            for (int index = values.size() - 1; index >= 0; index--) {
                if (sendImport("a1", values.get(index), tickets.remove(index))
                        instanceof ImportedRecord.Unconfirmed(byte[] ticket)) {
                    tickets.add(index, ticket);
                } else {
                    values.remove(index);
                }
            }
        }

        assertThat(values).isEmpty();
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
            VersionedValue later = scenario.equals("value")
                    ? new VersionedValue(
                            Version.createFloor(3_000_500), "later".getBytes(UTF_8), VersionedValue.NO_EXPIRY)
                    : createReport(3000, "later");
            // Some permits are so late that a purge has followed the read.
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

    private void appendValue(String suffix) {
        KeyUpdate append = (state, time) -> UpdateResult.ofChange(
                state.withValue(
                        (new String(state.getValue(), UTF_8) + suffix).getBytes(UTF_8), VersionedValue.NO_EXPIRY, time),
                0);
        this.<UpdateResult>runRequest((service, call) -> service.update(KEY, append, call));
    }
}
