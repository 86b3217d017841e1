package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.wire.Empty;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/** The requests with which a receiver copies the files of a source, from feature level 5. Fields are encoded in declaration order. */
public final class FileProtocol {
    /** Lists the table files, unless the source holds too much besides the requested ranges or too little in all. */
    public static final RpcMethod<RangeSet, FileList> LIST_FILES =
            new RpcMethod<>(130, Lane.BULK, RangeSet::decode, FileList::decode);

    /** Starts the snapshot with this id unless it exists, and lists its files once it is complete. */
    public static final RpcMethod<SnapshotId, FileList> CREATE_SNAPSHOT =
            new RpcMethod<>(131, Lane.BULK, SnapshotId::decode, FileList::decode);

    public static final RpcMethod<SnapshotId, SnapshotId> DELETE_SNAPSHOT =
            new RpcMethod<>(132, Lane.BULK, SnapshotId::decode, SnapshotId::decode);

    public static final RpcMethod<ThrottledRequest<FileChunkRequest>, ThrottledReply<FileChunk>> READ_FILE =
            new RpcMethod<>(
                    133,
                    Lane.BULK,
                    ThrottledRequest.createDecoder(FileChunkRequest::decode),
                    ThrottledReply.createDecoder(FileChunk::decode));

    /** Has the source verify a file that has arrived corrupt. It does not reply if it finds damage, but restarts. */
    public static final RpcMethod<StoreFile, Empty> VERIFY_FILE =
            new RpcMethod<>(139, Lane.BULK, StoreFile::decode, Empty::decode);

    private FileProtocol() {}

    public enum Status {
        OK,
        /** The snapshot is being created. */
        PENDING,
        /** The file no longer exists. */
        MISSING,
        /** The source's storage has reported an error. */
        FAILED,
        /** The store is too small for a clone, or holds records that no transfer may pass on. */
        UNSUITABLE,
        /** Too much of the store is outside the requested ranges. */
        TOO_FEW_RANGES
    }

    public record SnapshotId(long value) implements Encodable {
        static SnapshotId decode(WireReader reader) {
            return new SnapshotId(reader.readLong());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(value);
        }
    }

    /** {@code files} is empty unless {@code status} is OK. */
    public record FileList(Status status, List<StoreFile> files) implements Encodable {
        public FileList(Status status) {
            this(status, List.of());
        }

        static FileList decode(WireReader reader) {
            return new FileList(reader.readEnum(Status.values()), reader.readList(StoreFile::decode));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeEnum(status);
            writer.writeList(files);
        }
    }

    public record FileChunkRequest(StoreFile file, long offset, int maxBytes) implements Encodable {
        public FileChunkRequest {
            Arguments.checkRange("offset", offset, 0L, file.sizeBytes() - 1);
        }

        static FileChunkRequest decode(WireReader reader) {
            return new FileChunkRequest(StoreFile.decode(reader), reader.readVarLong(), reader.readVarInt());
        }

        @Override
        public void encode(WireWriter writer) {
            file.encode(writer);
            writer.writeVarLong(offset);
            writer.writeVarInt(maxBytes);
        }
    }

    /** {@code bytes} is empty unless {@code status} is OK. It has no checksum, since the receiver verifies the whole file. */
    @SuppressWarnings("ArrayRecordComponent") // Chunks are large, and never compared.
    public record FileChunk(Status status, byte[] bytes) implements Encodable {
        public FileChunk(Status status) {
            this(status, new byte[0]);
        }

        static FileChunk decode(WireReader reader) {
            return new FileChunk(reader.readEnum(Status.values()), reader.readBytes());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeEnum(status);
            writer.writeBytes(bytes);
        }
    }
}
