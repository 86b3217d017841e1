/**
 * Decides which node owns each range in each rack, without a coordinator. The token map says who should own a range; the {@code RangeDescriptor} on the range's replicas says who does, so safety does not depend on gossip, clocks or the failure detector. docs/ownership.md introduces the protocol, and journal/ownership-specification.md specifies it.
 *
 * <p>{@code OwnershipService} runs it on the control loop: the {@code procedure}s change the {@code state} of each range, ask
 * {@code peer}s, and {@code transfer} records.
 */
@NullMarked
package dev.tessaline.core.ownership;

import org.jspecify.annotations.NullMarked;
