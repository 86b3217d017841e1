package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.store.Key;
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
     * Merges one record durably. Layout: {@code roundId:8 key value sourceReplicatedRound:varint}.
     *
     * @param sourceReplicatedRound the {@code PurgeFence} replicated round under which {@code value} was read; 0 for a SET or DEL, or {@link #NEW_REPORT}
     */
    record Store(long roundId, Key key, VersionedValue value, long sourceReplicatedRound) implements ReplicaRequest {
        public static final int TYPE = 81;

        /** The {@code sourceReplicatedRound} of a report that follows no query. */
        public static final long NEW_REPORT = -1;

        public static Store decode(WireReader reader) {
            return new Store(
                    reader.readLong(), Key.decode(reader), VersionedValue.decode(reader), reader.readVarLong());
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeLong(roundId);
            key.encode(writer);
            value.encode(writer);
            writer.writeVarLong(sourceReplicatedRound);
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
