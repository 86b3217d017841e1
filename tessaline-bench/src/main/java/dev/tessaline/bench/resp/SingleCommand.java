package dev.tessaline.bench.resp;

import dev.tessaline.core.ring.NodeAddress;
import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends one command on a connection of its own. Confined to the event loop after {@link #execute}. */
final class SingleCommand {
    private final CompletableFuture<RespReply> result = new CompletableFuture<>();
    private final String[] arguments;
    private @Nullable RespConnection connection;

    private SingleCommand(String[] arguments) {
        this.arguments = arguments;
    }

    /** Returns the reply; a connection failure is a {@link RespReply.Failure}. */
    static CompletableFuture<RespReply> execute(
            EventLoop loop, NodeAddress address, RespSettings settings, String... arguments) {
        SingleCommand command = new SingleCommand(arguments);
        loop.execute(() -> command.connection = RespConnection.open(loop, address, settings, command::sendIfReady));
        return command.result;
    }

    private void sendIfReady() {
        RespConnection opened = Objects.requireNonNull(connection);
        if (opened.isClosed()) {
            result.complete(new RespReply.Failure(opened.getCloseReason()));
        } else if (result.isDone()) {
            opened.close("DISCONNECTED the command has completed");
        } else if (opened.isReady() && opened.getPendingCount() == 0) {
            opened.sendText(result::complete, arguments);
            opened.flush();
        }
    }
}
