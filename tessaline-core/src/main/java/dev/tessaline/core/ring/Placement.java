package dev.tessaline.core.ring;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireWriter;
import java.util.Comparator;

/** The part of a {@link Member} that the token map depends on. A restart does not change it. */
record Placement(NodeId id, NodeState state, NodeTokens tokens) implements Encodable {
    /** Of the nodes that select one token, the first in this order gets it: incumbents, then the highest precedence, then the lowest id. */
    static final Comparator<Placement> PRECEDENCE = Comparator.comparing(Placement::isJoining)
            .thenComparingInt(placement -> -placement.tokens.getPrecedence())
            .thenComparing(Placement::id);

    static Placement of(Member member) {
        return new Placement(member.id(), member.state(), member.tokens());
    }

    long[] computeTokens() {
        return tokens.computeTokens(id);
    }

    boolean isJoining() {
        return state == NodeState.JOINING;
    }

    long computeHash() {
        return Hashing.xxh3_64().hashBytesToLong(toBytes());
    }

    @Override
    public void encode(WireWriter writer) {
        id.encode(writer);
        writer.writeEnum(state);
        tokens.encode(writer);
    }
}
