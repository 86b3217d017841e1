package dev.tessaline.core.ring;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Measures how evenly token sets divide a rack's data. Pure functions. */
public final class RackBalance {
    /** The most that a node should own, as a multiple of the fair share of its weight. */
    static final double MAX_SHARE_RATIO = 1.10;

    /** Up to this total weight a set has at least 16 hash slots, so rounding to whole slots cannot exceed the limit. */
    private static final int MAX_UNCHECKED_WEIGHT = 1024;

    private RackBalance() {}

    /**
     * Returns why the hash slots cannot be divided fairly among nodes with {@code weights}, which take the sets of one rack in
     * that order.
     */
    public static Optional<String> findWeightRefusal(String rackName, List<Integer> weights) {
        int totalWeight = weights.stream().mapToInt(Integer::intValue).sum();
        if (totalWeight <= MAX_UNCHECKED_WEIGHT
                || (totalWeight <= TokenLayout.MAX_SET_COUNT
                        && new TokenSetRing(TokenSets.MAX_TOKENS_PER_SET, totalWeight)
                                        .computeMaxShareRatio(createRack(weights))
                                <= MAX_SHARE_RATIO)) {
            return Optional.empty();
        }
        return Optional.of(
                ("the --weight values of rack %s add up to %d, which cannot divide %d hash slots within %.2f of"
                                + " each node's fair share; use smaller weights, with a total of at most %d")
                        .formatted(rackName, totalWeight, KeyTokens.SLOT_COUNT, MAX_SHARE_RATIO, MAX_UNCHECKED_WEIGHT));
    }

    private static List<TokenSets> createRack(List<Integer> weights) {
        List<TokenSets> rack = new ArrayList<>();
        int firstIndex = 0;
        for (int weight : weights) {
            rack.add(new TokenSets(
                    TokenSets.MAX_TOKENS_PER_SET,
                    IntStream.range(firstIndex, firstIndex + weight).boxed().toList()));
            firstIndex += weight;
        }
        return rack;
    }
}
