package dev.tessaline.core.replication;

import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.FieldFloors;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.store.ValueType;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.time.TimeBounds;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a {@link KeyUpdate} sees of its key. Immutable; nobody modifies the array of the value. */
public final class KeyState {
    private final byte @Nullable [] value;
    private final ValueType type;
    private final long expiresAtMillis;
    private final WriteInfo writeInfo;
    private final boolean reportHistory;
    private final Source source;

    /** What remains of a hash without fields. No floor in it exceeds that of the key. */
    private final @Nullable FieldFloors fieldFloors;

    /**
     * The read from which a state descends.
     *
     * @param highestTimestampMicros of the record and the replicated rounds
     * @param promiseMicros of the highest promise in the quorum. It outlasts blind writes, and only a purge erases it.
     */
    record Source(
            ChangeHistory history,
            long replicatedRound,
            long purgedRound,
            long highestTimestampMicros,
            long promiseMicros) {}

    private KeyState(
            byte @Nullable [] value,
            ValueType type,
            long expiresAtMillis,
            WriteInfo writeInfo,
            boolean reportHistory,
            Source source) {
        this(value, type, expiresAtMillis, writeInfo, reportHistory, source, null);
    }

    private KeyState(
            byte @Nullable [] value,
            ValueType type,
            long expiresAtMillis,
            WriteInfo writeInfo,
            boolean reportHistory,
            Source source,
            @Nullable FieldFloors fieldFloors) {
        this.fieldFloors = value == null ? fieldFloors : null;
        this.value = value;
        this.type = value == null ? ValueType.STRING : type;
        this.expiresAtMillis = expiresAtMillis;
        this.writeInfo = writeInfo;
        this.reportHistory = reportHistory;
        this.source = source;
    }

    /** Returns the state of a key that holds {@code record}, or none, in a range that was never purged. */
    public static KeyState of(@Nullable VersionedValue record) {
        return of(record, 0, 0, 0);
    }

    static KeyState of(
            @Nullable VersionedValue record, long replicatedRound, long purgedRound, long highestReplicatedRound) {
        return of(
                record,
                replicatedRound,
                purgedRound,
                highestReplicatedRound,
                record == null ? Version.NONE : record.extension().promise());
    }

    static KeyState of(
            @Nullable VersionedValue record,
            long replicatedRound,
            long purgedRound,
            long highestReplicatedRound,
            Version promise) {
        VersionedValue base = record != null ? record : VersionedValue.createTombstone(Version.NONE);
        Version version = base.version();
        // Later writes may have been erased before a late purge stored this tombstone, so its history proves nothing.
        ChangeHistory history = version.isPendingErasure()
                ? RecordExtension.NONE.getHistory(Version.NONE)
                : base.extension().getHistory(version);
        var source = new Source(
                history,
                replicatedRound,
                purgedRound,
                Math.max(highestReplicatedRound, version.withoutFlags().timestampMicros()),
                promise.timestampMicros());
        // A tombstone pending erasure has no floor, because another quorum may already find the key absent.
        return version.isPendingErasure()
                ? new KeyState(null, ValueType.STRING, VersionedValue.NO_EXPIRY, WriteInfo.NONE, false, source)
                : new KeyState(
                        base.value(),
                        base.extension().valueType(),
                        base.expiresAtMillis(),
                        base.getWriteInfo(),
                        version.hasReportHistory(),
                        source,
                        base.extension().fieldFloors());
    }

    public boolean hasValue() {
        return value != null;
    }

    public boolean isHash() {
        return type == ValueType.HASH;
    }

    public boolean isString() {
        return hasValue() && type == ValueType.STRING;
    }

    /** Returns a copy of the key's hash. If it has none, that is empty, and has the floors that an HDEL has left, or that of the key. */
    public HashFields readHash() {
        if (fieldFloors != null) {
            return HashFields.fromFloors(fieldFloors);
        }
        return value != null && isHash()
                ? HashFields.fromBytes(value)
                : new HashFields(writeInfo.floor().isNone() ? HashFields.NO_TIME : writeInfo.getFloorMillis());
    }

