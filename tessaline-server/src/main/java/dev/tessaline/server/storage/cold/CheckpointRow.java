package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.format.ColdFamily;
import java.nio.ByteBuffer;

/**
 * The one row of {@link ColdFamily#CHECKPOINT}. A release ignores the fields after those that it knows.
 *
 * <pre>checkpoint, maxTimestampMicros, erasurePosition (long) | hasReportHistory (byte) | requiredLogPosition, loadCount (long)</pre>
 *
 * @param checkpoint the log position before which every change is in the tables, or was overwritten in the log
 * @param requiredLogPosition a position that the log had durably reached; a shorter log lacks those overwrites
 * @param loadCount the number of ingestions, with which the metadata recognizes older tables
 */
record CheckpointRow(
        long checkpoint,
        long maxTimestampMicros,
        long erasurePosition,
        boolean hasReportHistory,
        long requiredLogPosition,
        long loadCount) {
    static CheckpointRow decode(byte[] row) {
        ByteBuffer fields = ByteBuffer.wrap(row);
        long checkpoint = fields.getLong();
        long maxTimestampMicros = fields.getLong();
        // The row of format 1 has two fields. Without the fourth, any record may have a report history.
        return new CheckpointRow(
                checkpoint,
                maxTimestampMicros,
                fields.hasRemaining() ? fields.getLong() : checkpoint,
                fields.hasRemaining() ? fields.get() != 0 : maxTimestampMicros != Long.MIN_VALUE,
                fields.hasRemaining() ? fields.getLong() : 0,
                fields.hasRemaining() ? fields.getLong() : 0);
    }

    byte[] encode() {
        return ByteBuffer.allocate(5 * Long.BYTES + 1)
                .putLong(checkpoint)
                .putLong(maxTimestampMicros)
                .putLong(erasurePosition)
                .put((byte) (hasReportHistory ? 1 : 0))
                .putLong(requiredLogPosition)
                .putLong(loadCount)
                .array();
    }
}
