package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of a {@link ReplicaRequest}. Its encoding is a tag byte followed by the fields. */
public sealed interface ReplyBody extends Encodable {

    /** Returns whether the replica executed the request. Only such replies count in a quorum. */
    default boolean isSuccess() {
        return this instanceof Found
                || this instanceof Matched
                || this == Status.STORED
                || this instanceof Superseded
                || this instanceof Scanned;
    }

    static ReplyBody decode(WireReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case Found.TAG ->
                new Found(reader.readVarLong(), reader.readVarLong(), reader.readNullable(VersionedValue::decode));
            case Matched.TAG -> new Matched(reader.readVarLong(), reader.readVarLong());
            case TooLarge.TAG -> new TooLarge(reader.readVarInt(VersionedValue.MAX_VALUE_BYTES));
            case Status.TAG -> reader.readEnum(Status.values());
            case Superseded.TAG -> new Superseded(Version.decode(reader));
            case Scanned.TAG -> new Scanned(reader.readLong(), reader.readList(RecordHeader::decode));
            case NotOwner.TAG -> new NotOwner(reader.readList(NodeId::decode));
            default -> throw new WireFormatException("unknown reply tag %d".formatted(tag));
        };
    }

    /**
     * Answers a query.
     *
     * @param replicatedRound the replicated round while the record was read
     * @param purgedRound the purged round after the record was read
     * @param value null if the key has no record; its bytes are empty if the query did not ask for them
     */
    record Found(
            long replicatedRound,
            long purgedRound,
            @Nullable VersionedValue value) implements ReplyBody {
        private static final int TAG = 0;

        @Override
        public void encode(WireWriter writer) {
            writer.writeByte(TAG);
            writer.writeVarLong(replicatedRound);
            writer.writeVarLong(purgedRound);
            writer.writeNullable(value);
        }
    }

    /** Short for a {@link Found} with the value that the query named as known. */
    record Matched(long replicatedRound, long purgedRound) implements ReplyBody {
        private static final int TAG = 4;

        @Override
        public void encode(WireWriter writer) {
            writer.writeByte(TAG);
            writer.writeVarLong(replicatedRound);
            writer.writeVarLong(purgedRound);
        }
    }

    /** The value is larger than the query allowed. */
    record TooLarge(int valueBytes) implements ReplyBody {
        private static final int TAG = 5;

        @Override
        public void encode(WireWriter writer) {
            writer.writeByte(TAG);
            writer.writeVarInt(valueBytes);
        }
    }

    /** Like {@link Status#STORED}, for a new report that is older than the record with {@code version}. Since level 2. */
    record Superseded(Version version) implements ReplyBody {
        private static final int TAG = 6;

        @Override
        public void encode(WireWriter writer) {
            writer.writeByte(TAG);
            version.encode(writer);
        }
    }

    /** An outcome without further fields. */
    enum Status implements ReplyBody {
        /** The version, or a later one, is on disk. */
        STORED,
        /** The store was refused because it might revive a key whose tombstone was purged. */
        BELOW_PURGED_ROUND,
        /** The storage engine reported an error. A store may or may not take effect. */
        STORAGE_FAILED,
        /** The store was refused because it is late, or its coordinator's time is behind. Since level 2. */
        DEADLINE_PASSED,
        /** The query or scan was refused because a restore has yet to load its range. Since level 2. */
        NOT_RESTORED;

        private static final int TAG = 1;

        @Override
        public void encode(WireWriter writer) {
            writer.writeByte(TAG);
            writer.writeEnum(this);
        }
    }

    /** All records from the requested token to {@code lastToken}, in key order. */
    record Scanned(long lastToken, List<RecordHeader> headers) implements ReplyBody {
        private static final int TAG = 2;

        @Override
        public void encode(WireWriter writer) {
            writer.writeByte(TAG);
            writer.writeLong(lastToken);
            writer.writeList(headers);
        }
    }

    /** The node's role does not allow the request. {@code targets} should own the token, by its token map. */
    record NotOwner(List<NodeId> targets) implements ReplyBody {
        private static final int TAG = 3;

        @Override
        public void encode(WireWriter writer) {
            writer.writeByte(TAG);
            writer.writeList(targets);
        }
    }
}
