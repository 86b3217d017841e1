package dev.tessaline.core.node.identity;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenAllocator;
import dev.tessaline.core.ring.TokenChoices;
import dev.tessaline.core.ring.TokenMap;
import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * A blank process that cluster creation may name as a founder.
 *
 * @param seed whether other blank processes contact this one, so that it knows further candidates
 */
public record Candidate(String name, String rackName, NodeAddress address, long processId, int tokenCount, boolean seed)
        implements Encodable {
    public Candidate {
        checkArguments(name, rackName, tokenCount);
    }

    public static void checkArguments(String name, String rackName, int tokenCount) {
        Member.checkName("name", name);
        Member.checkName("rack", rackName);
        Arguments.checkRange("tokens", tokenCount, 1, TokenChoices.MAX_TOKEN_COUNT);
    }

    public static Candidate decode(WireReader reader) {
        return new Candidate(
                reader.readString(),
                reader.readString(),
                NodeAddress.decode(reader),
                reader.readLong(),
                reader.readVarInt(),
                reader.readBoolean());
    }

    /**
     * Returns this process as a new member at generation 1. The id depends only on the cluster, the name, the rack and
     * the number of departed members with both. So a process replaces another of its name and rack even if it has not
     * heard of it, and no id is ever in two racks, which quorums rely on.
     */
    public Member createMember(ClusterIdentity cluster, TokenMap tokenMap, long departedCount, NodeState state) {
        int rack = cluster.rackNames().indexOf(rackName);
        NodeId id = new NodeId(Hashing.xxh3_64()
                .hashStream()
                .putLong(cluster.clusterId())
                .putString(name)
                .putLong(departedCount)
                .putInt(rack)
                .getAsLong());
        TokenChoices tokens = TokenAllocator.chooseTokens(tokenMap, id, rack, tokenCount);
        return new Member(id, name, rack, address, state, tokens, 1, 0, processId);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(name);
        writer.writeString(rackName);
        address.encode(writer);
        writer.writeLong(processId);
        writer.writeVarInt(tokenCount);
        writer.writeBoolean(seed);
    }
}
