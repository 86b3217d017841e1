/**
 * Merges the snapshots that the ownership protocol asks {@code TransferManager} for, and resumes them after failures.
 */
@NullMarked
package dev.tessaline.core.repair.transfer;

import org.jspecify.annotations.NullMarked;
