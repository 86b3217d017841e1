/** Decides, as pure functions, whether the replies of a round form a quorum. Start at {@code QuorumRule}. */
@NullMarked
package dev.tessaline.core.replication.quorum;

import org.jspecify.annotations.NullMarked;
