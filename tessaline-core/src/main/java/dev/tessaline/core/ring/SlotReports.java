package dev.tessaline.core.ring;

import org.jspecify.annotations.Nullable;

/** The inputs of the slot map, beyond the {@link ClusterView}. Confined to the control loop. */
public interface SlotReports {
    /** Returns the last report of the present process of member {@code id}, or null if it has made none. */
    @Nullable
    SlotReport findSlotReport(NodeId id);

    /** Like the negation of {@link ClusterView#isUp}, except that this node's own isolation makes no peer DOWN. */
    boolean isReportedDown(NodeId id);

    /** Returns how many of this node's last polls in a row {@code id} has not answered. Only the main peers of a busy node are polled. */
    int getMissedPollCount(NodeId id);
}
