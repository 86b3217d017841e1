package dev.tessaline.server.resp.protocol;

import java.util.Objects;

/** The input is not RESP, so the start of the next request is unknown and the connection must close. */
public final class ProtocolException extends Exception {
    ProtocolException(String detail) {
        super("ERR Protocol error: " + detail, null, false, false);
    }

    public Reply toReply() {
        return Reply.ofError(Objects.requireNonNull(getMessage()));
    }
}
