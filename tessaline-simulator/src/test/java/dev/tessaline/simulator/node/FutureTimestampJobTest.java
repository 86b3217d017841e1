package dev.tessaline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.JobWriter;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.replication.protocol.ReplyBatch;
import dev.tessaline.core.replication.protocol.RequestBatch;
import dev.tessaline.core.ring.TokenScheme;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.client.SimulatedCall;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.cluster.MixedReleases;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.environment.NetworkRule;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports and restores of a key that was written while all clocks were a year ahead. */
class FutureTimestampJobTest {
    private static final Key KEY = Key.of("vehicle");
    private static final Duration YEAR = Duration.ofDays(365);
    private static final int RESERVATION_KEY_TYPE = 1;
    private static final int DATE_KEY_TYPE = 2;

    private SimulatedCluster cluster = SimulatedCluster.create(1, 3);

    @ParameterizedTest
    @ValueSource(strings = {"IMPORT", "RESTORE"})
    void theFirstReportIsOrderedAgainstALaterWriteByItsTrueTime(String command) {
        setClockSkews(YEAR);
        runWrite("SET");
        setClockSkews(Duration.ZERO);
        cluster.runFor(Duration.ofSeconds(30));
        long beforeMillis = getTrueTimeMillis() - JobWriter.MAX_BACKDATING.toMillis();
        runWrite(command);

        sendReport(beforeMillis, "before");
        assertThat(readValue())
                .isEqualTo(
                        switch (command) {
                            case "DEL" -> Optional.empty();
                            case "SET" -> Optional.of("set");
                            default -> Optional.of("job");
                        });

        sendReport(getTrueTimeMillis() + 10, "after");
        assertThat(readValue()).hasValue("after");
    }

    @ParameterizedTest
    @ValueSource(strings = {"IMPORT", "RESTORE"})
    void aDeletedReportStaysIgnoredAfterAnEarlierOneIsRestored(String command) {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        runWrite("SET");
        long eventTimeMillis = getTrueTimeMillis() + 10;
        sendReport(eventTimeMillis, "deleted");
        runWrite("DEL");
        restoreReport(command, eventTimeMillis - 1000, "restored");

        sendReport(eventTimeMillis, "deleted");

        assertThat(readValue()).hasValue("restored");
        assertThat(Versions.getEventTimeMillis(readRecord().orElseThrow().version()))
                .hasValue(eventTimeMillis - 1000);
        sendReport(getTrueTimeMillis() + 20, "later");
        assertThat(readValue()).hasValue("later");
    }

    @ParameterizedTest
    @CsvSource({"IMPORT, false", "IMPORT, true"})
    void anOldReportReplacesNoSetFromWhileAllClocksWereBehind(String command, boolean holdsRestoredReport) {
        sendReport(getTrueTimeMillis(), "current");
        if (holdsRestoredReport) {
            runWrite("DEL");
            restoreReport("RESTOREREPORT", 1000, "restored");
        }
        setClockSkews(Duration.ofHours(-2));
        runWrite("SET");
        setClockSkews(Duration.ZERO);
        long eventTimeMillis = getTrueTimeMillis() - 3_600_000;

        if (command.equals("IMPORT")) {
            importOrSkipReport(eventTimeMillis, "old");
        } else {
            restoreReport(command, eventTimeMillis, "old");
        }

        assertThat(readValue()).hasValue("set");
    }

    @Test
    void aRepeatedImportOfAReportThatIsAheadReplacesNoLaterSet() {
        writeWhileClocksAreAheadAndReset("SET");
        long eventTimeMillis = getTrueTimeMillis() + 120_000;
        restoreReport("IMPORT", eventTimeMillis, "imported");
        runWrite("SET");

        importOrSkipReport(eventTimeMillis, "imported");

        assertThat(readValue()).hasValue("set");
    }

    @ParameterizedTest
    @CsvSource({"SET, false", "IMPORT, false", "SET, true", "IMPORT, true"})
    void anImportedReportIsOrderedAgainstAValueByItsTrueTime(String command, boolean hasReportHistory) {
        if (hasReportHistory) {
            writeWhileClocksAreAheadAndReset("SET");
        } else {
            purgeWhileClocksAreAhead();
        }
        cluster.runFor(Duration.ofSeconds(30));
        long beforeMillis = getTrueTimeMillis() - JobWriter.MAX_BACKDATING.toMillis();
        runWrite(command);

        importOrSkipReport(beforeMillis, "before");
        assertThat(readValue()).hasValue(command.equals("SET") ? "set" : "job");

        importOrSkipReport(getTrueTimeMillis() + 10, "after");
        assertThat(readValue()).hasValue("after");
        sendReport(beforeMillis, "before");
        assertThat(readValue()).hasValue("after");
    }

