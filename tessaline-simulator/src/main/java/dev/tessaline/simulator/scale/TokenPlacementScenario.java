package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeTokens;
import dev.tessaline.core.ring.TokenAllocator;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenSets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Joins nodes in turn and measures with which peers each then shares ranges. */
final class TokenPlacementScenario {
    static final int MAX_PEER_COUNT = 16;
    private static final double REQUESTS_PER_SECOND_AND_NODE = 11_250;
    private static final double MESSAGES_PER_WRITE = 6;
    private static final double MESSAGES_PER_READ = 2;
    private static final double MESSAGES_PER_REQUEST = (MESSAGES_PER_WRITE + 2 * MESSAGES_PER_READ) / 3;
    private static final int DIRECTED_LINKS_PER_RANGE = Member.RACK_COUNT * (Member.RACK_COUNT - 1);

    private final int nodeCount;
    private final PlacementStatistics statistics;

    /** How a joining node chooses its tokens. */
    private interface TokenStrategy {
        NodeTokens chooseTokens(TokenMap map, NodeId id, int rack);
    }

    private TokenPlacementScenario(TokenStrategy strategy, long seed, int nodeCount) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Member> members = new ArrayList<>();
        TokenMap map = TokenMap.EMPTY;
        for (int index = 0; index < nodeCount; index++) {
            NodeId id = new NodeId(random.nextLong());
            int rack = index % Member.RACK_COUNT;
            members.add(PlacementStatistics.createMember(id, rack, strategy.chooseTokens(map, id, rack)));
            map = map.withMember(members.getLast());
        }
        this.nodeCount = nodeCount;
        this.statistics = new PlacementStatistics(members);
    }

    static List<Measurement> runGrouped(long seed, int nodeCount) {
        TokenStrategy strategy =
                (map, _, rack) -> new TokenSets(TokenChoices.MAX_TOKEN_COUNT, List.of(map.getNodeCount(rack)));
        return new TokenPlacementScenario(strategy, seed, nodeCount).measurePlacement();
    }

    /** Returns the figures without the limits, which apply only to replica groups. */
    static List<Measurement> runIndependent(int tokenCount, long seed, int nodeCount) {
        TokenStrategy strategy = (map, id, rack) -> TokenAllocator.chooseTokens(map, id, rack, tokenCount);
        return new TokenPlacementScenario(strategy, seed, nodeCount)
                .measurePlacement().stream()
                        .map(measurement -> createMeasurement(measurement.name(), measurement.value()))
                        .toList();
    }

    private List<Measurement> measurePlacement() {
        double peerCount = statistics.computeMean(statistics::countPeers);
        return List.of(
                createMeasurement("peer_count", peerCount),
                new Measurement("max_peer_count", statistics.computeMax(statistics::countPeers), MAX_PEER_COUNT),
                new Measurement("fatal_pair_fraction", peerCount / (nodeCount - 1), 0.05),
                new Measurement("indirect_key_fraction", statistics.computeIndirectKeyFraction(), 0.05),
                new Measurement("max_over_mean_ownership_ratio", statistics.computeMaxOwnershipRatio(), 1.05),
                createMeasurement(
                        "effective_source_count",
                        statistics.computeMean(member -> computeParallelism(statistics.getSharedFractions(member)))),
                createMeasurement(
                        "effective_successor_count",
                        statistics.computeMean(
                                member -> computeParallelism(statistics.computeSuccessorFractions(member)))),
                createMeasurement("frames_per_write_at_250_us", computeFramesPerWrite(250e-6)),
                createMeasurement("frames_per_write_at_1_ms", computeFramesPerWrite(1e-3)));
    }

    private static Measurement createMeasurement(String name, double value) {
        return new Measurement(name, value, Measurement.NO_LIMIT);
    }

    /** Returns the speed-up of a transfer that is split into {@code fractions} and ends with the largest of them. */
    private static double computeParallelism(Collection<Double> fractions) {
        return fractions.stream().mapToDouble(Double::doubleValue).sum() / Collections.max(fractions);
    }

    /**
     * Returns a write's share of socket writes if a node's messages for one peer within {@code turnSeconds} share a frame.
     * Assumes Poisson arrivals, uniform keys, one data loop, and a coordinator that is a replica.
     */
    private double computeFramesPerWrite(double turnSeconds) {
        double messagesPerTurnAndNode = REQUESTS_PER_SECOND_AND_NODE * MESSAGES_PER_REQUEST * turnSeconds;
        double linkMessagesPerRing = messagesPerTurnAndNode * nodeCount / DIRECTED_LINKS_PER_RANGE;
        double framesPerTurnAndNode = statistics.computeMean(member -> statistics.getSharedFractions(member).stream()
                .mapToDouble(fraction -> -Math.expm1(-fraction * linkMessagesPerRing))
                .sum());
        return MESSAGES_PER_WRITE * framesPerTurnAndNode / messagesPerTurnAndNode;
    }
}
