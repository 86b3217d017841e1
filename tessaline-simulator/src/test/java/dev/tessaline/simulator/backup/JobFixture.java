package dev.tessaline.simulator.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.simulator.client.SimulatedJob;
import dev.tessaline.simulator.client.SimulatedJob.Kind;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.disk.SimulatedDisk;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;

/** Runs imports, restores and client requests on one key of three nodes. Delayed jobs run on b1, and all else on a1. */
abstract class JobFixture {
    static final Key KEY = Key.of("vehicle:1");

    SimulatedCluster cluster = SimulatedCluster.create(1, 3);
    final List<Runnable> delayedPermits = new ArrayList<>();

    static Stream<Arguments> getKindsAndHistories() {
        return Stream.of(Kind.values()).flatMap(kind -> Stream.of(Arguments.of(kind, false), Arguments.of(kind, true)));
    }

    static VersionedValue createValue(String value) {
        return new VersionedValue(
                new Version(1, WriteKind.PLAIN.createWriteId(0)), value.getBytes(UTF_8), VersionedValue.NO_EXPIRY);
    }

    static VersionedValue createReport(long eventTimeMillis, String value) {
        return new EventTimeWrite(eventTimeMillis, value.getBytes(UTF_8)).toRecord(0);
    }

    long getTimeMillis() {
        return cluster.getSimulation().getTrueTimeMillis();
    }

    KeyReplacer.Result replaceKey(KeyReplacer.Selection selection) {
        return cluster.runCommand("replace", callback -> startReplacement(createValue("good"), selection, callback));
    }

    KeyReplacer.Result replaceKey(long minMicros, long maxMicros) {
        return replaceKey(new KeyReplacer.Selection(minMicros, maxMicros, false, getTimeMillis() * 1000));
    }

    KeyReplacer.Result replaceKey(VersionedValue value, KeyReplacer.Selection selection) {
        return cluster.runCommand("replace", callback -> startReplacement(value, selection, callback));
    }

    void startReplacement(
            VersionedValue value, KeyReplacer.Selection selection, Callback<KeyReplacer.Result> callback) {
        cluster.getNode("a1")
                .getNode()
                .getBackupService()
                .replaceKeys(
                        List.of(new KeyedValue(KEY, value)), selection, permit -> permit.onComplete(null), callback);
    }

    SimulatedJob createDelayedJob(Kind kind, VersionedValue value) {
        return new SimulatedJob(
                kind,
                new KeyedValue(KEY, value),
                cluster.getClient(),
                (_, permit) -> delayedPermits.add(permit),
                _ -> {});
    }

    void runUntilPermit(Runnable step) {
        int permitCount = delayedPermits.size();
        step.run();
        cluster.runUntil("the job has sent a permit", () -> delayedPermits.size() > permitCount);
    }

    /** Returns a job whose first permit is delayed. */
    SimulatedJob startJob(Kind kind, VersionedValue value) {
        SimulatedJob job = createDelayedJob(kind, value);
        runUntilPermit(() -> job.startTask(cluster.getNode("b1")));
        return job;
    }

    void finishJob(SimulatedJob job) {
        while (!job.hasEnded()) {
            delayedPermits.removeLast().run();
            cluster.runUntil("the job has ended or sent a permit", () -> job.hasEnded() || !delayedPermits.isEmpty());
        }
    }

    void interruptJob(Kind kind, VersionedValue value) {
        startJob(kind, value).endJob(false);
    }

    void runJob(Kind kind, VersionedValue value) {
        var job = new SimulatedJob(
                kind,
                new KeyedValue(KEY, value),
                cluster.getClient(),
                (_, permit) -> permit.run(),
                successful -> assertThat(successful).isTrue());
        job.startTask(cluster.getNode("a1"));
        cluster.runUntil("the job has ended", job::hasEnded);
    }

