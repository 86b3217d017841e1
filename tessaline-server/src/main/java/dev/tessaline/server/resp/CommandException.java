package dev.tessaline.server.resp;

import java.util.Objects;

/** Refuses one command. The message is the error reply, starting with its code. */
final class CommandException extends RuntimeException {
    CommandException(String message) {
        super(message, null, false, false);
    }

    static CommandException createSyntaxError() {
        return new CommandException("ERR syntax error");
    }

    static CommandException createArityError(String commandName) {
        return new CommandException("ERR wrong number of arguments for '%s' command".formatted(commandName));
    }

    static CommandException createConsensusError(String feature) {
        return new CommandException(
                "ERR %s is not supported: an atomic read-modify-write needs consensus, which Tessaline does not run"
                        .formatted(feature));
    }

    Reply toReply() {
        return Reply.ofError(Objects.requireNonNull(getMessage()));
    }
}
