package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.simulator.cluster.SimulatedCluster;
import dev.tessaline.simulator.node.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Measures the state that could grow with the history of a cluster of replica groups. */
final class ClusterFootprint {
    private static final Duration TRAFFIC_TIME = Duration.ofSeconds(20);

    private ClusterFootprint() {}

    /** The cluster must be idle, and its racks of equal size. It runs for {@link #TRAFFIC_TIME}. */
    static List<Measurement> measureAll(SimulatedCluster cluster) {
        List<SimulatedNode> nodes = cluster.getNodes().getRunningMembers();
        List<Member> members = nodes.getFirst().getView().getMembers();
        List<Member> owners = members.stream().filter(Member::isActive).toList();
        List<Member> removed =
                members.stream().filter(member -> member.state().isDeparted()).toList();
        PlacementStatistics placement = new PlacementStatistics(owners);
        TrafficMeter meter = new TrafficMeter(cluster.getSimulation(), nodes.size());
        cluster.runFor(TRAFFIC_TIME);
        return List.of(
                new Measurement("nodes_with_tokens", owners.size(), Measurement.NO_LIMIT),
                new Measurement("dead_members", members.size() - removed.size() - nodes.size(), 0),
                new Measurement("removal_records", removed.size(), Measurement.NO_LIMIT),
                new Measurement("removal_record_bytes", countBytes(removed), 64.0 * removed.size()),
                new Measurement("member_table_bytes", countBytes(members), Measurement.NO_LIMIT),
                new Measurement(
                        "max_metadata_bytes",
                        computeMax(nodes, ClusterFootprint::countMetadataBytes),
                        Measurement.NO_LIMIT),
                new Measurement(
                        "max_intervals",
                        computeMax(nodes, node -> node.getHost().getMetrics().getGauge("ownership_intervals")),
                        3 * TokenSets.MAX_TOKENS_PER_SET),
                new Measurement(
                        "max_generation",
                        computeMax(nodes, node -> (double) node.getMember().generation()),
                        Measurement.NO_LIMIT),
                new Measurement("vacancies", countVacancies(owners), 0),
                new Measurement("max_over_mean_ownership_ratio", placement.computeMaxOwnershipRatio(), 1.10),
                new Measurement("max_peer_count", placement.computeMax(placement::countPeers), Member.RACK_COUNT - 1),
                meter.measureRate(2000));
    }

    private static double computeMax(List<SimulatedNode> nodes, ToDoubleFunction<SimulatedNode> function) {
        return nodes.stream().mapToDouble(function).max().orElseThrow();
    }

    private static int countBytes(List<Member> members) {
        return members.stream().mapToInt(member -> member.toBytes().length).sum();
    }

    private static int countMetadataBytes(SimulatedNode node) {
        return node.getDisk().getImage().getMetadata("").entrySet().stream()
                .mapToInt(entry -> entry.getKey().length() + entry.getValue().length)
                .sum();
    }

    /** Counts the token sets without a holder below the highest of each rack. */
    private static int countVacancies(List<Member> owners) {
        return IntStream.range(0, Member.RACK_COUNT)
                .mapToObj(rack -> owners.stream()
                        .filter(member -> member.rack() == rack)
                        .flatMap(member -> ((TokenSets) member.tokens()).indexes().stream())
                        .mapToInt(Integer::intValue)
                        .summaryStatistics())
                .mapToInt(indexes -> indexes.getMax() + 1 - (int) indexes.getCount())
                .sum();
    }
}
