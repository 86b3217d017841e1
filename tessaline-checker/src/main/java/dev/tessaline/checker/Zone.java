package dev.tessaline.checker;

/**
 * The time constraint that a group of operations puts on a register: a write with all reads of its value, one delete,
 * or one read that found the key absent.
 *
 * <p>If {@code earliestEnd < latestStart} the zone is <em>forward</em>: the register must hold the value for that whole
 * interval. Otherwise the group can be linearized at any one instant of {@code [latestStart, earliestEnd]}.
 */
final class Zone {
    /** The {@code earliestEnd} of an operation that need not take effect. */
    static final long UNBOUNDED = Long.MAX_VALUE;

    enum Kind {
        VALUE,
        DELETE,
        ABSENT_READ
    }

    final Kind kind;
    final int valueId;
    final long firstStart;
    long latestStart;
    long earliestEnd;
    boolean hasFinalRead;
    /** True once the zone has a position in the linearization, or was refused and needs none. */
    boolean resolved;

    Zone(Kind kind, int valueId, long startTick, long endTick) {
        this.kind = kind;
        this.valueId = valueId;
        this.firstStart = startTick;
        this.latestStart = startTick;
        this.earliestEnd = endTick;
    }

    void addOperation(long startTick, long endTick) {
        latestStart = Math.max(latestStart, startTick);
        earliestEnd = Math.min(earliestEnd, endTick);
    }

    boolean isForward() {
        return earliestEnd < latestStart;
    }
}
