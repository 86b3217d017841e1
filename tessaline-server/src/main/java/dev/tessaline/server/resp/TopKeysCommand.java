package dev.tessaline.server.resp;

import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.connection.ServerState;
import dev.tessaline.server.resp.diagnostics.KeyRates;
import dev.tessaline.server.resp.protocol.CommandException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;

/** {@code TOPKEYS duration_ms}: the keys that this node's clients, and the proxies that follow it, request most during that time. Thread-safe. */
public final class TopKeysCommand {
    public static final String NAME = "topkeys";
    public static final Duration MAX_DURATION = Duration.ofSeconds(20);
    public static final int MAX_KEY_COUNT = 200;
    private static final int MAX_CONCURRENT_MEASUREMENTS = 4;

    private final ServerState server;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_MEASUREMENTS);

    TopKeysCommand(ServerState server) {
        this.server = server;
    }

    List<Command> getCommands() {
        return List.of(new Command(NAME, 2, Command.Category.ADMIN, this::runTopKeys));
    }

    private void runTopKeys(Request request) {
        long durationMillis = request.getLong(1);
        if (durationMillis < 1 || durationMillis > MAX_DURATION.toMillis()) {
            throw new CommandException(
                    "ERR duration_ms must be in [1, %d], got %d".formatted(MAX_DURATION.toMillis(), durationMillis));
        }
        if (!permits.tryAcquire()) {
            throw new CommandException("ERR the node already runs %d TOPKEYS commands; retry when one has ended"
                    .formatted(MAX_CONCURRENT_MEASUREMENTS));
        }
        Duration duration = Duration.ofMillis(durationMillis);
        CommandTable.completeAfterAll(
                request, List.of(server.measureKeyRates(duration), server.measureProxyKeyRates(duration)), rates -> {
                    permits.release();
                    return KeyRates.sumRates(rates).toReply(MAX_KEY_COUNT);
                });
    }
}