    /** Returns the bytes of a value of any type, or null if the key is absent, deleted or expired. */
    public byte @Nullable [] getValue() {
        return value;
    }

    /** Returns {@link VersionedValue#NO_EXPIRY} if the key has no value, or that has no expiry. */
    public long getExpiresAtMillis() {
        return value == null ? VersionedValue.NO_EXPIRY : expiresAtMillis;
    }

    /** Returns the times of the last write, also of a delete or an expired value, or else {@link WriteInfo#NONE}. */
    public WriteInfo getWriteInfo() {
        return writeInfo;
    }

    /** Returns whether the key has held a report, so that it is never forgotten. */
    public boolean hasReportHistory() {
        return reportHistory;
    }

    /** Returns a timestamp that is at least that of every tombstone of the key that has been erased. */
    public long getPurgedRound() {
        return source.purgedRound;
    }

    /** For an {@linkplain KeyUpdate#isExclusive exclusive} update. */
    public Revision getRevision() {
        return new Revision(source.history.getRevision(), source.replicatedRound, hasValue());
    }

    /**
     * Returns true only if nothing has changed the key since it had {@code revision}. A key without a record, or with a
     * tombstone pending erasure, may have been written, deleted and purged, so any purge of its range counts as a change. For an
     * {@linkplain KeyUpdate#isExclusive exclusive} update.
     */
    public boolean hasRevision(Revision revision) {
        return revision.version().equals(source.history.getRevision())
                && revision.hasValue() == hasValue()
                && !(revision.version().isNone() && source.purgedRound > revision.replicatedRound());
    }

    /** Returns an id for a later write, whose first attempt is not refused unless the key changes before it. */
    public RequestId createRequestId(long nonce, UpdateTime time) {
        return new RequestId(Math.max(time.getMicros(), source.highestTimestampMicros + 1), nonce);
    }

    /** Returns the {@link UpdateResult#number} of the write with {@code requestId}, if the key's history has it. */
    public OptionalLong findReply(RequestId requestId) {
        return source.history.findReply(requestId);
    }

    /** Returns whether the write with {@code requestId} may have taken effect although {@link #findReply} misses it. */
    public boolean mayHideRequest(RequestId requestId) {
        return Math.max(source.history.coveredAbove().timestampMicros(), source.purgedRound) >= requestId.timeMicros();
    }

    /** Returns the state after a SET at {@code time}. The key then ignores all reports up to that time. */
    public KeyState withValue(byte[] newValue, long newExpiresAtMillis, UpdateTime time) {
        return withWrite(newValue, newExpiresAtMillis, time);
    }

    /** Returns the state after a DEL at {@code time}. The key then ignores all reports up to that time. */
    public KeyState withoutValue(UpdateTime time) {
        return withWrite(null, VersionedValue.NO_EXPIRY, time);
    }

    /**
     * Returns the state that holds {@code hash}, or only its floors if it is empty. The floor of the key rises to the
     * highest one in the hash, so only a report that is later than every field replaces it, or revives it after a delete.
     */
    public KeyState withHash(HashFields hash, long newExpiresAtMillis, UpdateTime time) {
        if (hash.isEmpty()) {
            return withoutValue(time).withFieldFloors(hash.reduceToFloors());
        }
        long hashFloorMillis = hash.getMaxFloorMillis();
        boolean later = writeInfo.floor().isNone() || hashFloorMillis > writeInfo.getFloorMillis();
        boolean floorSetByReport = later ? hashFloorMillis > time.getMillis() : writeInfo.floorSetByReport();
        var info = new WriteInfo(
                Version.max(writeInfo.floor(), Version.createFloor(hashFloorMillis * 1000)),
                // The future report of one field must not vouch for the wrong floor of another.
                floorSetByReport && !ResetEventTime.keepsWrongFloor(this, hash, time),
                OptionalLong.empty(),
                time.now().latestMicros(),
                OptionalLong.empty());
        return withContents(
                hash.toBytes(),
                ValueType.HASH,
                newExpiresAtMillis,
                info,
                hash.getMaxEventTimeMillis() != HashFields.NO_TIME);
    }

