package dev.tessaline.core.ring;

import java.util.Arrays;
import java.util.SortedMap;

/**
 * The tokens of one rack in ascending order, each with the index of its node. Immutable.
 *
 * <p>Tokens are uniform hashes, so a table indexed by their top bits leads to within a few entries of any token. A
 * lookup takes three cache misses where a binary search takes a dozen. Equal tokens are ordered by node index.
 */
final class SortedTokens {
    static final int MAX_NODE_COUNT = Character.MAX_VALUE + 1;
    static final int DROPPED = -1;
    static final SortedTokens EMPTY = new SortedTokens(new long[0], new char[0]);
    private static final int MAX_MEAN_TOKENS_PER_PREFIX = 8;

    private final long[] tokens;
    private final char[] nodeIndexes;
    private final int prefixShift;
    private final int[] firstIndexByPrefix;

    private SortedTokens(long[] tokens, char[] nodeIndexes) {
        this.tokens = tokens;
        this.nodeIndexes = nodeIndexes;
        this.prefixShift = Long.numberOfLeadingZeros(Math.max(1, tokens.length / MAX_MEAN_TOKENS_PER_PREFIX));
        this.firstIndexByPrefix = new int[(1 << (Long.SIZE - prefixShift)) + 1];
        for (int index = 0; index < tokens.length; index++) {
            firstIndexByPrefix[getPrefix(tokens[index]) + 1] = index + 1;
        }
        for (int prefix = 1; prefix < firstIndexByPrefix.length; prefix++) {
            firstIndexByPrefix[prefix] = Math.max(firstIndexByPrefix[prefix], firstIndexByPrefix[prefix - 1]);
        }
    }

    private static SortedTokens sort(SortedMap<Integer, long[]> tokensByNodeIndex) {
        long[] sorted = tokensByNodeIndex.values().stream()
                .flatMapToLong(Arrays::stream)
                .toArray();
        Arrays.sort(sorted);
        SortedTokens result = new SortedTokens(sorted, new char[sorted.length]);
        int[] assignedCounts = new int[sorted.length];
        tokensByNodeIndex.forEach((nodeIndex, nodeTokens) -> {
            for (long token : nodeTokens) {
                int index = result.findCeilingIndex(token);
                result.nodeIndexes[index + assignedCounts[index]++] = (char) nodeIndex.intValue();
            }
        });
        return result;
    }

    /**
     * Returns these tokens merged with {@code additions}.
     *
     * @param newNodeIndexes for each present node index the new one, in the same order, or {@link #DROPPED}
     * @param additions the tokens of each added node, by its new index
     */
    SortedTokens merge(int[] newNodeIndexes, SortedMap<Integer, long[]> additions) {
        SortedTokens added = sort(additions);
        int mergedSize = added.size();
        for (char nodeIndex : nodeIndexes) {
            mergedSize += newNodeIndexes[nodeIndex] == DROPPED ? 0 : 1;
        }
        long[] mergedTokens = new long[mergedSize];
        char[] mergedNodeIndexes = new char[mergedSize];
        int keptIndex = 0;
        int addedIndex = 0;
        for (int index = 0; index < mergedSize; index++) {
            while (keptIndex < size() && newNodeIndexes[nodeIndexes[keptIndex]] == DROPPED) {
                keptIndex++;
            }
            if (keptIndex == size()
                    || added.isBefore(addedIndex, tokens[keptIndex], newNodeIndexes[nodeIndexes[keptIndex]])) {
                mergedTokens[index] = added.tokens[addedIndex];
                mergedNodeIndexes[index] = added.nodeIndexes[addedIndex++];
            } else {
                mergedTokens[index] = tokens[keptIndex];
                mergedNodeIndexes[index] = (char) newNodeIndexes[nodeIndexes[keptIndex++]];
            }
        }
        return new SortedTokens(mergedTokens, mergedNodeIndexes);
    }

    private boolean isBefore(int index, long token, int nodeIndex) {
        return index < size() && (tokens[index] < token || (tokens[index] == token && nodeIndexes[index] < nodeIndex));
    }

    /** Returns the index of the first token that is at least {@code token}, or {@link #size} if there is none. */
    int findCeilingIndex(long token) {
        int index = firstIndexByPrefix[getPrefix(token)];
        while (index < tokens.length && tokens[index] < token) {
            index++;
        }
        return index;
    }

    private int getPrefix(long token) {
        return (int) ((token ^ Long.MIN_VALUE) >>> prefixShift);
    }

    int size() {
        return tokens.length;
    }

    long getToken(int index) {
        return tokens[index];
    }

    /** Returns the node of a token. An {@code index} in [size, 2 * size) wraps around the ring. */
    int getNodeIndex(int index) {
        return nodeIndexes[index < nodeIndexes.length ? index : index - nodeIndexes.length];
    }
}
