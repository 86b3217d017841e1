/** {@code SnapshotPuller} copies the records of a range through a {@code RangeTransfer}, and {@code CopyDiscarder} deletes them. */
@NullMarked
package dev.tessaline.core.ownership.transfer;

import org.jspecify.annotations.NullMarked;
