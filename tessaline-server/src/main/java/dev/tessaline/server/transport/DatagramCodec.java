package dev.tessaline.server.transport;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.messaging.ProcessStamp;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.nio.ByteBuffer;

/**
 * Encodes and authenticates datagrams. Not thread-safe.
 *
 * <pre>version:1 ProcessStamp type:1 body tag:16</pre>
 *
 * The tag is HMAC-SHA256 of the preceding bytes under the cluster secret, truncated. Datagrams have no handshake, so
 * they carry the sender's feature level as their version. A lower one is accepted, since its sender may not have
 * learned of a raise yet.
 */
final class DatagramCodec {
    static final int MAX_DATAGRAM_BYTES = 1400;
    private static final int TAG_BYTES = 16;

    private final ClusterSecret secret;

    DatagramCodec(ClusterSecret secret) {
        this.secret = secret;
    }

    record Datagram(FeatureLevel level, ProcessStamp stamp, int type, WireReader body) {}

    byte[] encode(FeatureLevel level, ProcessStamp stamp, Message message) {
        WireWriter writer = new WireWriter();
        level.encode(writer);
        stamp.encode(writer);
        writer.writeByte(message.getType());
        message.encode(writer);
        writer.writeRaw(
                secret.computeTag(ByteBuffer.wrap(writer.getBuffer(), 0, writer.size()), TAG_BYTES), 0, TAG_BYTES);
        if (writer.size() > MAX_DATAGRAM_BYTES) {
            throw new IllegalStateException("a datagram must be at most %d bytes, got %d for message type %d"
                    .formatted(MAX_DATAGRAM_BYTES, writer.size(), message.getType()));
        }
        return writer.toByteArray();
    }

    Datagram decode(byte[] bytes) {
        WireReader reader = new WireReader(bytes);
        WireReader content = reader.readSlice(bytes.length - TAG_BYTES);
        if (!secret.isAuthentic(ByteBuffer.wrap(bytes, 0, content.getRemainingBytes()), reader.readRaw(TAG_BYTES))) {
            throw new WireFormatException("datagram was not authenticated with this node's cluster secret");
        }
        return new Datagram(FeatureLevel.decode(content), ProcessStamp.decode(content), content.readByte(), content);
    }
}
