package dev.tessaline.checker.conditional;

import org.jspecify.annotations.Nullable;

/** A call that {@link KeyHistory#beginCall} recorded. Its mutable fields are guarded by the lock of its history. */
public final class KeyCall {
    /** The {@code replyTick} of a call that is in progress or uncertain. */
    static final long NEVER = Long.MAX_VALUE;

    final KeyCommand command;
    final String label;
    final long callTick;
    final @Nullable KeyCall previousInPipeline;
    long replyTick = NEVER;
    boolean refused;

    @Nullable
    KeyReply reply;

    KeyCall(KeyCommand command, String label, long callTick, @Nullable KeyCall previousInPipeline) {
        this.command = command;
        this.label = label;
        this.callTick = callTick;
        this.previousInPipeline = previousInPipeline;
    }

    /** Returns whether the reply shows that the command was executed, which that of an optional SET may not. */
    boolean isRequired() {
        return reply != null && (!command.optional() || reply.equals(KeyReply.ofBoolean(true)));
    }

    /** Returns whether the outcome shows that the command was not executed. */
    boolean isExcluded() {
        return refused || (command.optional() && KeyReply.ofBoolean(false).equals(reply));
    }

    /** Returns the required call that this one must follow in its pipeline, if this one is required too. */
    @Nullable
    KeyCall findPredecessor() {
        KeyCall predecessor = isRequired() ? previousInPipeline : null;
        while (predecessor != null && !predecessor.isRequired()) {
            predecessor = predecessor.previousInPipeline;
        }
        return predecessor;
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
