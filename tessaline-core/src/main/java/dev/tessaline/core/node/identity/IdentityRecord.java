package dev.tessaline.core.node.identity;

import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.ring.ClusterIdentity;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Ties a data directory to one member of one cluster.
 *
 * @param member the state with which the latest process started; its generation is the highest that the directory used
 * @param startMode a verdict on the directory that ownership has not made durable yet; otherwise INTACT
 */
public record IdentityRecord(ClusterIdentity cluster, Member member, StartMode startMode) implements Encodable {
    private static final String KEY = "node/identity";
    private static final int FORMAT_VERSION = 1;

    /** Returns the stored record, or null if the directory is blank. */
    public static @Nullable IdentityRecord load(MetadataStore metadata) {
        byte[] bytes = metadata.load(KEY).get(KEY);
        if (bytes == null) {
            return null;
        }
        WireReader reader = new WireReader(bytes);
        reader.readFormatVersion(KEY, FORMAT_VERSION);
        return new IdentityRecord(
                ClusterIdentity.decode(reader), Member.decode(reader), reader.readEnum(StartMode.values()));
    }

    public MetadataBatch createBatch() {
        MetadataBatch batch = new MetadataBatch();
        batch.put(KEY, this);
        return batch;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeByte(FORMAT_VERSION);
        cluster.encode(writer);
        member.encode(writer);
        writer.writeEnum(startMode);
    }
}
