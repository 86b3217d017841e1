package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.List;

/**
 * A reusable answer of a replica, with the range state under which it ran the request. It is valid only during the call that
 * receives it. As a message by itself, it answers a scan. Confined to one data loop.
 *
 * <pre>
 * message     roundId:8 stateLength:varint state body timeMillis:varint?
 * body        {@link ReplyStatus}, and then for
 * FOUND       replicatedRound:varint purgedRound:varint record?
 * MATCHED     replicatedRound:varint purgedRound:varint
 * TOO_LARGE   valueLength:varint
 * SUPERSEDED  timestampMicros:8 writeId:8
 * OUTBID      promise:16
 * SCANNED     lastToken:8 headers
 * NOT_OWNER   targets
 * </pre>
 */
public final class Reply implements Message {
    public static final int TYPE = 83;

    private final RecordBuffer record = new RecordBuffer();
    private long roundId;
    private StateCache.EncodedState state = StateCache.NO_STATE;
    private ReplyStatus status = ReplyStatus.STORAGE_FAILED;
    private long replicatedRound;
    private long purgedRound;
    private long timeMillis = ClusterClock.NO_PEER_TIME;
    private long fenceMicros;
    private List<NodeId> targets = List.of();
    private ScannedRange scanned = new ScannedRange(Long.MIN_VALUE, List.of());

    /** All records from the requested token to {@code lastToken}, in key order. */
    public record ScannedRange(long lastToken, List<RecordHeader> headers) {}

    @SuppressWarnings("ReferenceEquality") // The tests avoid the collector's store barrier.
    public void prepare(long newRoundId, StateCache.EncodedState newState, ReplyStatus newStatus) {
        roundId = newRoundId;
        if (state != newState) {
            state = newState;
        }
        if (status != newStatus) {
            status = newStatus;
        }
    }

    /** Sets the replicated round while the record was read, and the purged round after it was read. */
    public void setPurgeBounds(long newReplicatedRound, long newPurgedRound) {
        replicatedRound = newReplicatedRound;
        purgedRound = newPurgedRound;
    }

    /** Sets the nodes that should own the token, by the replica's token map. */
    public void setTargets(List<NodeId> newTargets) {
        targets = newTargets;
    }

    public void setScanned(ScannedRange newScanned) {
        scanned = newScanned;
    }

    /** Sets the replica's advertised time, from which a coordinator that was paused with all its clocks learns that. */
    public void setTimeMillis(long newTimeMillis) {
        timeMillis = newTimeMillis;
    }

    /** Sets the replica's {@link ReservationFence}, as of any time after the query arrived. */
    public void setFenceMicros(long newFenceMicros) {
        fenceMicros = newFenceMicros;
    }

    public long getFenceMicros() {
        return status.isQueryResult() ? fenceMicros : ReservationFence.NONE;
    }

    public long getRoundId() {
        return roundId;
    }

    public StateCache.EncodedState getState() {
        return state;
    }

    public ReplyStatus getStatus() {
        return status;
    }

    /** Returns the record that was found, the length of a value that is too large, or the superseding version. */
    public RecordBuffer getRecord() {
        return record;
    }

    /** Returns the promise that has outbid a store. It is that of {@link #getRecord}. */
    public Version getPromise() {
        return record.getPromise();
    }

    public long getReplicatedRound() {
        return status.isQueryResult() ? replicatedRound : 0;
    }

    public long getPurgedRound() {
        return status.isQueryResult() ? purgedRound : 0;
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    public List<NodeId> getTargets() {
        return status == ReplyStatus.NOT_OWNER ? targets : List.of();
    }

    public ScannedRange getScanned() {
        return scanned;
    }

    @Override
    public int getType() {
        return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(roundId);
        writer.writeBytes(state.bytes());
        encodeBody(writer);
        if (timeMillis != ClusterClock.NO_PEER_TIME) {
            writer.writeVarLong(timeMillis);
        }
    }

    /** Replaces this reply by the message in {@code reader}. */
    public void decode(WireReader reader, StateCache states) {
        decodeBody(reader.readLong(), states.decodeState(reader), reader);
        timeMillis = reader.getRemainingBytes() > 0 ? reader.readVarLong() : ClusterClock.NO_PEER_TIME;
    }

    void encodeBody(WireWriter writer) {
        status.encode(writer);
        if (status.isQueryResult()) {
            writer.writeVarLong(replicatedRound);
            writer.writeVarLong(purgedRound);
        }
        switch (status) {
            case FOUND -> {
                writer.writeBoolean(!record.isAbsent());
                if (!record.isAbsent()) {
                    RecordCodec.writeRecord(writer, record);
                }
            }
            case TOO_LARGE -> writer.writeVarInt(record.getValueLength());
            case SUPERSEDED -> record.getVersion().encode(writer);
            case OUTBID -> getPromise().encode(writer);
            case SCANNED -> {
                writer.writeLong(scanned.lastToken);
                writer.writeList(scanned.headers);
            }
            case NOT_OWNER -> writer.writeList(targets);
            default -> {}
        }
    }

    void decodeBody(long newRoundId, StateCache.EncodedState newState, WireReader reader) {
        prepare(newRoundId, newState, ReplyStatus.decode(reader));
        if (status.isQueryResult()) {
            setPurgeBounds(reader.readVarLong(), reader.readVarLong());
        }
        switch (status) {
            case FOUND -> {
                if (reader.readBoolean()) {
                    RecordCodec.readRecord(reader, record);
                } else {
                    record.setAbsent();
                }
            }
            case TOO_LARGE ->
                record.setHeader(0, 0, VersionedValue.NO_EXPIRY, reader.readVarInt(VersionedValue.MAX_VALUE_BYTES));
            case SUPERSEDED -> record.setHeader(reader.readLong(), reader.readLong(), VersionedValue.NO_EXPIRY, 0);
            case OUTBID -> record.setRecord(VersionedValue.createPlaceholder(Version.decode(reader)));
            case SCANNED ->
                scanned = new ScannedRange(reader.readLong(), reader.readList(item -> item.read(RecordHeader::decode)));
            case NOT_OWNER -> targets = reader.readList(NodeId::decode);
            default -> {}
        }
    }
}
