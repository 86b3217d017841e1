package dev.tessaline.core.node.status;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.ownership.status.MoveStatus;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.RangeSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's report on the cluster. Ranges count as maximal runs of tokens, and a node that does not answer, or whose
 * disk refuses writes, counts as not voting.
 *
 * @param joinWaitCause why a blank node does not join although a seed belongs to a cluster
 * @param cluster null while the node has not started as a member
 * @param candidates the blank processes that a blank node knows
 * @param unavailableRanges the ranges with fewer than two voting replicas
 * @param underReplicatedRanges the ranges with fewer than three voting replicas
 * @param nodes the members that have not departed, by rack and name
 */
public record ClusterStatus(
        String localName,
        ClusterName clusterName,
        @Nullable String joinWaitCause,
        @Nullable ClusterIdentity cluster,
        List<Candidate> candidates,
        long tokenMapDigest,
        long pendingRangesDigest,
        RangeSet unavailableRanges,
        RangeSet underReplicatedRanges,
        List<MemberStatus> nodes) {

    /**
     * One member.
     *
     * @param ownership the fraction of the ring that the member is the target of
     * @param report what the member answered, or null if it did not
     */
    public record MemberStatus(
            Member member,
            String rackName,
            boolean up,
            double ownership,
            @Nullable MemberReport report) {}

    /** A member's own view: its token map digest, whether it votes on all its target ranges, and its moves. */
    public record MemberReport(
            long tokenMapDigest, boolean ready, boolean diskWritable, List<MoveStatus> moves, HealthReport health) {}
}
