package dev.tessaline.bench.resp;

import io.netty.buffer.ByteBuf;

/** Receives the one reply to a command. */
@FunctionalInterface
interface ReplyHandler {
    void handleReply(RespReply reply);

    /**
     * Returns the length of the reply at the start of {@code input}, a heap buffer, if {@link #handleExpectedReply} can take it
     * without decoding. Otherwise returns 0, or a negative number if more input is needed to tell.
     */
    default int measureExpectedReply(ByteBuf input) {
        return 0;
    }

    /** Handles a reply that {@link #measureExpectedReply} has accepted. */
    default void handleExpectedReply(byte[] bytes, int offset) {}
}