    /** Returns the state with another expiry, and the same floor and event time. */
    public KeyState withExpiry(long newExpiresAtMillis) {
        return new KeyState(value, type, newExpiresAtMillis, writeInfo, reportHistory, source);
    }

    /** Returns the state that holds {@code report}, from {@link EventTimeWrite#toRecord}, whatever the floor is. */
    public KeyState withReport(VersionedValue report) {
        WriteInfo info = report.getWriteInfo();
        if (!writeInfo.admitsReport(report.version())) {
            info = new WriteInfo(
                    writeInfo.floor(),
                    writeInfo.floorSetByReport(),
                    info.eventTimeMillis(),
                    info.writeTimeMicros(),
                    OptionalLong.empty());
        }
        return withContents(report.value(), ValueType.STRING, report.expiresAtMillis(), info, true);
    }

    /** Returns the state with other times. A floor that is lower than the present one admits ignored reports again. */
    public KeyState withWriteInfo(WriteInfo newWriteInfo) {
        return withContents(value, type, expiresAtMillis, newWriteInfo, false)
                .withFieldFloors(newWriteInfo.floor().equals(writeInfo.floor()) ? fieldFloors : null);
    }

    /** Returns the state of a key that is never forgotten, as if it had held a report. */
    public KeyState withReportHistory() {
        return withContents(value, type, expiresAtMillis, writeInfo, true);
    }

    /** Returns the state without a value that has expired by {@code now}. It keeps the expiry, which delays its purge. */
    public KeyState applyExpiry(TimeBounds now) {
        return hasValue() && Expiry.isExpired(expiresAtMillis, now)
                ? new KeyState(null, type, expiresAtMillis, writeInfo, reportHistory, source)
                : this;
    }

    /** Returns what a read finds, without its version. */
    public VersionedValue toRecord() {
        return new VersionedValue(
                Version.NONE, value, getExpiresAtMillis(), new RecordExtension(Version.NONE, writeInfo, null, type));
    }

    long getPromiseMicros() {
        return source.promiseMicros;
    }

    ChangeHistory getHistory() {
        return source.history;
    }

    /** Returns the record that a proposal of this state stores. */
    VersionedValue toProposal(Version ballot, ChangeHistory history) {
        return new VersionedValue(
                reportHistory ? ballot.withInheritedHistory() : ballot,
                value,
                expiresAtMillis,
                new RecordExtension(ballot, writeInfo, history, type, fieldFloors));
    }

    private KeyState withFieldFloors(@Nullable FieldFloors floors) {
        return floors == null
                ? this
                : new KeyState(value, type, expiresAtMillis, writeInfo, reportHistory, source, floors);
    }

    private KeyState withWrite(byte @Nullable [] newValue, long newExpiresAtMillis, UpdateTime time) {
        long floorMicros = writeInfo.floor().timestampMicros();
        var info = new WriteInfo(
                Version.createFloor(Math.max(floorMicros, time.getMicros())),
                floorMicros > time.getMicros() && writeInfo.floorSetByReport(),
                OptionalLong.empty(),
                time.now().latestMicros(),
                OptionalLong.empty());
        return withContents(newValue, ValueType.STRING, newExpiresAtMillis, info, false);
    }

    private KeyState withContents(
            byte @Nullable [] newValue,
            ValueType newType,
            long newExpiresAtMillis,
            WriteInfo info,
            boolean addsHistory) {
        return new KeyState(
                newValue,
                newType,
                newExpiresAtMillis,
                info,
                reportHistory || addsHistory || info.eventTimeMillis().isPresent(),
                source);
    }
}
