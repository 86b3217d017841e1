package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.replication.Report;
import dev.tessaline.core.replication.WriteResult;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.Command.Category;
import dev.tessaline.server.resp.Command.KeyLayout;
import dev.tessaline.server.resp.ExpiryOption.Expiry;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The commands that change keys. Each validates all of its arguments before it submits anything. */
final class WriteCommands {
    /** An event time far in the future, such as one in microseconds, would hide every later report of its key. */
    private static final Duration MAX_EVENT_TIME_LEAD = Duration.ofDays(1);

    private final ServerState server;
    private final KeyAccess keyAccess;

    WriteCommands(ServerState server, KeyAccess keyAccess) {
        this.server = server;
        this.keyAccess = keyAccess;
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
                new Command("setnewer", -4, Category.WRITE, KeyLayout.FIRST, this::runSetNewer),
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

    private void storeValue(Request request, byte[] value, Expiry expiry) {
        request.getService()
                .set(
                        keyAccess.getFirstKey(request),
                        value,
                        expiry.expiresAtMillis(),
                        createOkCallback(request::complete));
    }

    private void runSetNewer(Request request) {
        Report report = parseReport(request);
        request.getService().setNewer(keyAccess.getFirstKey(request), report, createOkCallback(request::complete));
    }

    private void runRestoreReport(Request request) {
        Report report = parseReport(request);
        request.getService()
                .restoreReport(
                        keyAccess.getFirstKey(request),
                        report,
                        KeyAccess.createWriteCallback(
                                restored -> Reply.ofInteger(restored ? 1 : 0), request::complete));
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
        List<Key> keys = keyAccess.getKeys(request, 2);
        KeyValueService service = request.getService();
        MultiKeyRequest.KeyOperation write = (keyIndex, destination) -> service.set(
                keys.get(keyIndex),
                request.getBytes(2 * keyIndex + 2),
                VersionedValue.NO_EXPIRY,
                createOkCallback(destination));
        new MultiKeyRequest(request, Category.WRITE, keys.size(), write, _ -> Reply.OK).start();
    }

    private void runDelete(Request request) {
        List<Key> keys = keyAccess.getKeys(request, 1);
        KeyValueService service = request.getService();
        MultiKeyRequest.KeyOperation delete = (keyIndex, destination) -> service.delete(
                keys.get(keyIndex),
                KeyAccess.createWriteCallback(result -> Reply.ofInteger(result.keyExisted() ? 1 : 0), destination));
        new MultiKeyRequest(request, Category.WRITE, keys.size(), delete, MultiKeyRequest::sumIntegers).start();
    }

    private static Callback<WriteResult> createOkCallback(Consumer<Reply> destination) {
        return KeyAccess.createWriteCallback(_ -> Reply.OK, destination);
    }
}
