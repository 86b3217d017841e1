package dev.tessaline.core.gossip;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Comparator;

/**
 * The version of one entry. The digests of a node are totally ordered by their fields, so all tables converge.
 * {@code memberHash} decides only if two processes of a node have used the same generation.
 */
record Digest(NodeId id, Rank rank, long generation, long memberVersion, int memberHash, int reportVersion)
        implements Encodable {
    private static final Comparator<Digest> ORDER = Comparator.comparing(Digest::rank)
            .thenComparingInt(digest -> Member.getExclusionEpoch(digest.memberVersion))
            .thenComparingLong(Digest::generation)
            .thenComparingLong(Digest::memberVersion)
            .thenComparingInt(Digest::memberHash)
            .thenComparingInt(Digest::reportVersion);

    /** Makes a departure outrank every generation. */
    enum Rank {
        UNKNOWN,
        PRESENT,
        LEFT,
        REMOVED
    }

    static Digest createUnknown(NodeId id) {
        return new Digest(id, Rank.UNKNOWN, 0, 0, 0, 0);
    }

    static Digest decode(WireReader reader) {
        return new Digest(
                NodeId.decode(reader),
                reader.readEnum(Rank.values()),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readInt(),
                reader.readVarInt());
    }

    boolean isNewerThan(Digest other) {
        return ORDER.compare(this, other) > 0;
    }

    boolean hasSameMember(Digest other) {
        return rank == other.rank
                && generation == other.generation
                && memberVersion == other.memberVersion
                && memberHash == other.memberHash;
    }

    long computeHash() {
        return Hashing.xxh3_64().hashBytesToLong(toBytes());
    }

    @Override
    public void encode(WireWriter writer) {
        id.encode(writer);
        writer.writeEnum(rank);
        writer.writeVarLong(generation);
        writer.writeVarLong(memberVersion);
        writer.writeInt(memberHash);
        writer.writeVarInt(reportVersion);
    }
}
