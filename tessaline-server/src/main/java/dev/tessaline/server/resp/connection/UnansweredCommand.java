package dev.tessaline.server.resp.connection;

import dev.tessaline.server.resp.protocol.ReplyWriter;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A command from its arrival until its connection has written its reply. */
sealed interface UnansweredCommand permits Request, SingleKeyCommand {
    /** Returns how many commands of the connection precede this one. */
    long getSequenceNumber();

    boolean isComplete();

    /** Returns whether the command has its result, and completes with {@link #formatPendingReply} once it is the oldest. */
    default boolean hasUnformattedReply() {
        return false;
    }

    /** Completes the command, or queues it for the memory of its reply. */
    default void formatPendingReply() {}

    /** Reads what {@link #writeReply} needs into the processor's cache, and returns a meaningless number. */
    default int prefetchReply() {
        return 0;
    }

    void writeReply(ReplyWriter writer, ClientMetrics metrics);

    /** Records the latency, releases the memory and returns to the pool, once the reply is written. */
    void recycle(SlowLogRecorder slowLog, long nowNanos);

    /** Returns the tokens of the keys of a read or write, and none for any other command. */
    LongStream streamTokens();

    default boolean hasToken(long token) {
        return streamTokens().anyMatch(candidate -> candidate == token);
    }

    boolean isWrite();

    /** Discards the outcome of a read of keys, and returns the read for another admission. Returns null for any other command. */
    @Nullable
    PendingCommand restartRead();

    /** Drops the keys and values of a command whose connection has closed, since pooled objects may still refer to it. */
    void abandon();
}