    @Test
    void aRepeatedImportOfAValueAndAFutureReportEndsWithTheReport() {
        writeWhileClocksAreAheadAndReset("SET");
        cluster.runFor(Duration.ofSeconds(30));
        long eventTimeMillis = getTrueTimeMillis() + Duration.ofMinutes(2).toMillis();

        for (int runIndex = 0; runIndex < 2; runIndex++) {
            runWrite("IMPORT");
            importOrSkipReport(eventTimeMillis, "report");

            assertThat(readValue()).as("run %d", runIndex).hasValue("report");
        }
    }

    @Test
    void anImportedReportReplacesNoValueWithoutADate() {
        writeWhileClocksAreAhead("SET");

        importOrSkipReport(getTrueTimeMillis(), "undecided");

        assertThat(readValue()).hasValue("set");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET", "SETNEWER"})
    void aRepeatedReportChangesNothingAfterAnImportAndAConcurrentDelete(String replacedCommand) {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        assertRepetitionsChangeNothingAfterConcurrentDeletes(() -> {
            // Cluster time passes the event time of the previous iteration.
            cluster.runFor(Duration.ofSeconds(3));
            runWrite("SET");
            if (replacedCommand.equals("SETNEWER")) {
                sendReport(getTrueTimeMillis() + 10, "replaced");
            }
            restoreReport("IMPORT", getTrueTimeMillis() + 20, "imported");
            assertThat(readValue()).hasValue("imported");
        });
    }

    @Test
    void aRepeatedReportChangesNothingAfterAFailedImportAndAConcurrentDelete() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        assertRepetitionsChangeNothingAfterConcurrentDeletes(() -> {
            runWrite("SET");
            sendReport(getTrueTimeMillis() + 2000, "kept");
            // The import stores the date, but times out before its reservation.
            NetworkRule heldDate = holdHiddenKeyRequests("a1", RequestBatch.STORE_TYPE, DATE_KEY_TYPE);
            createJob("IMPORT", createJobValue()).startTask(cluster.getNode("a1"));
            cluster.runUntil("the date is being stored", () -> heldDate.getMatchCount() > 0);
            NetworkRule lostReplies = cluster.getNetwork()
                    .drop(packet -> packet.type() == ReplyBatch.TYPE
                            && packet.destination().equals(cluster.getNode("a1").getHost()));
            heldDate.release();
            cluster.runFor(Duration.ofSeconds(3));
            lostReplies.remove();
            assertThat(readValue()).hasValue("kept");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"SETNEWER", "RESTOREREPORT"})
    void aLateReportReplacesNoValueOfAConcurrentJob(String command) {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        runWrite("SET");
        long eventTimeMillis = getTrueTimeMillis() + 10;
        cluster.runFor(Duration.ofSeconds(30));

        runDuringReservationRead(command, eventTimeMillis, () -> runWrite("IMPORT"));

        assertThat(readValue()).hasValue("job");
    }

    @Test
    void aRestoreThatFoundATombstoneReplacesNoLaterValueOfAJob() {
        writeWhileClocksAreAheadAndReset("SETNEWER");
        runWrite("DEL");

        runDuringReservationRead("RESTOREREPORT", 1000, () -> {
            runWrite("SET");
            runWrite("IMPORT");
        });

        assertThat(readValue()).hasValue("job");
    }

    @ParameterizedTest
    @CsvSource({"PURGE, SET", "RESERVATION, SET", "RESERVATION, IMPORT"})
    void aDeletedReportStaysIgnoredAfterARestoreAndAWriteThatFollowsWrongClocks(
            String timestampSource, String command) {
        long eventTimeMillis = getTrueTimeMillis() + 290_000;
        sendReport(eventTimeMillis, "deleted");
        runWrite("DEL");
        restoreReport("RESTOREREPORT", 1000, "restored");
        if (timestampSource.equals("PURGE")) {
            purgeWhileClocksAreAhead();
        } else {
            setClockSkews(YEAR);
            interruptImport(createJobValue());
            setClockSkews(Duration.ZERO);
        }
        runWrite(command);

        sendReport(eventTimeMillis, "deleted");

        assertThat(readValue()).hasValue(command.equals("SET") ? "set" : "job");
    }

    @Test
    void anInterruptedImportAboveAPurgeUnderWrongClocksLosesToASetAfterTheFirstReport() {
        purgeWhileClocksAreAhead();
        Runnable delayedPermit = interruptImport(createJobValue());
        sendReport(getTrueTimeMillis(), "first");
        runWrite("SET");

        delayedPermit.run();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(readValue()).hasValue("set");
    }

    private void purgeWhileClocksAreAhead() {
        setClockSkews(YEAR);
        cluster.delete("a1", "{vehicle}other");
        cluster.getLiveness().awaitTombstonesPurged();
        setClockSkews(Duration.ZERO);
    }

    /** Returns the delivery of the permit that the import had sent. */
    private Runnable interruptImport(VersionedValue record) {
        List<Runnable> permits = new ArrayList<>();
        var job = new SimulatedJob(
                SimulatedJob.Kind.IMPORT,
                new KeyedValue(KEY, record),
                cluster.getClient(),
                (_, permit) -> permits.add(permit),
                _ -> {});
        job.startTask(cluster.getNode("a1"));
        cluster.runUntil("the import has sent a permit", () -> !permits.isEmpty());
        job.endJob(false);
        return permits.getFirst();
    }

    /** Sends a report through b1, and runs {@code writes} while its read of the key's reservations is delayed. */
    private void runDuringReservationRead(String command, long eventTimeMillis, Runnable writes) {
        NetworkRule heldQueries = holdHiddenKeyRequests("b1", RequestBatch.QUERY_TYPE, RESERVATION_KEY_TYPE);
        var report = new EventTimeWrite(eventTimeMillis, "late".getBytes(StandardCharsets.UTF_8));
        List<Object> results = new ArrayList<>();
        if (command.equals("SETNEWER")) {
            this.<WriteResult>startRequest(
                    "b1", (service, call) -> service.setNewer(KEY, report, call), Callback.of(results::add, _ -> {}));
        } else {
            this.<Boolean>startRequest(
                    "b1",
                    (service, call) -> service.restoreReport(KEY, report, call),
                    Callback.of(results::add, _ -> {}));
        }
        cluster.runUntil("the reservations are being read", () -> heldQueries.getMatchCount() > 0);
        writes.run();
        heldQueries.release();
        cluster.runUntil("the report has succeeded", () -> !results.isEmpty());
    }

    private void assertRepetitionsChangeNothingAfterConcurrentDeletes(Runnable prepareKey) {
        for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 500) {
            prepareKey.run();
            List<WriteResult> results = new ArrayList<>();
            cluster.getSimulation()
                    .getScheduler()
                    .schedule(
                            Duration.ofNanos(1000L * delayMicros),
                            () -> this.<WriteResult>startRequest(
                                    "a1",
                                    (service, call) -> service.delete(KEY, call),
                                    Callback.of(results::add, _ -> {})));
            long eventTimeMillis = getTrueTimeMillis() + 2000;
            sendReport(eventTimeMillis, "report");
            cluster.runUntil("the DEL has ended", () -> !results.isEmpty());
            Optional<String> value = readValue();

            sendReport(eventTimeMillis, "report");

            assertThat(readValue()).as("delayMicros=%d", delayMicros).isEqualTo(value);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"IMPORT", "RESTORE"})
    void aWriteShortlyBeforeTheFutureTimestampKeepsTheRefusal(String command) {
        sendReport(getTrueTimeMillis() - 1000, "initial");
        setClockSkews(Duration.ofMinutes(4));
        runWrite("DEL");
        setClockSkews(Duration.ZERO);

        for (int index = 0; index < 2; index++) {
            if (command.equals("RESTOREREPORT")) {
                restoreReport(command, getTrueTimeMillis(), "restored");
            } else {
                runWrite(command);
            }
            assertReportIsRefusedUntilTheTimestamp();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"IMPORT", "RESTORE"})
    void writesAboveAValidReportThatIsAheadCauseNoRefusal(String command) {
        long eventTimeMillis = getTrueTimeMillis() + 240_000;
        sendReport(eventTimeMillis, "ahead");
        for (String nextCommand : List.of(command, command, "SET", "DEL")) {
            runWrite(nextCommand);
            sendReport(eventTimeMillis, "ahead");
            assertThat(readValue()).isNotEqualTo(Optional.of("ahead"));
        }
        restoreReport("RESTOREREPORT", 1000, "restored");

        sendReport(eventTimeMillis, "ahead");

        assertThat(readValue()).hasValue("restored");
    }

