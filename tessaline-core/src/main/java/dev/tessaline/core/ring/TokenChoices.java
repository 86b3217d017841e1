package dev.tessaline.core.ring;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** For each token of a node, which of 16 hashed candidates it uses: four bits per token. Immutable. */
public final class TokenChoices implements Encodable {
    public static final int MAX_TOKEN_COUNT = 256;
    public static final int CANDIDATE_COUNT = 16;
    public static final TokenChoices NONE = new TokenChoices(0, new byte[0]);

    private final int tokenCount;
    private final byte[] packed;

    private TokenChoices(int tokenCount, byte[] packed) {
        this.tokenCount = tokenCount;
        this.packed = packed;
    }

    public static TokenChoices of(int[] choices) {
        if (choices.length > MAX_TOKEN_COUNT) {
            throw new IllegalArgumentException(
                    "token count must be at most %d, got %d".formatted(MAX_TOKEN_COUNT, choices.length));
        }
        byte[] packed = new byte[(choices.length + 1) / 2];
        for (int index = 0; index < choices.length; index++) {
            packed[index / 2] |= (byte) (Objects.checkIndex(choices[index], CANDIDATE_COUNT) << (index % 2 * 4));
        }
        return new TokenChoices(choices.length, packed);
    }

    public static TokenChoices decode(WireReader reader) {
        int tokenCount = reader.readVarInt(MAX_TOKEN_COUNT);
        return new TokenChoices(tokenCount, reader.readRaw((tokenCount + 1) / 2));
    }

    /** Returns the token that {@code choice} selects as token {@code tokenIndex} of node {@code id}. */
    public static long computeCandidate(NodeId id, int tokenIndex, int choice) {
        return Placement.computeToken(id, tokenIndex, choice);
    }

    public int getTokenCount() {
        return tokenCount;
    }

    public int getChoice(int tokenIndex) {
        return (packed[tokenIndex / 2] >> (tokenIndex % 2 * 4)) & 0xF;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarInt(tokenCount);
        writer.writeRaw(packed, 0, packed.length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TokenChoices that
                && tokenCount == that.tokenCount
                && Arrays.equals(packed, that.packed);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(packed);
    }

    @Override
    public String toString() {
        return tokenCount + " tokens";
    }
}
