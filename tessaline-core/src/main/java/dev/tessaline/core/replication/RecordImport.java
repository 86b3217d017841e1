package dev.tessaline.core.replication;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.wire.WireFormatException;
import dev.tessaline.core.wire.WireReader;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One IMPORTRECORD. The node keeps no state: the import proves that it still runs by sending the ticket back. */
public final class RecordImport extends JobUpdate {
    private static final long SKIPPED_REPLY = 0;
    private static final long STORED_REPLY = 1;

    private RecordImport(Key key, VersionedValue record, @Nullable JobTicket ticket) {
        super(key, record, ticket);
    }

    public static RecordImport decode(WireReader reader) {
        KeyedValue record = KeyedValue.decode(reader);
        if (record.value().isTombstone()) {
            throw new WireFormatException("an imported record must have a value");
        }
        return new RecordImport(record.key(), record.value(), reader.readNullable(JobTicket::decode));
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

    /** Returns null if the ticket is invalid. */
    private static @Nullable RecordImport decodeUpdate(Key key, ImportedRecord record) {
        OptionalLong eventTimeMillis = record.eventTimeMillis();
        VersionedValue value = eventTimeMillis.isPresent()
                ? new EventTimeWrite(
                                eventTimeMillis.getAsLong(),
                                record.value(),
                                Expiry.ofUnixTime(record.expiresAtMillis()))
                        .toRecord(0)
                : new VersionedValue(Version.NONE, record.value(), record.expiresAtMillis());
        try {
            var update = new RecordImport(
                    key,
                    value,
                    record.ticket().length == 0 ? null : new WireReader(record.ticket()).read(JobTicket::decode));
            return update.hasValidTicket() ? update : null;
        } catch (WireFormatException _) {
            return null;
        }
    }

    @Override
    public OptionalLong getEventTimeMillis() {
        return getRecord().getEventTimeMillis();
    }

    @Override
    protected UpdateResult planWrite(KeyState state, UpdateTime time) {
        VersionedValue record = getRecord();
        OptionalLong eventTimeMillis = record.getEventTimeMillis();
        KeyState newState;
        if (eventTimeMillis.isEmpty()) {
            // An equal value is written too, since it must reject the reports from before the import.
            newState = state.withValue(Objects.requireNonNull(record.value()), record.expiresAtMillis(), time);
        } else if (holdsRecord(state)) {
            return UpdateResult.ofChange(state, STORED_REPLY);
        } else if (state.hasValue() && isLater(state.getWriteInfo(), eventTimeMillis.getAsLong())) {
            return UpdateResult.ofNoChange(SKIPPED_REPLY);
        } else {
            newState = state.withReport(record);
        }
        WriteInfo info = newState.getWriteInfo();
        return UpdateResult.ofChange(
                newState.withWriteInfo(new WriteInfo(
                        info.floor(),
                        info.floorSetByReport(),
                        eventTimeMillis,
                        time.getMicros(),
                        OptionalLong.of(time.getMicros()))),
                STORED_REPLY);
    }

    /**
     * The import wins a tie with a report. It also wins one with the value of a job, the only write that has a
     * replaced write time: in a repeated import, an earlier line of the key keeps the floor of a future report.
     */
    private static boolean isLater(WriteInfo found, long eventTimeMillis) {
        if (found.eventTimeMillis().isPresent()) {
            return found.eventTimeMillis().getAsLong() > eventTimeMillis;
        }
        return found.replacedWriteTimeMicros().isPresent()
                ? found.getFloorMillis() > eventTimeMillis
                : found.getFloorMillis() >= eventTimeMillis;
    }
}
