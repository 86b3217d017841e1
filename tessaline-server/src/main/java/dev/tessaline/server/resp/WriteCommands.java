package dev.tessaline.server.resp;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.ImportedRecord;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.Command.Category;
import dev.tessaline.server.resp.Command.KeyLayout;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;
import java.util.OptionalLong;

/** The commands that change keys. Each validates all of its arguments before it submits anything. */
final class WriteCommands {
    static final String SET_NEWER = "setnewer";

    private final Command setNewer = new Command(
            SET_NEWER,
            -4,
            Category.WRITE,
            KeyLayout.FIRST,
            request -> storeReport(request, parseEventTimeWrite(request)));

    List<Command> getCommands() {
        return List.of(
                new Command("set", -3, Category.WRITE, KeyLayout.FIRST, this::runSet),
                new Command(
                        "setex",
                        4,
                        Category.WRITE,
                        KeyLayout.FIRST,
                        request -> runSetWithExpiry(request, ExpiryOption.EX)),
                new Command(
                        "psetex",
                        4,
                        Category.WRITE,
                        KeyLayout.FIRST,
                        request -> runSetWithExpiry(request, ExpiryOption.PX)),
                setNewer,
                new Command("restorereport", -4, Category.WRITE, KeyLayout.FIRST, this::runRestoreReport),
                new Command("importrecord", 6, Category.WRITE, KeyLayout.FIRST, this::runImportRecord),
                new Command("mset", -3, Category.WRITE, KeyLayout.PAIRS, this::runMultiSet),
                new Command("del", -2, Category.WRITE, KeyLayout.ALL, this::runDelete),
                new Command("unlink", -2, Category.WRITE, KeyLayout.ALL, this::runDelete));
    }

    private void runSet(Request request) {
        WriteOptions options = WriteOptions.parse(request, 3, true);
        if (options.eventTimeMillis().isEmpty()) {
            storeValue(request, request.getBytes(2), options.expiry());
            return;
        }
        request.replaceCommand(setNewer);
        storeReport(
                request,
                new EventTimeWrite(options.eventTimeMillis().getAsLong(), request.getBytes(2), options.expiry()));
    }

    private void runSetWithExpiry(Request request, ExpiryOption option) {
        storeValue(request, request.getBytes(3), option.parseExpiry(request, 2));
    }

    private static void storeValue(Request request, byte[] value, Expiry expiry) {
        KeyCommand.<WriteResult>run(
                request, (service, key, _, call) -> service.set(key, value, expiry, call), _ -> Reply.OK);
    }

    private static void storeReport(Request request, EventTimeWrite report) {
        KeyCommand.<WriteResult>run(
                request, (service, key, _, call) -> service.setNewer(key, report, call), _ -> Reply.OK);
    }

    private void runRestoreReport(Request request) {
        EventTimeWrite report = parseEventTimeWrite(request);
        KeyCommand.<Boolean>run(
                request,
                (service, key, _, call) -> service.restoreReport(key, report, call),
                restored -> Reply.ofInteger(restored ? 1 : 0));
    }

    private void runImportRecord(Request request) {
        long eventTimeMillis = request.getLong(4);
        var record = new ImportedRecord(
                request.getBytes(3),
                Math.max(VersionedValue.NO_EXPIRY, request.getLong(5)),
                eventTimeMillis == -1 ? OptionalLong.empty() : OptionalLong.of(eventTimeMillis),
                Math.max(0, request.getLong(2)));
        KeyCommand.<ImportedRecord.Outcome>run(
                request,
                (service, key, _, call) -> service.importRecord(key, record, call),
                outcome -> switch (outcome) {
                    case ImportedRecord.Finished(boolean stored) -> Reply.ofInteger(stored ? 1 : 0);
                    case ImportedRecord.Fenced(long timestampMicros) -> Reply.ofInteger(-timestampMicros);
                });
    }

    private static EventTimeWrite parseEventTimeWrite(Request request) {
        return new EventTimeWrite(
                request.getLong(2),
                request.getBytes(3),
                WriteOptions.parse(request, 4, false).expiry());
    }

    private void runMultiSet(Request request) {
        if (request.getArgumentCount() % 2 == 0) {
            throw CommandException.createArityError("mset");
        }
        KeyCommand.<WriteResult>run(
                request,
                (service, key, keyIndex, call) -> service.set(key, request.getBytes(keyIndex + 1), Expiry.NONE, call),
                _ -> Reply.OK,
                _ -> Reply.OK);
    }

    private void runDelete(Request request) {
        KeyCommand.<WriteResult>run(
                request,
                (service, key, _, call) -> service.delete(key, call),
                result -> Reply.ofInteger(result.keyExisted() ? 1 : 0),
                KeyCommand::sumIntegers);
    }
}
