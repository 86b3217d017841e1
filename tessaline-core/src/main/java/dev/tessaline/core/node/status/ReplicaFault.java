package dev.tessaline.core.node.status;

import dev.tessaline.core.ring.Member;
import org.jspecify.annotations.Nullable;

/**
 * Why a member that answers the status poll does not work as a replica.
 *
 * @param peer the member that it does not reach, or null if it works for none
 * @param cause a clause that names the member
 */
public record ReplicaFault(Member member, @Nullable Member peer, String cause) {}
