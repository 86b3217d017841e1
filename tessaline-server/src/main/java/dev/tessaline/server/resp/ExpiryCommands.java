package dev.tessaline.server.resp;

import static dev.tessaline.server.resp.connection.KeyCommand.defineUpdate;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.command.ChangeExpiry;
import dev.tessaline.server.resp.connection.ExpiryOption;
import dev.tessaline.server.resp.connection.KeyCommand;
import dev.tessaline.server.resp.connection.KeyOperation;
import dev.tessaline.server.resp.connection.ReplyFormat;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;

/** The commands that change the expiry of a key. */
final class ExpiryCommands {
    private static final KeyUpdate READ_STRING = new ChangeExpiry(Expiry.NONE, ChangeExpiry.NEVER, true);

    private ExpiryCommands() {}

    static List<KeyCommand> getCommands() {
        return List.of(
                defineExpire("expire", ExpiryOption.EX),
                defineExpire("pexpire", ExpiryOption.PX),
                defineExpire("expireat", ExpiryOption.EXAT),
                defineExpire("pexpireat", ExpiryOption.PXAT),
                defineUpdate("persist", 2, ReplyFormat.NUMBER, _ -> createPersist(false)),
                new KeyCommand(
                        "getex",
                        -2,
                        KeyCommand.Effect.WRITE,
                        (request, _, operation) -> prepareGetEx(request, operation)));
    }

    private static KeyCommand defineExpire(String name, ExpiryOption option) {
        return defineUpdate(name, -3, ReplyFormat.NUMBER, request -> {
            int conditions = parseConditions(request);
            return new ChangeExpiry(option.parseSignedExpiry(request, 2), conditions, false);
        });
    }

    private static KeyUpdate createPersist(boolean returnsValue) {
        return new ChangeExpiry(Expiry.NONE, ChangeExpiry.IF_EXPIRY, returnsValue);
    }

    private static int parseConditions(Request request) {
        int conditions = 0;
        for (int index = 3; index < request.getArgumentCount(); index++) {
            conditions |= switch (request.getKeyword(index)) {
                case "nx" -> ChangeExpiry.IF_NO_EXPIRY;
                case "xx" -> ChangeExpiry.IF_EXPIRY;
                case "gt" -> ChangeExpiry.IF_LATER;
                case "lt" -> ChangeExpiry.IF_EARLIER;
                default -> throw new CommandException("ERR Unsupported option " + request.getText(index));
            };
        }
        if ((conditions & ChangeExpiry.IF_NO_EXPIRY) != 0 && conditions != ChangeExpiry.IF_NO_EXPIRY) {
            throw new CommandException("ERR NX and XX, GT or LT options at the same time are not compatible");
        }
        if ((conditions & ChangeExpiry.IF_LATER) != 0 && (conditions & ChangeExpiry.IF_EARLIER) != 0) {
            throw new CommandException("ERR GT and LT options at the same time are not compatible");
        }
        return conditions;
    }

    /** {@code GETEX key [EX n | PX n | EXAT n | PXAT n | PERSIST]}. Without an option it is a GET. */
    private static ReplyFormat prepareGetEx(Request request, KeyOperation operation) {
        int optionCount = request.getArgumentCount() - 2;
        if (optionCount == 0 || (optionCount == 1 && request.getKeyword(2).equals("persist"))) {
            operation.prepareUpdate(optionCount == 0 ? READ_STRING : createPersist(true));
            return ReplyFormat.RESULT_VALUE;
        }
        ExpiryOption option = ExpiryOption.findOption(request.getRawArguments(), 2);
        if (option == null || optionCount != 2) {
            throw CommandException.createSyntaxError();
        }
        try {
            operation.prepareUpdate(new ChangeExpiry(option.parseExpiry(request, 3), 0, true));
            return ReplyFormat.RESULT_VALUE;
        } catch (CommandException invalidTime) {
            // As in Redis, an absent key and a wrong type take precedence over an invalid time.
            Reply error = invalidTime.toReply();
            operation.prepareUpdate(READ_STRING);
            return (finished, _) -> finished.getUpdateResult().value() == null ? Reply.ofNullable(null) : error;
        }
    }
}
