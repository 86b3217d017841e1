package dev.tessaline.server.resp;

import dev.tessaline.core.replication.Report;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.Command.Category;
import dev.tessaline.server.resp.Command.KeyLayout;
import dev.tessaline.server.resp.ExpiryOption.Expiry;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.time.Duration;
import java.util.List;

/** The commands that change keys. Each validates all of its arguments before it submits anything. */
final class WriteCommands {
    static final String SET_NEWER = "setnewer";

    /** An event time far in the future, such as one in microseconds, would hide every later report of its key. */
    private static final Duration MAX_EVENT_TIME_LEAD = Duration.ofDays(1);

    private final ServerState server;

    WriteCommands(ServerState server) {
        this.server = server;
    }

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
                new Command(SET_NEWER, -4, Category.WRITE, KeyLayout.FIRST, this::runSetNewer),
                new Command("restorereport", -4, Category.WRITE, KeyLayout.FIRST, this::runRestoreReport),
                new Command("mset", -3, Category.WRITE, KeyLayout.PAIRS, this::runMultiSet),
                new Command("del", -2, Category.WRITE, KeyLayout.ALL, this::runDelete),
                new Command("unlink", -2, Category.WRITE, KeyLayout.ALL, this::runDelete));
    }

    private void runSet(Request request) {
        storeValue(request, request.getBytes(2), ExpiryOption.parseOptions(request, 3, server::getWallTimeMillis));
    }

    private void runSetWithExpiry(Request request, ExpiryOption option) {
        storeValue(request, request.getBytes(3), option.parseExpiry(request, 2, server.getWallTimeMillis()));
    }

    private static void storeValue(Request request, byte[] value, Expiry expiry) {
        KeyCommand.<WriteResult>run(
                request,
                (service, key, _, call) -> service.set(key, value, expiry.expiresAtMillis(), call),
                _ -> Reply.OK);
    }

    private void runSetNewer(Request request) {
        Report report = parseReport(request);
        KeyCommand.<WriteResult>run(
                request, (service, key, _, call) -> service.setNewer(key, report, call), _ -> Reply.OK);
    }

    private void runRestoreReport(Request request) {
        Report report = parseReport(request);
        KeyCommand.<Boolean>run(
                request,
                (service, key, _, call) -> service.restoreReport(key, report, call),
                restored -> Reply.ofInteger(restored ? 1 : 0));
    }

    private Report parseReport(Request request) {
        long eventTimeMillis = request.getLong(2);
        long maxEventTimeMillis = server.getWallTimeMillis() + MAX_EVENT_TIME_LEAD.toMillis();
        if (eventTimeMillis < 0 || eventTimeMillis > maxEventTimeMillis) {
            throw new CommandException(
                    "ERR event_time_ms must be in [0, %d] (at most %d hours ahead of this node's clock), got %d"
                            .formatted(maxEventTimeMillis, MAX_EVENT_TIME_LEAD.toHours(), eventTimeMillis));
        }
        Expiry expiry = ExpiryOption.parseOptions(request, 4, server::getWallTimeMillis);
        return new Report(eventTimeMillis, request.getBytes(3), expiry.expiresAtMillis(), expiry.timeToLiveMillis());
    }

    private void runMultiSet(Request request) {
        if (request.getArgumentCount() % 2 == 0) {
            throw CommandException.createArityError("mset");
        }
        KeyCommand.<WriteResult>run(
                request,
                (service, key, keyIndex, call) ->
                        service.set(key, request.getBytes(keyIndex + 1), VersionedValue.NO_EXPIRY, call),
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
