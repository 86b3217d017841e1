package dev.tessaline.core.replication.protocol;

import dev.tessaline.core.messaging.Message;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.ClusterClock;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A reusable request to a replica. A scan is a message by itself, and any other request an item of a {@link
 * RequestBatch}. Confined to one data loop.
 *
 * <pre>
 * query    roundId:8 key maxValueBytes:varint {@link Qualifier}:1 (knownVersion | omissionBoundMicros:8)?
 * store    roundId:8 key record sourceReplicatedRound:varint {@link StoreKind}:1 deadlineMillis:varint
 * prepare  a store of a placeholder, and then maxValueBytes:varint {@link Qualifier}:1 knownVersion?
 * scan     roundId:8 firstToken:8 recordCount:varint
 * </pre>
 */
public final class ReplicaRequest implements Message {
    public static final long NO_DEADLINE = 0;
    public static final long NO_OMISSION = Long.MIN_VALUE;

    /** Marks a confirmation, which is otherwise a new report. */
    private static final long CONFIRMATION_DEADLINE = Long.MAX_VALUE;

    /** This many keys of the largest size fit in the reply to a scan. */
    public static final int MAX_SCAN_RECORD_COUNT = 2000;

    private static final int OVERHEAD_BYTES = 48;
    private static final byte[] NO_BYTES = {};

    /** What a store asks for. The ordinal is its encoding. */
    public enum StoreKind {
        RECORD,
        /** The reply tells whether a later record supersedes the report. */
        NEW_REPORT,
        /** Sent by the jobs of release 0.6.0, and refused. */
        FENCE_UPDATE,
        /** Since feature level 5. */
        PREPARE
    }

    /** What follows the limit of a query. The ordinal is its encoding. */
    private enum Qualifier {
        NONE,
        KNOWN_VERSION,
        /** Since feature level 5. */
        OMISSION_BOUND
    }

    private static final StoreKind[] STORE_KINDS = StoreKind.values();
    private static final Qualifier[] QUALIFIERS = Qualifier.values();

