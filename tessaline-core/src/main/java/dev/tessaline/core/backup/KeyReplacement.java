package dev.tessaline.core.backup;

import dev.tessaline.core.backup.KeyReplacer.Result;
import dev.tessaline.core.backup.KeyReplacer.Selection;
import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.JobTicket;
import dev.tessaline.core.replication.JobUpdate;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code restore --match} does with one key. Unless the run is dry, it changes the revision of a key that it
 * leaves too, so that no earlier write appears afterwards.
 *
 * <pre>
 * reply: floor of the replaced record in milliseconds | undated: 1 bit | replaced: 1 bit
 * </pre>
 *
 * The first flag alone stands for a key that is left undecided.
 */
public final class KeyReplacement extends JobUpdate {
    private static final long UNCHANGED_REPLY = 0;
    private static final long REPLACED_FLAG = 1;
    private static final long UNDATED_FLAG = 2;
    private static final long UNDECIDED_REPLY = UNDATED_FLAG;
    private static final int FLAG_COUNT = 2;

    private final Selection selection;

    KeyReplacement(KeyedValue record, Selection selection, @Nullable JobTicket ticket) {
        super(record.key(), record.value(), ticket);
        this.selection = selection;
    }

    public static KeyReplacement decode(WireReader reader) {
        KeyedValue record = KeyedValue.decode(reader);
        JobTicket ticket = reader.readNullable(JobTicket::decode);
        var selection = new Selection(reader.readLong(), reader.readLong(), reader.readBoolean(), reader.readLong());
        return new KeyReplacement(record, selection, ticket);
    }

    @Override
    public void encode(WireWriter writer) {
        super.encode(writer);
        writer.writeLong(selection.minTimestampMicros());
        writer.writeLong(selection.maxTimestampMicros());
        writer.writeBoolean(selection.dryRun());
        writer.writeLong(selection.startMicros());
    }

    static Result decodeReply(Key key, long reply) {
        if (reply == UNDECIDED_REPLY) {
            return new Result(1, 0, 0, 0, 1, List.of(key.toString()));
        }
        return new Result(
                1,
                reply & REPLACED_FLAG,
                (reply >> FLAG_COUNT) * 1000,
                (reply & UNDATED_FLAG) == 0 ? 0 : 1,
                0,
                List.of());
    }

    @Override
    protected long getJobStartMicros() {
        return selection.startMicros();
    }

    @Override
    protected boolean isRepeated() {
        return selection.repeated();
    }

    /** A report whose event time the given times enclose is bad whenever it arrives. */
    @Override
    protected boolean mayWriteTwice(KeyState state) {
        return selection.maxTimestampMicros() != Long.MAX_VALUE
                && findChangedEventTimeMillis(state).stream()
                        .anyMatch(timeMillis -> selection.isWithinBounds(timeMillis * 1000));
    }

    /** Any other task fails, and so is repeated. The command of release 0.7.0 marks no task, and would ignore this reply. */
    @Override
    protected UpdateResult createUndecidedResult(KeyState state) {
        return selection.repeated() ? UpdateResult.ofNoChange(UNDECIDED_REPLY) : super.createUndecidedResult(state);
    }

    @Override
    protected UpdateResult planWrite(KeyState state, UpdateTime time) {
        VersionedValue record = getRecord();
        byte[] value = Expiry.isExpired(record.expiresAtMillis(), time.now()) ? null : record.value();
        if (value == null && !state.hasValue()) {
            return createResult(record.version().hasReportHistory() ? keepAbsent(state, time) : state, UNCHANGED_REPLY);
        }
        if (value != null && holdsRecord(state)) {
            return createResult(state, UNCHANGED_REPLY);
        }
        if (mayMissDelete(state, time)) {
            return UpdateResult.ofError(
                    "tombstones were purged while the command was paused or its replicas restarted, so absent keys may have been deleted "
                            + "during the command, and were not restored; a repeated command restores them whatever --changed-before is");
        }
        boolean undated = isUndated(state);
        OptionalLong selectedMicros = undated
                ? OptionalLong.of(
                        Math.clamp(time.getMicros(), selection.minTimestampMicros(), selection.maxTimestampMicros()))
                : findSelectedMicros(state);
        if (selectedMicros.isEmpty()) {
            return createResult(state, UNCHANGED_REPLY);
        }
        WriteInfo info = mergeFloors(state, time);
        Version floor = info.floor();
        if (record.getEventTimeMillis().isEmpty()
                && !(value != null && record.isHash() && record.version().hasReportHistory())) {
            // A late report from after --changed-before must still apply.
            long writtenMicros = Math.clamp(selection.maxTimestampMicros(), 0, time.getMicros());
            long floorMicros = Math.max(floor.timestampMicros(), writtenMicros);
            // The reports between a string and that floor can still be replayed.
            WriteInfo backupInfo = record.getWriteInfo();
            floor = value == null || record.isHash()
                    ? Version.createFloor(floorMicros)
                    : WriteInfo.createRestoredFloor(
                            floorMicros, backupInfo.getRestoredValueTimeMillis().orElse(backupInfo.getFloorMillis()));
        }
        KeyState newState = replaceValue(state, value, floor, time)
                .withWriteInfo(new WriteInfo(
                        floor,
                        info.floorSetByReport()
                                && floor.timestampMicros() == info.floor().timestampMicros(),
                        record.getEventTimeMillis(),
                        time.getMicros(),
                        selectedMicros));
        return createResult(
                record.version().hasReportHistory() ? newState.withReportHistory() : newState,
                (state.getWriteInfo().getFloorMillis() << FLAG_COUNT) | (undated ? UNDATED_FLAG : 0) | REPLACED_FLAG);
    }