    /** Returns the value that a client reads, after checking that every replica holds it. */
    String readAfterDelayedStores() {
        delayedPermits.forEach(Runnable::run);
        delayedPermits.clear();
        cluster.runFor(Duration.ofSeconds(5));
        List<SimulatedNode> nodes = cluster.getNodes().getRunningMembers();
        List<String> storedValues = nodes.stream()
                .map(node -> decodeValue(node.getStoredValue(KEY)))
                .toList();
        String value = decodeValue(runRequest(nodes.getFirst().getName(), (service, call) -> service.get(KEY, call)));
        assertThat(storedValues).containsOnly(value);
        return value;
    }

    /** Wipes the disks of the two other racks. */
    void recoverFromRackOfJob() {
        cluster.runFor(Duration.ofSeconds(1));
        cluster.acceptDataLoss();
        List<SimulatedNode> damagedNodes = List.of(cluster.getNode("a1"), cluster.getNode("c1"));
        damagedNodes.forEach(node -> node.restartWithDisk(SimulatedDisk::wipe));
        cluster.runFor(Duration.ofSeconds(30));
        cluster.<RangeSet>runCommand(
                "recover", callback -> cluster.getNode("b1").getAdmin().recoverUnavailableRanges(callback::onSuccess));
        cluster.awaitSettled();
    }

    void scheduleTask(int delayMicros, Runnable task) {
        cluster.getSimulation().getScheduler().schedule(Duration.ofNanos(1000L * delayMicros), task);
    }

    void skewAllClocks(Duration skew) {
        cluster.getNodes().getAllNodes().forEach(node -> node.getHost().setClockSkew(skew));
        cluster.runFor(Duration.ofSeconds(10));
    }

    void deleteAndPurge() {
        deleteKey();
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(cluster.getNode("a1").getStoredValue(KEY)).isNull();
    }

    void setValue(String value) {
        setValue("a1", value);
    }

    void setValue(String nodeName, String value) {
        this.<WriteResult>runRequest(
                nodeName, (service, call) -> service.set(KEY, value.getBytes(UTF_8), Expiry.NONE, call));
    }

    void sendReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(UTF_8));
        this.<WriteResult>runRequest((service, call) -> service.setNewer(KEY, report, call));
    }

    void restoreReport(long eventTimeMillis, String value) {
        var report = new EventTimeWrite(eventTimeMillis, value.getBytes(UTF_8));
        this.<Boolean>runRequest((service, call) -> service.restoreReport(KEY, report, call));
    }

    <T> T runRequest(BiConsumer<KeyValueService, ClientCall<T>> request) {
        return runRequest("a1", request);
    }

    <T> T runRequest(String nodeName, BiConsumer<KeyValueService, ClientCall<T>> request) {
        SimulatedNode node = cluster.getNode(nodeName);
        return cluster.runCommand(
                "request",
                callback -> request.accept(node.getNode().getCoordinator(0), RestoreDriver.createCall(node, callback)));
    }

    byte[] readTicket(String value) {
        return ((ImportedRecord.Unconfirmed) sendImport("b1", value, new byte[0])).ticket();
    }

    ImportedRecord.Outcome sendImport(String nodeName, String value, byte[] ticket) {
        var record = new ImportedRecord(value.getBytes(UTF_8), VersionedValue.NO_EXPIRY, OptionalLong.empty(), ticket);
        return runRequest(nodeName, (service, call) -> service.importRecord(KEY, record, call));
    }

    void deleteKey() {
        this.<WriteResult>runRequest((service, call) -> service.delete(KEY, call));
    }

    void resetEventTime() {
        assertThat(this.<Boolean>runRequest((service, call) -> service.resetEventTime(KEY, call)))
                .isTrue();
    }

    static String decodeValue(VersionedValue record) {
        return record == null || record.isTombstone() ? null : new String(record.value(), UTF_8);
    }

    <T> Exception awaitFailure(BiConsumer<KeyValueService, ClientCall<T>> request) {
        SimulatedNode node = cluster.getNode("a1");
        return cluster.runCommand(
                "a failure",
                callback -> request.accept(
                        node.getNode().getCoordinator(0),
                        RestoreDriver.createCall(node, Callback.<T>of(_ -> {}, callback::onSuccess))));
    }
}
