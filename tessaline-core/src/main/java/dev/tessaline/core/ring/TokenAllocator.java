package dev.tessaline.core.ring;

import java.util.Arrays;

/**
 * Chooses a new node's tokens in a rack without replica groups, so that its nodes own equal shares of the ring.
 *
 * <p>Tokens are chosen one at a time. Each candidate would take part of a segment from one node, its donor. A candidate
 * is good if it keeps the new node on course for an equal share, if its donor is fuller than the mean, and if it splits a
 * very long segment, which would pass whole to one node when its owner leaves. The donor has little weight, because
 * concurrent joiners would all relieve the same one. Shorter segments are not evened out, because that would cut more
 * hash slots and make slot hints less useful. The constants are measured in journal/token-allocation.md.
 *
 * <p>The result depends only on the arguments. Concurrent joiners need no agreement, because their candidates are hashes
 * of their own ids.
 */
public final class TokenAllocator {
    private static final double DONOR_WEIGHT = 0.06;
    private static final double EXCESS_LENGTH_WEIGHT = 16;
    /** Segments up to this multiple of the mean length carry no penalty. */
    private static final double FREE_LENGTH_RATIO = 1.8;

    private final NodeId id;
    private final SortedTokens rackTokens;
    private final double[] ownerships;
    private final long[] sortedOwnTokens;
    private int chosenCount;
    private double ownFraction;

    private TokenAllocator(RackRing ring, NodeId id, int tokenCount) {
        this.id = id;
        this.rackTokens = ring.getTokens();
        this.ownerships = ring.copyOwnerships();
        this.sortedOwnTokens = new long[tokenCount];
    }

    /** Returns the tokens for node {@code id}, which is not in {@code map} yet and joins {@code rack}. */
    public static TokenChoices chooseTokens(TokenMap map, NodeId id, int rack, int tokenCount) {
        if (tokenCount < 1 || tokenCount > TokenChoices.MAX_TOKEN_COUNT) {
            throw new IllegalArgumentException(
                    "tokenCount must be in [1, %d], got %d".formatted(TokenChoices.MAX_TOKEN_COUNT, tokenCount));
        }
        int[] choices = new int[tokenCount];
        RackRing ring = map.getRackRing(rack).removeLeavingNodes();
        if (!ring.isEmpty()) {
            TokenAllocator allocator = new TokenAllocator(ring, id, tokenCount);
            Arrays.setAll(choices, _ -> allocator.chooseNextToken());
        }
        return TokenChoices.of(choices);
    }

    private int chooseNextToken() {
        double expectedOwnFraction = (chosenCount + 1.0) / sortedOwnTokens.length / (ownerships.length + 1);
        double expectedDonorFraction = (1 - expectedOwnFraction) / ownerships.length;
        int bestChoice = 0;
        double lowestCost = Double.POSITIVE_INFINITY;
        for (int choice = 0; choice < TokenChoices.CANDIDATE_COUNT; choice++) {
            long token = TokenChoices.computeCandidate(id, chosenCount, choice);
            int segment = rackTokens.findCeilingIndex(token);
            double gain = computeGain(token, segment);
            double donorError = ownerships[rackTokens.getNodeIndex(segment)] - expectedDonorFraction;
            double remainder = computeDistance(token, rackTokens.getToken(segment % rackTokens.size()));
            double ownError = ownFraction - expectedOwnFraction;
            double cost = gain * (ownError - DONOR_WEIGHT * donorError)
                    + penalizeLength(gain)
                    + penalizeLength(remainder)
                    - penalizeLength(gain + remainder);
            if (cost < lowestCost) {
                lowestCost = cost;
                bestChoice = choice;
            }
        }
        addToken(TokenChoices.computeCandidate(id, chosenCount, bestChoice));
        return bestChoice;
    }

    private double penalizeLength(double segmentFraction) {
        double excess = Math.max(0, segmentFraction - FREE_LENGTH_RATIO / rackTokens.size());
        return EXCESS_LENGTH_WEIGHT * excess * excess;
    }

    /** Returns the fraction of the ring that the new node gains from {@code token}, which lies in {@code segment}. */
    private double computeGain(long token, int segment) {
        int tokenCount = rackTokens.size();
        double gain = computeDistance(rackTokens.getToken((segment + tokenCount - 1) % tokenCount), token);
        if (chosenCount == 0) {
            return gain;
        }
        int ownIndex = findOwnCeilingIndex(token);
        double distanceToDonor = computeDistance(token, rackTokens.getToken(segment % tokenCount));
        if (computeDistance(token, sortedOwnTokens[ownIndex % chosenCount]) < distanceToDonor) {
            return 0;
        }
        return Math.min(gain, computeDistance(sortedOwnTokens[(ownIndex + chosenCount - 1) % chosenCount], token));
    }

    private void addToken(long token) {
        int segment = rackTokens.findCeilingIndex(token);
        double gain = computeGain(token, segment);
        ownerships[rackTokens.getNodeIndex(segment)] -= gain;
        ownFraction += gain;
        int ownIndex = findOwnCeilingIndex(token);
        System.arraycopy(sortedOwnTokens, ownIndex, sortedOwnTokens, ownIndex + 1, chosenCount - ownIndex);
        sortedOwnTokens[ownIndex] = token;
        chosenCount++;
    }

    private int findOwnCeilingIndex(long token) {
        int index = Arrays.binarySearch(sortedOwnTokens, 0, chosenCount, token);
        return index >= 0 ? index : -index - 1;
    }

    /** Returns the clockwise distance between two tokens as a fraction of the ring. */
    private static double computeDistance(long fromToken, long toToken) {
        return ((toToken - fromToken) >>> 1) * 0x1p-63;
    }
}
