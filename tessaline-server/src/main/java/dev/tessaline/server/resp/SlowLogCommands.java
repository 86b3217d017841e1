package dev.tessaline.server.resp;

import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.Command.Category;
import dev.tessaline.server.resp.diagnostics.SlowLog;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Fills the node's {@link SlowLog} and serves it as {@code SLOWLOG GET}, {@code LEN} and {@code RESET}. Thread-safe. */
final class SlowLogCommands {
    private static final long THRESHOLD_NANOS = SlowLog.THRESHOLD.toNanos();
    private static final long NANOS_PER_ENTRY = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_CREDIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int DEFAULT_ENTRY_COUNT = 10;
    private static final String COUNT_ERROR = "ERR count should be greater than or equal to -1";

    private final ServerState server;
    private final SlowLog log = new SlowLog();
    private volatile long creditStartNanos;

    SlowLogCommands(ServerState server) {
        this.server = server;
        this.creditStartNanos = server.getClock().getTimeNanos();
    }

    List<Command> getCommands() {
        return List.of(Command.createContainer(
                "slowlog",
                List.of(
                        new Command("get", -2, Category.ADMIN, this::runGet),
                        new Command("len", 2, Category.ADMIN, this::runLen),
                        new Command("reset", 2, Category.ADMIN, this::runReset))));
    }

    void recordIfSlow(Request request, long nowNanos) {
        long durationNanos = nowNanos - request.getArrivalNanos();
        if (durationNanos >= THRESHOLD_NANOS && request.isDataCommand() && tryAcquireEntry(nowNanos)) {
            recordRequest(request, durationNanos);
        }
    }

    /** On an overloaded node every command is slow. A race between loops merely admits an additional entry. */
    private boolean tryAcquireEntry(long nowNanos) {
        long creditNanos = Math.min(nowNanos - creditStartNanos, MAX_CREDIT_NANOS);
        if (creditNanos < 0) {
            return false;
        }
        creditStartNanos = nowNanos - creditNanos + NANOS_PER_ENTRY;
        return true;
    }

    private void recordRequest(Request request, long durationNanos) {
        TimeBounds now = server.getClusterTime();
        long nowMicros =
                now.isExact() ? now.earliestMicros() : server.getClock().getWallTimeMicros();
        log.addCommand(
                new SlowLog.Timing(
                        TimeUnit.MICROSECONDS.toSeconds(nowMicros), TimeUnit.NANOSECONDS.toMicros(durationNanos)),
                request.getArguments(),
                request.getCommand().keys()::isKeyIndex,
                request.getSession().remoteAddress,
                Objects.requireNonNullElse(request.getSession().name, ""));
    }

    private void runGet(Request request) {
        if (request.getArgumentCount() > 3) {
            throw CommandException.createArityError("slowlog|get");
        }
        long count = request.getArgumentCount() == 3 ? request.getLong(2, COUNT_ERROR) : DEFAULT_ENTRY_COUNT;
        if (count < -1) {
            throw new CommandException(COUNT_ERROR);
        }
        request.completeIfFits(Reply.ofArray(log.getEntries().stream()
                .limit(count == -1 ? SlowLog.MAX_ENTRY_COUNT : count)
                .map(SlowLogCommands::formatEntry)
                .toList()));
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
