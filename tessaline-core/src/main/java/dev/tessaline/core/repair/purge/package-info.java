/**
 * Erases tombstones. {@code TombstoneSweeper} finds them, and a {@code PurgeRound} takes the {@code PurgeParticipant} of all
 * three replicas through the steps that erase them. {@code PurgeBounds} states the invariant. {@code PromiseCloser}
 * closes the promises that keep keys from being purged, and {@code HiddenRecordEraser} erases the hidden records of
 * release 0.6.0.
 */
@NullMarked
package dev.tessaline.core.repair.purge;

import org.jspecify.annotations.NullMarked;
