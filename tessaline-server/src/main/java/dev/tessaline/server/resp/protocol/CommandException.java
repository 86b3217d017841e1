package dev.tessaline.server.resp.protocol;

import java.util.Objects;

/** Refuses one command. The message is the error reply, starting with its code. */
public final class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message, null, false, false);
    }

    public static CommandException createSyntaxError() {
        return new CommandException("ERR syntax error");
    }

    public static CommandException createArityError(String commandName) {
        return new CommandException("ERR wrong number of arguments for '%s' command".formatted(commandName));
    }

    public static CommandException createConsensusError(String feature) {
        return new CommandException(
                "ERR %s is not supported: an atomic read-modify-write needs consensus, which Tessaline does not run"
                        .formatted(feature));
    }

    public Reply toReply() {
        return Reply.ofError(Objects.requireNonNull(getMessage()));
    }
}
