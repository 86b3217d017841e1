/**
 * Merges records from a peer within a {@code PeerSession}: with {@code ChangePull} where a cursor into the peer's change log
 * is known, and with {@code RangePull} elsewhere.
 */
@NullMarked
package dev.tessaline.core.repair.pull;

import org.jspecify.annotations.NullMarked;
