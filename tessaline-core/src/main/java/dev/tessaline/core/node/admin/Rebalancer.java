package dev.tessaline.core.node.admin;

import dev.tessaline.core.health.Measure;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.status.ClusterStatus;
import dev.tessaline.core.node.status.ClusterStatus.MemberStatus;
import dev.tessaline.core.node.status.RebalanceEstimate;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenSetAllocator;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans and starts the change of a rack to its lowest token sets, from independent tokens or from sets with vacancies. It
 * keeps no state: the members' tokens say what remains, and ordinary handoffs move the data. Confined to the control loop.
 */
final class Rebalancer {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(500);

    private final ControlContext context;

    Rebalancer(ControlContext context) {
        this.context = context;
    }

    /** Returns the nodes of each rack that a rebalance would change, by rack and name. */
    List<RebalanceEstimate> planRebalance(ClusterStatus status) {
        List<Member> members = status.nodes().stream().map(MemberStatus::member).toList();
        TokenMap currentMap = TokenMap.of(members);
        List<RebalanceEstimate> shares = new ArrayList<>();
        for (int rack = 0; rack < Member.RACK_COUNT; rack++) {
            List<Member> changedMembers = listChangedMembers(members, rack);
            if (!changedMembers.isEmpty()) {
                shares.addAll(planRack(status, rack, currentMap, currentMap.withMembers(changedMembers)));
            }
        }
        return shares;
    }

    /** Asks the nodes of {@code rack} to select their new sets. Requests can be lost, so the caller repeats the call. */
    void startRebalance(List<Member> members, int rack) {
        context.createPoll(NodeMessages.REBALANCE, REQUEST_TIMEOUT)
                .collectReplies(listChangedMembers(members, rack), Empty.INSTANCE, _ -> {});
    }

    private List<Member> listChangedMembers(List<Member> members, int rack) {
        Map<NodeId, TokenSets> newSets = new TokenSetAllocator(
                        members, rack, context.settings().tokenLimit())
                .fillVacancies(member -> member.tokens().getWeight());
        return members.stream()
                .flatMap(member -> Stream.ofNullable(newSets.get(member.id())).map(member::withTokens))
                .toList();
    }

    private static List<RebalanceEstimate> planRack(
            ClusterStatus status, int rack, TokenMap currentMap, TokenMap nextMap) {
        List<MemberStatus> nodes = status.nodes().stream()
                .filter(node -> node.member().rack() == rack && node.member().isActive())
                .toList();
        double ringBytes = estimateRingBytes(nodes);
        List<RebalanceEstimate> shares = new ArrayList<>();
        for (MemberStatus node : nodes) {
            RangeSet currentRanges = currentMap.getTargetRanges(node.member().id());
            RangeSet nextRanges = nextMap.getTargetRanges(node.member().id());
            double receivedFraction = nextRanges.subtract(currentRanges).getRingFraction();
            shares.add(new RebalanceEstimate(
                    node.member().name(),
                    node.rackName(),
                    currentRanges.subtract(nextRanges).getRingFraction(),
                    receivedFraction,
                    Math.round(receivedFraction * ringBytes),
                    findMeasure(node, Measure.DISK_FREE_BYTES)));
        }
        return shares;
    }

    /** Extrapolates the size of one copy of all keys from the nodes that report theirs. */
    private static double estimateRingBytes(List<MemberStatus> nodes) {
        double reportedBytes = 0;
        double reportedFraction = 0;
        for (MemberStatus node : nodes) {
            Long dataBytes = findMeasure(node, Measure.STORED_BYTES);
            if (dataBytes != null) {
                reportedBytes += dataBytes;
                reportedFraction += node.ownership();
            }
        }
        return reportedFraction == 0 ? 0 : reportedBytes / reportedFraction;
    }

    private static @Nullable Long findMeasure(MemberStatus node, Measure measure) {
        return node.report() == null ? null : node.report().health().findMeasure(measure);
    }
}
