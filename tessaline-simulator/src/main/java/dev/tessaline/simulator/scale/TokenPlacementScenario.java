package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;

/** Joins nodes in turn with one {@link TokenStrategy}, and measures with which peers each then shares ranges. */
final class TokenPlacementScenario {
    private static final double REQUESTS_PER_SECOND_AND_NODE = 11_250;
    private static final double MESSAGES_PER_WRITE = 6;
    private static final double MESSAGES_PER_READ = 2;
    private static final double MESSAGES_PER_REQUEST = (MESSAGES_PER_WRITE + 2 * MESSAGES_PER_READ) / 3;
    private static final int DIRECTED_LINKS_PER_RANGE = Member.RACK_COUNT * (Member.RACK_COUNT - 1);

    private final List<Member> members = new ArrayList<>();
    private final Map<NodeId, Map<NodeId, Double>> sharedFractions = new HashMap<>();
    private TokenMap map = TokenMap.EMPTY;

    TokenPlacementScenario(TokenStrategy strategy, long seed, int nodeCount) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < nodeCount; index++) {
            NodeId id = new NodeId(random.nextLong());
            int rack = index % Member.RACK_COUNT;
            String name = "n" + index;
            members.add(new Member(
                    id,
                    name,
                    rack,
                    new NodeAddress(name, 7379),
                    NodeState.NORMAL,
                    strategy.chooseTokens(map, id, rack),
                    1,
                    0,
                    index));
            map = map.withMember(members.getLast());
        }
        members.forEach(member -> sharedFractions.put(member.id(), computeSharedFractions(member)));
    }

    List<Measurement> run() {
        double peerCount = computeMean(member -> getSharedFractions(member).size());
        double maxOwnershipRatio = members.stream()
                .mapToDouble(member -> map.getOwnership(member.id()) * map.getNodeCount(member.rack()))
                .max()
                .orElseThrow();
        return List.of(
                createMeasurement("peer_count", peerCount),
                createMeasurement("fatal_pair_fraction", peerCount / (members.size() - 1)),
                createMeasurement("max_over_mean_ownership_ratio", maxOwnershipRatio),
                createMeasurement(
                        "effective_source_count",
                        computeMean(member -> computeParallelism(getSharedFractions(member)))),
                createMeasurement("effective_successor_count", computeMean(this::computeSuccessorParallelism)),
                createMeasurement("frames_per_write_at_250_us", computeFramesPerWrite(250e-6)),
                createMeasurement("frames_per_write_at_1_ms", computeFramesPerWrite(1e-3)));
    }

    private static Measurement createMeasurement(String name, double value) {
        return new Measurement(name, value, Measurement.NO_LIMIT);
    }

    private double computeMean(ToDoubleFunction<Member> function) {
        return members.stream().mapToDouble(function).average().orElseThrow();
    }

    private Collection<Double> getSharedFractions(Member member) {
        return sharedFractions.getOrDefault(member.id(), Map.of()).values();
    }

    private Map<NodeId, Double> computeSharedFractions(Member member) {
        Map<NodeId, Double> fractions = new HashMap<>();
        for (int offset = 1; offset < Member.RACK_COUNT; offset++) {
            fractions.putAll(computeOverlaps(member, map, (member.rack() + offset) % Member.RACK_COUNT));
        }
        return fractions;
    }

    /** Returns the ring fraction that each node of {@code rack} in {@code otherMap} has in common with {@code member}. */
    private Map<NodeId, Double> computeOverlaps(Member member, TokenMap otherMap, int rack) {
        Map<NodeId, Double> fractions = new HashMap<>();
        for (TokenRange range : map.getTargetRanges(member.id()).getRanges()) {
            otherMap.forEachTarget(range, rack, (part, id) -> fractions.merge(id, part.getRingFraction(), Double::sum));
        }
        return fractions;
    }

    private double computeSuccessorParallelism(Member member) {
        TokenMap mapAfterLeave = map.withMember(member.withState(NodeState.LEAVING));
        return computeParallelism(
                computeOverlaps(member, mapAfterLeave, member.rack()).values());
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
        double linkMessagesPerRing = messagesPerTurnAndNode * members.size() / DIRECTED_LINKS_PER_RANGE;
        double framesPerTurnAndNode = computeMean(member -> getSharedFractions(member).stream()
                .mapToDouble(fraction -> -Math.expm1(-fraction * linkMessagesPerRing))
                .sum());
        return MESSAGES_PER_WRITE * framesPerTurnAndNode / messagesPerTurnAndNode;
    }
}
