package dev.tessaline.core.ownership.persistence;

import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The disk format of range records: one metadata entry per interval that is not {@link RangeRecord#EMPTY}.
 *
 * <pre>
 * key   = "ownership/range/" firstToken:hex
 * value = formatVersion:1 firstToken:8 lastToken:8 record
 * </pre>
 */
public final class RangeRecordCodec {
    private static final String KEY_PREFIX = "ownership/range/";
    private static final int FORMAT_VERSION = 1;

    private RangeRecordCodec() {}

    public static IntervalSnapshot<RangeRecord> loadRecords(MetadataStore store) {
        IntervalMap<RangeRecord> records = new IntervalMap<>(RangeRecord.EMPTY);
        store.load(KEY_PREFIX).forEach((key, value) -> {
            WireReader reader = new WireReader(value);
            reader.readFormatVersion(key, FORMAT_VERSION);
            records.put(reader.read(TokenRange::decode), reader.read(RangeRecord::decode));
        });
        return records.createSnapshot(Function.identity());
    }

    public static void addRecord(MetadataBatch batch, TokenRange range, RangeRecord record) {
        batch.put(formatKey(range), writer -> {
            writer.writeByte(FORMAT_VERSION);
            range.encode(writer);
            record.encode(writer);
        });
    }

    /** Returns the batch that applies the ascending {@code changes} to the persisted {@code previous} records. */
    public static MetadataBatch encodeChanges(
            IntervalSnapshot<RangeRecord> previous, List<Interval<RangeRecord>> changes) {
        IntervalSnapshot<RangeRecord> next = previous.withIntervals(changes);
        RangeSet affected = RangeSet.of(changes.stream()
                .map(change -> includeNeighbours(change.range()))
                .toList());
        MetadataBatch batch = new MetadataBatch();
        findMissingIntervals(previous, next, affected).forEach(interval -> batch.delete(formatKey(interval.range())));
        findMissingIntervals(next, previous, affected)
                .forEach(interval -> addRecord(batch, interval.range(), interval.value()));
        return batch;
    }

    /** A change can also shorten or absorb the intervals next to it. */
    private static TokenRange includeNeighbours(TokenRange range) {
        return new TokenRange(
                Math.max(range.first(), Long.MIN_VALUE + 1) - 1, Math.min(range.last(), Long.MAX_VALUE - 1) + 1);
    }

    /** Returns the whole intervals of {@code source} that overlap {@code ranges} and are not in {@code other}. */
    private static Stream<Interval<RangeRecord>> findMissingIntervals(
            IntervalSnapshot<RangeRecord> source, IntervalSnapshot<RangeRecord> other, RangeSet ranges) {
        return ranges.getRanges().stream()
                .flatMap(range -> source.getIntervals(range).stream())
                .map(clipped -> source.getInterval(clipped.range().first()))
                .filter(interval -> !interval.value().equals(RangeRecord.EMPTY)
                        && !interval.equals(other.getInterval(interval.range().first())));
    }

    private static String formatKey(TokenRange range) {
        return KEY_PREFIX + HexFormat.of().toHexDigits(range.first());
    }
}
