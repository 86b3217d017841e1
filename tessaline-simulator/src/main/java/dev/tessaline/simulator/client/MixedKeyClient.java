package dev.tessaline.simulator.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.checker.Outcome;
import dev.tessaline.checker.conditional.KeyCall;
import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyHistory;
import dev.tessaline.checker.conditional.KeyReply;
import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.ScanPage;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.Append;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.simulator.check.Check;
import dev.tessaline.simulator.check.CheckFailure;
import dev.tessaline.simulator.check.ReplicaMonitor;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends conditional commands, blind writes and reports for one key, and records them in one {@link KeyHistory}. */
public final class MixedKeyClient {
    /** Values are multiples of this, so that no sum of increments leads from one to another. */
    private static final long VALUE_SPACING = 1_000_000_000_000L;

    private static final String NOT_AN_INTEGER = "value is not an integer or out of range";

    private final Key key;
    private final boolean hasReports;
    private final KeyHistory history;
    private final ReplicaMonitor monitor;
    private final Connections connections;
    private final ReportBounds reportBounds;
    private int operandCount;
    private @Nullable String lastSeenValue;
    private long tick;

    /** The latest start among the calls that have completed and changed the key. */
    private long lastChangeStartTick;

    /**
     * Describes one key.
     *
     * @param hasReports whether the key gets reports. A first report can have a lower version than a purged tombstone.
     * @param maxWriteTimeMillis bounds the cluster time of every write so far
     */
    public record Settings(boolean hasReports, LongSupplier maxWriteTimeMillis) {}

    MixedKeyClient(Key key, Settings settings, KeyHistory history, ReplicaMonitor monitor, Connections connections) {
        this.key = key;
        this.hasReports = settings.hasReports;
        this.history = history;
        this.monitor = monitor;
        this.connections = connections;
        this.reportBounds = new ReportBounds(settings.maxWriteTimeMillis);
    }

    public Key getKey() {
        return key;
    }

    /** Returns an unconditional SET of a new value. */
    public KeyCommand createSet() {
        return KeyCommand.createSet(Long.toString(++operandCount * VALUE_SPACING));
    }

    /** Returns an APPEND of a new token. */
    public KeyCommand createAppend() {
        return KeyCommand.createAppend("%c%03d".formatted(KeyCommand.TOKEN_PREFIX, ++operandCount));
    }

    /** Returns the value that a reply showed or a SET wrote last, or null. */
    public @Nullable String getLastSeenValue() {
        return lastSeenValue;
    }

    /** Returns a connection to one data loop of {@code coordinator}. Its successful calls must take effect in order. */
    public Pipeline openPipeline(SimulatedNode coordinator) {
        return new Pipeline(connections.openConnection(coordinator));
    }

    /** Returns a write that may be sent any number of times. {@code command} must have no reply but a number. */
    public IdentifiedWrite createIdentifiedWrite(KeyCommand command, RequestId requestId) {
        return new IdentifiedWrite(
                command, new TransactionUpdates.Identified(createUpdate(command, Expiry.NONE), requestId), false);
    }

    BackedUpKey.Read beginBackupRead() {
        KeyCall call = history.beginCall(KeyCommand.GET, "backup");
        return new BackedUpKey.Read() {
            @Override
            public void recordResult(@Nullable VersionedValue record) {
                history.recordReply(
                        call,
                        new KeyReply.Value(
                                record == null ? null : new String(Objects.requireNonNull(record.value()), US_ASCII)));
            }

            @Override
            public void recordNoResult() {
                history.recordRefusal(call);
            }
        };
    }

    private static KeyUpdate createUpdate(KeyCommand command, Expiry expiry) {
        byte[] operand = command.operand().getBytes(US_ASCII);
        return switch (command.type()) {
            case INCRBY -> new Increment(Long.parseLong(command.operand()));
            case APPEND -> new Append(operand);
            case SET -> new ConditionalSet(operand, createCondition(command), expiry, command.returnsOldValue());
            case GET, EXISTS, DEL -> throw new IllegalArgumentException("command must be an update, got " + command);
        };
    }

    private static Condition createCondition(KeyCommand command) {
        return switch (command.condition()) {
            case NONE -> Condition.ALWAYS;
            case NX -> Condition.IF_ABSENT;
            case XX -> Condition.IF_PRESENT;
            case IFEQ ->
                Condition.ofEquality(
                        Objects.requireNonNull(command.expectedValue()).getBytes(US_ASCII));
        };
    }

    private KeyReply createValueReply(byte @Nullable [] value) {
        lastSeenValue = value == null ? lastSeenValue : new String(value, US_ASCII);
        return new KeyReply.Value(value == null ? null : lastSeenValue);
    }

    private KeyReply createUpdateReply(KeyCommand command, UpdateResult result) {
        return command.returnsOldValue() ? createValueReply(result.value()) : new KeyReply.Numeric(result.number());
    }

    /** Returns null while the versions of the key may still fall. */
    private ReplicaMonitor.@Nullable Request beginMonitoring() {
        return hasReports && !reportBounds.hasReadReport() ? null : monitor.beginRequest(key);
    }

