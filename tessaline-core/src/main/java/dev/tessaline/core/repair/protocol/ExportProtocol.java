package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.repair.protocol.FileProtocol.SnapshotId;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The requests with which a receiver has a source turn a range into files, from feature level 5. Fields are encoded in declaration order. */
public final class ExportProtocol {
    /** Starts the export with this id unless it exists. The reply waits for its end, or for half a request timeout. */
    public static final RpcMethod<ExportRequest, ExportReply> CREATE_EXPORT =
            new RpcMethod<>(134, Lane.BULK, ExportRequest::decode, ExportReply::decode);

    /** Delays the expiry of an export. */
    public static final RpcMethod<SnapshotId, SnapshotId> RENEW_EXPORT =
            new RpcMethod<>(136, Lane.BULK, SnapshotId::decode, SnapshotId::decode);

    public static final RpcMethod<SnapshotId, SnapshotId> DELETE_EXPORT =
            new RpcMethod<>(135, Lane.BULK, SnapshotId::decode, SnapshotId::decode);

    private ExportProtocol() {}

    public record ExportRequest(SnapshotId id, TokenRange range) implements Encodable {
        static ExportRequest decode(WireReader reader) {
            return new ExportRequest(SnapshotId.decode(reader), TokenRange.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            id.encode(writer);
            range.encode(writer);
        }
    }

    /** {@code export} is of a prefix of the requested range. It is null if it is {@code pending}, or the range must be streamed. */
    public record ExportReply(boolean pending, @Nullable RangeExport export) implements Encodable {
        public static final ExportReply PENDING = new ExportReply(true, null);
        public static final ExportReply REFUSED = new ExportReply(false, null);

        static ExportReply decode(WireReader reader) {
            return new ExportReply(reader.readBoolean(), reader.readNullable(RangeExport::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeBoolean(pending);
            writer.writeNullable(export);
        }
    }
}
