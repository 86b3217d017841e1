/**
 * Decides which node owns each range in each rack, without a coordinator. The token map says who should own a range;
 * the {@code RangeDescriptor} on the range's replicas says who does, so safety does not depend on gossip, clocks or the
 * failure detector. {@code OwnershipService} runs handoffs, takeovers and restarts on the control loop, and data loops
 * read the result from {@code PublishedRanges}. The protocol is specified in docs/ownership.md.
 */
@NullMarked
package dev.tessaline.core.ownership;

import org.jspecify.annotations.NullMarked;
