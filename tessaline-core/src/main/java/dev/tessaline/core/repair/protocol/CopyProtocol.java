package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.messaging.Transport;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The requests that a receiver sends to a source. All are idempotent reads. Fields are encoded in declaration order. */
public final class CopyProtocol {
    public static final RpcMethod<RangeSet, Description> DESCRIBE =
            new RpcMethod<>(112, Lane.BULK, RangeSet::decode, Description::decode);
    public static final RpcMethod<ThrottledRequest<ChunkRequest>, ThrottledReply<Chunk>> READ_CHUNK = new RpcMethod<>(
            113,
            Lane.BULK,
            ThrottledRequest.createDecoder(ChunkRequest::decode),
            ThrottledReply.createDecoder(Chunk::decode));
    public static final RpcMethod<ThrottledRequest<BlockHashes>, ThrottledReply<CompareReply>> COMPARE =
            new RpcMethod<>(
                    114,
                    Lane.BULK,
                    ThrottledRequest.createDecoder(BlockHashes::decode),
                    ThrottledReply.createDecoder(CompareReply::decode));
    public static final RpcMethod<ChangesRequest, ChangesReply> READ_CHANGES =
            new RpcMethod<>(115, Lane.BULK, ChangesRequest::decode, ChangesReply::decode);
    public static final RpcMethod<ThrottledRequest<FetchRequest>, ThrottledReply<FetchReply>> FETCH = new RpcMethod<>(
            116,
            Lane.BULK,
            ThrottledRequest.createDecoder(FetchRequest::decode),
            ThrottledReply.createDecoder(FetchReply::decode));
    public static final RpcMethod<ChangeCheck, ChangeCheckReply> CHECK_CHANGES =
            new RpcMethod<>(117, Lane.DATAGRAM, ChangeCheck::decode, ChangeCheckReply::decode);

    /** The reply is empty if the source no longer knows all of the writes. */
    public static final RpcMethod<ResolveRequest, ChangeList> RESOLVE =
            new RpcMethod<>(125, Lane.BULK, ResolveRequest::decode, ChangeList::decode);

    public static final int MAX_RANGES_PER_REQUEST = 64;

    private CopyProtocol() {}

    /**
     * The source's states of the requested ranges, and the end of its change log at that moment.
     *
     * @param cursors how far the source has followed the other owners of the ranges that it votes on
     * @param transferring whether the source is busy with a transfer, which background comparisons give way to
     * @param unfinishedRestore the restore that has yet to load a part of the ranges. It is omitted if null.
     * @param restoreStatus omitted if null, as it is in a cluster that has had no restore
     * @param reservationFenceMicros the source's {@link ReservationFence}, omitted if it has none
     */
    public record Description(
            List<Interval<CopyState>> states,
            ChangeCursor head,
            List<PeerCursors> cursors,
            boolean transferring,
            @Nullable UnfinishedRestore unfinishedRestore,
            @Nullable RestoreStatus restoreStatus,
            long reservationFenceMicros)
            implements Encodable {
        /** Stands for a null {@code unfinishedRestore} that a status follows. */
        private static final UnfinishedRestore NO_RESTORE = new UnfinishedRestore("", 0);

        /** Stands for a null {@code restoreStatus} that a fence follows. */
        private static final RestoreStatus NO_STATUS = new RestoreStatus(0, null, 0, null);

        static Description decode(WireReader reader) {
            return new Description(
                    Intervals.decode(reader, CopyState::decode),
                    ChangeCursor.decode(reader),
                    reader.readList(PeerCursors::decode),
                    reader.readBoolean(),
                    reader.getRemainingBytes() == 0 ? null : decodeRestore(reader),
                    reader.getRemainingBytes() == 0 ? null : decodeStatus(reader),
                    reader.getRemainingBytes() == 0 ? ReservationFence.NONE : reader.readVarLong());
        }

        private static @Nullable RestoreStatus decodeStatus(WireReader reader) {
            RestoreStatus status = RestoreStatus.decode(reader);
            return status.equals(NO_STATUS) ? null : status;
        }

        private static @Nullable UnfinishedRestore decodeRestore(WireReader reader) {
            UnfinishedRestore restore = UnfinishedRestore.decode(reader);
            return restore.equals(NO_RESTORE) ? null : restore;
        }

        @Override
        public void encode(WireWriter writer) {
            Intervals.encode(writer, states);
            head.encode(writer);
            writer.writeList(cursors);
            writer.writeBoolean(transferring);
            boolean hasFence = reservationFenceMicros != ReservationFence.NONE;
            if (restoreStatus != null || hasFence) {
                Objects.requireNonNullElse(unfinishedRestore, NO_RESTORE).encode(writer);
                Objects.requireNonNullElse(restoreStatus, NO_STATUS).encode(writer);
            } else if (unfinishedRestore != null) {
                unfinishedRestore.encode(writer);
            }
            if (hasFence) {
                writer.writeVarLong(reservationFenceMicros);
            }
        }
    }

    public record ChunkRequest(ScanPosition position, int maxBytes) implements Encodable {
        static ChunkRequest decode(WireReader reader) {
            return new ChunkRequest(ScanPosition.decode(reader), reader.readVarInt());
        }

