package dev.tessaline.core.backup;

import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import java.util.List;

/** Converts between the records of a replica and those of a backup. */
public final class BackupRecords {
    private BackupRecords() {}

    /** Returns {@code record} without its promise and change history, which concern only running proposals. */
    public static KeyedValue toBackupRecord(KeyedValue record) {
        RecordExtension extension = record.value().extension();
        return extension.isNone()
                ? record
                : new KeyedValue(
                        record.key(),
                        record.value()
                                .withExtension(new RecordExtension(
                                        Version.NONE, extension.writeInfo(), null, extension.valueType())));
    }

    /** Returns what a restore of the whole cluster stores for {@code records}. It omits the hidden records of release 0.6.0. */
    public static List<KeyedValue> toLoadedRecords(List<KeyedValue> records) {
        return records.stream()
                .filter(record -> !ReservationKeys.isReservationKey(record.key()))
                .map(BackupRecords::toBlindRecord)
                .toList();
    }

    /**
     * Moves the version of a proposal down to the timestamp of its floor. A report that arrives during the restore is
     * merged by its version alone, and a ballot would hide it although it is above the floor. The write id of a ballot is
     * unique, and exceeds that of every report.
     */
    private static KeyedValue toBlindRecord(KeyedValue record) {
        VersionedValue value = record.value();
        WriteInfo info = value.extension().writeInfo();
        if (info == null || info.floor().equals(value.version().withoutFlags())) {
            return record;
        }
        long floorMicros = info.floor().timestampMicros();
        var loadedInfo = new WriteInfo(
                // The write id of a SET may exceed the ballot's.
                info.floor().isReport() ? info.floor() : Version.createFloor(floorMicros),
                info.floorSetByReport(),
                info.eventTimeMillis(),
                info.writeTimeMicros(),
                info.replacedWriteTimeMicros());
        return new KeyedValue(
                record.key(),
                new VersionedValue(
                        new Version(floorMicros, value.version().writeId()),
                        value.value(),
                        value.expiresAtMillis(),
                        new RecordExtension(
                                Version.NONE,
                                loadedInfo,
                                null,
                                value.extension().valueType())));
    }
}
