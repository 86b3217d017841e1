package dev.tessaline.core.ring;

import java.util.Arrays;
import java.util.Collection;
import java.util.stream.IntStream;

/** The sorted tokens of the first sets of a {@link TokenLayout}. Any selection of those sets is then measured in one pass. Immutable. */
final class TokenSetRing {
    private static final int VACANT = -1;

    private final int setCount;
    private final long[] tokens;
    /** The set that has each element of {@code tokens}. */
    private final int[] setIndexes;

    TokenSetRing(int tokenLimit, int setCount) {
        this.setCount = setCount;
        long[][] tokensBySet = IntStream.range(0, setCount)
                .mapToObj(TokenLayout.getInstance(tokenLimit)::computeTokens)
                .toArray(long[][]::new);
        tokens = Arrays.stream(tokensBySet)
                .flatMapToLong(Arrays::stream)
                .sorted()
                .toArray();
        setIndexes = new int[tokens.length];
        for (int setIndex = 0; setIndex < setCount; setIndex++) {
            for (long token : tokensBySet[setIndex]) {
                setIndexes[Arrays.binarySearch(tokens, token)] = setIndex;
            }
        }
    }

    /** Returns the highest share over the fair share, in a rack with one node for each element of {@code rack}. */
    double computeMaxShareRatio(Collection<TokenSets> rack) {
        int[] holders = new int[setCount];
        Arrays.fill(holders, VACANT);
        int[] weights = new int[rack.size()];
        int nodeCount = 0;
        for (TokenSets sets : rack) {
            for (int setIndex : sets.indexes()) {
                holders[setIndex] = nodeCount;
            }
            weights[nodeCount++] = sets.getWeight();
        }
        int lastIndex = tokens.length - 1;
        while (holders[setIndexes[lastIndex]] == VACANT) {
            lastIndex--;
        }
        double[] sharesPerWeight = new double[nodeCount];
        double previousToken = (double) tokens[lastIndex] - 0x1p64;
        for (int index = 0; index <= lastIndex; index++) {
            int holder = holders[setIndexes[index]];
            if (holder != VACANT) {
                double token = (double) tokens[index];
                sharesPerWeight[holder] += (token - previousToken) * 0x1p-64 / weights[holder];
                previousToken = token;
            }
        }
        return Arrays.stream(sharesPerWeight).max().orElseThrow()
                * Arrays.stream(weights).sum();
    }
}
