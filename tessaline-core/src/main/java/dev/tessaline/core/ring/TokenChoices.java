package dev.tessaline.core.ring;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The independent tokens of a node in a rack without replica groups: for each token, which of 16 hashed candidates it
 * uses, in four bits. Immutable.
 */
public final class TokenChoices implements NodeTokens {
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

    static TokenChoices decodeBody(WireReader reader, int tokenCount) {
        return new TokenChoices(tokenCount, reader.readRaw((tokenCount + 1) / 2));
    }

    /** Returns one candidate for a token. Stored data depends on this function, so it must never change. */
    public static long computeCandidate(NodeId id, int tokenIndex, int choice) {
        return Hashing.xxh3_64().hashLongLongToLong(id.value(), (long) tokenIndex * CANDIDATE_COUNT + choice);
    }

    @Override
    public int getWeight() {
        return 1;
    }

    @Override
    public long[] computeTokens(NodeId id) {
        long[] tokens = new long[tokenCount];
        Arrays.setAll(tokens, index -> computeCandidate(id, index, getChoice(index)));
        return tokens;
    }

    @Override
    public NodeTokens inheritFrom(NodeId holderId) {
        return new InheritedTokens(holderId, this);
    }

    private int getChoice(int tokenIndex) {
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
