package dev.tessaline.simulator.check;

import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.simulator.node.NodeRegistry;
import dev.tessaline.simulator.node.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What gossip must reach once faults stop. Each method describes an unmet condition, or returns null. */
final class MembershipConditions {
    private MembershipConditions() {}

    static @Nullable String findTokenMapDisagreement(NodeRegistry nodes) {
        List<SimulatedNode> members = nodes.getRunningMembers();
        if (members.isEmpty()) {
            return "no member is running";
        }
        ClusterView reference = members.getFirst().getView();
        for (SimulatedNode node : members) {
            if (node.getView().getTokenMap().getDigest()
                    != reference.getTokenMap().getDigest()) {
                return "%s and %s have different token maps".formatted(members.getFirst(), node);
            }
        }
        return TokenMap.of(reference.getMembers()).getDigest()
                        == reference.getTokenMap().getDigest()
                ? null
                : "the token map differs from one built from the member table";
    }

    static @Nullable String findDuplicateName(NodeRegistry nodes) {
        Set<String> names = new HashSet<>();
        for (SimulatedNode node : nodes.getRunningMembers()) {
            if (!names.add(node.getMemberName())) {
                return "two members are named " + node.getMemberName();
            }
        }
        return null;
    }

    static @Nullable String findMemberWithoutTime(NodeRegistry nodes) {
        return nodes.getRunningMembers().stream()
                .filter(node -> node.getHost().getMetrics().getGauge("cluster_time_established") == 0)
                .map(node -> node + " has no exact cluster time")
                .findFirst()
                .orElse(null);
    }

    static @Nullable String findUnsettledMember(NodeRegistry nodes) {
        List<SimulatedNode> activeNodes = nodes.getActiveNodes();
        Set<NodeId> activeIds = activeNodes.stream().map(SimulatedNode::getId).collect(Collectors.toSet());
        for (SimulatedNode node : activeNodes) {
            if (!node.isMember()) {
                return "%s is not running as a member".formatted(node);
            }
            List<Member> members = node.getView().getMembers().stream()
                    // Healing leaves a dead node listed until an operator removes it.
                    .filter(member ->
                            member.isActive() || (member.state().isStandby() && activeIds.contains(member.id())))
                    .toList();
            for (Member member : members) {
                boolean up = node.getView().isUp(member.id());
                boolean settled = member.state() == NodeState.NORMAL || member.state() == NodeState.SPARE;
                if (!settled || !up || !activeIds.contains(member.id())) {
                    return "%s sees %s as %s and %s".formatted(node, member.name(), member.state(), up ? "UP" : "DOWN");
                }
            }
            if (members.size() != activeNodes.size()) {
                return "%s knows %d members, expected %s".formatted(node, members.size(), activeNodes);
            }
        }
        return null;
    }
}
