package dev.tessaline.server.jsonlines;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.server.client.NodeClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One line of an export.
 *
 * @param expiresAtMillis the Unix time of expiry, or {@link #ABSENT}
 * @param eventTimeMillis the event time given to SETNEWER, or {@link #ABSENT}
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are payloads that are never compared or modified.
record ExportedRecord(byte[] key, byte[] value, long expiresAtMillis, long eventTimeMillis) {
    static final long ABSENT = -1;
    static final int TICKET_INDEX = 2;

    /** The year 1973 in milliseconds, and the year 5138 in seconds. */
    private static final long MIN_PLAUSIBLE_TIME_MILLIS = 100_000_000_000L;

    static boolean looksLikeSeconds(long timeMillis) {
        return timeMillis != ABSENT && timeMillis < MIN_PLAUSIBLE_TIME_MILLIS;
    }

    static boolean looksLikeMicroseconds(long timeMillis) {
        return timeMillis > EventTimeWrite.MAX_EVENT_TIME_MILLIS;
    }

    /** Decodes the non-null {@code reply} to {@code GETRECORD key}. */
    static ExportedRecord fromReply(byte[] key, Object reply) {
        List<?> fields = (List<?>) reply;
        return new ExportedRecord(key, (byte[]) fields.get(0), (Long) fields.get(1), (Long) fields.get(2));
    }

    /** Returns the command that reads the key of this record. */
    List<byte[]> toCommand() {
        return NodeClient.createCommand("IMPORTRECORD", key, "", value, eventTimeMillis, expiresAtMillis);
    }

    /** Returns {@code command} with the ticket in {@code reply}, or nothing if the command is done. */
    static Optional<List<byte[]>> confirmTicket(List<byte[]> command, @Nullable Object reply) {
        if (reply instanceof byte[] ticket) {
            List<byte[]> repetition = new ArrayList<>(command);
            repetition.set(TICKET_INDEX, ticket);
            return Optional.of(repetition);
        }
        return Optional.empty();
    }

    ExportedRecord withEventTime(long timeMillis) {
        return new ExportedRecord(key, value, expiresAtMillis, timeMillis);
    }

    boolean isExpired(long nowMillis) {
        return expiresAtMillis != ABSENT && expiresAtMillis <= nowMillis;
    }
}