    private void recordChange(KeyCommand command, KeyReply reply, long startTick) {
        boolean changed = switch (command.type()) {
            case GET, EXISTS -> false;
            case SET, DEL -> reply.equals(KeyReply.ofBoolean(true));
            case INCRBY, APPEND -> reply instanceof KeyReply.Numeric;
        };
        if (changed) {
            lastChangeStartTick = Math.max(lastChangeStartTick, startTick);
            lastSeenValue = command.type() == KeyCommand.Type.SET ? command.operand() : lastSeenValue;
        }
    }

    /** The calls of one connection. */
    public final class Pipeline {
        private final Connections.Connection connection;
        private @Nullable KeyCall lastCall;

        private Pipeline(Connections.Connection connection) {
            this.connection = connection;
        }

        public Call startGet() {
            ReplicaMonitor.Request request = beginMonitoring();
            return this.<@Nullable VersionedValue>sendCommand(
                    KeyCommand.GET, (service, call) -> service.get(key, call), value -> {
                        if (request != null) {
                            request.completeRead(value);
                        }
                        if (value != null) {
                            value.getEventTimeMillis().ifPresent(reportBounds::recordRead);
                        }
                        return createValueReply(value == null ? null : value.value());
                    });
        }

        /** A scan tells whether the key exists at some instant during it. It has no order within its pipeline. */
        public Call startScan() {
            return new Pipeline(connection)
                    .<ScanPage>sendCommand(
                            KeyCommand.EXISTS,
                            (service, call) -> service.scan(new TokenRange(key.getToken(), Long.MAX_VALUE), 1, call),
                            page -> KeyReply.ofBoolean(page.keys().contains(key)));
        }

        public Call startSet(Expiry expiry) {
            KeyCommand set = createSet();
            byte[] value = set.operand().getBytes(US_ASCII);
            return sendWrite(
                    expiry.equals(Expiry.NONE) ? set : set.withExpiry(),
                    (service, call) -> service.set(key, value, expiry, call),
                    _ -> KeyReply.ofBoolean(true));
        }

        public Call startDelete() {
            boolean hasExactCount = Connections.canPropose(connection.node());
            return sendWrite(
                    KeyCommand.DEL,
                    (service, call) -> service.delete(key, call),
                    result -> hasExactCount ? KeyReply.ofBoolean(result.keyExisted()) : new KeyReply.Acknowledgement());
        }

        /** Sends an INCRBY, an APPEND, or a SET as a proposal. Only a SET uses {@code expiry}. */
        public Call startUpdate(KeyCommand command, Expiry expiry) {
            Call call = beginCall(expiry.equals(Expiry.NONE) ? command : command.withExpiry());
            sendUpdate(call, createUpdate(command, expiry), result -> createUpdateReply(command, result));
            return call;
        }

        public Call startReport(long eventTimeMillis, Expiry expiry) {
            KeyCommand set = createSet().asOptional();
            var report = new EventTimeWrite(eventTimeMillis, set.operand().getBytes(US_ASCII), expiry);
            Supplier<KeyReply> reply = reportBounds.beginReport(eventTimeMillis);
            ReplicaMonitor.Request request = beginMonitoring();
            connections.announceReportRestore(key);
            return this.<WriteResult>sendCommand(
                    expiry.equals(Expiry.NONE) ? set : set.withExpiry(),
                    (service, call) -> service.setNewer(key, report, call),
                    _ -> {
                        if (request != null) {
                            request.completeWrite(report.toRecord(0).version());
                        }
                        return reply.get();
                    });
        }

        /** A RESTOREREPORT that keeps a later value shows that the key exists. */
        public Call startRestore(long eventTimeMillis) {
            KeyCommand set = createSet().asOptional();
            var report = new EventTimeWrite(eventTimeMillis, set.operand().getBytes(US_ASCII));
            reportBounds.recordRestore(eventTimeMillis);
            connections.announceReportRestore(key);
            KeyCall existsCall = history.beginCall(KeyCommand.EXISTS, connections.describeCall(connection.node()));
            return this.<Boolean>sendCommand(
                    set, (service, call) -> service.restoreReport(key, report, call), restored -> {
                        history.recordReply(
                                existsCall, restored ? new KeyReply.Acknowledgement() : KeyReply.ofBoolean(true));
                        return KeyReply.ofBoolean(restored);
                    });
        }

        /** A reset must keep the value, so the history does not have it. */
        public Call startReset() {
            Call call = new Call(HistoryChecker.ABSENT);
            reportBounds.beginReset(call);
            connections.<Boolean>sendRequest(
                    connection,
                    call,
                    (service, clientCall) -> service.resetEventTime(key, clientCall),
                    lowered -> call.setReply(KeyReply.ofBoolean(lowered)));
            return call;
        }

