/**
 * Decides which node owns each range in each rack, without a coordinator. The token map says who should own a range; the {@code RangeDescriptor} on the range's replicas says who does, so safety does not depend on gossip, clocks or the failure detector. The protocol is specified in docs/ownership.md.
 *
 * <p>The subpackages hold its values and messages. This package holds the mutable part, which {@code OwnershipService} runs on the control loop:
 *
 * <ul>
 * <li>State: the {@code RangeTable} has one {@code LocalRange} per interval. {@code RangeCommitter} persists and publishes its changes before any message reports them.
 * <li>Procedures: {@code RangeReconciler} applies each {@code RangeProcedure}, such as {@code HandoffSender}, {@code HandoffReceiver}, {@code Takeover} and {@code RestartCatchUp}, to the ranges whose inputs changed.
 * <li>Peers: {@code RangeClient} sends the procedures' requests, {@code RangeServer} answers them, and {@code SnapshotPuller} copies records through a {@code RangeTransfer}.
 * </ul>
 */
@NullMarked
package dev.tessaline.core.ownership;

import org.jspecify.annotations.NullMarked;
