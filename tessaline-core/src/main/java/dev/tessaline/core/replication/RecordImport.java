package dev.tessaline.core.replication;

import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.ValueType;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One IMPORTRECORD. The node keeps no state: the import proves that it still runs by sending the ticket back. */
public final class RecordImport extends JobUpdate {
    private static final long SKIPPED_REPLY = 0;
    private static final long STORED_REPLY = 1;

    /** For a hash, the latest one of its fields. */
    private final OptionalLong eventTimeMillis;

    private final boolean undated;

    private RecordImport(Key key, VersionedValue record, @Nullable JobTicket ticket, boolean undated) {
        super(key, record, ticket);
        this.undated = undated;
        long fieldTimeMillis = record.isHash() ? readHash().getMaxEventTimeMillis() : HashFields.NO_TIME;
        eventTimeMillis =
                fieldTimeMillis == HashFields.NO_TIME ? record.getEventTimeMillis() : OptionalLong.of(fieldTimeMillis);
    }

    public static RecordImport decode(WireReader reader) {
        KeyedValue record = KeyedValue.decode(reader);
        if (record.value().isTombstone()) {
            throw new WireFormatException("an imported record must have a value");
        }
        return new RecordImport(record.key(), record.value(), reader.readNullable(JobTicket::decode), false);
    }

    static void submitImport(
            KeyValueService service, Key key, ImportedRecord record, ClientCall<ImportedRecord.Outcome> call) {
        long eventTimeMillis = record.eventTimeMillis().orElse(0);
        if (eventTimeMillis < 0 || eventTimeMillis > EventTimeWrite.MAX_EVENT_TIME_MILLIS) {
            call.onFailure(new RequestException(
                    RequestException.Kind.ERR,
                    "event_time_ms must be in [0, %d], got %d"
                            .formatted(EventTimeWrite.MAX_EVENT_TIME_MILLIS, eventTimeMillis)));
            return;
        }
        if (record.type() == ValueType.HASH && !isValidHash(record)) {
            call.onFailure(new RequestException(
                    RequestException.Kind.ERR, "the value of a hash must be its encoding, and its event_time_ms -1"));
            return;
        }
        RecordImport update = decodeUpdate(key, record);
        if (update == null) {
            call.onFailure(new RequestException(
                    RequestException.Kind.ERR, "ticket must be empty, or the last reply for the same key and record"));
            return;
        }
        service.submit(CallRequest.<ImportedRecord.Outcome>createUpdate(
                key,
                update,
                call,
                result -> result.value() == null
                        ? new ImportedRecord.Finished(result.number() == STORED_REPLY)
                        : new ImportedRecord.Unconfirmed(result.value())));
    }

    private static boolean isValidHash(ImportedRecord record) {
        try {
            var _ = HashFields.fromBytes(record.value());
            return record.eventTimeMillis().isEmpty();
        } catch (WireFormatException _) {
            return false;
        }
    }

    /** Returns null if the ticket is invalid. */
    private static @Nullable RecordImport decodeUpdate(Key key, ImportedRecord record) {
        OptionalLong eventTimeMillis = record.eventTimeMillis();
        VersionedValue value = eventTimeMillis.isPresent()
                ? new EventTimeWrite(
                                eventTimeMillis.getAsLong(),
                                record.value(),
                                Expiry.ofUnixTime(record.expiresAtMillis()))
                        .toRecord(0)
                : new VersionedValue(
                        Version.NONE,
                        record.value(),
                        record.expiresAtMillis(),
                        new RecordExtension(Version.NONE, null, null, record.type()));
        try {
            var update = new RecordImport(
                    key,
                    value,
                    record.ticket().length == 0 ? null : new WireReader(record.ticket()).read(JobTicket::decode),
                    record.undated());
            return update.hasValidTicket() ? update : null;
        } catch (WireFormatException _) {
            return null;
        }
    }

    @Override
    public OptionalLong getEventTimeMillis() {
        return eventTimeMillis;
    }

    /** See {@link ImportedRecord#undated}. The encoding does not hold this. */
    public boolean isUndated() {
        return undated;
    }

