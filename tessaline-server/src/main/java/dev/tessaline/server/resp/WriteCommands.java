package dev.tessaline.server.resp;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.server.resp.Command.Category;
import dev.tessaline.server.resp.Command.KeyLayout;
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
                defineWrite(
                        "del",
                        -2,
                        KeyLayout.ALL,
                        request -> request.beginWrite().deleteKeys()),
                defineWrite(
                        "unlink",
                        -2,
                        KeyLayout.ALL,
                        request -> request.beginWrite().deleteKeys()));
    }

    private static Command defineWrite(String name, int arity, KeyLayout keys, Consumer<Request> handler) {
        return new Command(name, arity, Category.WRITE, keys, handler);
    }

    private static void runSet(Request request) {
        KeyWrite write = request.beginWrite();
        write.getOptions().parseOptions(request, 3);
        write.storeValues(1);
    }

    private static void runSetWithExpiry(Request request, ExpiryOption option) {
        KeyWrite write = request.beginWrite();
        write.getOptions().parseExpiry(request, 2, option);
        write.storeValues(2);
    }

    private static void runSetNewer(Request request) {
        parseReport(request).storeValues(2);
    }

    private static void runRestoreReport(Request request) {
        WriteOptions options = parseReport(request).getOptions();
        ConditionalWrite.restoreReport(
                request, new EventTimeWrite(options.getEventTimeMillis(), request.getBytes(3), options.getExpiry()));
    }

    private static KeyWrite parseReport(Request request) {
        KeyWrite write = request.beginWrite();
        write.getOptions().parseEventTime(request, 2);
        write.getOptions().parseOptions(request, 4);
        return write;
    }

    private static void runMultiSet(Request request) {
        if (request.getArgumentCount() % 2 == 0) {
            throw CommandException.createArityError("mset");
        }
        request.beginWrite().storeValues(1);
    }
}
