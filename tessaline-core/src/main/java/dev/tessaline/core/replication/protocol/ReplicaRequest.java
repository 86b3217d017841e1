package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A reusable request to a replica. It is a message by itself at feature level 2, and an item of a {@link RequestBatch} since
 * level 3. Confined to one data loop.
 *
 * <pre>
 * query  roundId:8 key maxValueBytes:varint knownVersion?
 * store  roundId:8 key record sourceReplicatedRound:varint newReport:1 deadlineMillis:varint
 * fence  a store with the byte 2 for newReport, and the reserved timestamp for sourceReplicatedRound; since level 4
 * scan   roundId:8 firstToken:8 recordCount:varint
 * </pre>
 */
public final class ReplicaRequest implements Message {
    public static final long NO_DEADLINE = 0;

    /** Marks a confirmation. Releases before 0.6.0 take it for a new report whose deadline never passes. */
    private static final long CONFIRMATION_DEADLINE = Long.MAX_VALUE;

    /** This many keys of the largest size fit in the reply to a scan. */
    public static final int MAX_SCAN_RECORD_COUNT = 2000;

    private static final int FENCE_UPDATE_TAG = 2;
    private static final int OVERHEAD_BYTES = 48;
    private static final byte[] NO_BYTES = {};

    private final RequestKind kind;
    private RecordBuffer record;
    private long roundId;
    private int maxValueBytes;
    private boolean versionKnown;
    private long knownTimestampMicros;
    private long knownWriteId;
    private long sourceReplicatedRound;
    private boolean newReport;
    private long deadlineMillis;
    private long fenceMicros;
    private int recordCount;

    /** The received message that holds the value of a decoded store, which is copied only once, to storage. */
    private byte @Nullable [] valueSource;

    private int valueOffset;

    public ReplicaRequest(RequestKind kind, RecordBuffer record) {
        this.kind = kind;
        this.record = record;
    }

    /** {@code newMaxValueBytes} is the largest value that the coordinator has room for, or 0 if it needs only the version. */
    public void prepareQuery(RecordBuffer key, int newMaxValueBytes) {
        record = key;
        maxValueBytes = newMaxValueBytes;
        versionKnown = false;
    }

    /** Tells replicas that the coordinator already has the value of {@code known}. */
    public void setKnownVersion(RecordBuffer known) {
        versionKnown = true;
        knownTimestampMicros = known.getTimestampMicros();
        knownWriteId = combineWriteIdWithExpiry(known);
    }

    /**
     * Prepares a store of {@code newRecord}.
     *
     * @param replicatedRound the {@code PurgeFence} round under which the record was read, or 0 if it was not read
     * @param isNewReport whether the record is a report that follows no query
     * @param newDeadlineMillis the cluster time after which the record's expiry is too old to store, or {@link #NO_DEADLINE}
     */
    public void prepareStore(
            RecordBuffer newRecord, long replicatedRound, boolean isNewReport, long newDeadlineMillis) {
        record = newRecord;
        sourceReplicatedRound = replicatedRound;
        newReport = isNewReport;
        deadlineMillis = newDeadlineMillis;
        fenceMicros = ReservationFence.NONE;
    }

    /** Prepares a store that only raises the {@link ReservationFence} of the replicas of {@code key} to {@code reservedMicros}. */
    public void prepareFenceUpdate(RecordBuffer key, long reservedMicros) {
        prepareStore(key, 0, false, NO_DEADLINE);
        fenceMicros = reservedMicros;
    }

    /** Prepares the store of a report that was read under {@code replicatedRound}, whose reply tells whether it is superseded. */
    public void prepareConfirmation(RecordBuffer report, long replicatedRound) {
        prepareStore(report, replicatedRound, true, CONFIRMATION_DEADLINE);
    }

    public void prepareScan(long firstToken, int newRecordCount) {
        record.setKey(firstToken, NO_BYTES, 0, 0);
        recordCount = newRecordCount;
    }

    public RequestKind getKind() {
        return kind;
    }

    public long getRoundId() {
        return roundId;
    }

    public void setRoundId(long newRoundId) {
        roundId = newRoundId;
    }

    /** Returns the key, and the record of a store. The value of a decoded store is not loaded. */
    public RecordBuffer getRecord() {
        return record;
    }

    public long getToken() {
        return record.getToken();
    }

    public int getMaxValueBytes() {
        return maxValueBytes;
    }

    public boolean isVersionKnown() {
        return versionKnown;
    }

    /** Returns whether the coordinator already has the value of {@code found}. */
    public boolean matchesKnownVersion(RecordBuffer found) {
        return versionKnown
                && found.getTimestampMicros() == knownTimestampMicros
                && combineWriteIdWithExpiry(found) == knownWriteId;
    }