        /** Reads the value and the revision. */
        public Call startWatch(long nonce, Consumer<WatchedRevision> onRead) {
            var watch = new TransactionUpdates.Watch(nonce);
            Call call = beginCall(KeyCommand.GET);
            sendUpdate(call, watch, result -> {
                KeyReply reply = createValueReply(result.value());
                onRead.accept(new WatchedRevision(
                        watch.getObservation(result), result.value() == null ? null : lastSeenValue, ++tick));
                return reply;
            });
            return call;
        }

        private Call beginCall(KeyCommand command) {
            Call call = new Call(HistoryChecker.ABSENT);
            lastCall = history.beginPipelinedCall(command, connections.describeCall(connection.node()), lastCall);
            call.recordOutcomeIn(history, lastCall);
            long startTick = ++tick;
            call.addListener(() -> recordChange(command, call.getReply(), startTick));
            return call;
        }

        private <T extends @Nullable Object> Call sendCommand(
                KeyCommand command, BiConsumer<KeyValueService, ClientCall<T>> request, Function<T, KeyReply> toReply) {
            Call call = beginCall(command);
            connections.<T>sendRequest(connection, call, request, result -> call.setReply(toReply.apply(result)));
            return call;
        }

        private Call sendWrite(
                KeyCommand command,
                BiConsumer<KeyValueService, ClientCall<WriteResult>> write,
                Function<WriteResult, KeyReply> toReply) {
            ReplicaMonitor.Request request = beginMonitoring();
            return this.<WriteResult>sendCommand(command, write, result -> {
                if (request != null) {
                    request.completeWrite(result.version());
                }
                return toReply.apply(result);
            });
        }

        private void sendUpdate(Call call, KeyUpdate update, Function<UpdateResult, KeyReply> toReply) {
            ReplicaMonitor.Request request = beginMonitoring();
            call.acceptError(NOT_AN_INTEGER, () -> call.setReply(new KeyReply.NotAnInteger()));
            connections.<UpdateRequest.Reply>sendRequest(
                    connection,
                    call,
                    (service, clientCall) -> service.submit(new UpdateRequest(key, update, clientCall)),
                    reply -> {
                        if (request != null && reply.result().newState() != null) {
                            request.completeWrite(reply.version());
                        }
                        call.setReply(toReply.apply(reply.result()));
                    });
        }
    }

    /** What a {@link Pipeline#startWatch} has read. */
    public final class WatchedRevision {
        private final TransactionUpdates.Observation observation;
        private final @Nullable String value;
        private final long replyTick;

        private WatchedRevision(TransactionUpdates.Observation observation, @Nullable String value, long replyTick) {
            this.observation = observation;
            this.value = value;
            this.replyTick = replyTick;
        }

        /** Returns a SET under this revision. It may fail at will, but must fail after any change. */
        public IdentifiedWrite createWrite() {
            KeyCommand set = createSet().asOptional();
            KeyUpdate update =
                    new TransactionUpdates.Conditional(createUpdate(set, Expiry.NONE), observation.revision());
            return new IdentifiedWrite(
                    value == null ? set.withNx() : set.withIfEq(value),
                    new TransactionUpdates.Identified(update, observation.requestId()),
                    lastChangeStartTick > replyTick);
        }
    }

    /** A write with a request id. Its attempts are one call of the history, which ends at the first success. */
    public final class IdentifiedWrite {
        private final KeyCommand command;
        private final KeyUpdate update;
        private final boolean mustFail;
        private final KeyCall keyCall;
        private final long startTick = ++tick;
        private final List<Call> attempts = new ArrayList<>();
        private @Nullable KeyReply firstReply;
        private boolean finished;

        private IdentifiedWrite(KeyCommand command, KeyUpdate update, boolean mustFail) {
            this.command = command;
            this.update = update;
            this.mustFail = mustFail;
            this.keyCall = history.beginCall(command, "request " + update.getRequestId());
        }

        /** No attempt may follow one that is {@code last}. */
        public Call startAttempt(SimulatedNode coordinator, boolean last) {
            Call call = new Call(HistoryChecker.ABSENT);
            attempts.add(call);
            finished = last;
            call.addListener(() -> {
                if (finished && attempts.stream().allMatch(attempt -> attempt.getOutcome() == Outcome.REFUSED)) {
                    history.recordRefusal(keyCall);
                }
            });
            openPipeline(coordinator)
                    .sendUpdate(call, update, result -> checkReply(createUpdateReply(command, result)));
            return call;
        }

        private KeyReply checkReply(KeyReply reply) {
            if (mustFail && reply.equals(KeyReply.ofBoolean(true))) {
                throw new CheckFailure(
                        Check.REVISION_CONDITION,
                        "key %s changed after its revision was read, but took %s".formatted(key, keyCall));
            }
            if (firstReply == null) {
                firstReply = reply;
                history.recordReply(keyCall, reply);
                recordChange(command, reply, startTick);
            } else if (!firstReply.equals(reply)) {
                throw new CheckFailure(
                        Check.REPEATED_REQUEST,
                        "key %s answered %s to a repetition of %s".formatted(key, reply, keyCall));
            }
            return reply;
        }
    }
}
