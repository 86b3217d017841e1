package dev.tessaline.simulator.schedule;

import dev.tessaline.simulator.node.SimulatedNode;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** How severe the faults of a run are. The two mild profiles also require that no request fails. */
enum RunProfile {
    /** Any fault on any node, on an unreliable network, within the {@link DamageLimit}. Requests may fail. */
    ONE_DAMAGED_RACK(EnumSet.allOf(FaultKind.class)),
    /** The same with wipes and removals in any racks at once. Ranges may stay unavailable, but no answer may be wrong. */
    UNLIMITED_DAMAGE(EnumSet.complementOf(EnumSet.of(
            FaultKind.RESTORE_COPY,
            FaultKind.ROLL_BACK_DISK,
            FaultKind.ROLL_BACK_BESIDE_LAGGING_RACK,
            FaultKind.MOVE_DISK_AND_ROLL_BACK,
            FaultKind.START_CLONE))),
    /** Joins, leaves and rebalances without faults. */
    MOVES_ONLY(EnumSet.of(
            FaultKind.JOIN,
            FaultKind.JOIN_ALL_RACKS,
            FaultKind.JOIN_RACK_TWICE,
            FaultKind.LEAVE,
            FaultKind.CANCEL_MOVE,
            FaultKind.REBALANCE)),
    /** Faults in {@link #FAULTY_RACK} only, without moves. Requests to that rack's nodes may fail. */
    ONE_FAULTY_RACK(EnumSet.of(
            FaultKind.PARTITION_NODE,
            FaultKind.PARTITION_RACK,
            FaultKind.CUT_ONE_WAY,
            FaultKind.CUT_LINK,
            FaultKind.LOSE_PACKETS,
            FaultKind.HOLD_MESSAGES,
            FaultKind.CRASH_NODE,
            FaultKind.CRASH_RACK,
            FaultKind.STOP_GRACEFULLY,
            FaultKind.PAUSE_PROCESS,
            FaultKind.PAUSE_LOOP,
            FaultKind.SKEW_CLOCK,
            FaultKind.SKEW_RACK_CLOCKS,
            FaultKind.SUSPEND_HOST,
            FaultKind.SLOW_DISK,
            FaultKind.FILL_DISK,
            FaultKind.FAIL_DISK_OPERATIONS,
            FaultKind.WIPE_DISK,
            FaultKind.RESTORE_COPY,
            FaultKind.ROLL_BACK_DISK,
            FaultKind.CORRUPT_DISK));

    static final int FAULTY_RACK = 0;

    @SuppressWarnings("ImmutableEnumChecker") // List.copyOf is immutable.
    private final List<FaultKind> faultKinds;

    RunProfile(Set<FaultKind> faultKinds) {
        this.faultKinds = List.copyOf(faultKinds);
    }

    static RunProfile draw(RandomChoices random) {
        return random.drawBoolean(0.76)
                ? ONE_DAMAGED_RACK
                : random.drawElement(List.of(UNLIMITED_DAMAGE, UNLIMITED_DAMAGE, MOVES_ONLY, ONE_FAULTY_RACK));
    }

    List<FaultKind> getFaultKinds() {
        return faultKinds;
    }

    boolean isSevere() {
        return this == ONE_DAMAGED_RACK || this == UNLIMITED_DAMAGE;
    }

    boolean allowsFaultAt(SimulatedNode node) {
        return this != ONE_FAULTY_RACK || node.getRack() == FAULTY_RACK;
    }

    boolean allowsFailedRequestAt(SimulatedNode coordinator) {
        return this != MOVES_ONLY && allowsFaultAt(coordinator);
    }
}