    /**
     * Returns whether the expiry of a store with a deadline follows from another time than {@code nowMillis}. The deadline is one
     * tolerance after the coordinator's time.
     *
     * @param checksLead false while a coordinator may run 0.4.0, whose deadlines are later
     */
    public boolean hasWrongExpiry(long nowMillis, boolean checksLead) {
        return !isConfirmation()
                && (deadlineMillis < nowMillis
                        || (checksLead && deadlineMillis > nowMillis + 2 * ClusterClock.TOLERANCE.toMillis()));
    }

    public long getSourceReplicatedRound() {
        return sourceReplicatedRound;
    }

    public boolean isNewReport() {
        return newReport;
    }

    public boolean isConfirmation() {
        return deadlineMillis == CONFIRMATION_DEADLINE;
    }

    /** Returns the timestamp of a fence update, or {@link ReservationFence#NONE} for the store of a record. */
    public long getFenceMicros() {
        return fenceMicros;
    }

    public long getDeadlineMillis() {
        return deadlineMillis;
    }

    public int getRecordCount() {
        return recordCount;
    }

    /** Returns the bytes that this request and its reply are expected to take. */
    public int estimateTransferBytes() {
        int valueBytes = kind == RequestKind.STORE ? record.getValueLength() : versionKnown ? 0 : maxValueBytes;
        return OVERHEAD_BYTES + record.getKeyLength() + valueBytes;
    }

    /** Appends the record of this store to {@code records}. A decoded store needs its message for that. */
    public void addRecordTo(PackedRecords records) {
        if (valueSource == null) {
            records.add(record);
        } else {
            records.add(record, valueSource, valueOffset);
        }
    }

    /** Drops the reference to the decoded message. */
    void releaseMessage() {
        valueSource = null;
    }

    /** Returns a copy that shares nothing mutable with this request. */
    public ReplicaRequest copy() {
        var copy = new ReplicaRequest(kind, new RecordBuffer());
        copy.record.copyKey(record);
        if (kind == RequestKind.STORE) {
            copy.record.copyRecord(record);
        }
        copy.prepareStore(copy.record, sourceReplicatedRound, newReport, deadlineMillis);
        copy.fenceMicros = fenceMicros;
        copy.roundId = roundId;
        copy.maxValueBytes = maxValueBytes;
        copy.versionKnown = versionKnown;
        copy.knownTimestampMicros = knownTimestampMicros;
        copy.knownWriteId = knownWriteId;
        copy.recordCount = recordCount;
        return copy;
    }

    @Override
    public int getType() {
        return kind.getMessageType();
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(roundId);
        switch (kind) {
            case QUERY -> {
                RecordCodec.writeKey(writer, record);
                writer.writeVarInt(maxValueBytes);
                writer.writeBoolean(versionKnown);
                if (versionKnown) {
                    writer.writeLong(knownTimestampMicros);
                    writer.writeLong(knownWriteId);
                }
            }
            case STORE -> {
                RecordCodec.writeKey(writer, record);
                RecordCodec.writeRecord(writer, record);
                if (fenceMicros == ReservationFence.NONE) {
                    writer.writeVarLong(sourceReplicatedRound);
                    writer.writeBoolean(newReport);
                } else {
                    writer.writeVarLong(fenceMicros);
                    writer.writeByte(FENCE_UPDATE_TAG);
                }
                writer.writeVarLong(deadlineMillis);
            }
            case SCAN -> {
                writer.writeLong(getToken());
                writer.writeVarInt(recordCount);
            }
        }
    }

    /** Replaces this request, and the contents of its record, by the next one of {@code reader}. */
    public void decode(WireReader reader) {
        roundId = reader.readLong();
        switch (kind) {
            case QUERY -> {
                RecordCodec.readKey(reader, record);
                maxValueBytes = reader.readVarInt();
                versionKnown = reader.readBoolean();
                if (versionKnown) {
                    knownTimestampMicros = reader.readLong();
                    knownWriteId = reader.readLong();
                }
            }
            case STORE -> {
                RecordCodec.readKey(reader, record);
                valueOffset = RecordCodec.readHeader(reader, record);
                valueSource = reader.getBuffer();
                long micros = reader.readVarLong();
                int tag = reader.readByte();
                prepareStore(record, micros, tag != 0, reader.readVarLong());
                if (tag == FENCE_UPDATE_TAG) {
                    prepareFenceUpdate(record, micros);
                }
            }
            case SCAN -> prepareScan(reader.readLong(), reader.readVarInt(MAX_SCAN_RECORD_COUNT));
        }
    }

    private static long combineWriteIdWithExpiry(RecordBuffer record) {
        return record.getExpiresAtMillis() == VersionedValue.NO_EXPIRY
                ? record.getWriteId()
                : record.getVersion()
                        .combineWithExpiry(record.getExpiresAtMillis())
                        .writeId();
    }
}
