package dev.tessaline.server.client;

import org.jspecify.annotations.Nullable;

/** A node could not be reached or answered with an error. The message is meant for the operator. */
public final class ClientException extends RuntimeException {
    /** What the caller can do about the failure. */
    public enum Kind {
        /** The connection failed; a command that was sent may have been applied. */
        CONNECTION,
        /** The node reported a temporary condition, such as overload or a missing quorum. */
        TEMPORARY,
        /** Repeating the command gives the same error. */
        PERMANENT
    }

    private final Kind kind;

    ClientException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
