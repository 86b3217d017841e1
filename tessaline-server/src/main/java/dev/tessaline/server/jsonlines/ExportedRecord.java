package dev.tessaline.server.jsonlines;

import dev.tessaline.server.client.NodeClient;
import java.util.List;

/**
 * One line of an export.
 *
 * @param expiresAtMillis the Unix time of expiry, or {@link #ABSENT}
 * @param eventTimeMillis the event time given to SETNEWER, or {@link #ABSENT}
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are payloads that are never compared or modified.
record ExportedRecord(byte[] key, byte[] value, long expiresAtMillis, long eventTimeMillis) {
    static final long ABSENT = -1;

    /** Decodes the non-null {@code reply} to {@code GETRECORD key}. */
    static ExportedRecord fromReply(byte[] key, Object reply) {
        List<?> fields = (List<?>) reply;
        return new ExportedRecord(key, (byte[]) fields.get(0), (Long) fields.get(1), (Long) fields.get(2));
    }

    /** Returns the command that stores this record. */
    List<byte[]> toCommand() {
        List<byte[]> command = eventTimeMillis == ABSENT
                ? NodeClient.createCommand("SET", key, value)
                : NodeClient.createCommand("RESTOREREPORT", key, eventTimeMillis, value);
        if (expiresAtMillis != ABSENT) {
            command.addAll(NodeClient.createCommand("PXAT", expiresAtMillis));
        }
        return command;
    }

    boolean isExpired(long nowMillis) {
        return expiresAtMillis != ABSENT && expiresAtMillis <= nowMillis;
    }
}
