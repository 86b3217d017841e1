/**
 * Copies the writes that this replica missed. {@code ContinuousRepair} polls a {@code PeerFollower} for each peer in turn.
 */
@NullMarked
package dev.tessaline.core.repair.continuous;

import org.jspecify.annotations.NullMarked;
