package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenSetAllocator;
import dev.tessaline.core.ring.VacancyPlanner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Measures replica groups after membership changes. It runs the allocator and the token map, but no protocol. */
final class GroupChurnScenario {
    private static final int WEEK_COUNT = 260;
    private static final int MONTH_COUNT = 60;
    private static final double MAX_SCATTERED_FRACTION = 0.05;
    private static final double MAX_OWNERSHIP_RATIO = 1.10;

    private final List<Member> members = new ArrayList<>();
    private final SplittableRandom random;

    GroupChurnScenario(long seed, int nodeCount) {
        this.random = new SplittableRandom(seed);
        growCluster(nodeCount);
    }

    /** The leaves come last, which is the worst order: no joiner fills their vacancies. */
    List<Measurement> runJoinsAndLeaves(int joinCount, int leaveCount) {
        growCluster(members.size() + joinCount);
        IntStream.range(0, leaveCount).forEach(_ -> removeRandomNode());
        PlacementStatistics statistics = new PlacementStatistics(members);
        return List.of(
                new Measurement(
                        "max_over_mean_ownership_ratio", statistics.computeMaxOwnershipRatio(), MAX_OWNERSHIP_RATIO),
                new Measurement("peer_count", statistics.computeMean(statistics::countPeers), Measurement.NO_LIMIT),
                new Measurement("max_peer_count", statistics.computeMax(statistics::countPeers), Measurement.NO_LIMIT));
    }

    /** One node is removed each week. Each month, joiners replace them and every rack grows by one node. */
    List<Measurement> runFiveYears() {
        int initialCount = members.size();
        DoubleSummaryStatistics scatteredNodeFractions = new DoubleSummaryStatistics();
        DoubleSummaryStatistics peerCounts = new DoubleSummaryStatistics();
        DoubleSummaryStatistics ownershipRatios = new DoubleSummaryStatistics();
        int month = 0;
        for (int week = 1; week <= WEEK_COUNT; week++) {
            removeRandomNode();
            PlacementStatistics statistics = new PlacementStatistics(members);
            scatteredNodeFractions.accept(countScatteredNodes(statistics) / members.size());
            peerCounts.accept(statistics.computeMax(statistics::countPeers));
            ownershipRatios.accept(statistics.computeMaxOwnershipRatio());
            if (week * MONTH_COUNT / WEEK_COUNT > month) {
                growCluster(initialCount + ++month * Member.RACK_COUNT);
            }
        }
        return List.of(
                new Measurement("final_nodes", members.size(), Measurement.NO_LIMIT),
                new Measurement("final_scattered_nodes", countScatteredNodes(new PlacementStatistics(members)), 0),
                new Measurement(
                        "worst_week_scattered_node_fraction", scatteredNodeFractions.getMax(), Measurement.NO_LIMIT),
                new Measurement("worst_week_max_peer_count", peerCounts.getMax(), Measurement.NO_LIMIT),
                new Measurement("worst_week_ownership_ratio", ownershipRatios.getMax(), MAX_OWNERSHIP_RATIO));
    }

    /** Counts the nodes that share more than 5% of their data with others than their 16 closest peers. */
    private double countScatteredNodes(PlacementStatistics statistics) {
        return (double) members.stream()
                .map(statistics::getSharedFractions)
                .filter(fractions -> sumFrom(fractions, TokenPlacementScenario.MAX_PEER_COUNT)
                        > MAX_SCATTERED_FRACTION * sumFrom(fractions, 0))
                .count();
    }

    private static double sumFrom(List<Double> values, int firstIndex) {
        return values.stream().skip(firstIndex).mapToDouble(Double::doubleValue).sum();
    }

    private void growCluster(int nodeCount) {
        while (members.size() < nodeCount) {
            int rack = IntStream.range(0, Member.RACK_COUNT)
                    .boxed()
                    .min(Comparator.comparingLong(this::countNodes))
                    .orElseThrow();
            members.add(PlacementStatistics.createMember(
                    new NodeId(random.nextLong()),
                    rack,
                    new TokenSetAllocator(members, rack, TokenChoices.MAX_TOKEN_COUNT).chooseSets(1)));
        }
    }

    private long countNodes(int rack) {
        return members.stream().filter(member -> member.rack() == rack).count();
    }

    private void removeRandomNode() {
        int rack = members.remove(random.nextInt(members.size())).rack();
        VacancyPlanner.planMoves(members, rack)
                .forEach((id, sets) ->
                        members.replaceAll(member -> member.id().equals(id) ? member.withTokens(sets) : member));
    }
}
