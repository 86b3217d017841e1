package dev.tessaline.core.ring;

import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The sets of the {@link TokenLayout} that a node selects, one per unit of weight. The holders of one index, one in each
 * rack, are a replica group.
 *
 * @param tokenLimit the cluster's {@code --tokens}. A set has at most that many tokens, and never more than {@link
 *     #MAX_TOKENS_PER_SET}.
 */
public record TokenSets(int tokenLimit, List<Integer> indexes) implements NodeTokens {
    public static final int MAX_WEIGHT = 16;

    /** Bounds the successors of a vacant set. Fewer would each get more data, and more would add peers to its group. */
    public static final int MAX_TOKENS_PER_SET = 80;

    static final int FORMAT_TAG = TokenChoices.MAX_TOKEN_COUNT + 1;

    public TokenSets {
        Arguments.checkRange("tokenLimit", tokenLimit, 1, TokenChoices.MAX_TOKEN_COUNT);
        Arguments.checkRange("weight", indexes.size(), 1, MAX_WEIGHT);
        indexes.forEach(index -> Arguments.checkRange("token set index", index, 0, TokenLayout.MAX_SET_COUNT - 1));
        indexes = indexes.stream().distinct().sorted().toList();
    }

    static TokenSets decodeBody(WireReader reader) {
        return new TokenSets(reader.readVarInt(), reader.readList(WireReader::readVarInt));
    }

    TokenSets replaceIndex(int oldIndex, int newIndex) {
        return new TokenSets(
                tokenLimit,
                indexes.stream()
                        .map(index -> index == oldIndex ? newIndex : index)
                        .toList());
    }

    public boolean overlapsWith(NodeTokens other) {
        return other instanceof TokenSets sets && !Collections.disjoint(indexes, sets.indexes);
    }

    @Override
    public int getWeight() {
        return indexes.size();
    }

    @Override
    public long[] computeTokens(NodeId id) {
        TokenLayout layout = TokenLayout.getInstance(tokenLimit);
        return indexes.stream()
                .flatMapToLong(index -> Arrays.stream(layout.computeTokens(index)))
                .toArray();
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(FORMAT_TAG);
        writer.writeVarInt(tokenLimit);
        writer.writeVarInt(indexes.size());
        indexes.forEach(writer::writeVarInt);
    }

    @Override
    public String toString() {
        return "token sets " + indexes;
    }
}
