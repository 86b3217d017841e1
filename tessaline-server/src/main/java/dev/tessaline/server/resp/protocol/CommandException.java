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

    public Reply toReply() {
        return Reply.ofError(Objects.requireNonNull(getMessage()));
    }
}
