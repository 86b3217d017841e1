package dev.tessaline.checker;

import org.jspecify.annotations.Nullable;

/** A call that {@link HistoryChecker#begin} recorded. Its mutable fields are guarded by the lock of its key. */
public final class Operation {
    /** The {@code startTick} of a read that took no lock and is not among the pending operations of its key. */
    static final long OPTIMISTIC = 0;

    private final int key;
    private final OperationType type;
    private final int valueId;

    final long startTick;
    /** For an optimistic read, the entry of its key in {@link KeyStates} at its start. */
    long startState;

    boolean completed;
    /** The zone of the value that a WRITE stores. */
    @Nullable
    Zone zone;
    /** Links of the key's pending operations, in call order. */
    @Nullable
    Operation previous;

    @Nullable
    Operation next;

    Operation(int key, OperationType type, int valueId, long startTick) {
        this.key = key;
        this.type = type;
        this.valueId = valueId;
        this.startTick = startTick;
    }

    public int getKey() {
        return key;
    }

    public OperationType getType() {
        return type;
    }

    /** Returns the id that a WRITE must embed in its value (1, 2, ... per key), or ABSENT for other types. */
    public int getValueId() {
        return valueId;
    }
}
