package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.connection.KeyCommand.Effect.IDEMPOTENT_WRITE;
import static dev.tessaline.server.resp.connection.KeyCommand.Effect.WRITE;
import static dev.tessaline.server.resp.connection.KeyCommand.defineUpdate;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.ResetEventTime;
import dev.tessaline.core.replication.RestoreReport;
import dev.tessaline.core.replication.command.Append;
import dev.tessaline.core.replication.command.Condition;
import dev.tessaline.core.replication.command.ConditionalSet;
import dev.tessaline.core.replication.command.Delete;
import dev.tessaline.core.replication.command.Increment;
import dev.tessaline.core.replication.command.IncrementByFloat;
import dev.tessaline.core.replication.command.SetRange;
import dev.tessaline.core.store.ValueType;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.connection.ExpiryOption;
import dev.tessaline.server.resp.connection.KeyCommand;
import dev.tessaline.server.resp.connection.KeyCommand.Aggregation;
import dev.tessaline.server.resp.connection.KeyOperation;
import dev.tessaline.server.resp.connection.ReplyFormat;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.ServiceCall;
import dev.tessaline.server.resp.connection.WriteOptions;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;
import java.util.OptionalLong;

/** The commands that write strings, and those that delete or import keys of any type. */
final class WriteCommands {
    private static final ReplyFormat KEY_COUNT = (_, keyExisted) -> Reply.ofInteger(keyExisted ? 1 : 0);
    private static final ReplyFormat OK_IF_STORED =
            (operation, _) -> operation.getUpdateResult().number() == 1 ? Reply.OK : Reply.NULL;

    private WriteCommands() {}

    static List<KeyCommand> getCommands() {
        return List.of(
                new KeyCommand("set", -3, WRITE, WriteCommands::parseSet),
                defineSetWithExpiry("setex", ExpiryOption.EX),
                defineSetWithExpiry("psetex", ExpiryOption.PX),
                new KeyCommand("setnewer", -4, IDEMPOTENT_WRITE, WriteCommands::parseSetNewer),
                new KeyCommand("mset", -3, WRITE, KeyLayout.PAIRS, Aggregation.LAST, WriteCommands::parsePair),
                new KeyCommand("del", -2, WRITE, KeyLayout.ALL, Aggregation.SUM, WriteCommands::parseDelete),
                new KeyCommand("unlink", -2, WRITE, KeyLayout.ALL, Aggregation.SUM, WriteCommands::parseDelete),
                defineUpdate("setnx", 3, ReplyFormat.NUMBER, request -> createSet(request, Condition.IF_ABSENT, false)),
                defineUpdate(
                        "getset", 3, ReplyFormat.RESULT_VALUE, request -> createSet(request, Condition.ALWAYS, true)),
                defineUpdate("getdel", 2, ReplyFormat.RESULT_VALUE, _ -> new Delete(Condition.ALWAYS, true)),
                defineUpdate("delex", -2, ReplyFormat.NUMBER, WriteCommands::parseConditionalDelete),
                defineUpdate(
                        "setrange",
                        4,
                        ReplyFormat.NUMBER,
                        request -> new SetRange(request.getLong(2), request.getBytes(3))),
                defineUpdate(
                        "incrbyfloat",
                        3,
                        ReplyFormat.RESULT_VALUE,
                        request -> new IncrementByFloat(request.getBytes(2))),
                defineUpdate("append", 3, ReplyFormat.NUMBER, request -> new Append(request.getBytes(2))),
                defineUpdate("incr", 2, ReplyFormat.NUMBER, _ -> new Increment(1)),
                defineUpdate("decr", 2, ReplyFormat.NUMBER, _ -> new Increment(-1)),
                defineUpdate("incrby", 3, ReplyFormat.NUMBER, request -> new Increment(request.getLong(2))),
                defineUpdate("decrby", 3, ReplyFormat.NUMBER, WriteCommands::parseDecrement),
                defineUpdate("reseteventtime", 2, ReplyFormat.NUMBER, _ -> ResetEventTime.INSTANCE),
                defineUpdate("restorereport", -4, ReplyFormat.NUMBER, WriteCommands::parseRestoreReport),
                new KeyCommand("importrecord", -6, WRITE, WriteCommands::parseImportRecord));
    }

