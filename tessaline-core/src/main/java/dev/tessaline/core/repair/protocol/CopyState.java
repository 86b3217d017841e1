package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** The state under which a source read its copy of a token. */
public record CopyState(ReplicaState replica, PurgeBounds bounds) implements Encodable {
    static CopyState decode(WireReader reader) {
        return new CopyState(ReplicaState.decode(reader), PurgeBounds.decode(reader));
    }

    @Override
    public void encode(WireWriter writer) {
        replica.encode(writer);
        bounds.encode(writer);
    }
}
