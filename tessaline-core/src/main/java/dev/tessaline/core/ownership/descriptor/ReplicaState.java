package dev.tessaline.core.ownership.descriptor;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * The durable state under which a node serves a token.
 *
 * @param role PENDING only in the process that the entry names; after a restart such a range has role NONE here
 * @param voting whether an OWNER has caught up and counts in quorums
 * @param descriptor omits an entry that names another process of this node as pending, unless that process is known to have ended
 */
public record ReplicaState(Role role, boolean voting, RangeDescriptor descriptor) implements Encodable {
    public static final ReplicaState NONE = new ReplicaState(Role.NONE, false, RangeDescriptor.UNKNOWN);

    public ReplicaState {
        if (voting && role != Role.OWNER) {
            throw new IllegalArgumentException("voting requires role OWNER, got %s".formatted(role));
        }
    }

    public static ReplicaState decode(WireReader reader) {
        return new ReplicaState(reader.readEnum(Role.values()), reader.readBoolean(), RangeDescriptor.decode(reader));
    }

    public boolean acceptsQueries() {
        return voting;
    }

    public boolean acceptsStores() {
        return voting || role == Role.PENDING;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(role);
        writer.writeBoolean(voting);
        descriptor.encode(writer);
    }
}
