package dev.tessaline.core.replication;

import dev.tessaline.core.store.Version;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * Identifies the state of a key, for a later {@link KeyState#hasRevision}.
 *
 * @param version of the last change, or {@link Version#NONE} if the key has no record of one
 * @param replicatedRound the purge round under which the key was read
 * @param hasValue tells an expiry, which keeps the version
 */
public record Revision(Version version, long replicatedRound, boolean hasValue) implements Encodable {
    public static Revision decode(WireReader reader) {
        return new Revision(Version.decode(reader), reader.readVarLong(), reader.readBoolean());
    }

    @Override
    public void encode(WireWriter writer) {
        version.encode(writer);
        writer.writeVarLong(replicatedRound);
        writer.writeBoolean(hasValue);
    }
}
