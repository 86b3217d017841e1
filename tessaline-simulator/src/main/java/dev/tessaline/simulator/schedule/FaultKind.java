package dev.tessaline.simulator.schedule;

/** The faults and operator commands of a schedule. */
public enum FaultKind {
    PARTITION_NODE(3),
    PARTITION_RACK(1),
    PARTITION_SUBSET(2),
    /** Cuts a node off on some lanes only, such as gossip without client requests. */
    PARTITION_LANES(3),
    CUT_ONE_WAY(2),
    CUT_LINK(3),
    LOSE_PACKETS(1),
    /** Slows some lanes, which stretches the steps of a move relative to client requests, or the reverse. */
    DELAY_LANES(4),
    /** Delivers a node's messages seconds late, and again later as duplicates. */
    HOLD_MESSAGES(3),
    CRASH_NODE(6),
    CRASH_RACK(1),
    CRASH_ALL(1),
    STOP_GRACEFULLY(1),
    PAUSE_PROCESS(2),
    PAUSE_LOOP(2),
    SKEW_CLOCK(2),
    SKEW_RACK_CLOCKS(1),
    /** Pauses a process together with its monotonic clock. */
    SUSPEND_HOST(1),
    SLOW_DISK(2),
    FILL_DISK(1),
    /** Leaves little or no space for records on a node that receives a range, while its metadata is still written. */
    FILL_RECEIVER(2),
    /** Restarts a node on a full disk and lets it leave, until another node claims one of its ranges. */
    LEAVE_FULL_DISK(1),
    /** Fails a share of all reads and mutations, as a full queue or an I/O error does. */
    FAIL_DISK_OPERATIONS(2),
    WIPE_DISK(3),
    RESTORE_COPY(3),
    ROLL_BACK_DISK(3),
    /** Rolls back writes that one rack missed, while the only other rack that has them is down. */
    ROLL_BACK_BESIDE_LAGGING_RACK(1),
    /** Runs a disk on another machine after a confirmation, and then its earlier snapshot on the first machine. */
    MOVE_DISK_AND_ROLL_BACK(1),
    /** Starts a snapshot of a node's disk on another host, while the original may be running. */
    START_CLONE(2),
    /** Confirms a disk that was not restored. */
    CONFIRM_DISK(2),
    CORRUPT_DISK(1),
    JOIN(3),
    /** Joins a node to each rack, so that the handoffs of one range overlap. */
    JOIN_ALL_RACKS(1),
    /** Joins two nodes with one name to different racks, on the two sides of a partition. */
    JOIN_NAME_TWICE(2),
    /** Joins two nodes to one rack at once, so that their selections of token sets conflict. */
    JOIN_RACK_TWICE(2),
    LEAVE(4),
    CANCEL_MOVE(2),
    /** Converts a rack to replica groups, or fills its vacancies. */
    REBALANCE(4),
    /** Starts a node with {@code --replace}, for a running node or one that it destroys first. */
    REPLACE_NODE(2),
    REMOVE_DEAD_NODE(2),
    /** Cuts a running node off until it is DOWN, and removes it. */
    REMOVE_LIVE_NODE(3);

    private final int weight;

    FaultKind(int weight) {
        this.weight = weight;
    }

    int getWeight() {
        return weight;
    }
}