    /** Every field of a hash gets the {@code floor} of the key, so that none admits a report that it has ignored. */
    private KeyState replaceValue(KeyState state, byte @Nullable [] value, Version floor, UpdateTime time) {
        if (value == null) {
            return state.withoutValue(time);
        }
        if (!getRecord().isHash()) {
            return state.withValue(value, getRecord().expiresAtMillis(), time);
        }
        HashFields hash = readHash();
        hash.replaceFloors(floor.timestampMicros() / 1000);
        return state.withHash(hash, getRecord().expiresAtMillis(), time);
    }

    private UpdateResult createResult(KeyState newState, long reply) {
        return selection.dryRun() ? UpdateResult.ofNoChange(reply) : UpdateResult.ofChange(newState, reply);
    }

    /** Makes an absent key reject the reports that it rejected in the backup. The same times select it as before. */
    private KeyState keepAbsent(KeyState state, UpdateTime time) {
        WriteInfo floorInfo = mergeFloors(state, time);
        if (state.hasReportHistory() && floorInfo.equals(state.getWriteInfo())) {
            return state;
        }
        WriteInfo times = isUndated(state) ? WriteInfo.NONE : state.getWriteInfo();
        return state.withReportHistory().withWriteInfo(floorInfo.withTimesOf(times));
    }

    /** Returns the write info with the higher floor, of the key and the backup. A wrong one of the backup counts as the present. */
    private WriteInfo mergeFloors(KeyState state, UpdateTime time) {
        if (!getRecord().version().hasReportHistory()) {
            return state.getWriteInfo();
        }
        WriteInfo info = getRecord().getWriteInfo();
        boolean valid =
                info.getFloorMillis() <= (info.floorSetByReport() ? time.maxValidFloorMillis() : time.getMillis());
        WriteInfo backupInfo = valid ? info : WriteInfo.ofBlindWrite(Version.createFloor(time.getMicros()));
        return state.getWriteInfo().admitsReport(backupInfo.floor()) ? backupInfo : state.getWriteInfo();
    }

    /** Returns whether the key has no value, and a purge removes its time or has done so. That must not change the result. */
    private boolean isUndated(KeyState state) {
        WriteInfo info = state.getWriteInfo();
        return !state.hasValue()
                && ((info.writeTimeMicros() == 0 && info.eventTimeMillis().isEmpty())
                        || (!state.hasReportHistory() && info.writeTimeMicros() < selection.startMicros()));
    }

    /** Returns the first time of the key's last write that is within the bounds. */
    private OptionalLong findSelectedMicros(KeyState state) {
        WriteInfo info = state.getWriteInfo();
        return Stream.of(
                        info.replacedWriteTimeMicros().stream(),
                        findChangedEventTimeMillis(state).stream().map(timeMillis -> timeMillis * 1000),
                        OptionalLong.of(info.writeTimeMicros()).stream())
                .flatMapToLong(times -> times)
                .filter(selection::isWithinBounds)
                .findFirst();
    }

    /**
     * Returns the event time of the report by which the key differs from the backup. If only its expiry differs, the
     * write time dates that. A hash has one only if all fields that differ are reports within the bounds, since the others would revert too.
     */
    private OptionalLong findChangedEventTimeMillis(KeyState state) {
        VersionedValue record = getRecord();
        if (!state.isHash()) {
            OptionalLong eventTimeMillis = state.getWriteInfo().eventTimeMillis();
            boolean unchanged = state.hasValue()
                    && eventTimeMillis.equals(record.getEventTimeMillis())
                    && Arrays.equals(state.getValue(), record.value());
            return unchanged ? OptionalLong.empty() : eventTimeMillis;
        }
        HashFields hash = state.readHash();
        HashFields backup = record.isHash() ? readHash() : new HashFields(HashFields.NO_TIME);
        List<HashFields.Field> changedFields = hash.getFields().stream()
                .filter(field -> !backup.hasField(field))
                .toList();
        boolean selected = backup.getFields().stream().allMatch(field -> hash.findValue(field.name()) != null)
                && changedFields.stream()
                        .allMatch(field -> field.eventTimeMillis() != HashFields.NO_TIME
                                && selection.isWithinBounds(field.eventTimeMillis() * 1000));
        return selected
                ? changedFields.stream()
                        .mapToLong(HashFields.Field::eventTimeMillis)
                        .max()
                : OptionalLong.empty();
    }

    /**
     * Returns whether a purge may have erased the tombstone of a DEL from after the job's start, which must stay. A
     * round in the future comes from wrong clocks; later tombstones exceed it, and are not due yet.
     */
    private boolean mayMissDelete(KeyState state, UpdateTime time) {
        return state.getWriteInfo().floor().isNone()
                && !selection.dryRun()
                && selection.maxTimestampMicros() != Long.MAX_VALUE
                && selection.startMicros() != 0
                && selection.startMicros() <= state.getPurgedRound()
                && state.getPurgedRound() <= time.now().latestMicros();
    }
}
