package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/** The segments of one peer. */
public record PeerCursors(NodeId peer, List<RangeCursor> segments) implements Encodable {
    public static PeerCursors decode(WireReader reader) {
        return new PeerCursors(NodeId.decode(reader), reader.readList(RangeCursor::decode));
    }

    @Override
    public void encode(WireWriter writer) {
        peer.encode(writer);
        writer.writeList(segments);
    }
}
