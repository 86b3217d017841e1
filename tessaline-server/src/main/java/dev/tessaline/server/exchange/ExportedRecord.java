package dev.tessaline.server.exchange;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.core.replication.JobUpdate;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.ValueType;
import dev.tessaline.server.client.ClientException;
import dev.tessaline.server.client.NodeClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One line of an export.
 *
 * @param value for a hash, the encoding of its {@link HashFields}
 * @param expiresAtMillis the Unix time of expiry, or {@link #ABSENT}
 * @param eventTimeMillis the event time given to SETNEWER, the latest one of the fields of a hash, or {@link #ABSENT}
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are payloads that are never compared or modified.
record ExportedRecord(byte[] key, byte[] value, long expiresAtMillis, long eventTimeMillis, ValueType type) {
    static final long ABSENT = -1;
    static final int TICKET_INDEX = 2;

    /** The year 1973 in milliseconds, and the year 5138 in seconds. */
    private static final long MIN_PLAUSIBLE_TIME_MILLIS = 100_000_000_000L;

    /** Creates the record of a string. */
    ExportedRecord(byte[] key, byte[] value, long expiresAtMillis, long eventTimeMillis) {
        this(key, value, expiresAtMillis, eventTimeMillis, ValueType.STRING);
    }

    static ExportedRecord ofHash(byte[] key, HashFields hash, long expiresAtMillis) {
        return new ExportedRecord(key, hash.toBytes(), expiresAtMillis, hash.getMaxEventTimeMillis(), ValueType.HASH);
    }

    /** Adds a field that {@code hash} lacks. {@code eventTimeMillis} may be {@link #ABSENT}. */
    static void addField(HashFields hash, byte[] name, byte[] value, long eventTimeMillis) {
        if (eventTimeMillis == ABSENT) {
            hash.setField(name, value, HashFields.NO_TIME);
        } else {
            hash.restoreField(name, value, eventTimeMillis);
        }
    }

    static boolean looksLikeSeconds(long timeMillis) {
        return timeMillis != ABSENT && timeMillis < MIN_PLAUSIBLE_TIME_MILLIS;
    }

    static boolean looksLikeMicroseconds(long timeMillis) {
        return timeMillis > EventTimeWrite.MAX_EVENT_TIME_MILLIS;
    }

    /** Decodes the non-null {@code reply} to {@code GETRECORD key}. */
    static ExportedRecord fromReply(byte[] key, Object reply) {
        List<?> fields = (List<?>) reply;
        if (!(fields.get(0) instanceof List<?> hashFields)) {
            return new ExportedRecord(key, (byte[]) fields.get(0), (Long) fields.get(1), (Long) fields.get(2));
        }
        var hash = new HashFields(HashFields.NO_TIME);
        for (Object element : hashFields) {
            List<?> field = (List<?>) element;
            addField(hash, (byte[]) field.get(0), (byte[]) field.get(1), (Long) field.get(2));
        }
        return ofHash(key, hash, (Long) fields.get(1));
    }

    /** Returns the command that reads the key of this record. */
    List<byte[]> toCommand() {
        return type == ValueType.HASH
                ? NodeClient.createCommand("IMPORTRECORD", key, "", value, ABSENT, expiresAtMillis, "HASH")
                : NodeClient.createCommand("IMPORTRECORD", key, "", value, eventTimeMillis, expiresAtMillis);
    }

    /** Like {@link #toCommand}, for a value whose time is unknown, so that every report may replace it. */
    List<byte[]> toUndatedCommand() {
        List<byte[]> command = new ArrayList<>(toCommand());
        command.addAll(NodeClient.createCommand("UNDATED"));
        return command;
    }

    /** Returns whether {@code failure} is that of a ticket which a purge has outdated, as after a pause of the import. */
    static boolean isPurgedTicket(ClientException failure) {
        return String.valueOf(failure.getMessage()).endsWith(JobUpdate.PURGE_ERROR_SUFFIX);
    }

    /** Returns {@code command} with the ticket in {@code reply}, without one after a {@link #isPurgedTicket}, or nothing if it is done. */
    static Optional<List<byte[]>> confirmTicket(List<byte[]> command, @Nullable Object reply) {
        if (reply instanceof byte[] || reply instanceof ClientException) {
            List<byte[]> repetition = new ArrayList<>(command);
            repetition.set(TICKET_INDEX, reply instanceof byte[] ticket ? ticket : new byte[0]);
            return Optional.of(repetition);
        }
        return Optional.empty();
    }

    /** Returns this record with its event times lowered to {@code timeMillis}, which the latest one exceeds. */
    ExportedRecord withEventTime(long timeMillis) {
        if (type == ValueType.HASH) {
            HashFields hash = HashFields.fromBytes(value);
            hash.lowerTimes(timeMillis);
            return ofHash(key, hash, expiresAtMillis);
        }
        return new ExportedRecord(key, value, expiresAtMillis, timeMillis);
    }

    boolean isExpired(long nowMillis) {
        return expiresAtMillis != ABSENT && expiresAtMillis <= nowMillis;
    }
}
