package dev.tessaline.checker.hash;

import org.jspecify.annotations.Nullable;

/** A call that {@link HashHistory#beginPipeline} recorded. Its mutable fields are guarded by the lock of its history. */
public final class HashCall {
    /** The {@code replyTick} of a call that is in progress or uncertain. */
    static final long NEVER = Long.MAX_VALUE;

    final HashCommand command;
    final String label;
    final long callTick;
    final @Nullable HashCall previousInPipeline;
    long replyTick = NEVER;
    long replyTimeMillis;
    boolean refused;

    @Nullable
    HashReply reply;

    HashCall(HashCommand command, String label, long callTick, @Nullable HashCall previousInPipeline) {
        this.command = command;
        this.label = label;
        this.callTick = callTick;
        this.previousInPipeline = previousInPipeline;
    }

    public HashCommand getCommand() {
        return command;
    }

    @Override
    public String toString() {
        return "[%d, %s] %s: %s -> %s"
                .formatted(
                        callTick,
                        replyTick == NEVER ? "never" : replyTick,
                        label,
                        command,
                        refused ? "refused" : reply == null ? "uncertain" : reply);
    }
}
