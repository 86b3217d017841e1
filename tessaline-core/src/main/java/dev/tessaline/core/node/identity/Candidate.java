package dev.tessaline.core.node.identity;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.NodeTokens;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenSets;
import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.function.Function;

/**
 * A blank process that cluster creation may name as a founder.
 *
 * @param seed whether other blank processes contact this one, so that it knows further candidates
 */
public record Candidate(
        String name, String rackName, NodeAddress address, long processId, int tokenLimit, int weight, boolean seed)
        implements Encodable {
    /** Precedes a weight other than 1. It is not a valid token count, which would otherwise follow. */
    private static final int WEIGHT_TAG = 0;

    public Candidate {
        checkArguments(name, rackName, tokenLimit, weight);
    }

    public static void checkArguments(String name, String rackName, int tokenLimit, int weight) {
        Member.checkName("name", name);
        Member.checkName("rack", rackName);
        Arguments.checkRange("tokens", tokenLimit, 1, TokenChoices.MAX_TOKEN_COUNT);
        Arguments.checkRange("weight", weight, 1, TokenSets.MAX_WEIGHT);
    }

    public static Candidate decode(WireReader reader) {
        String name = reader.readString();
        String rackName = reader.readString();
        NodeAddress address = NodeAddress.decode(reader);
        long processId = reader.readLong();
        int header = reader.readVarInt();
        int weight = header == WEIGHT_TAG ? reader.readVarInt() : 1;
        int tokenLimit = header == WEIGHT_TAG ? reader.readVarInt() : header;
        return new Candidate(name, rackName, address, processId, tokenLimit, weight, reader.readBoolean());
    }

    /**
     * Returns this process as a new member at generation 1. The id depends only on the cluster, the name, the rack and
     * the number of departed members with both. So a process replaces another of its name and rack even if it has not
     * heard of it, and no id is ever in two racks, which quorums rely on.
     */
    public Member createMember(
            ClusterIdentity cluster, long departedCount, NodeState state, Function<NodeId, NodeTokens> tokenChooser) {
        int rack = cluster.rackNames().indexOf(rackName);
        NodeId id = new NodeId(Hashing.xxh3_64()
                .hashStream()
                .putLong(cluster.clusterId())
                .putString(name)
                .putLong(departedCount)
                .putInt(rack)
                .getAsLong());

        return new Member(id, name, rack, address, state, tokenChooser.apply(id), 1, Member.FIRST_VERSION, processId);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(name);
        writer.writeString(rackName);
        address.encode(writer);
        writer.writeLong(processId);
        if (weight != 1) {
            writer.writeVarInt(WEIGHT_TAG);
            writer.writeVarInt(weight);
        }
        writer.writeVarInt(tokenLimit);
        writer.writeBoolean(seed);
    }
}
