package dev.tessaline.core.node.status;

import dev.tessaline.core.healing.HealingStatus;
import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.node.identity.ClusterName;
import dev.tessaline.core.ownership.status.MoveStatus;
import dev.tessaline.core.proxy.ProxyReport;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One node's report on the cluster. Ranges count as maximal runs of tokens, and a node that does not answer, or whose
 * disk refuses writes, counts as not voting.
 *
 * @param joinWaitCause why a blank node does not join although a seed belongs to a cluster
 * @param cluster null while the node has not started as a member
 * @param candidates the blank processes that a blank node knows
 * @param unavailableRanges the ranges whose writes find no quorum
 * @param underReplicatedRanges the ranges with fewer than three voting replicas
 * @param healing null while the node has not started as a member
 * @param nodes the members that have not departed, by rack and name
 * @param proxies the proxies that follow the members, by name
 */
public record ClusterStatus(
        String localName,
        ClusterName clusterName,
        @Nullable String joinWaitCause,
        @Nullable ClusterIdentity cluster,
        List<Candidate> candidates,
        FeatureLevel featureLevel,
        long tokenMapDigest,
        long pendingRangesDigest,
        RangeSet unavailableRanges,
        RangeSet underReplicatedRanges,
        Availability availability,
        @Nullable HealingStatus healing,
        List<MemberStatus> nodes,
        List<ProxyReport> proxies) {

    /** Returns the members for lack of which some of {@code ranges} have no working owner in a rack. */
    public List<String> findAwaitedNames(RangeSet ranges) {
        return nodes.stream()
                .map(MemberStatus::member)
                .filter(member -> availability.findRangesAwaiting(member).intersects(ranges))
                .map(Member::name)
                .toList();
    }

    public Map<NodeId, String> getNamesById() {
        return nodes.stream().map(MemberStatus::member).collect(Collectors.toMap(Member::id, Member::name));
    }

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
            @Nullable MemberReport report) {
        public HealthReport getHealth() {
            return report == null ? HealthReport.EMPTY : report.health;
        }

        public List<MoveStatus> getMoves() {
            return report == null ? List.of() : report.moves;
        }
    }

    /** A member's own view: its token map digest, whether it votes on all its target ranges, and the most urgent of its {@code moveCount} moves. */
    public record MemberReport(
            long tokenMapDigest,
            boolean ready,
            boolean diskWritable,
            int moveCount,
            List<MoveStatus> moves,
            HealthReport health) {}
}
