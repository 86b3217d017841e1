package dev.tessaline.core.ring;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;

/** The part of a {@link Member} that the token map depends on. A restart does not change it. */
record Placement(NodeId id, NodeState state, TokenChoices choices) implements Encodable {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    static Placement of(Member member) {
        return new Placement(member.id(), member.state(), member.tokens());
    }

    /** Returns one candidate for a token. Stored data depends on this function, so it must never change. */
    static long computeToken(NodeId id, int tokenIndex, int choice) {
        return HASHER.hashLongLongToLong(id.value(), (long) tokenIndex * TokenChoices.CANDIDATE_COUNT + choice);
    }

    long[] computeTokens() {
        long[] tokens = new long[choices.getTokenCount()];
        Arrays.setAll(tokens, index -> computeToken(id, index, choices.getChoice(index)));
        return tokens;
    }

    long computeHash() {
        return HASHER.hashBytesToLong(toBytes());
    }

    @Override
    public void encode(WireWriter writer) {
        id.encode(writer);
        writer.writeEnum(state);
        choices.encode(writer);
    }
}
