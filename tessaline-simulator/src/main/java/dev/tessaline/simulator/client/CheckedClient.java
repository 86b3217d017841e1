package dev.tessaline.simulator.client;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.checker.Operation;
import dev.tessaline.checker.OperationType;
import dev.tessaline.checker.Outcome;
import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyHistory;
import dev.tessaline.checker.conditional.KeyReply;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.check.LinearizabilityChecker;
import dev.tessaline.simulator.check.ReplicaMonitor;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts requests and checks every reply. A written value is its id in the history of its key, so a read identifies the
 * write that it saw. SETNEWER is not a register write: its keys start with {@link #EVENT_KEY_PREFIX}, and they are
 * checked by version order instead of by history.
 */
public final class CheckedClient {
    public static final String EVENT_KEY_PREFIX = "event";
    private static final int VALUE_BYTES = 16;

    private final Connections connections;
    private final ReplicaMonitor monitor;
    private final LinearizabilityChecker histories;
    private final ReportClient reportClient;
    private final ScanChecker scanChecker = new ScanChecker();
    private final Map<Key, BackedUpKey> backedUpKeys = new HashMap<>();
    private long overloadedWriteCount;

    public CheckedClient(NodeRegistry nodes) {
        connections = new Connections(nodes);
        reportClient = new ReportClient(nodes, connections);
        monitor = new ReplicaMonitor(nodes);
        histories = new LinearizabilityChecker(nodes.getSimulation().getScheduler()::getTimeNanos);
        nodes.addObserver(monitor);
        nodes.addObserver(connections);
    }

    /** Starts backups that are checked for {@code keys}, and for those with conditional writes. */
    public BackupClient startBackups(NodeRegistry nodes, List<Key> keys) {
        var backups = new BackupClient(nodes, monitor, keys, backedUpKeys);
        backups.startNextRead();
        return backups;
    }

    /** While {@code overloaded}, reservations of read memory wait, and some fail with OVERLOADED. */
    public void setOverloaded(boolean overloaded) {
        connections.setOverloaded(overloaded);
    }

    /** Returns the number of SETs and DELs that were refused with OVERLOADED. */
    public long getOverloadedWriteCount() {
        return overloadedWriteCount;
    }

    public boolean hasOpenCalls() {
        return connections.hasOpenCalls();
    }

    Connections getConnections() {
        return connections;
    }

    /** Returns a client of {@code key}, which no other method of this class may use. */
    public MixedKeyClient createMixedKeyClient(Key key, MixedKeyClient.Settings settings) {
        return new MixedKeyClient(key, settings, histories.getCommandHistory(key), monitor, connections);
    }

    /** Like {@link #createMixedKeyClient}, with the same bound {@code maxWriteTimeMillis}. */
    HashKeyClient createHashKeyClient(Key key, LongSupplier maxWriteTimeMillis) {
        return new HashKeyClient(key, histories.createHashHistory(key, maxWriteTimeMillis), connections);
    }

    /** Lets backups read {@code key}, all of whose writes must be in {@code history}. */
    void addBackedUpKey(Key key, BackedUpKey history) {
        backedUpKeys.put(key, history);
    }

    public ReportClient getReportClient() {
        return reportClient;
    }

    public Call startSet(SimulatedNode coordinator, Key key) {
        return startSet(coordinator, key, VersionedValue.NO_EXPIRY);
    }

    public Call startSet(SimulatedNode coordinator, Key key, long expiresAtMillis) {
        boolean expires = expiresAtMillis != VersionedValue.NO_EXPIRY;
        if (expires) {
            // In the history, an expiry is a delete that may take effect at any later time.
            beginCall(OperationType.DELETE, coordinator, key).complete(Outcome.UNCERTAIN);
        }
        Call call = beginCall(OperationType.WRITE, coordinator, key);
        scanChecker.recordMutation(key, call, expires ? ScanChecker.Presence.UNKNOWN : ScanChecker.Presence.PRESENT);
        KeyCommand set = KeyCommand.createSet(formatValueId(call.getValueId()));
        recordCommand(coordinator, key, expires ? set.withExpiry() : set, call);
        byte[] value = encodeValue(key, call.getValueId());
        return sendWrite(
                coordinator,
                key,
                call,
                (service, callback) -> service.set(key, value, Expiry.ofUnixTime(expiresAtMillis), callback),
                false);
    }

    public Call startDelete(SimulatedNode coordinator, Key key) {
        Call call = beginCall(OperationType.DELETE, coordinator, key);
        scanChecker.recordMutation(key, call, ScanChecker.Presence.ABSENT);
        recordCommand(coordinator, key, KeyCommand.DEL, call);
        return sendWrite(
                coordinator,
                key,
                call,
                (service, callback) -> service.delete(key, callback),
                Connections.canPropose(coordinator));
    }

    /** Sends a SETNEWER whose value follows from {@code eventTimeMillis}. */
    public Call startSetNewer(SimulatedNode coordinator, Key key, long eventTimeMillis) {
        Call call = new Call((int) (eventTimeMillis & Integer.MAX_VALUE));
        scanChecker.recordMutation(key, call, ScanChecker.Presence.PRESENT);
        EventTimeWrite report = new EventTimeWrite(eventTimeMillis, encodeValue(key, call.getValueId()));
        Version version = report.toRecord(eventTimeMillis).version();
        ReplicaMonitor.Request request = monitor.beginRequest(key);
        connections.<WriteResult>sendRequest(
                coordinator,
                call,
                (service, callback) -> service.setNewer(key, report, callback),
                _ -> request.completeWrite(version));
        return call;
    }

    public Call startGet(SimulatedNode coordinator, Key key) {
        boolean register = !key.toString().startsWith(EVENT_KEY_PREFIX);
        Call call = register ? beginCall(OperationType.READ, coordinator, key) : new Call(HistoryChecker.ABSENT);
        if (register) {
            recordCommand(coordinator, key, KeyCommand.GET, call);
        }
        ReplicaMonitor.Request request = monitor.beginRequest(key);
        connections.<@Nullable VersionedValue>sendRequest(
                coordinator, call, (service, callback) -> service.get(key, callback), value -> {
                    request.completeRead(value);
                    call.setValueId(value == null ? HistoryChecker.ABSENT : decodeValueId(key, value));
                    call.setReply(new KeyReply.Value(value == null ? null : formatValueId(call.getValueId())));
                });
        return call;
    }

    public Call startScan(SimulatedNode coordinator, long firstToken, int recordCount) {
        Call call = new Call(HistoryChecker.ABSENT);
        connections.sendRequest(
                coordinator,
                call,
                (service, callback) -> service.scan(new TokenRange(firstToken, Long.MAX_VALUE), recordCount, callback),
                scanChecker.beginScan(firstToken));
        return call;
    }

    /** Ends and checks the histories. Their keys must not be used again. */
    public void finishHistories() {
        histories.finishHistories();
    }

    private Call sendWrite(
            SimulatedNode coordinator,
            Key key,
            Call call,
            BiConsumer<KeyValueService, ClientCall<WriteResult>> write,
            boolean hasExactCount) {
        ReplicaMonitor.Request request = monitor.beginRequest(key);
        connections.sendRequest(coordinator, call, write, result -> {
            request.completeWrite(result.version());
            if (hasExactCount) {
                call.setReply(KeyReply.ofBoolean(result.keyExisted()));
            }
        });
        call.addListener(() -> {
            RequestException failure = call.getFailure();
            if (failure != null && failure.getKind() == RequestException.Kind.OVERLOADED) {
                overloadedWriteCount++;
            }
        });
        return call;
    }

    private Call beginCall(OperationType type, SimulatedNode coordinator, Key key) {
        HistoryChecker checker = histories.getChecker(key);
        Operation operation = checker.begin(type, 0, coordinator.getName());
        Call call = new Call(operation.getValueId());
        call.setDescription("%s of %s through %s".formatted(type, key, connections.describeCall(coordinator)));
        call.addListener(() -> {
            if (type.isRead() && call.isSuccessful()) {
                checker.completeRead(operation, call.getValueId());
            } else {
                checker.complete(operation, Objects.requireNonNull(call.getOutcome()));
            }
            histories.checkKey(key);
        });
        return call;
    }

    /** The register checker knows no counts, so a second history checks those of DEL. */
    private void recordCommand(SimulatedNode coordinator, Key key, KeyCommand command, Call call) {
        KeyHistory history = histories.getCommandHistory(key);
        call.recordOutcomeIn(history, history.beginCall(command, connections.describeCall(coordinator)));
    }

    private static String formatValueId(int valueId) {
        return "value-" + valueId;
    }

    private static byte[] encodeValue(Key key, int valueId) {
        return ByteBuffer.allocate(VALUE_BYTES)
                .putInt(valueId)
                .putLong(key.getToken())
                .array();
    }

    private static int decodeValueId(Key key, VersionedValue value) {
        byte[] bytes = value.value();
        if (bytes == null
                || bytes.length != VALUE_BYTES
                || !Arrays.equals(bytes, encodeValue(key, ByteBuffer.wrap(bytes).getInt()))) {
            throw new CheckFailure(
                    Check.P6_LINEARIZABILITY,
                    "a read of key %s returned %s, which no client wrote".formatted(key, value));
        }
        return ByteBuffer.wrap(bytes).getInt();
    }
}