    @Override
    protected UpdateResult planWrite(KeyState state, UpdateTime time) {
        VersionedValue record = getRecord();
        if (record.isHash()) {
            return planHashWrite(state, time);
        }
        KeyState newState;
        if (eventTimeMillis.isEmpty()) {
            // An equal value is written too, since it must reject the reports from before the import.
            newState = state.withValue(
                    Objects.requireNonNull(record.value()), record.expiresAtMillis(), getFloorTime(time));
        } else if (holdsRecord(state)) {
            return UpdateResult.ofChange(state, STORED_REPLY);
        } else if (state.hasValue() && isLater(state, eventTimeMillis.getAsLong())) {
            return ResetEventTime.refuseBelowWrongFloor(state, time, UpdateResult.ofNoChange(SKIPPED_REPLY));
        } else {
            newState = state.withReport(record);
        }
        return createStoredResult(newState, time);
    }

    /** A hash without reports replaces the key. One with reports is merged into it, since its senders may be running. */
    private UpdateResult planHashWrite(KeyState state, UpdateTime time) {
        if (eventTimeMillis.isPresent() && state.isString() && isLater(state, eventTimeMillis.getAsLong())) {
            return ResetEventTime.refuseBelowWrongFloor(state, time, UpdateResult.ofNoChange(SKIPPED_REPLY));
        }
        HashFields hash = (eventTimeMillis.isPresent() ? state : state.withoutValue(getFloorTime(time))).readHash();
        HashFields imported = readHash();
        long presentFloorMillis = hash.getMaxFloorMillis();
        boolean stored = false;
        boolean held = false;
        boolean ignored = false;
        for (HashFields.Field field : imported.getFields()) {
            if (field.eventTimeMillis() == HashFields.NO_TIME) {
                hash.setField(field.name(), field.value(), getFloorTime(time).getMillis());
                stored = true;
            } else if (hash.hasField(field)) {
                held = true;
            } else if (hash.restoreField(field.name(), field.value(), field.eventTimeMillis())) {
                stored = true;
            } else {
                ignored = true;
            }
        }
        if (ignored && ResetEventTime.hasWrongFloor(state, time)) {
            return UpdateResult.ofError(ResetEventTime.describeWrongFloor(state.getWriteInfo()));
        }
        String violation = hash.findLimitViolation();
        if (violation != null) {
            return UpdateResult.ofError(violation);
        }
        boolean keepsOwnField = !hash.hasSameFields(imported);
        long expiresAtMillis = getRecord().expiresAtMillis();
        if (keepsOwnField
                && (eventTimeMillis.orElse(0) <= presentFloorMillis
                        || isEarlierExpiry(expiresAtMillis, state.getExpiresAtMillis()))) {
            // The record's expiry must not end those fields early, and only a later record may extend them.
            expiresAtMillis = state.getExpiresAtMillis();
        }
        if (stored || expiresAtMillis != state.getExpiresAtMillis()) {
            return createStoredResult(state.withHash(hash, expiresAtMillis, time), time);
        }
        return held
                ? UpdateResult.ofChange(state, keepsOwnField ? SKIPPED_REPLY : STORED_REPLY)
                : UpdateResult.ofNoChange(SKIPPED_REPLY);
    }

    private static boolean isEarlierExpiry(long expiresAtMillis, long otherMillis) {
        return expiresAtMillis != VersionedValue.NO_EXPIRY
                && (otherMillis == VersionedValue.NO_EXPIRY || expiresAtMillis < otherMillis);
    }

    /** Returns the time up to which a value without an event time rejects reports. */
    private UpdateTime getFloorTime(UpdateTime time) {
        return undated ? new UpdateTime(TimeBounds.ofExact(0), time.maxValidFloorMillis()) : time;
    }

    private UpdateResult createStoredResult(KeyState newState, UpdateTime time) {
        WriteInfo info = newState.getWriteInfo();
        return UpdateResult.ofChange(
                newState.withWriteInfo(new WriteInfo(
                        info.floor(),
                        info.floorSetByReport(),
                        getRecord().getEventTimeMillis(),
                        time.getMicros(),
                        OptionalLong.of(time.getMicros()))),
                STORED_REPLY);
    }

    /**
     * The import wins a tie with a report. It also wins one with the value of a job, the only write that has a
     * replaced write time: in a repeated import, an earlier line of the key keeps the floor of a future report.
     */
    private static boolean isLater(KeyState state, long eventTimeMillis) {
        WriteInfo found = state.getWriteInfo();
        if (found.eventTimeMillis().isPresent()) {
            return found.eventTimeMillis().getAsLong() > eventTimeMillis;
        }
        if (state.isString() && found.getRestoredValueTimeMillis().orElse(Long.MAX_VALUE) < eventTimeMillis) {
            return false;
        }
        return found.replacedWriteTimeMicros().isPresent()
                ? found.getFloorMillis() > eventTimeMillis
                : found.getFloorMillis() >= eventTimeMillis;
    }
}