    @Test
    @ExpectedToFail(
            value = "The SET exceeds the reservation, and no report passes a timestamp within the limit on event times",
            withExceptions = AssertionError.class)
    void aReportTakesEffectAfterASetAboveTheFutureReportOfAnInterruptedImport() {
        interruptImport(new EventTimeWrite(getTrueTimeMillis() + 240_000, new byte[1]).toRecord(0));
        runWrite("SET");

        assertThat(runReport(getTrueTimeMillis() + 10, "later")).isInstanceOf(WriteResult.class);
        assertThat(readValue()).hasValue("later");
    }

    @Test
    @ExpectedToFail(
            value = "A SET from before feature level 4 has no write time, so its timestamp counts once that has passed",
            withExceptions = AssertionError.class)
    void theTimesOfARestoreFindASetFromBeforeAnUpgradeAfterItsFutureTimestampHasPassed() {
        MixedReleases releases = createEarlierReleaseCluster();
        sendReport(getTrueTimeMillis() + 120_000, "ahead");
        long minMicros = (getTrueTimeMillis() - 1000) * 1000;
        runWrite("SET");
        long maxMicros = (getTrueTimeMillis() + 1000) * 1000;
        upgradeAllNodes(releases);
        cluster.runFor(Duration.ofMinutes(3));
        var selection = new KeyReplacer.Selection(minMicros, maxMicros, false, getTrueTimeMillis() * 1000);

        KeyReplacer.Result result = cluster.runCommand(
                "restore",
                callback -> cluster.getNode("a1")
                        .getNode()
                        .getBackupService()
                        .replaceKeys(
                                List.of(new KeyedValue(KEY, createJobValue())),
                                selection,
                                permit -> permit.onComplete(null),
                                callback));

        assertThat(result.replacedCount() + result.undecidedCount()).isOne();
    }

