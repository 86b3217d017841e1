/**
 * Moves records between replicas outside of client requests, and erases tombstones. {@code RepairService} is the entry
 * point, and everything but its {@code PurgeFence} is confined to the control loop.
 *
 * <ul>
 *   <li>Receivers drive all copying. {@code SnapshotTransfer} merges a snapshot for the ownership protocol, and {@code
 *       ContinuousRepair} follows every peer. Both use {@code ChangePull} where a cursor into the source's change log is
 *       known, and {@code RangePull} elsewhere. {@code RecordSource} serves them and keeps no state per receiver.
 *   <li>{@code LocalCopy} is the only writer. It keeps records, cursors and purge bounds consistent with each other.
 *   <li>{@code TombstoneSweeper} finds tombstones, and a {@code PurgeRound} takes the {@code PurgeParticipant} of all three
 *       replicas through the steps that erase them. {@code PurgeBounds} states the invariant.
 * </ul>
 */
@NullMarked
package dev.tessaline.core.repair;

import org.jspecify.annotations.NullMarked;
