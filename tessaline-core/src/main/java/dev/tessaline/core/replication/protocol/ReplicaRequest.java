package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** What a coordinator asks of a replica. Each encoding starts with {@code roundId:8}, which the reply repeats. */
public sealed interface ReplicaRequest extends Message {
    long roundId();

    /**
     * Reads one record. Layout: {@code roundId:8 key maxValueBytes:varint knownVersion?}.
     *
     * @param maxValueBytes the largest value that the coordinator has room for, or 0 if it needs only the version
     * @param knownVersion the version of a value that the coordinator already has
     */
    record Query(
            long roundId,
            Key key,
            int maxValueBytes,
            @Nullable Version knownVersion) implements ReplicaRequest {
        public static final int TYPE = 80;

        public static Query decode(WireReader reader) {
            return new Query(
                    reader.readLong(), Key.decode(reader), reader.readVarInt(), reader.readNullable(Version::decode));
        }

        public boolean isValueRequested() {
            return maxValueBytes > 0;
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(roundId);
            key.encode(writer);
            writer.writeVarInt(maxValueBytes);
            writer.writeNullable(knownVersion);
        }
    }

    /**
     * Merges one record durably.
     *
     * <pre>
     * level 2  roundId:8 key value sourceReplicatedRound:varint newReport:1 deadlineMillis:varint
     * level 1  roundId:8 key value sourceReplicatedRound:varint, which is -1 for a new report
     * </pre>
     *
     * @param sourceReplicatedRound the {@code PurgeFence} round under which {@code value} was read, or 0 if it was not read
     * @param newReport whether {@code value} is a report that follows no query
     * @param deadlineMillis the cluster time after which the expiry of {@code value} is too old to store, or {@link #NO_DEADLINE}
     * @param format selects the layout, and the replies that the sender understands
     */
    record Store(
            long roundId,
            Key key,
            VersionedValue value,
            long sourceReplicatedRound,
            boolean newReport,
            long deadlineMillis,
            FeatureLevel format)
            implements ReplicaRequest {
        public static final int TYPE = 84;
        public static final int LEVEL_1_TYPE = 81;
        public static final long NO_DEADLINE = 0;

        public static Store decode(WireReader reader) {
            return new Store(
                    reader.readLong(),
                    Key.decode(reader),
                    VersionedValue.decode(reader),
                    reader.readVarLong(),
                    reader.readBoolean(),
                    reader.readVarLong(),
                    FeatureLevel.LEVEL_2);
        }

        public static Store decodeLevel1(WireReader reader) {
            long roundId = reader.readLong();
            Key key = Key.decode(reader);
            VersionedValue value = VersionedValue.decode(reader);
            long round = reader.readVarLong();
            return new Store(roundId, key, value, Math.max(0, round), round < 0, NO_DEADLINE, FeatureLevel.LEVEL_1);
        }

        /** Returns whether the acknowledgement says if a later record supersedes {@code value}. */
        public boolean isOutcomeRequested() {
            return newReport && format != FeatureLevel.LEVEL_1;
        }

        /** Returns the reply of a replica that durably holds {@code present} after the merge. */
        public ReplyBody createAcknowledgement(@Nullable RecordHeader present) {
            return isOutcomeRequested() && present != null && present.version().compareTo(value.version()) > 0
                    ? new ReplyBody.Superseded(present.version())
                    : ReplyBody.Status.STORED;
        }

        @Override
        public int getType() {
            return format == FeatureLevel.LEVEL_1 ? LEVEL_1_TYPE : TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(roundId);
            key.encode(writer);
            value.encode(writer);
            if (format == FeatureLevel.LEVEL_1) {
                writer.writeVarLong(newReport ? -1 : sourceReplicatedRound);
            } else {
                writer.writeVarLong(sourceReplicatedRound);
                writer.writeBoolean(newReport);
                writer.writeVarLong(deadlineMillis);
            }
        }
    }

    /** Lists record headers within one range. Layout: {@code roundId:8 firstToken:8 recordCount:varint}. */
    record Scan(long roundId, long firstToken, int recordCount) implements ReplicaRequest {
        public static final int TYPE = 82;
        /** This many keys of the largest size fit in one message. */
        public static final int MAX_RECORD_COUNT = 2000;

        public static Scan decode(WireReader reader) {
            return new Scan(reader.readLong(), reader.readLong(), reader.readVarInt(MAX_RECORD_COUNT));
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(roundId);
            writer.writeLong(firstToken);
            writer.writeVarInt(recordCount);
        }
    }
}
