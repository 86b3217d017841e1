package dev.tessaline.server.resp;

import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** Serves {@code TESSALINE subcommand [argument ...]} on the client port. The server checks the credential first. */
@FunctionalInterface
public interface AdminHandler {
    /**
     * Starts a command. It is called on a data loop and must not block. The result may complete on any thread; an
     * exception becomes an {@code ERR} reply with its message.
     *
     * @param arguments the subcommand and its arguments; never empty
     */
    CompletionStage<Reply> execute(List<byte[]> arguments);
}