    private MixedReleases createEarlierReleaseCluster() {
        cluster = new SimulatedCluster(1, ClusterSettings.DEFAULT);
        return MixedReleases.initializeCluster(cluster, 3, TokenScheme.GROUPED);
    }

    private void upgradeAllNodes(MixedReleases releases) {
        for (String name : List.of("a1", "b1", "c1")) {
            releases.upgradeNode(cluster.getNode(name));
            cluster.awaitSettled();
        }
        cluster.runFor(Duration.ofSeconds(10));
    }

    /** Returns the result or the failure. */
    private Object runReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(StandardCharsets.UTF_8));
        List<Object> outcomes = new ArrayList<>();
        this.<WriteResult>startRequest(
                "b1",
                (service, call) -> service.setNewer(KEY, report, call),
                Callback.of(outcomes::add, outcomes::add));
        cluster.runUntil("the report is answered", () -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    private void assertReportIsRefusedUntilTheTimestamp() {
        assertReportIsRefused("b1", getTrueTimeMillis() + 10, "until cluster time has reached");
    }

    private void assertReportIsRefused(String name, long eventTimeMillis) {
        assertReportIsRefused(name, eventTimeMillis, "RESTOREREPORT");
    }

    private void assertReportIsRefused(String name, long eventTimeMillis, String remedy) {
        var report = new EventTimeWrite(eventTimeMillis, "refused".getBytes(StandardCharsets.UTF_8));
        List<Object> outcomes = new ArrayList<>();
        this.<WriteResult>startRequest(
                name,
                (service, call) -> service.setNewer(KEY, report, call),
                Callback.of(outcomes::add, outcomes::add));
        cluster.runUntil("the report is answered", () -> !outcomes.isEmpty());

        assertThat(outcomes.getFirst()).isInstanceOfSatisfying(RequestException.class, refusal -> {
            assertThat(refusal.getKind()).isEqualTo(RequestException.Kind.ERR);
            assertThat(refusal).hasMessageContaining(remedy);
        });
    }

    private NetworkRule holdHiddenKeyRequests(String name, int messageType, int keyType) {
        Pattern hiddenKey = Pattern.compile("tessaline-reservation\\{..}\\x0" + keyType, Pattern.DOTALL);
        return cluster.getNetwork()
                .hold(packet -> packet.source().equals(cluster.getNode(name).getHost())
                        && packet.type() == messageType
                        && hiddenKey
                                .matcher(new String(packet.payload(), StandardCharsets.ISO_8859_1))
                                .find());
    }

    private void restoreReport(String command, long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(StandardCharsets.UTF_8));
        if (command.equals("RESTOREREPORT")) {
            this.<Boolean>sendRequest("a1", (service, call) -> service.restoreReport(KEY, report, call));
        } else {
            runJob(command, report.toRecord(0));
        }
    }

    private void importOrSkipReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(StandardCharsets.UTF_8));
        var job = new SimulatedJob(
                SimulatedJob.Kind.IMPORT,
                new KeyedValue(KEY, report.toRecord(0)),
                cluster.getClient(),
                (_, permit) -> permit.run(),
                _ -> {});
        job.startTask(cluster.getNode("a1"));
        cluster.runUntil("the import has ended", job::hasEnded);
    }

    private void runJob(String command, VersionedValue record) {
        SimulatedJob job = createJob(command, record);
        job.startTask(cluster.getNode("a1"));
        cluster.runUntil("the job has ended", job::hasEnded);
    }

    private SimulatedJob createJob(String command, VersionedValue record) {
        return new SimulatedJob(
                SimulatedJob.Kind.valueOf(command),
                new KeyedValue(KEY, record),
                cluster.getClient(),
                (_, permit) -> permit.run(),
                successful -> assertThat(successful).isTrue());
    }

    private static VersionedValue createJobValue() {
        var version = new Version(1, WriteKind.PLAIN.createWriteId(0));
        return new VersionedValue(version, "job".getBytes(StandardCharsets.UTF_8), VersionedValue.NO_EXPIRY);
    }

    private void writeWhileClocksAreAheadAndReset(String command) {
        writeWhileClocksAreAhead(command);
        resetKey();
    }

    private void resetKey() {
        runWrite("DEL");
        restoreReport("RESTOREREPORT", 0, "reset");
        cluster.runFor(Duration.ofSeconds(1));
    }

    /** Also checks that the key then drops no report silently, before any reset. */
    private void writeWhileClocksAreAhead(String command) {
        sendReport(getTrueTimeMillis() - 1000, "initial");
        setClockSkews(YEAR);
        if (command.equals("SETNEWER")) {
            sendReport(getTrueTimeMillis() + YEAR.toMillis(), "future");
        } else {
            runWrite(command);
        }
        setClockSkews(Duration.ZERO);
        Optional<String> written = readValue();
        assertReportIsRefused("b1", getTrueTimeMillis());
        assertThat(readValue()).isEqualTo(written);
    }

    private void setClockSkews(Duration skew) {
        cluster.getNodes().getAllNodes().forEach(node -> node.getHost().setClockSkew(skew));
        cluster.runFor(Duration.ofSeconds(10));
    }

    private void runWrite(String command) {
        if (command.equals("IMPORT") || command.equals("RESTORE")) {
            runJob(command, createJobValue());
            return;
        }
        this.<WriteResult>sendRequest("a1", (service, call) -> {
            if (command.equals("SET")) {
                service.set(KEY, "set".getBytes(StandardCharsets.UTF_8), Expiry.NONE, call);
            } else {
                service.delete(KEY, call);
            }
        });
    }

    private void sendReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(StandardCharsets.UTF_8));
        this.<WriteResult>sendRequest("b1", (service, call) -> service.setNewer(KEY, report, call));
    }

    private Optional<String> readValue() {
        return readRecord().map(record -> new String(record.value(), StandardCharsets.UTF_8));
    }

    private Optional<VersionedValue> readRecord() {
        return Optional.ofNullable(this.<VersionedValue>sendRequest("c1", (service, call) -> service.get(KEY, call)));
    }

    private long getTrueTimeMillis() {
        return cluster.getSimulation().getTrueTimeMillis();
    }

    private <T> T sendRequest(String name, BiConsumer<KeyValueService, ClientCall<T>> request) {
        return cluster.runCommand("a request", callback -> startRequest(name, request, callback));
    }

    private <T> void startRequest(
            String name, BiConsumer<KeyValueService, ClientCall<T>> request, Callback<T> callback) {
        SimulatedNode node = cluster.getNode(name);
        request.accept(
                node.getNode().getCoordinator(0),
                new SimulatedCall<>(
                        node.getHost().getProcess().getDataLoops().getFirst().environment(),
                        ReplicationSettings.DEFAULT.requestTimeout(),
                        1024,
                        callback));
    }
}
