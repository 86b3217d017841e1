package dev.tessaline.simulator.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tessaline.checker.HistoryChecker;
import dev.tessaline.checker.Outcome;
import dev.tessaline.checker.hash.HashCall;
import dev.tessaline.checker.hash.HashCommand;
import dev.tessaline.checker.hash.HashHistory;
import dev.tessaline.checker.hash.HashReply;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.Revision;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.replication.command.ChangeExpiry;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.replication.command.Delete;
import dev.tessaline.core.replication.command.DeleteFields;
import dev.tessaline.core.replication.command.FieldValue;
import dev.tessaline.core.replication.command.IncrementField;
import dev.tessaline.core.replication.command.ReportFields;
import dev.tessaline.core.replication.command.SetFields;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.update.ReadKey;
import dev.tessaline.core.update.Transaction;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends the commands of a {@link HashHistory} as the requests that the server makes of them. */
public final class HashKeyClient {
    private static final byte[] STRING_VALUE = {'s'};

    private final Key key;
    private final HashHistory history;
    private final Connections connections;
    private final Map<Integer, Revision> revisionsByWatchId = new HashMap<>();
    private int appliedWatchedBlockCount;

    HashKeyClient(Key key, HashHistory history, Connections connections) {
        this.key = key;
        this.history = history;
        this.connections = connections;
    }

    public Key getKey() {
        return key;
    }

    HashHistory getHistory() {
        return history;
    }

    int getAppliedWatchedBlockCount() {
        return appliedWatchedBlockCount;
    }

    /** Sends {@code commands} over one connection. The WATCH of a block must have succeeded. */
    public List<Call> startPipeline(SimulatedNode coordinator, List<HashCommand> commands) {
        Connections.Connection connection = connections.openConnection(coordinator);
        return history.beginPipeline(commands, connections.describeCall(coordinator)).stream()
                .map(hashCall -> startCall(connection, hashCall))
                .toList();
    }

    BackedUpKey.@Nullable Read beginBackupRead() {
        if (!history.hasCapacity()) {
            return null;
        }
        var command = new HashCommand.ReadFields();
        HashCall call = history.beginPipeline(List.of(command), "backup").getFirst();
        return new BackedUpKey.Read() {
            @Override
            public void recordResult(@Nullable VersionedValue record) {
                history.recordReply(call, createReadReply(command, record));
            }

            @Override
            public void recordNoResult() {
                history.recordRefusal(call);
            }
        };
    }

    private Call startCall(Connections.Connection connection, HashCall hashCall) {
        HashCommand command = hashCall.getCommand();
        Call call = new Call(HistoryChecker.ABSENT);
        call.acceptError(Objects.requireNonNull(UpdateResult.WRONG_TYPE.error()).getMessage(), () -> {
            history.recordReply(hashCall, HashReply.Status.WRONG_TYPE);
        });
        call.addListener(() -> {
            if (call.getOutcome() == Outcome.REFUSED) {
                history.recordRefusal(hashCall);
            } else if (call.getOutcome() == Outcome.UNCERTAIN) {
                history.recordUncertainty(hashCall);
            }
        });
        switch (command) {
            case HashCommand.ReadFields _, HashCommand.ReadExpiry _ ->
                connections.<@Nullable VersionedValue>sendRequest(
                        connection,
                        call,
                        (service, clientCall) -> service.get(key, clientCall),
                        record -> history.recordReply(hashCall, createReadReply(command, record)));
            case HashCommand.SetString _ ->
                connections.<WriteResult>sendRequest(
                        connection,
                        call,
                        (service, clientCall) -> service.set(key, STRING_VALUE, Expiry.NONE, clientCall),
                        _ -> history.recordReply(hashCall, HashReply.Status.OK));
            case HashCommand.Delete _ ->
                connections.<WriteResult>sendRequest(
                        connection,
                        call,
                        (service, clientCall) -> service.delete(key, clientCall),
                        result -> history.recordReply(hashCall, new HashReply.Numeric(result.keyExisted() ? 1 : 0)));
            default -> {
                KeyUpdate update = createUpdate(command);
                if (update.getEventTimeMillis().isPresent()) {
                    connections.announceReportRestore(key);
                }
                connections.<UpdateResult>sendRequest(
                        connection,
                        call,
                        (service, clientCall) -> service.update(key, update, clientCall),
                        result -> recordResult(hashCall, result));
            }
        }
        return call;
    }