    private final RequestKind kind;
    private RecordBuffer record;
    private long roundId;
    private int maxValueBytes;
    private boolean versionKnown;
    private long knownTimestampMicros;
    private long knownWriteId;
    private long omissionBoundMicros = NO_OMISSION;
    private long sourceReplicatedRound;
    private StoreKind storeKind = StoreKind.RECORD;
    private long deadlineMillis;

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
        omissionBoundMicros = NO_OMISSION;
    }

    /** Lets replicas report a record as absent if {@link RecordStore#hasOnlyOlderRecords} holds. The query must need no value. */
    public void setOmissionBoundMicros(long boundMicros) {
        omissionBoundMicros = boundMicros;
    }

    public long getOmissionBoundMicros() {
        return omissionBoundMicros;
    }

    /** Tells replicas that the coordinator already has the value of {@code known}. */
    public void setKnownVersion(RecordBuffer known) {
        versionKnown = true;
        knownTimestampMicros = known.getTimestampMicros();
        knownWriteId = computeIdentity(known);
    }

    /**
     * Prepares a store of {@code newRecord}.
     *
     * @param replicatedRound the {@code PurgeFence} round under which the record was read, or 0 if it was not read
     * @param isNewReport whether the record is a client's report
     * @param newDeadlineMillis the cluster time after which the record's expiry is too old to store, or {@link #NO_DEADLINE}
     */
    public void prepareStore(
            RecordBuffer newRecord, long replicatedRound, boolean isNewReport, long newDeadlineMillis) {
        record = newRecord;
        sourceReplicatedRound = replicatedRound;
        storeKind = isNewReport ? StoreKind.NEW_REPORT : StoreKind.RECORD;
        deadlineMillis = newDeadlineMillis;
    }

    /** Makes this a prepare of {@code ballot} for {@code key}, in its own record. The limit is that of {@link #prepareQuery}. */
    public void preparePromise(RecordBuffer key, Version ballot, int newMaxValueBytes) {
        record.copyKey(key);
        record.setRecord(VersionedValue.createPlaceholder(ballot));
        prepareStore(record, 0, false, NO_DEADLINE);
        prepareQuery(record, newMaxValueBytes);
        storeKind = StoreKind.PREPARE;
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
                && computeIdentity(found) == knownWriteId;
    }

    /** Returns the status with which a replica that has read {@code found} answers this query or prepare. */
    public ReplyStatus selectResultStatus(RecordBuffer found) {
        if (maxValueBytes == 0 || !found.hasValue()) {
            return ReplyStatus.FOUND;
        }
        if (matchesKnownVersion(found)) {
            return ReplyStatus.MATCHED;
        }
        return found.getValueLength() > maxValueBytes ? ReplyStatus.TOO_LARGE : ReplyStatus.FOUND;
    }

    /**
     * Returns whether the expiry of a store with a deadline follows from another time than {@code nowMillis}. The deadline
     * is one tolerance after the coordinator's time.
     */
    public boolean hasWrongExpiry(long nowMillis) {
        return !isConfirmation()
                && (deadlineMillis < nowMillis || deadlineMillis > nowMillis + 2 * ClusterClock.TOLERANCE.toMillis());
    }

    public long getSourceReplicatedRound() {
        return sourceReplicatedRound;
    }

    public boolean isNewReport() {
        return storeKind == StoreKind.NEW_REPORT;
    }

    public boolean isConfirmation() {
        return deadlineMillis == CONFIRMATION_DEADLINE;
    }

    public StoreKind getStoreKind() {
        return storeKind;
    }

    /** Returns whether this store is a prepare, which its replica then answers like a query. */
    public boolean isPrepare() {
        return storeKind == StoreKind.PREPARE;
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
        return OVERHEAD_BYTES
                + record.getKeyLength()
                + valueBytes
                + (kind == RequestKind.STORE ? record.getExtension().estimateSizeBytes() : 0);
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
        copy.copyFrom(this);
        return copy;
    }

    /** Replaces this request, and the contents of its record, by {@code source}, which must have the same kind. */
    public void copyFrom(ReplicaRequest source) {
        record.copyKey(source.record);
        if (kind == RequestKind.STORE) {
            record.copyRecord(source.record);
        }
        sourceReplicatedRound = source.sourceReplicatedRound;
        storeKind = source.storeKind;
        deadlineMillis = source.deadlineMillis;
        roundId = source.roundId;
        maxValueBytes = source.maxValueBytes;
        versionKnown = source.versionKnown;
        knownTimestampMicros = source.knownTimestampMicros;
        knownWriteId = source.knownWriteId;
        omissionBoundMicros = source.omissionBoundMicros;
        recordCount = source.recordCount;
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
                encodeQueryLimits(writer);
            }
            case STORE -> {
                RecordCodec.writeKey(writer, record);
                RecordCodec.writeRecord(writer, record);
                writer.writeVarLong(sourceReplicatedRound);
                writer.writeEnum(storeKind);
                writer.writeVarLong(deadlineMillis);
                if (isPrepare()) {
                    encodeQueryLimits(writer);
                }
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
                decodeQueryLimits(reader);
            }
            case STORE -> {
                RecordCodec.readKey(reader, record);
                valueOffset = RecordCodec.readHeader(reader, record);
                valueSource = reader.getBuffer();
                sourceReplicatedRound = reader.readVarLong();
                storeKind = reader.readEnum(STORE_KINDS);
                deadlineMillis = reader.readVarLong();
                if (isPrepare()) {
                    decodeQueryLimits(reader);
                }
            }
            case SCAN -> prepareScan(reader.readLong(), reader.readVarInt(MAX_SCAN_RECORD_COUNT));
        }
    }

    private void encodeQueryLimits(WireWriter writer) {
        writer.writeVarInt(maxValueBytes);
        if (versionKnown) {
            writer.writeEnum(Qualifier.KNOWN_VERSION);
            writer.writeLong(knownTimestampMicros);
            writer.writeLong(knownWriteId);
        } else if (omissionBoundMicros != NO_OMISSION) {
            writer.writeEnum(Qualifier.OMISSION_BOUND);
            writer.writeLong(omissionBoundMicros);
        } else {
            writer.writeEnum(Qualifier.NONE);
        }
    }

    private void decodeQueryLimits(WireReader reader) {
        maxValueBytes = reader.readVarInt();
        Qualifier qualifier = reader.readEnum(QUALIFIERS);
        versionKnown = qualifier == Qualifier.KNOWN_VERSION;
        omissionBoundMicros = qualifier == Qualifier.OMISSION_BOUND ? reader.readLong() : NO_OMISSION;
        if (versionKnown) {
            knownTimestampMicros = reader.readLong();
            knownWriteId = reader.readLong();
        }
    }

    /** Returns a number that, with the timestamp, identifies the write, the expiry and the promise of {@code record}. */
    private static long computeIdentity(RecordBuffer record) {
        long writeId = record.getExpiresAtMillis() == VersionedValue.NO_EXPIRY
                ? record.getWriteId()
                : record.getVersion()
                        .combineWithExpiry(record.getExpiresAtMillis())
                        .writeId();
        return RecordHeader.addPromise(writeId, record.getPromise());
    }
}
