package dev.tessaline.core.ring;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/** What cluster creation fixes for ever: a random non-zero id and the names of the three racks. */
public record ClusterIdentity(long clusterId, List<String> rackNames) implements Encodable {
    public ClusterIdentity {
        if (clusterId == 0 || rackNames.size() != Member.RACK_COUNT) {
            throw new IllegalArgumentException("a cluster needs a non-zero clusterId and %d rackNames, got %d and %s"
                    .formatted(Member.RACK_COUNT, clusterId, rackNames));
        }
        rackNames.forEach(name -> Member.checkName("rack", name));
        rackNames = List.copyOf(rackNames);
    }

    public static ClusterIdentity decode(WireReader reader) {
        return new ClusterIdentity(reader.readLong(), reader.readList(WireReader::readString));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(clusterId);
        writer.writeVarInt(rackNames.size());
        rackNames.forEach(writer::writeString);
    }
}
