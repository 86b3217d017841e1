package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.client.SimulatedJob.Kind;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A job ends while its permit is on the way to a node. That node stores the key only after a later write. */
class EndedJobTest {
    private static final Key KEY = Key.of("vehicle:1");

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);
    private final List<Runnable> delayedPermits = new ArrayList<>();

    static Stream<Arguments> getKindPairs() {
        return Stream.of(Kind.values())
                .flatMap(first -> Stream.of(Kind.values()).map(second -> Arguments.of(first, second)));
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
        interruptJob(Kind.RESTORE, createReport(2000, "wrong"));
        sendReport(3000, "good");

        assertThat(readAfterDelayedStores()).isEqualTo("good");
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
    void aFinishedJobLeavesOnlyItsKey(Kind kind) {
        runJob(kind, createReport(1000, "good"));
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(cluster.getNode("a1").getDisk().getImage().getRecords()).containsOnlyKeys(KEY);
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

    private void interruptJob(Kind kind, VersionedValue value) {
        int permitCount = delayedPermits.size();
        var job = new SimulatedJob(
                kind,
                new KeyedValue(KEY, value),
                cluster.getClient(),
                (_, permit) -> delayedPermits.add(permit),
                _ -> {});
        job.startTask(cluster.getNode("b1"));
        cluster.runUntil("the job has sent a permit", () -> delayedPermits.size() > permitCount);
        job.endJob(false);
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

    private <T> T runRequest(BiConsumer<KeyValueService, ClientCall<T>> request) {
        return cluster.runCommand(
                "request",
                callback -> request.accept(
                        cluster.getNode("a1").getNode().getCoordinator(0),
                        RestoreDriver.createCall(cluster.getNode("a1"), callback)));
    }
}
