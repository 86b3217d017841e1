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
 * @param precedence rises with each cancelled leave, so that the node wins its sets back. It is 0 for a new selection, and below level 4.
 */
public record TokenSets(int tokenLimit, List<Integer> indexes, int precedence) implements NodeTokens {
    public static final int MAX_WEIGHT = 16;

    /** Bounds the successors of a vacant set. Fewer would each get more data, and more would add peers to its group. */
    public static final int MAX_TOKENS_PER_SET = 80;

    static final int FORMAT_TAG = TokenChoices.MAX_TOKEN_COUNT + 1;

    /** Replaces {@link #FORMAT_TAG} if a precedence follows the indexes. */
    static final int PRECEDENCE_FORMAT_TAG = FORMAT_TAG + 1;

    public TokenSets {
        Arguments.checkRange("tokenLimit", tokenLimit, 1, TokenChoices.MAX_TOKEN_COUNT);
        Arguments.checkRange("weight", indexes.size(), 1, MAX_WEIGHT);
        indexes.forEach(index -> Arguments.checkRange("token set index", index, 0, TokenLayout.MAX_SET_COUNT - 1));
        indexes = indexes.stream().distinct().sorted().toList();
    }

    public TokenSets(int tokenLimit, List<Integer> indexes) {
        this(tokenLimit, indexes, 0);
    }

    static TokenSets decodeBody(WireReader reader, int formatTag) {
        return new TokenSets(
                reader.readVarInt(),
                reader.readList(WireReader::readVarInt),
                formatTag == PRECEDENCE_FORMAT_TAG ? reader.readVarInt() : 0);
    }

    public TokenSets withPrecedence(int newPrecedence) {
        return new TokenSets(tokenLimit, indexes, newPrecedence);
    }

    @Override
    public int getPrecedence() {
        return precedence;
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
        writer.writeVarInt(precedence == 0 ? FORMAT_TAG : PRECEDENCE_FORMAT_TAG);
        writer.writeVarInt(tokenLimit);
        writer.writeVarInt(indexes.size());
        indexes.forEach(writer::writeVarInt);
        if (precedence != 0) {
            writer.writeVarInt(precedence);
        }
    }

    @Override
    public String toString() {
        return "token sets " + indexes;
    }
}
