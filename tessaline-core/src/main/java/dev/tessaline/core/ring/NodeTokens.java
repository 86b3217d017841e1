package dev.tessaline.core.ring;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;

/**
 * The gossiped description of a node's tokens. The encoding starts with a varint: the token count of {@link
 * TokenChoices}, or a format tag of {@link TokenSets} or {@link InheritedTokens}.
 */
public sealed interface NodeTokens extends Encodable permits TokenChoices, TokenSets, InheritedTokens {
    static NodeTokens decode(WireReader reader) {
        int header = reader.readVarInt(InheritedTokens.FORMAT_TAG);
        if (header == InheritedTokens.FORMAT_TAG) {
            return InheritedTokens.decodeBody(reader);
        }
        return header >= TokenSets.FORMAT_TAG
                ? TokenSets.decodeBody(reader, header)
                : TokenChoices.decodeBody(reader, header);
    }

    /** Returns the size of the node's fair share, relative to the other nodes of its rack. */
    int getWeight();

    /** See {@link TokenSets#precedence}. */
    default int getPrecedence() {
        return 0;
    }

    /** Returns the description that gives any node the tokens that this one gives node {@code holderId}. */
    default NodeTokens inheritFrom(NodeId holderId) {
        return this;
    }

    /** Returns the tokens of node {@code id}, in any order. */
    long[] computeTokens(NodeId id);
}
