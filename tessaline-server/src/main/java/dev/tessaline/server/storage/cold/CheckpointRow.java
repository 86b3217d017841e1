package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import dev.tessaline.server.storage.directory.RecordIds;
import dev.tessaline.server.storage.format.ColdFamily;
import java.nio.ByteBuffer;

/**
 * The one row of {@link ColdFamily#CHECKPOINT}. A release ignores the fields after those that it knows.
 *
 * <pre>checkpoint, maxTimestampMicros, erasurePosition (long) | hasReportHistory (byte) | requiredLogPosition, loadCount (long)
 * | uncompactedRanges | tablesId (long)</pre>
 *
 * @param checkpoint the log position before which every change is in the tables, or was overwritten in the log
 * @param requiredLogPosition a position that the log had durably reached; a shorter log lacks those overwrites
 * @param loadCount the number of ingestions, with which the metadata recognizes older tables
 * @param uncompactedRanges erased ranges that await a compaction; a hint, which an earlier release drops
 * @param tablesId see {@link RecordIds}; omitted while it is unknown
 */
record CheckpointRow(
        long checkpoint,
        long maxTimestampMicros,
        long erasurePosition,
        boolean hasReportHistory,
        long requiredLogPosition,
        long loadCount,
        RangeSet uncompactedRanges,
        long tablesId) {
    static CheckpointRow decode(byte[] row) {
        ByteBuffer fields = ByteBuffer.wrap(row);
        long checkpoint = fields.getLong();
        long maxTimestampMicros = fields.getLong();
        // The row of format 1 has two fields. Without the fourth, any record may have a report history.
        long erasurePosition = fields.hasRemaining() ? fields.getLong() : checkpoint;
        boolean hasReportHistory = fields.hasRemaining() ? fields.get() != 0 : maxTimestampMicros != Long.MIN_VALUE;
        long requiredLogPosition = fields.hasRemaining() ? fields.getLong() : 0;
        long loadCount = fields.hasRemaining() ? fields.getLong() : 0;
        var rest = new WireReader(row, fields.position(), fields.remaining());
        return new CheckpointRow(
                checkpoint,
                maxTimestampMicros,
                erasurePosition,
                hasReportHistory,
                requiredLogPosition,
                loadCount,
                rest.getRemainingBytes() > 0 ? RangeSet.decode(rest) : RangeSet.EMPTY,
                rest.getRemainingBytes() > 0 ? rest.readLong() : RecordIds.UNKNOWN_ID);
    }

    byte[] encode() {
        var rest = new WireWriter();
        uncompactedRanges.encode(rest);
        if (tablesId != RecordIds.UNKNOWN_ID) {
            rest.writeLong(tablesId);
        }
        return ByteBuffer.allocate(5 * Long.BYTES + 1 + rest.size())
                .putLong(checkpoint)
                .putLong(maxTimestampMicros)
                .putLong(erasurePosition)
                .put((byte) (hasReportHistory ? 1 : 0))
                .putLong(requiredLogPosition)
                .putLong(loadCount)
                .put(rest.toByteArray())
                .array();
    }
}
