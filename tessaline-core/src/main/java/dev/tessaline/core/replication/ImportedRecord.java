package dev.tessaline.core.replication;

import dev.tessaline.core.store.ValueType;
import java.util.OptionalLong;

/**
 * The arguments of IMPORTRECORD.
 *
 * @param eventTimeMillis present for a report. The fields of a hash have their own.
 * @param ticket empty at first, and then that of the last {@link Unconfirmed}
 * @param undated whether the source does not know when the value was written, so that it must reject no report
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
public record ImportedRecord(
        byte[] value,
        long expiresAtMillis,
        OptionalLong eventTimeMillis,
        byte[] ticket,
        ValueType type,
        boolean undated) {
    /** Creates a record that is dated by its event times, or else by its import. */
    public ImportedRecord(
            byte[] value, long expiresAtMillis, OptionalLong eventTimeMillis, byte[] ticket, ValueType type) {
        this(value, expiresAtMillis, eventTimeMillis, ticket, type, false);
    }

    /** Creates the record of a string. */
    public ImportedRecord(byte[] value, long expiresAtMillis, OptionalLong eventTimeMillis, byte[] ticket) {
        this(value, expiresAtMillis, eventTimeMillis, ticket, ValueType.STRING);
    }

    /** What became of a record. */
    public sealed interface Outcome {}

    /** The key holds the record if {@code stored}, and otherwise keeps a value that is later than the report. */
    public record Finished(boolean stored) implements Outcome {}

    /** The job must send the record again with {@code ticket}, which proves that it is still running. */
    public record Unconfirmed(byte[] ticket) implements Outcome {}
}
