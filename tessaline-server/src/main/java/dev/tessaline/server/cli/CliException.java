package dev.tessaline.server.cli;

/** A command cannot finish. The message is meant for the operator. */
final class CliException extends RuntimeException {
    CliException(String message) {
        super(message);
    }

    CliException(String message, Throwable cause) {
        super(message, cause);
    }
}