    private void recordResult(HashCall hashCall, UpdateResult result) {
        if (!(hashCall.getCommand() instanceof HashCommand.Block(int watchId, List<HashCommand> commands))) {
            if (hashCall.getCommand() instanceof HashCommand.Watch(int watchId)) {
                revisionsByWatchId.put(watchId, Revision.decode(createReader(result)));
            }
            history.recordReply(hashCall, createReply(hashCall.getCommand(), result));
            return;
        }
        List<UpdateResult> results = Transaction.decodeResults(result);
        if (results == null && watchId != HashCommand.Block.NO_WATCH) {
            history.recordRefusal(hashCall);
            return;
        }
        appliedWatchedBlockCount += watchId == HashCommand.Block.NO_WATCH ? 0 : 1;
        history.recordReply(
                hashCall,
                new HashReply.Sequence(IntStream.range(0, commands.size())
                        .mapToObj(index -> createReply(
                                commands.get(index),
                                Objects.requireNonNull(results).get(index)))
                        .toList()));
    }

    private KeyUpdate createUpdate(HashCommand command) {
        return switch (command) {
            case HashCommand.ReadFields _, HashCommand.ReadExpiry _ -> ReadKey.RECORD;
            case HashCommand.SetFields(var fields) -> new SetFields(encodeFields(fields), false);
            case HashCommand.SetAbsentField(String name, String value) ->
                new SetFields(encodeFields(Map.of(name, value)), true);
            case HashCommand.DeleteField(String name) -> new DeleteFields(List.of(name.getBytes(US_ASCII)));
            case HashCommand.IncrementField(String name, long amount) ->
                new IncrementField(name.getBytes(US_ASCII), amount);
            case HashCommand.ReportFields(long eventTimeMillis, var fields) ->
                new ReportFields(eventTimeMillis, encodeFields(fields));
            case HashCommand.Expire(long expiresAtMillis, var condition) ->
                new ChangeExpiry(Expiry.ofUnixTime(expiresAtMillis), encodeCondition(condition), false);
            case HashCommand.Persist _ -> new ChangeExpiry(Expiry.NONE, ChangeExpiry.IF_EXPIRY, false);
            case HashCommand.Delete _ -> Delete.UNCONDITIONAL;
            case HashCommand.SetString _ -> new ConditionalSet(STRING_VALUE, Condition.ALWAYS, Expiry.NONE, false);
            case HashCommand.Watch _ -> ReadKey.REVISION;
            case HashCommand.Block(int watchId, List<HashCommand> commands) ->
                new Transaction(
                        revisionsByWatchId.get(watchId),
                        commands.stream().map(this::createUpdate).toList());
        };
    }

    private static int encodeCondition(HashCommand.ExpiryCondition condition) {
        return switch (condition) {
            case NONE -> 0;
            case NX -> ChangeExpiry.IF_NO_EXPIRY;
            case XX -> ChangeExpiry.IF_EXPIRY;
            case GT -> ChangeExpiry.IF_LATER;
            case LT -> ChangeExpiry.IF_EARLIER;
        };
    }

    private static List<FieldValue> encodeFields(Map<String, String> fields) {
        return fields.entrySet().stream()
                .map(field -> new FieldValue(
                        field.getKey().getBytes(US_ASCII), field.getValue().getBytes(US_ASCII)))
                .toList();
    }

    private static HashReply createReply(HashCommand command, UpdateResult result) {
        RequestException error = result.error();
        if (error != null) {
            return error.getKind() == RequestException.Kind.WRONGTYPE
                    ? HashReply.Status.WRONG_TYPE
                    : HashReply.Status.WRONG_FLOOR;
        }
        return switch (command) {
            case HashCommand.ReadFields _, HashCommand.ReadExpiry _ ->
                createReadReply(command, VersionedValue.decode(createReader(result)));
            case HashCommand.ReportFields _, HashCommand.SetString _, HashCommand.Watch _ -> HashReply.Status.OK;
            default -> new HashReply.Numeric(result.number());
        };
    }

    private static HashReply createReadReply(HashCommand command, @Nullable VersionedValue record) {
        byte[] value = record == null ? null : record.value();
        if (record == null || value == null) {
            return command instanceof HashCommand.ReadExpiry
                    ? new HashReply.Numeric(-2)
                    : new HashReply.Fields(Map.of());
        }
        if (command instanceof HashCommand.ReadExpiry) {
            return new HashReply.Numeric(
                    record.expiresAtMillis() == VersionedValue.NO_EXPIRY ? -1 : record.expiresAtMillis());
        }
        if (!record.isHash()) {
            return HashReply.Status.WRONG_TYPE;
        }
        Map<String, String> values = new HashMap<>();
        for (HashFields.Field field : HashFields.fromBytes(value).getFields()) {
            values.put(new String(field.name(), US_ASCII), new String(field.value(), US_ASCII));
        }
        return new HashReply.Fields(values);
    }

    private static WireReader createReader(UpdateResult result) {
        return new WireReader(Objects.requireNonNull(result.value()));
    }
}