    private static KeyCommand defineSetWithExpiry(String name, ExpiryOption option) {
        return new KeyCommand(name, 4, WRITE, (request, _, operation) -> {
            WriteOptions options = request.resetOptions();
            options.parseExpiry(request, 2, option);
            options.prepareBlindWrite(request, 3, operation);
            return ReplyFormat.OK;
        });
    }

    private static ReplyFormat parseSet(Request request, int keyIndex, KeyOperation operation) {
        WriteOptions options = request.resetOptions();
        options.parseOptions(request, 3);
        if (options.isConditional()) {
            ConditionalSet update = options.createUpdate(request, 2);
            operation.prepareUpdate(update);
            return update.returnsOldValue() ? ReplyFormat.RESULT_VALUE : OK_IF_STORED;
        }
        options.prepareBlindWrite(request, 2, operation);
        return ReplyFormat.OK;
    }

    private static ReplyFormat parseSetNewer(Request request, int keyIndex, KeyOperation operation) {
        parseReport(request).prepareBlindWrite(request, 3, operation);
        return ReplyFormat.OK;
    }

    private static WriteOptions parseReport(Request request) {
        WriteOptions options = request.resetOptions();
        options.parseEventTime(request, 2);
        options.parseOptions(request, 4);
        return options;
    }

    private static ReplyFormat parsePair(Request request, int keyIndex, KeyOperation operation) {
        request.resetOptions().prepareBlindWrite(request, keyIndex + 1, operation);
        return ReplyFormat.OK;
    }

    private static ReplyFormat parseDelete(Request request, int keyIndex, KeyOperation operation) {
        operation.prepareDelete();
        return KEY_COUNT;
    }

    private static KeyUpdate parseConditionalDelete(Request request) {
        if (request.getArgumentCount() == 2) {
            return Delete.UNCONDITIONAL;
        }
        if (request.getArgumentCount() != 4) {
            throw CommandException.createArityError("delex");
        }
        Condition condition = switch (request.getKeyword(2)) {
            case "ifeq" -> Condition.ofEquality(request.getBytes(3));
            case "ifne" -> Condition.ofInequality(request.getBytes(3));
            default ->
                throw new CommandException(
                        "ERR the condition must be IFEQ or IFNE, got '%s'".formatted(request.getText(2)));
        };
        return new Delete(condition, false);
    }

    private static KeyUpdate createSet(Request request, Condition condition, boolean returnsOldValue) {
        return new ConditionalSet(request.getBytes(2), condition, Expiry.NONE, returnsOldValue);
    }

    private static KeyUpdate parseDecrement(Request request) {
        long amount = request.getLong(2);
        if (amount == Long.MIN_VALUE) {
            throw new CommandException("ERR decrement would overflow");
        }
        return new Increment(-amount);
    }

    private static KeyUpdate parseRestoreReport(Request request) {
        WriteOptions options = parseReport(request);
        return new RestoreReport(
                new EventTimeWrite(options.getEventTimeMillis(), request.getBytes(3), options.getExpiry()));
    }

    /** {@code IMPORTRECORD key ticket value event_time_ms expires_at_ms [HASH] [UNDATED]} */
    private static ReplyFormat parseImportRecord(Request request, int keyIndex, KeyOperation operation) {
        int argumentCount = request.getArgumentCount();
        boolean hash = argumentCount > 6 && request.getKeyword(6).equals("hash");
        boolean undated =
                argumentCount > 6 && request.getKeyword(argumentCount - 1).equals("undated");
        if (argumentCount != 6 + (hash ? 1 : 0) + (undated ? 1 : 0)) {
            throw CommandException.createSyntaxError();
        }
        long eventTimeMillis = request.getLong(4);
        var record = new ImportedRecord(
                request.getBytes(3),
                Math.max(VersionedValue.NO_EXPIRY, request.getLong(5)),
                eventTimeMillis == -1 ? OptionalLong.empty() : OptionalLong.of(eventTimeMillis),
                request.getBytes(2),
                hash ? ValueType.HASH : ValueType.STRING,
                undated);
        return operation.prepareCall(new ServiceCall<ImportedRecord.Outcome>(
                (service, key, call) -> service.importRecord(key, record, call), outcome -> switch (outcome) {
                    case ImportedRecord.Finished(boolean stored) -> Reply.ofInteger(stored ? 1 : 0);
                    case ImportedRecord.Unconfirmed(byte[] ticket) -> Reply.ofBytes(ticket);
                }));
    }
}
