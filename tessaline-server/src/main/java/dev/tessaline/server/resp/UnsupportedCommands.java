package dev.tessaline.server.resp;

import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.session.ClientSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Commands of Redis on strings that Tessaline lacks. They are in the table, so that cluster clients can route them.
 *
 * <p>MULTI itself succeeds. Clients pipeline a whole block without waiting for that reply, so the block has to be tracked
 * until EXEC or DISCARD to keep its commands from running one by one.
 */
final class UnsupportedCommands {
    private static final List<String> WRITE_NAMES = List.of(
            "expire",
            "expireat",
            "getdel",
            "getex",
            "incrbyfloat",
            "msetnx",
            "persist",
            "pexpire",
            "pexpireat",
            "rename",
            "renamenx",
            "setrange",
            "watch");

    private UnsupportedCommands() {}

    static List<Command> getCommands() {
        List<Command> commands = new ArrayList<>();
        commands.add(new Command("multi", 1, Category.TRANSACTION, UnsupportedCommands::beginTransaction));
        commands.add(new Command("exec", 1, Category.TRANSACTION, UnsupportedCommands::abortTransaction));
        commands.add(new Command("discard", 1, Category.TRANSACTION, UnsupportedCommands::discardTransaction));
        for (String name : WRITE_NAMES) {
            commands.add(new Command(name, -2, Category.WRITE, KeyLayout.FIRST, _ -> {
                throw new CommandException("ERR %s is not supported".formatted(name.toUpperCase(Locale.ROOT)));
            }));
        }
        return commands;
    }

    private static void beginTransaction(Request request) {
        ClientSession session = request.getSession();
        if (session.inTransaction) {
            // As in Redis, this error does not abort the block.
            request.complete(Reply.ofError("ERR MULTI calls can not be nested"));
            return;
        }
        session.inTransaction = true;
        session.transactionHasCommands = false;
        request.complete(Reply.OK);
    }

    private static void abortTransaction(Request request) {
        endTransaction(request.getSession(), "EXEC");
        request.complete(
                request.getSession().transactionHasCommands
                        ? Reply.ofError("EXECABORT Transaction discarded because of previous errors.")
                        : Reply.ofArray());
    }

    private static void discardTransaction(Request request) {
        endTransaction(request.getSession(), "DISCARD");
        request.complete(Reply.OK);
    }

    private static void endTransaction(ClientSession session, String commandName) {
        if (!session.inTransaction) {
            throw new CommandException("ERR %s without MULTI".formatted(commandName));
        }
        session.inTransaction = false;
    }
}
