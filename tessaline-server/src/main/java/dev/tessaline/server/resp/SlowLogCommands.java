package dev.tessaline.server.resp;

import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.diagnostics.SlowLog;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;

/** Serves the node's {@link SlowLog} as {@code SLOWLOG GET}, {@code LEN} and {@code RESET}. Thread-safe. */
final class SlowLogCommands {
    private static final int DEFAULT_ENTRY_COUNT = 10;

    /** An estimate of the reply for one entry. */
    private static final int ENTRY_BYTES = 1024;

    private static final String COUNT_ERROR = "ERR count should be greater than or equal to -1";

    private final SlowLog log;

    SlowLogCommands(SlowLog log) {
        this.log = log;
    }

    List<Command> getCommands() {
        return List.of(Command.createContainer(
                "slowlog",
                List.of(
                        new Command("get", -2, Category.ADMIN, this::runGet),
                        new Command("len", 2, Category.ADMIN, this::runLen),
                        new Command("reset", 2, Category.ADMIN, this::runReset))));
    }

    private void runGet(Request request) {
        if (request.getArgumentCount() > 3) {
            throw CommandException.createArityError("slowlog|get");
        }
        long count = request.getArgumentCount() == 3 ? request.getLong(2, COUNT_ERROR) : DEFAULT_ENTRY_COUNT;
        if (count < -1) {
            throw new CommandException(COUNT_ERROR);
        }
        long maxCount = count == -1 ? SlowLog.MAX_ENTRY_COUNT : Math.min(count, SlowLog.MAX_ENTRY_COUNT);
        request.runWhenAdmitted(
                () -> request.tryReserve(maxCount * ENTRY_BYTES),
                () -> request.completeIfFits(Reply.ofArray(log.getEntries().stream()
                        .limit(maxCount)
                        .map(SlowLogCommands::formatEntry)
                        .toList())));
    }

    private void runLen(Request request) {
        request.complete(Reply.ofInteger(log.getEntries().size()));
    }

    private void runReset(Request request) {
        log.clearEntries();
        request.complete(Reply.OK);
    }

    private static Reply formatEntry(SlowLog.Entry entry) {
        return Reply.ofArray(
                Reply.ofInteger(entry.id()),
                Reply.ofInteger(entry.timing().endTimeSeconds()),
                Reply.ofInteger(entry.timing().durationMicros()),
                Reply.ofArray(entry.arguments().stream().map(Reply::ofBytes).toList()),
                Reply.ofText(entry.clientAddress()),
                Reply.ofText(entry.clientName()));
    }
}
