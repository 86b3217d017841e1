package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.storage.format.ColdFamily;
import java.nio.ByteBuffer;

/**
 * The one row of {@link ColdFamily#CHECKPOINT}. A release ignores the fields after those that it knows.
 *
 * <pre>checkpoint, maxTimestampMicros, erasurePosition (long) | hasReportHistory (byte) | requiredLogPosition, loadCount (long)
 * | uncompactedRanges</pre>
 *
 * @param checkpoint the log position before which every change is in the tables, or was overwritten in the log
 * @param requiredLogPosition a position that the log had durably reached; a shorter log lacks those overwrites
 * @param loadCount the number of ingestions, with which the metadata recognizes older tables
 * @param uncompactedRanges erased ranges that await a compaction; a hint, which an earlier release drops
 */
record CheckpointRow(
        long checkpoint,
        long maxTimestampMicros,
        long erasurePosition,
        boolean hasReportHistory,
        long requiredLogPosition,
        long loadCount,
        RangeSet uncompactedRanges) {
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
                fields.hasRemaining() ? fields.getLong() : 0,
                fields.hasRemaining()
                        ? RangeSet.decode(new WireReader(row, fields.position(), fields.remaining()))
                        : RangeSet.EMPTY);
    }

    byte[] encode() {
        var ranges = new WireWriter();
        uncompactedRanges.encode(ranges);
        return ByteBuffer.allocate(5 * Long.BYTES + 1 + ranges.size())
                .putLong(checkpoint)
                .putLong(maxTimestampMicros)
                .putLong(erasurePosition)
                .put((byte) (hasReportHistory ? 1 : 0))
                .putLong(requiredLogPosition)
                .putLong(loadCount)
                .put(ranges.toByteArray())
                .array();
    }
}
