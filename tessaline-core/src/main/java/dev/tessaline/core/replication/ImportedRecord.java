package dev.tessaline.core.replication;

import java.util.OptionalLong;

/**
 * The arguments of IMPORTRECORD.
 *
 * @param eventTimeMillis present for a report
 * @param fenceMicros the record replaces nothing with a higher timestamp, except by a later event time
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the array.
public record ImportedRecord(byte[] value, long expiresAtMillis, OptionalLong eventTimeMillis, long fenceMicros) {
    /** What became of a record. */
    public sealed interface Outcome {}

    /** The key holds the record if {@code stored}, and otherwise keeps a value that is later than the report. */
    public record Finished(boolean stored) implements Outcome {}

    /** Nothing was stored, because the key has a timestamp above the fence. */
    public record Fenced(long timestampMicros) implements Outcome {}
}
