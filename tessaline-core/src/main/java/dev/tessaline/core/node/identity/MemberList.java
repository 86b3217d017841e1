package dev.tessaline.core.node.identity;

import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster and its members.
 *
 * @param genesis whether the members are the founders, exactly as cluster creation named them
 */
public record MemberList(ClusterIdentity cluster, List<Member> members, boolean genesis) implements Encodable {
    public static MemberList decode(WireReader reader) {
        return new MemberList(ClusterIdentity.decode(reader), reader.readList(Member::decode), reader.readBoolean());
    }

    /** Returns the founder whose process is {@code processId}, or null if this is not a genesis record that names it. */
    public @Nullable Member findFounder(long processId) {
        return members.stream()
                .filter(member -> genesis && member.processId() == processId)
                .findAny()
                .orElse(null);
    }

    @Override
    public void encode(WireWriter writer) {
        cluster.encode(writer);
        writer.writeList(members);
        writer.writeBoolean(genesis);
    }
}
