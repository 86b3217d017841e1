package dev.tessaline.server.resp;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.connection.ExpiryOption;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.SingleKeyCommand;
import dev.tessaline.server.resp.connection.WriteOptions;
import dev.tessaline.server.resp.protocol.CommandException;
import java.util.List;
import java.util.function.Consumer;

/** The commands that change keys. Each validates all of its arguments before it submits anything. */
final class WriteCommands {
    private WriteCommands() {}

    static List<Command> getCommands() {
        return List.of(
                defineWrite("set", -3, KeyLayout.FIRST, WriteCommands::runSet),
                defineWrite("setex", 4, KeyLayout.FIRST, request -> runSetWithExpiry(request, ExpiryOption.EX)),
                defineWrite("psetex", 4, KeyLayout.FIRST, request -> runSetWithExpiry(request, ExpiryOption.PX)),
                defineWrite("setnewer", -4, KeyLayout.FIRST, WriteCommands::runSetNewer),
                defineWrite("importrecord", 6, KeyLayout.FIRST, ConditionalWrite::importRecord),
                defineWrite("restorereport", -4, KeyLayout.FIRST, WriteCommands::runRestoreReport),
                defineWrite("mset", -3, KeyLayout.PAIRS, WriteCommands::runMultiSet),
                defineWrite("del", -2, KeyLayout.ALL, WriteCommands::runDelete),
                defineWrite("unlink", -2, KeyLayout.ALL, WriteCommands::runDelete));
    }

    private static Command defineWrite(String name, int arity, KeyLayout keys, Consumer<Request> handler) {
        return new Command(name, arity, Category.WRITE, keys, handler);
    }

    private static void runSet(Request request) {
        WriteOptions options = request.resetOptions();
        options.parseOptions(request, 3);
        SingleKeyCommand.store(request, 2, options);
    }

    private static void runSetWithExpiry(Request request, ExpiryOption option) {
        WriteOptions options = request.resetOptions();
        options.parseExpiry(request, 2, option);
        SingleKeyCommand.store(request, 3, options);
    }

    private static void runSetNewer(Request request) {
        SingleKeyCommand.store(request, 3, parseReport(request));
    }

    private static void runRestoreReport(Request request) {
        WriteOptions options = parseReport(request);
        ConditionalWrite.restoreReport(
                request, new EventTimeWrite(options.getEventTimeMillis(), request.getBytes(3), options.getExpiry()));
    }

    private static WriteOptions parseReport(Request request) {
        WriteOptions options = request.resetOptions();
        options.parseEventTime(request, 2);
        options.parseOptions(request, 4);
        return options;
    }

    private static void runMultiSet(Request request) {
        if (request.getArgumentCount() % 2 == 0) {
            throw CommandException.createArityError("mset");
        }
        for (int index = 1; index < request.getArgumentCount(); index += 2) {
            request.checkKeyWritable(index);
        }
        if (request.getArgumentCount() == 3) {
            SingleKeyCommand.store(request, 2, request.resetOptions());
        } else {
            request.writeKeys(false);
        }
    }

    private static void runDelete(Request request) {
        if (request.getArgumentCount() == 2) {
            SingleKeyCommand.delete(request);
        } else {
            request.writeKeys(true);
        }
    }
}
