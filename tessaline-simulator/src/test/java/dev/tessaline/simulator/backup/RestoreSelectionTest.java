package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.JobWriter;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The times of {@code restore --match} on keys whose last write is absent, uncertain or unfinished. */
class RestoreSelectionTest {
    private static final Key KEY = Key.of("vehicle:1");

    private final SimulatedCluster cluster = SimulatedCluster.create(1, 3);
    private final List<Runnable> delayedPermits = new ArrayList<>();

    @Test
    void aKeyWithoutARecordStaysSelectedByAllTimesAfterARestoreOfAnExpiredReport() {
        long nowMicros = getTimeMillis() * 1000;
        restoreKey(
                new EventTimeWrite(1000, new byte[1], Expiry.ofUnixTime(2000)).toRecord(0),
                nowMicros - 20_000_000,
                nowMicros - 10_000_000);

        KeyReplacer.Result result = restoreKey(createValue("good"), nowMicros - 40_000_000, nowMicros - 30_000_000);

        assertThat(result.replacedCount()).isOne();
        assertThat(result.undatedCount()).isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    void aRestoreNamesAKeyWhoseEarlierFailedSetAppearsBetweenItsReads() {
        var report = new EventTimeWrite(getTimeMillis() + 120_000, new byte[1]);
        runWrite((service, call) -> service.setNewer(KEY, report, call));
        long minMicros = getMinDueMicros();
        setValue("bad");
        long maxMicros = (getTimeMillis() + 1000) * 1000;
        cluster.runFor(Duration.ofSeconds(10));
        // Two more SETs have failed. The write time of the second is stored, and the value of the first arrives late.
        mergeRecord(createLaterRecord(ReservationKeys.createWriteTimeKey(KEY), 2, null));
        KeyedValue uncertainRecord = createLaterRecord(KEY, 1, "uncertain".getBytes(UTF_8));
        cluster.getSimulation().getScheduler().schedule(Duration.ofSeconds(1), () -> mergeRecord(uncertainRecord));

        KeyReplacer.Result result = restoreKey(createValue("good"), minMicros, maxMicros);

        assertThat(readAfterDelayedStores()).isEqualTo("uncertain");
        assertThat(result.undecidedKeys()).containsExactly("vehicle:1");
    }

    @Test
    void aRestoreCountsAKeyThatAnInterruptedImportMayStillStoreAndItsRepetitionUndoesThatStore() {
        KeyReplacer.Selection selection = interruptImport();

        assertThat(restoreKey(createValue("good"), selection).unfinishedCount()).isOne();
        assertThat(readAfterDelayedStores()).isEqualTo("wrong");
        assertThat(restoreKey(createValue("good"), selection).unfinishedCount()).isZero();
        assertThat(readAfterDelayedStores()).isEqualTo("good");
    }

    @Test
    @ExpectedToFail(
            value = "the restore does not write a key that its times exclude, so nothing exceeds the delayed store",
            withExceptions = AssertionError.class)
    void theDelayedStoreOfAnImportDoesNotAppearAfterARestoreThatEnclosesIt() {
        restoreKey(createValue("good"), interruptImport());

        assertThat(readAfterDelayedStores()).isIn("current", "good");
    }

    /** Returns times that enclose the import, and not the SET before it. */
    private KeyReplacer.Selection interruptImport() {
        setValue("current");
        cluster.runFor(Duration.ofSeconds(30));
        long minMicros = getMinDueMicros();
        var job = new SimulatedJob(
                SimulatedJob.Kind.IMPORT,
                new KeyedValue(KEY, createValue("wrong")),
                cluster.getClient(),
                (_, permit) -> delayedPermits.add(permit),
                _ -> {});
        job.startTask(cluster.getNode("b1"));
        cluster.runUntil("the import has sent its store", () -> !delayedPermits.isEmpty());
        job.endJob(false);
        return new KeyReplacer.Selection(minMicros, getTimeMillis() * 1000, false, getTimeMillis() * 1000);
    }

    private KeyReplacer.Result restoreKey(VersionedValue value, long minMicros, long maxMicros) {
        return restoreKey(value, new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));
    }

    private KeyReplacer.Result restoreKey(VersionedValue value, KeyReplacer.Selection selection) {
        return cluster.runCommand(
                "replace",
                callback -> cluster.getNode("a1")
                        .getNode()
                        .getBackupService()
                        .replaceKeys(
                                List.of(new KeyedValue(KEY, value)),
                                selection,
                                permit -> permit.onComplete(null),
                                callback));
    }

    private KeyedValue createLaterRecord(Key key, int stepCount, byte[] value) {
        Version stored = cluster.getNode("a1").getStoredValue(key).version();
        var version = new Version(stored.timestampMicros() + stepCount * Versions.WRITE_STEP_MICROS, stored.writeId());
        return new KeyedValue(key, new VersionedValue(version, value, VersionedValue.NO_EXPIRY));
    }

    private void mergeRecord(KeyedValue record) {
        cluster.getNodes().getAllNodes().forEach(node -> node.getDisk().mergeRecord(record));
    }

    private static VersionedValue createValue(String value) {
        return new VersionedValue(
                new Version(1, WriteKind.PLAIN.createWriteId(0)), value.getBytes(UTF_8), VersionedValue.NO_EXPIRY);
    }

    private void setValue(String value) {
        runWrite((service, call) -> service.set(KEY, value.getBytes(UTF_8), Expiry.NONE, call));
    }

    private void runWrite(BiConsumer<KeyValueService, ClientCall<WriteResult>> write) {
        SimulatedNode node = cluster.getNode("a1");
        cluster.<WriteResult>runCommand(
                "write",
                callback -> write.accept(node.getNode().getCoordinator(0), RestoreDriver.createCall(node, callback)));
    }

    private String readAfterDelayedStores() {
        delayedPermits.forEach(Runnable::run);
        delayedPermits.clear();
        cluster.runFor(Duration.ofSeconds(5));
        return new String(cluster.getNode("a1").getStoredValue(KEY).value(), UTF_8);
    }

    private long getTimeMillis() {
        return cluster.getSimulation().getTrueTimeMillis();
    }

    private long getMinDueMicros() {
        return (getTimeMillis() - JobWriter.MAX_BACKDATING.toMillis()) * 1000;
    }
}
