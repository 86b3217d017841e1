package dev.tessaline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.BackupRecords;
import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.backup.LocalRestore;
import dev.tessaline.core.backup.RangeReader;
import dev.tessaline.core.backup.RangeRestore;
import dev.tessaline.core.backup.RestoreRun;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.node.status.ProblemFinder;
import dev.tessaline.core.repair.protocol.RestoreStart;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.Coordinator;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.context.ReplicationSettings;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.client.WorkloadSettings;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.DiskImage;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.environment.NetworkRule;
import dev.tessaline.simulator.node.SimulatedNode;
import dev.tessaline.simulator.time.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest {
    private static final long EVENT_TIME_MILLIS = 1_000_000;
    private static final VersionedValue PLAIN_VALUE =
            new VersionedValue(new Version(1, 0), new byte[100], VersionedValue.NO_EXPIRY);

    private final List<KeyedValue> records = IntStream.range(0, 300)
            .mapToObj(index -> new KeyedValue(
                    Key.of("vehicle:" + index), createReport(EVENT_TIME_MILLIS).toRecord(0)))
            .toList();
    private final Key key = records.getFirst().key();
    private final VersionedValue value = records.getFirst().value();
    private SimulatedCluster cluster;
    private RestoreDriver driver;

    static LongStream getSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("restore.seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void everyReplicaGetsEveryRecordAndNoReadMissesAKeyDespiteCrashesWipesAndMoves(long seed) {
        beginRestore(seed, 6);
        RandomGenerator random = cluster.getSimulation().createRandom();
        Scheduler scheduler = cluster.getSimulation().getScheduler();
        cluster.getNodes()
                .getAllNodes()
                .forEach(node -> node.getDisk().setLatency(Duration.ofMillis(1 + random.nextInt(40))));
        cluster.startWorkload(WorkloadSettings.DEFAULT);
        cluster.leave("c2");
        cluster.join("b3");
        scheduler.schedule(
                Duration.ofMillis(random.nextInt(3000)),
                () -> cluster.getNode("a1").restartWithDisk(SimulatedDisk::wipe));
        scheduler.schedule(Duration.ofMillis(random.nextInt(3000)), cluster.getNode("b1")::restart);
        Set<Key> seenKeys = new HashSet<>();
        for (int index = 0; index < 600; index++) {
            Key readKey = records.get(random.nextInt(records.size() / 2)).key();
            scheduler.schedule(Duration.ofMillis(random.nextInt(8000)), () -> checkRestoredRead(readKey, seenKeys));
        }

        driver.complete();

        for (KeyedValue record : records) {
            assertThat(cluster.getNodes().getRunningMembers())
                    .filteredOn(node -> node.getState(record.key().getToken()).voting())
                    .extracting(node -> node.getStoredValue(record.key()))
                    .containsExactly(value, value, value);
        }
        assertThat(seenKeys).isNotEmpty();
        cluster.verifyFinalState();
    }

    @Test
    void readsFailUntilTwoReplicasHaveLoadedTheirRange() {
        beginRestore(1, 3);
        sendReport(EVENT_TIME_MILLIS - 1);
        assertReadsRefused("a1");
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::restart);
        cluster.awaitSettled();
        assertReadsRefused("a1");
        assertThat(cluster.getStatus("a1").unavailableRanges()).isEqualTo(RangeSet.ALL);
        assertThat(ProblemFinder.findProblems(cluster.getStatus("a1")))
                .extracting(Problem::kind)
                .contains(ProblemKind.KEYS_UNAVAILABLE, ProblemKind.RESTORE_UNFINISHED);

        loadRanges("b1", "c1");
        assertThat(cluster.getStatus("a1").unavailableRanges()).isEqualTo(RangeSet.EMPTY);

        assertThat(readKey(key)).isEqualTo(value);
    }

    @Test
    void aPreparedRestoreLoadsNothingAndYieldsToAnotherBackupThatKeepsTheReports() {
        cluster = SimulatedCluster.create(1, 3);
        driver = new RestoreDriver(cluster, records);
        for (SimulatedNode node : cluster.getNodes().getAllNodes()) {
            LocalRestore restore = RestoreDriver.getRestore(node);
            restore.prepare("damaged", restore.getPurgedRound(), 1, _ -> {});
        }
        sendReport(EVENT_TIME_MILLIS + 1);
        cluster.runFor(Duration.ofSeconds(1));
        List<Exception> loadFailures = new ArrayList<>();
        RestoreDriver.getRestore(cluster.getNode("a1"))
                .openRange("damaged", TokenRange.ALL)
                .finish(loadFailures::add);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(loadFailures).singleElement().asString().contains("has not begun here");
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::restart);
        cluster.awaitSettled();
        assertReadsRefused("a1");
        LocalRestore restore = RestoreDriver.getRestore(cluster.getNode("a1"));
        assertThat(restore.getBackupId()).isEqualTo("damaged");

        driver.begin();
        List<Exception> failures = new ArrayList<>();
        restore.prepare("damaged", restore.getPurgedRound(), 1, failures::add);
        assertThat(failures).singleElement().asString().contains("the restore of backup backup is unfinished");
        restore.prepare(RestoreDriver.BACKUP_ID, restore.getPurgedRound(), 1, _ -> {});
        assertThat(restore.isOnlyPrepared()).isFalse();
        driver.complete();

        assertThat(readKey(key)).isEqualTo(createReport(EVENT_TIME_MILLIS + 1).toRecord(0));
        assertThat(readKey(records.getLast().key())).isEqualTo(records.getLast().value());
    }

    @Test
    void aPreparedNodeRefusesAnotherBackupOnceItHasTakenOverLoadedRanges() {
        cluster = SimulatedCluster.create(1, 4);
        driver = new RestoreDriver(cluster, records);
        cluster.runFor(Duration.ofSeconds(5));
        for (SimulatedNode node : cluster.getNodes().getAllNodes()) {
            LocalRestore restore = RestoreDriver.getRestore(node);
            restore.prepare(RestoreDriver.BACKUP_ID, restore.getPurgedRound(), 1, _ -> {});
        }
        loadRanges("a1");
        cluster.leave("a1");
        cluster.awaitSettled();
        cluster.getNode("a2").restart();
        cluster.awaitSettled();

        List<Exception> failures = new ArrayList<>();
        LocalRestore restore = RestoreDriver.getRestore(cluster.getNode("a2"));
        restore.prepare("other", restore.getPurgedRound(), 1, failures::add);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(failures).singleElement().asString().contains("the restore of backup backup is unfinished");
    }

    @Test
    void aSetIsRefusedUntilItCanSupersedeTheRecordOfTheBackup() {
        beginRestore(1, 3);
        long nowMillis = cluster.getNode("a1")
                        .getHost()
                        .getProcess()
                        .getControlLoop()
                        .environment()
                        .clock()
                        .getWallTimeMicros()
                / 1000;
        driver = new RestoreDriver(
                cluster,
                List.of(new KeyedValue(key, createReport(nowMillis + 60_000).toRecord(0))));
        Consumer<Callback<WriteResult>> setKey = callback -> cluster.getNode("a1")
                .getNode()
                .getCoordinator(0)
                .set(key, new byte[] {7}, Expiry.NONE, createCall("a1", callback));
        List<Exception> failures = new ArrayList<>();

        setKey.accept(Callback.of(_ -> {}, failures::add));
        driver.complete();
        assertThat(failures).singleElement().asString().contains("has not loaded this range");
        cluster.<WriteResult>runCommand("set", setKey::accept);

        assertThat(readKey(key).value()).containsExactly(7);
    }

    @Test
    void readsStillFailAfterEveryNodeWasReplaced() {
        beginRestore(1, 3);
        List.of("a2", "b2", "c2").forEach(cluster::join);
        cluster.awaitSettled();
        List.of("a1", "b1", "c1").forEach(cluster::leave);
        cluster.awaitSettled();
        assertReadsRefused("a2");

        for (String name : List.of("a2", "b2", "c2")) {
            cluster.getNode(name).restartWithDisk(SimulatedDisk::wipe);
            cluster.awaitSettled();
        }
        assertReadsRefused("a2");

        driver.complete();
        assertThat(collectReadFailures("a2")).isEmpty();
    }

    @Test
    void theStartOfARestoreOutlastsRestartsAndItsNodes() {
        beginRestore(1, 3);
        var start = new RestoreStart(RestoreDriver.BACKUP_ID, 1234);
        RestoreDriver.getRestore(cluster.getNode("a1")).recordStart(start);
        driver.complete();
        cluster.join("a2");
        cluster.awaitSettled();
        cluster.leave("a1");
        cluster.awaitSettled();

        cluster.getNode("a2").restart();
        cluster.awaitSettled();

        assertThat(RestoreDriver.getRestore(cluster.getNode("a2")).getLastStart())
                .isEqualTo(start);
    }

    @Test
    void aBackupCannotReadARangeThatIsNotLoaded() {
        beginRestore(1, 3);
        RangeReader reader = cluster.getNode("a1").getNode().getBackupService().openReader(TokenRange.ALL);
        List<Exception> failures = new ArrayList<>();
        reader.catchUp(() -> {}, _ -> reader.scanRecords(null, Callback.of(_ -> {}, failures::add)));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(failures).singleElement().asString().contains("unfinished restore");
    }

    @Test
    void aKeyThatAClientDeletesDuringAnInterruptionStaysDeleted() {
        beginRestoreOfPlainValues();
        loadRanges("a1", "b1", "c1");
        cluster.delete("a1", key.toString());
        cluster.getNodes().getAllNodes().forEach(SimulatedNode::restart);
        cluster.runFor(Duration.ofMinutes(5));

        driver.complete();

        assertThat(readKey(key)).isNull();
        assertThat(readKey(records.getLast().key())).isEqualTo(PLAIN_VALUE);
    }

    @Test
    void aKeyStaysDeletedIfNodesThatJoinedDuringAnInterruptionPurgedItsTombstone() {
        beginRestoreOfPlainValues();
        loadRanges("a1", "b1", "c1");
        List.of("a2", "b2", "c2").forEach(cluster::join);
        cluster.awaitSettled();
        // Below feature level 4, a joiner has no marker if all its transfers were of loaded ranges.
        List.of("a2", "b2", "c2")
                .forEach(name ->
                        RestoreDriver.getRestore(cluster.getNode(name)).finish(RestoreDriver.BACKUP_ID, _ -> {}));
        loadRanges("a1", "b1", "c1");
        records.forEach(record -> cluster.delete("a1", record.key().toString()));
        cluster.runFor(Duration.ofMinutes(5));

        cluster.getNodes().getRunningMembers().forEach(driver::startLoads);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(records).extracting(record -> readKey(record.key())).containsOnlyNulls();
    }

    @Test
    void anInterruptedRestoreCanBeRepeatedAfterNewNodesHaveTakenOverItsLoadedRanges() {
        beginRestoreOfPlainValues();
        loadRanges("a1", "b1", "c1");
        List.of("a2", "b2", "c2").forEach(cluster::join);
        cluster.awaitSettled();
        List.of("a1", "b1", "c1").forEach(cluster::leave);
        cluster.awaitSettled();
        assertThat(collectReadFailures("a2")).isEmpty();
        cluster.delete("a2", key.toString());
        cluster.runFor(Duration.ofMinutes(3));

        driver.complete();

        assertThat(cluster.getNodes().getRunningMembers())
                .allMatch(node -> node.getStoredValue(key).isTombstone());
    }

    @Test
    void loadedRangesStayReadableThroughRestarts() {
        beginRestore(1, 3);
        loadRanges("a1", "b1");
        for (String name : List.of("a1", "b1")) {
            cluster.getNode(name).restart();
            cluster.awaitSettled();
        }

        assertThat(readKey(key)).isEqualTo(value);
    }

    @Test
    void aRangeThatWasErasedIsNoLongerLoadedAfterARestart() {
        beginRestore(1, 3);
        loadRanges("a1");
        cluster.join("a2");
        cluster.awaitSettled();
        cluster.runFor(Duration.ofMinutes(3));
        SimulatedNode node = cluster.getNode("a1");
        RangeSet keptRanges = node.getNode().getBackupService().getVotingRanges();
        cluster.leave("a2");
        cluster.awaitSettled();
        node.restart();
        cluster.awaitSettled();

        assertThat(node.getNode().getBackupService().getAbandonment().getMergedRanges())
                .isEqualTo(keptRanges);
    }

    @Test
    void anOldDiskDoesNotReviveAFinishedRestore() {
        beginRestore(1, 3);
        DiskImage snapshot = cluster.getNode("a1").getDisk().getImage().copy();
        driver.complete();
        cluster.set("a1", "later");
        cluster.runFor(Duration.ofMinutes(1));
        cluster.getNode("a1").restartWithDisk(disk -> disk.rollBack(snapshot));
        cluster.awaitSettled();
        cluster.getNode("b1").restart();
        cluster.awaitSettled();

        assertThat(cluster.getNodes().getAllNodes())
                .extracting(node -> RestoreDriver.getRestore(node).getBackupId())
                .containsOnlyNulls();
        assertThat(readKey(key)).isEqualTo(value);
    }

    @Test
    void aReplicaRefusesAnOlderReportWhileItCommits() {
        beginRestore(1, 3);
        SimulatedNode node = cluster.getNode("a1");
        RangeRestore load = RestoreDriver.getRestore(node).openRange(RestoreDriver.BACKUP_ID, TokenRange.ALL);
        load.append(
                records.stream().sorted(Comparator.comparing(KeyedValue::key)).toList(), _ -> {});
        cluster.runFor(Duration.ofMillis(100));
        List<VersionedValue> storedValues = new ArrayList<>();
        node.getDisk().setWriteListener(record -> storedValues.add(record.value()));
        node.getDisk().setLatency(Duration.ofMillis(500));

        load.finish(_ -> {});
        sendReport(EVENT_TIME_MILLIS - 1);
        cluster.runFor(Duration.ofSeconds(20));

        // A repetition of the report may follow the commit, and then changes nothing.
        assertThat(storedValues.subList(0, records.size())).containsOnly(value);
        assertThat(node.getStoredValue(key)).isEqualTo(value);
    }

    @Test
    void repairSpreadsALoadWhoseProcessStoppedRightAfterItsCommit() {
        beginRestore(1, 3);
        SimulatedNode node = cluster.getNode("a1");
        driver.startLoads(node);
        cluster.runUntil("a1 has committed", () -> node.getStoredValue(key) != null);
        node.restart();

        cluster.runUntil(
                "b1 has the record", () -> value.equals(cluster.getNode("b1").getStoredValue(key)));
    }

    @Test
    void aLoadNeedsTheBegunRestoreOfItsOwnBackup() {
        beginRestore(1, 3);
        LocalRestore restore = RestoreDriver.getRestore(cluster.getNode("a1"));
        List<Exception> failures = new ArrayList<>();
        restore.begin("other", 0, failures::add);
        restore.openRange("other", TokenRange.ALL).append(records.subList(0, 1), failures::add);
        RangeRestore lateLoad = restore.openRange(RestoreDriver.BACKUP_ID, TokenRange.ALL);
        restore.finish(RestoreDriver.BACKUP_ID, _ -> {});
        lateLoad.append(records.subList(0, 1), failures::add);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(failures).hasSize(3).doesNotContainNull();
        assertThat(cluster.getNodes().getAllNodes())
                .extracting(node -> node.getStoredValue(key))
                .containsOnlyNulls();
    }

    @Test
    void noLoadStartsWhileARestoreIsBeingAbandoned() {
        beginRestore(1, 3);
        BackupService service = cluster.getNode("a1").getNode().getBackupService();
        service.getAbandonment().stopLoads(_ -> {});
        service.getRestore().openRange(RestoreDriver.BACKUP_ID, TokenRange.ALL).append(records.subList(0, 1), _ -> {});
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getNode("a1").getStoredValue(key)).isNull();
    }

    @Test
    void aRunThatHasFinishedOrWasSupersededDoesNothingEvenAfterARestart() {
        cluster = SimulatedCluster.create(1, 3);
        SimulatedNode node = cluster.getNode("a1");
        List<String> steps = new ArrayList<>();
        node.getNode()
                .getBackupService()
                .getRestoreRun()
                .runStep(RestoreRun.NONE, 1, _ -> {}, () -> steps.add("begin"));
        cluster.runFor(Duration.ofSeconds(1));
        node.getNode().getBackupService().getRestoreRun().runLastStep(1, 2, _ -> {}, () -> steps.add("abandon"));
        cluster.runFor(Duration.ofSeconds(1));
        node.restart();
        cluster.awaitSettled();

        RestoreRun run = node.getNode().getBackupService().getRestoreRun();
        run.runStep(RestoreRun.NONE, 1, _ -> steps.add("refused"), () -> steps.add("begin again"));
        run.runStep(1, 2, _ -> steps.add("refused"), () -> steps.add("abandon again"));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(steps).containsExactly("begin", "abandon", "refused", "refused");
    }

    /** The report's event time is after that of the backup's record, and long before its ballot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReportAboveTheFloorOfALoadedProposalApplies(boolean sentDuringRestore) {
        beginRestoreOfProposal();
        if (sentDuringRestore) {
            sendReport(EVENT_TIME_MILLIS + 5001);
        }
        driver.complete();
        if (!sentDuringRestore) {
            sendReport(EVENT_TIME_MILLIS + 5001);
        }

        assertThat(readKey(key).getEventTimeMillis()).hasValue(EVENT_TIME_MILLIS + 5001);
    }

    @Test
    void aLoadedProposalKeepsItsFloorEventTimeAndWriteTime() {
        long jobMicros = beginRestoreOfProposal();
        sendReport(EVENT_TIME_MILLIS + 4999);
        driver.complete();
        sendReport(EVENT_TIME_MILLIS + 5000);

        assertThat(readKey(key).getEventTimeMillis()).hasValue(EVENT_TIME_MILLIS);
        assertThat(replaceKey(
                                PLAIN_VALUE,
                                new KeyReplacer.Selection(jobMicros - 1_000_000, jobMicros + 1_000_000, true, 0))
                        .replacedCount())
                .isOne();
    }

    @Test
    void aRestoreOmitsHiddenRecords() {
        beginRestore(1, 3);
        var hidden = new KeyedValue(Key.of("\0tessaline-reservation{ab}" + "c".repeat(17)), value);
        driver = new RestoreDriver(cluster, List.of(hidden));
        driver.complete();

        assertThat(cluster.<KeyReplacer.Result>runCommand(
                        "replace",
                        callback -> cluster.getNode("a1")
                                .getNode()
                                .getBackupService()
                                .replaceKeys(
                                        List.of(hidden),
                                        KeyReplacer.Selection.ALL,
                                        permit -> permit.onComplete(null),
                                        callback)))
                .isEqualTo(KeyReplacer.Result.EMPTY);
        assertThat(cluster.getNodes().getAllNodes())
                .extracting(node -> node.getStoredValue(hidden.key()))
                .containsOnlyNulls();
    }

    /** The backup is of a cluster in which a job has replaced a report that is 5 s later. Returns the time of that job. */
    private long beginRestoreOfProposal() {
        cluster = SimulatedCluster.create(1, 3);
        sendReport(EVENT_TIME_MILLIS + 5000);
        long jobMicros = cluster.getSimulation().getTrueTimeMillis() * 1000;
        replaceKey(value);
        cluster.runFor(Duration.ofSeconds(1));
        KeyedValue record = BackupRecords.toBackupRecord(
                new KeyedValue(key, cluster.getNode("a1").getStoredValue(key)));
        beginRestore(2, 3);
        driver = new RestoreDriver(cluster, List.of(record));
        return jobMicros;
    }

    @Test
    void replacingAKeyUndoesALaterReportWithAReplicaDown() {
        cluster = SimulatedCluster.create(1, 3);
        sendReport(EVENT_TIME_MILLIS + 5000);
        cluster.getNode("c1").crash();

        assertThat(replaceKey(value).replacedCount()).isOne();
        assertThat(replaceKey(value).replacedCount()).isZero();
        cluster.getNode("c1").start();
        cluster.awaitSettled();
        sendReport(EVENT_TIME_MILLIS + 5000);
        assertThat(readKey(key).getEventTimeMillis()).hasValue(EVENT_TIME_MILLIS);
        sendReport(EVENT_TIME_MILLIS + 5001);
        assertThat(readKey(key).getEventTimeMillis()).hasValue(EVENT_TIME_MILLIS + 5001);
    }

    @Test
    void replacingWithATombstoneDeletesTheKeyAndRejectsEarlierReports() {
        cluster = SimulatedCluster.create(1, 3);
        VersionedValue tombstone = VersionedValue.createTombstone(value.version());
        replaceKey(tombstone);
        sendReport(EVENT_TIME_MILLIS);
        assertThat(readKey(key)).isNull();
        sendReport(EVENT_TIME_MILLIS + 5000);

        assertThat(replaceKey(tombstone).replacedCount()).isOne();
        assertThat(readKey(key)).isNull();
    }

    @Test
    void aSetAfterAnAbandonmentSupersedesAFutureReportThatOneReplicaLoaded() {
        beginRestore(1, 3);
        long futureMillis = cluster.getSimulation().getTrueTimeMillis() + 60_000;
        driver = new RestoreDriver(
                cluster, List.of(new KeyedValue(key, createReport(futureMillis).toRecord(0))));
        NetworkRule partition = cluster.partition("c1");
        driver.startLoads(cluster.getNode("c1"));
        cluster.runUntil("c1 has loaded the key", () -> cluster.getNode("c1").getStoredValue(key) != null);
        cluster.getSimulation().getScheduler().schedule(Duration.ofSeconds(3), partition::remove);

        driver.abandon();
        cluster.<WriteResult>runCommand(
                "set",
                callback -> cluster.getNode("a1")
                        .getNode()
                        .getCoordinator(0)
                        .set(key, new byte[] {7}, Expiry.NONE, createCall("a1", callback)));
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(readKey(key).value()).containsExactly(7);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void allReplicasHoldTheSameRecordsWhenAnAbandonmentEnds(long seed) {
        beginRestore(seed, 6);
        RandomGenerator random = cluster.getSimulation().createRandom();
        cluster.getNodes()
                .getAllNodes()
                .forEach(node -> node.getDisk().setLatency(Duration.ofMillis(1 + random.nextInt(40))));
        cluster.join("b3");
        List.of("a1", "b2", "c1").forEach(name -> driver.startLoads(cluster.getNode(name)));
        cluster.runFor(Duration.ofMillis(random.nextInt(500)));

        driver.abandon();

        for (KeyedValue record : records) {
            assertThat(cluster.getNodes().getRunningMembers().stream()
                            .filter(node ->
                                    node.getState(record.key().getToken()).voting())
                            .map(node -> node.getStoredValue(record.key()))
                            .distinct())
                    .hasSize(1);
        }
    }

    private static EventTimeWrite createReport(long eventTimeMillis) {
        return new EventTimeWrite(eventTimeMillis, new byte[100]);
    }

    private void beginRestore(long seed, int nodeCount) {
        cluster = SimulatedCluster.create(seed, nodeCount);
        driver = new RestoreDriver(cluster, records);
        cluster.runFor(Duration.ofSeconds(5));
        driver.begin();
    }

    /** The tombstone of a report is permanent, so a test of purging needs other values. */
    private void beginRestoreOfPlainValues() {
        beginRestore(1, 3);
        driver = new RestoreDriver(
                cluster,
                records.stream()
                        .map(record -> new KeyedValue(record.key(), PLAIN_VALUE))
                        .toList());
    }

    private void loadRanges(String... nodeNames) {
        List.of(nodeNames).forEach(name -> driver.startLoads(cluster.getNode(name)));
        cluster.runFor(Duration.ofSeconds(5));
    }

    private void assertReadsRefused(String nodeName) {
        assertThat(collectReadFailures(nodeName))
                .hasSize(3)
                .allSatisfy(failure -> assertThat(failure).hasMessageContaining("has not loaded this range"));
    }

    /** Sends a GET, a SCAN and a DEL, whose count is a read too. */
    private List<Exception> collectReadFailures(String nodeName) {
        List<Exception> failures = new ArrayList<>();
        Coordinator coordinator = cluster.getNode(nodeName).getNode().getCoordinator(0);
        coordinator.get(key, createCall(nodeName, Callback.of(_ -> {}, failures::add)));
        coordinator.scan(TokenRange.ALL, 10, createCall(nodeName, Callback.of(_ -> {}, failures::add)));
        coordinator.delete(Key.of("other"), createCall(nodeName, Callback.of(_ -> {}, failures::add)));
        cluster.runFor(ReplicationSettings.DEFAULT.requestTimeout().multipliedBy(2));
        return failures;
    }

    private void checkRestoredRead(Key readKey, Set<Key> seenKeys) {
        Consumer<VersionedValue> onRead = result -> {
            assertThat(result).as("key %s", readKey).isEqualTo(value);
            seenKeys.add(readKey);
        };
        cluster.getNode("c1").getNode().getCoordinator(0).get(readKey, createCall("c1", Callback.of(onRead, _ -> {})));
    }

    private KeyReplacer.Result replaceKey(VersionedValue replacement) {
        return replaceKey(replacement, KeyReplacer.Selection.ALL);
    }

    private KeyReplacer.Result replaceKey(VersionedValue replacement, KeyReplacer.Selection selection) {
        return cluster.runCommand(
                "replace",
                callback -> cluster.getNode("a1")
                        .getNode()
                        .getBackupService()
                        .replaceKeys(
                                List.of(new KeyedValue(key, replacement)),
                                selection,
                                permit -> permit.onComplete(null),
                                callback));
    }

    private void sendReport(long eventTimeMillis) {
        cluster.<WriteResult>runCommand(
                "report",
                callback -> cluster.getNode("a1")
                        .getNode()
                        .getCoordinator(0)
                        .setNewer(key, createReport(eventTimeMillis), createCall("a1", callback)));
    }

    private VersionedValue readKey(Key readKey) {
        return cluster.runCommand(
                "read",
                callback -> cluster.getNode("a1").getNode().getCoordinator(0).get(readKey, createCall("a1", callback)));
    }

    private <T> ClientCall<T> createCall(String nodeName, Callback<T> callback) {
        return RestoreDriver.createCall(cluster.getNode(nodeName), callback);
    }
}