        @Override
        public void encode(WireWriter writer) {
            position.encode(writer);
            writer.writeVarInt(maxBytes);
        }
    }

    /** Consecutive records. {@code states} covers what was scanned, and held from before the scan until after it. */
    public record Chunk(List<Interval<CopyState>> states, boolean complete, RecordBatch batch) implements Encodable {
        public Chunk {
            if (!complete && batch.getRecords().isEmpty()) {
                throw new IllegalArgumentException("an incomplete chunk must hold a record");
            }
        }

        static Chunk decode(WireReader reader) {
            return new Chunk(
                    Intervals.decode(reader, CopyState::decode), reader.readBoolean(), RecordBatch.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            Intervals.encode(writer, states);
            writer.writeBoolean(complete);
            batch.encode(writer);
        }
    }

    public record CompareReply(List<Interval<CopyState>> states, BlockHashes.Comparison comparison)
            implements Encodable {
        static CompareReply decode(WireReader reader) {
            return new CompareReply(Intervals.decode(reader, CopyState::decode), BlockHashes.Comparison.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            Intervals.encode(writer, states);
            comparison.encode(writer);
        }
    }

    /**
     * Asks for the source's writes after {@code cursor}.
     *
     * @param lagAllowed whether the source may answer from memory and omit the writes of its latest polling interval
     * @param fingerprintsOnly whether it may then omit the headers
     */
    public record ChangesRequest(ChangeCursor cursor, RangeSet ranges, boolean lagAllowed, boolean fingerprintsOnly)
            implements Encodable {
        static ChangesRequest decode(WireReader reader) {
            return new ChangesRequest(
                    ChangeCursor.decode(reader), RangeSet.decode(reader), reader.readBoolean(), reader.readBoolean());
        }

        @Override
        public void encode(WireWriter writer) {
            cursor.encode(writer);
            ranges.encode(writer);
            writer.writeBoolean(lagAllowed);
            writer.writeBoolean(fingerprintsOnly);
        }
    }

    /** The changes up to {@code next}, which is null if the source refuses the cursor. */
    public record ChangesReply(@Nullable ChangeCursor next, boolean complete, ChangeList changes) implements Encodable {
        public static final ChangesReply REFUSED = new ChangesReply(null, false, ChangeList.of(List.of()));

        static ChangesReply decode(WireReader reader) {
            return new ChangesReply(
                    reader.readNullable(ChangeCursor::decode), reader.readBoolean(), ChangeList.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeNullable(next);
            writer.writeBoolean(complete);
            changes.encode(writer);
        }
    }

    /** Asks for the headers of some writes after {@code cursor}, whose fingerprints {@code changes} lists in log order. */
    public record ResolveRequest(ChangeCursor cursor, ChangeList changes) implements Encodable {
        static ResolveRequest decode(WireReader reader) {
            return new ResolveRequest(ChangeCursor.decode(reader), ChangeList.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            cursor.encode(writer);
            changes.encode(writer);
        }
    }

    public record FetchRequest(List<Key> keys, int maxBytes) implements Encodable {
        static FetchRequest decode(WireReader reader) {
            return new FetchRequest(reader.readList(Key::decode), reader.readVarInt());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeList(keys);
            writer.writeVarInt(maxBytes);
        }
    }

    /** The records that exist for the first {@code keyCount} requested keys. */
    public record FetchReply(int keyCount, RecordBatch batch) implements Encodable {
        static FetchReply decode(WireReader reader) {
            return new FetchReply(reader.readVarInt(), RecordBatch.decode(reader));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeVarInt(keyCount);
            batch.encode(writer);
        }
    }

    /** Asks without a connection for the changes to all ranges that the two nodes share, which have the given hash. */
    public record ChangeCheck(@Nullable ChangeCursor cursor, long rangesHash) implements Encodable {
        static ChangeCheck decode(WireReader reader) {
            return new ChangeCheck(reader.readNullable(ChangeCursor::decode), reader.readLong());
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeNullable(cursor);
            writer.writeLong(rangesHash);
        }
    }

    /** The fingerprints of the changes up to {@code next}. Unless {@code complete}, the receiver must ask for the rest. */
    public record ChangeCheckReply(@Nullable ChangeCursor next, boolean complete, List<Long> fingerprints)
            implements Encodable {
        public static final ChangeCheckReply UNKNOWN = new ChangeCheckReply(null, false, List.of());
        public static final int MAX_FINGERPRINT_COUNT = (Transport.MAX_DATAGRAM_PAYLOAD_BYTES - 64) / Long.BYTES;

        static ChangeCheckReply decode(WireReader reader) {
            return new ChangeCheckReply(
                    reader.readNullable(ChangeCursor::decode),
                    reader.readBoolean(),
                    reader.readList(WireReader::readLong));
        }

        @Override
        public void encode(WireWriter writer) {
            writer.writeNullable(next);
            writer.writeBoolean(complete);
            writer.writeVarInt(fingerprints.size());
            fingerprints.forEach(writer::writeLong);
        }
    }
}
