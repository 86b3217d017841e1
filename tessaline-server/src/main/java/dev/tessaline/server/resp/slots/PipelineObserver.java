package dev.tessaline.server.resp.slots;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.server.resp.slots.Redirector.Effect;
import java.time.Duration;

/**
 * Notices whether a connection pipelines its commands, and whether it relies on their order. Confined to the connection's loop.
 *
 * <p>A small direct-mapped table holds the recent keys. It finds the commands that one caller sends close together, and misses
 * most chance collisions between the callers of a shared connection, which expect no order.
 */
final class PipelineObserver {
    private static final int NO_SLOT = -1;
    private static final int TABLE_SIZE = 64;
    private static final int PIPELINING_WINDOW_COMMANDS = 16;
    private static final int DEPENDENCY_WINDOW_COMMANDS = 1024;
    private static final long DEPENDENCY_WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

    private final int[] keyHashes = new int[TABLE_SIZE];
    private final long[] commandNumbers = new long[TABLE_SIZE];
    private final Effect[] effects = new Effect[TABLE_SIZE];
    /** The slot of the last command if further input had arrived with it. */
    private int precedingSlot = NO_SLOT;

    private boolean inBatchOfOneSlot;
    private long commandCount;
    private long pipeliningEndCount;
    private long dependencyEndCount;
    private long dependencyEndNanos;
    private boolean hadMultiSlotCommand;
    private long multiSlotEndNanos;

    /** Takes the arguments of {@link Redirector#checkCommand}. */
    void observeCommand(long token, Effect effect, int earlierCount, boolean hasLaterInput, long nowNanos) {
        commandCount++;
        int slot = KeyTokens.getSlot(token);
        inBatchOfOneSlot = hasLaterInput || slot == precedingSlot;
        precedingSlot = hasLaterInput ? slot : NO_SLOT;
        if (earlierCount > 0 || hasLaterInput) {
            pipeliningEndCount = commandCount + PIPELINING_WINDOW_COMMANDS;
        }
        int index = (int) token & (TABLE_SIZE - 1);
        boolean conflicts = keyHashes[index] == (int) token
                && commandCount - commandNumbers[index] <= earlierCount
                && (effect == Effect.WRITE || effect != effects[index]);
        if (conflicts || (effect == Effect.MULTI_KEY_WRITE && isPipelining())) {
            dependencyEndCount = commandCount + DEPENDENCY_WINDOW_COMMANDS;
            dependencyEndNanos = nowNanos + DEPENDENCY_WINDOW_NANOS;
        }
        keyHashes[index] = (int) token;
        commandNumbers[index] = commandCount;
        effects[index] = effect;
    }

    /** Returns whether the last command may have arrived together with another one of its slot. */
    boolean mayBeInBatchOfOneSlot() {
        return inBatchOfOneSlot;
    }

    void recordMultiSlotCommand(long nowNanos) {
        hadMultiSlotCommand = true;
        multiSlotEndNanos = nowNanos + DEPENDENCY_WINDOW_NANOS;
    }

    /** Returns whether a recent command had keys in several slots. */
    boolean sendsMultiSlotCommands(long nowNanos) {
        return hadMultiSlotCommand && nowNanos - multiSlotEndNanos < 0;
    }

    boolean isPipelining() {
        return commandCount < pipeliningEndCount;
    }

    /** Returns whether a recent command had to run after an earlier one that was still unanswered. */
    boolean reliesOnOrder(long nowNanos) {
        return commandCount < dependencyEndCount && nowNanos - dependencyEndNanos < 0;
    }
}
