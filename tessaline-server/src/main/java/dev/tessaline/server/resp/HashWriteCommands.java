package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.connection.KeyCommand.defineUpdate;

import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.command.DeleteFields;
import dev.tessaline.core.replication.command.FieldValue;
import dev.tessaline.core.replication.command.IncrementField;
import dev.tessaline.core.replication.command.IncrementFieldByFloat;
import dev.tessaline.core.replication.command.ReportFields;
import dev.tessaline.core.replication.command.SetFields;
import dev.tessaline.server.resp.connection.KeyCommand;
import dev.tessaline.server.resp.connection.ReplyFormat;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.protocol.CommandException;
import java.util.ArrayList;
import java.util.List;

/** The commands that change the fields of a hash. */
final class HashWriteCommands {
    private HashWriteCommands() {}

    static List<KeyCommand> getCommands() {
        return List.of(
                defineUpdate("hset", -4, ReplyFormat.NUMBER, request -> new SetFields(parseFields(request, 2), false)),
                defineUpdate("hmset", -4, ReplyFormat.OK, request -> new SetFields(parseFields(request, 2), false)),
                defineUpdate("hsetnx", 4, ReplyFormat.NUMBER, request -> new SetFields(parseFields(request, 2), true)),
                defineUpdate("hsetnewer", -5, ReplyFormat.OK, HashWriteCommands::parseReport),
                defineUpdate(
                        "hdel",
                        -3,
                        ReplyFormat.NUMBER,
                        request -> new DeleteFields(HashReadCommands.parseNames(request))),
                defineUpdate(
                        "hincrby",
                        4,
                        ReplyFormat.NUMBER,
                        request -> new IncrementField(request.getBytes(2), request.getLong(3))),
                defineUpdate(
                        "hincrbyfloat",
                        4,
                        ReplyFormat.RESULT_VALUE,
                        request -> new IncrementFieldByFloat(request.getBytes(2), request.getBytes(3))));
    }

    private static KeyUpdate parseReport(Request request) {
        List<FieldValue> fields = parseFields(request, 3);
        return new ReportFields(request.getLong(2), fields);
    }

    private static List<FieldValue> parseFields(Request request, int firstIndex) {
        if ((request.getArgumentCount() - firstIndex) % 2 != 0) {
            throw CommandException.createArityError(request.getKeyword(0));
        }
        List<FieldValue> fields = new ArrayList<>();
        for (int index = firstIndex; index < request.getArgumentCount(); index += 2) {
            fields.add(new FieldValue(request.getBytes(index), request.getBytes(index + 1)));
        }
        return fields;
    }
}
