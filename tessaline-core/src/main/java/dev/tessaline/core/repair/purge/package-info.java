/**
 * Erases tombstones. {@code TombstoneSweeper} finds them, and a {@code PurgeRound} takes the {@code PurgeParticipant} of all
 * three replicas through the steps that erase them. {@code PurgeBounds} states the invariant.
 */
@NullMarked
package dev.tessaline.core.repair.purge;

import org.jspecify.annotations.NullMarked;
