package dev.tessaline.simulator.scale;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeTokens;
import dev.tessaline.core.ring.TokenAllocator;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.ring.TokenSets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/** How a joining node chooses its tokens. journal/replica-groups.md and token-allocation.md compare these. */
@FunctionalInterface
interface TokenStrategy {
    NodeTokens chooseTokens(TokenMap map, NodeId id, int rack);

    /**
     * Gives each node {@code peerCount / 2} token sets; servers give it one. The sets of that many nodes per rack form a
     * square, of which the racks take rows, columns and diagonals. Nodes that do not fill a square all take rows.
     */
    static TokenStrategy createGrouped(int peerCount, int nodeCount) {
        int side = peerCount / 2;
        return (map, _, rack) -> {
            int square = map.getNodeCount(rack) / side;
            int line = map.getNodeCount(rack) % side;
            int direction = (square + 1) * side <= nodeCount / Member.RACK_COUNT ? rack : 0;
            IntStream cells = IntStream.range(0, side).map(step -> switch (direction) {
                case 0 -> line * side + step;
                case 1 -> step * side + line;
                default -> step * side + (line + step) % side;
            });
            return new TokenSets(
                    TokenChoices.MAX_TOKEN_COUNT / side,
                    cells.mapToObj(cell -> square * side * side + cell).toList());
        };
    }

    static TokenStrategy createBalanced(int tokenCount) {
        return (map, id, rack) -> TokenAllocator.chooseTokens(map, id, rack, tokenCount);
    }

    /** Assigns the nodes of a rack in turn to {@code arcCount} equal arcs, and takes the candidates nearest to the arc. */
    static TokenStrategy createArcLocal(int arcCount) {
        return (map, id, rack) -> {
            long arcCenter = Long.divideUnsigned(-1, arcCount) * (map.getNodeCount(rack) % arcCount);
            LongToDoubleFunction distance = token -> Math.max(0.5 / arcCount, Math.abs((token - arcCenter) * 0x1p-64));
            int[] choices = new int[TokenChoices.MAX_TOKEN_COUNT];
            Arrays.setAll(choices, tokenIndex -> chooseCandidate(id, tokenIndex, distance));
            return TokenChoices.of(choices);
        };
    }

    /** Takes the candidates whose replicas in the other racks add the fewest peers to those of the earlier tokens. */
    static TokenChoices chooseFewestPeers(TokenMap map, NodeId id, int rack) {
        Set<NodeId> peers = new HashSet<>();
        int[] choices = new int[TokenChoices.MAX_TOKEN_COUNT];
        for (int tokenIndex = 0; tokenIndex < choices.length; tokenIndex++) {
            choices[tokenIndex] =
                    chooseCandidate(id, tokenIndex, token -> (double) findOtherReplicas(map, token, rack).stream()
                            .filter(peer -> !peers.contains(peer))
                            .count());
            peers.addAll(
                    findOtherReplicas(map, TokenChoices.computeCandidate(id, tokenIndex, choices[tokenIndex]), rack));
        }
        return TokenChoices.of(choices);
    }

    private static int chooseCandidate(NodeId id, int tokenIndex, LongToDoubleFunction tokenCost) {
        return IntStream.range(0, TokenChoices.CANDIDATE_COUNT)
                .boxed()
                .min(Comparator.comparingDouble(
                        choice -> tokenCost.applyAsDouble(TokenChoices.computeCandidate(id, tokenIndex, choice))))
                .orElseThrow();
    }

    private static List<NodeId> findOtherReplicas(TokenMap map, long token, int ownRack) {
        return IntStream.range(0, Member.RACK_COUNT)
                .filter(rack -> rack != ownRack && map.getNodeCount(rack) > 0)
                .mapToObj(rack -> map.getTarget(token, rack))
                .toList();
    }
}
