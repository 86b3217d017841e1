package dev.tessaline.core.ring;

/** The inputs of the slot map, beyond the {@link ClusterView}. Confined to the control loop. */
public interface SlotReports {
    /** Like the negation of {@link ClusterView#isUp}, except that this node's own isolation makes no peer DOWN. */
    boolean isReportedDown(NodeId id);

    /** Returns whether the latest known process of {@code id} has announced its stop. */
    boolean hasAnnouncedStop(NodeId id);

    /** Returns how many of this node's last polls in a row {@code id} has not answered. Only the main peers of a busy node are polled. */
    int getMissedPollCount(NodeId id);
}
