package dev.tessaline.server.cli;

/** A command cannot finish. The message is meant for the operator. */
final class CommandException extends RuntimeException {
    CommandException(String message) {
        super(message);
    }

    CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
