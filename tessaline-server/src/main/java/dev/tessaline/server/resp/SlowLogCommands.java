package dev.tessaline.server.resp;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.Command.Category;
import dev.tessaline.server.resp.diagnostics.SlowLog;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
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

    /**
     * Returns whether to record a command. The rate is limited, because on an overloaded node every command is slow. A race between loops
     * merely admits an additional entry.
     */
    boolean tryAcquireEntry(long durationNanos, long nowNanos) {
        if (durationNanos < THRESHOLD_NANOS) {
            return false;
        }
        long creditNanos = Math.min(nowNanos - creditStartNanos, MAX_CREDIT_NANOS);
        if (creditNanos < 0) {
            return false;
        }
        creditStartNanos = nowNanos - creditNanos + NANOS_PER_ENTRY;
        return true;
    }

    /** Records a command of which only the key is left. The log redacts the other arguments anyway. */
    void recordKeyCommand(ClientSession session, Command command, Key key, int argumentCount, long durationNanos) {
        List<byte[]> arguments = new ArrayList<>(Collections.nCopies(argumentCount, key.getBytes()));
        arguments.set(0, command.name().toUpperCase(Locale.ROOT).getBytes(StandardCharsets.US_ASCII));
        recordCommand(session, command, arguments, durationNanos);
    }

    void recordCommand(ClientSession session, Command command, List<byte[]> arguments, long durationNanos) {
        TimeBounds now = server.getClusterTime();
        long nowMicros =
                now.isExact() ? now.earliestMicros() : server.getClock().getWallTimeMicros();
        log.addCommand(
                new SlowLog.Timing(
                        TimeUnit.MICROSECONDS.toSeconds(nowMicros), TimeUnit.NANOSECONDS.toMicros(durationNanos)),
                arguments,
                command.keys()::isKeyIndex,
                session.remoteAddress,
                Objects.requireNonNullElse(session.name, ""));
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
