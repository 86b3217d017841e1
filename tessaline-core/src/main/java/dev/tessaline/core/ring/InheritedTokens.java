package dev.tessaline.core.ring;

import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** The independent tokens that node {@code originId} once chose, held by a spare. The format needs feature level 5. */
public record InheritedTokens(NodeId originId, TokenChoices choices) implements NodeTokens {
    static final int FORMAT_TAG = TokenSets.PRECEDENCE_FORMAT_TAG + 1;

    static InheritedTokens decodeBody(WireReader reader) {
        return new InheritedTokens(
                NodeId.decode(reader),
                TokenChoices.decodeBody(reader, reader.readVarInt(TokenChoices.MAX_TOKEN_COUNT)));
    }

    @Override
    public int getWeight() {
        return choices.getWeight();
    }

    @Override
    public long[] computeTokens(NodeId id) {
        return choices.computeTokens(originId);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(FORMAT_TAG);
        originId.encode(writer);
        choices.encode(writer);
    }
}
