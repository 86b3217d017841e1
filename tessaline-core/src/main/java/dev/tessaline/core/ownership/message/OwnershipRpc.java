package dev.tessaline.core.ownership.message;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/** The calls between the ownership services of two nodes. */
public final class OwnershipRpc {
    public static final RpcMethod<RangeBatch<RangeRequest>, Replies> REQUEST_RANGES = new RpcMethod<>(
            48, Lane.CONTROL, reader -> RangeBatch.decode(reader, RangeRequest::decode), Replies::decode);

    public static final RpcMethod<Empty, Digest> GET_DIGEST =
            new RpcMethod<>(49, Lane.DATAGRAM, Empty::decode, Digest::decode);

    public static final RpcMethod<Empty, CopyReport> LIST_COPIES =
            new RpcMethod<>(51, Lane.CONTROL, Empty::decode, CopyReport::decode);

    private OwnershipRpc() {}

    /** For each request in order, the reports for the parts of its range. */
    public record Replies(List<RangeBatch<RangeReport>> reports) implements Encodable {
        static Replies decode(WireReader reader) {
            return new Replies(reader.readList(item -> RangeBatch.decode(item, RangeReport::decode)));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeList(reports);
        }
    }

    /** A hash of the descriptors of the ranges that the caller and the server both own. */
    public record Digest(long value) implements Encodable {
        static Digest decode(WireReader reader) {
            return new Digest(reader.readLong());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(value);
        }
    }
}
