package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Operations on ascending lists of disjoint intervals. */
public final class Intervals {
    private Intervals() {}

    public static <V> List<Interval<V>> select(IntervalSnapshot<V> snapshot, RangeSet ranges) {
        List<Interval<V>> intervals = new ArrayList<>();
        ranges.getRanges().forEach(range -> intervals.addAll(snapshot.getIntervals(range)));
        return intervals;
    }

    /** Returns the tokens of {@code ranges} up to {@code lastToken}. */
    public static RangeSet getPrefix(RangeSet ranges, long lastToken) {
        return ranges.intersect(RangeSet.of(new TokenRange(Long.MIN_VALUE, lastToken)));
    }

    /** Returns the start of {@code ranges} that has about {@code fraction} of their tokens. */
    public static RangeSet getFraction(RangeSet ranges, double fraction) {
        double remainingFraction = fraction * ranges.getRingFraction();
        for (TokenRange range : ranges.getRanges()) {
            if (remainingFraction < range.getRingFraction()) {
                return getPrefix(ranges, (long) (range.first() + Math.scalb(remainingFraction, Long.SIZE)));
            }
            remainingFraction -= range.getRingFraction();
        }
        return ranges;
    }

    /** Returns up to {@code maxCount} ranges from the start of {@code ranges}. */
    public static RangeSet getFirstRanges(RangeSet ranges, int maxCount) {
        List<TokenRange> list = ranges.getRanges();
        return list.size() <= maxCount ? ranges : RangeSet.of(list.subList(0, maxCount));
    }

    public static <V> RangeSet getRanges(List<Interval<V>> intervals) {
        return findRanges(intervals, _ -> true);
    }

    public static <V> RangeSet findRanges(List<Interval<V>> intervals, Predicate<Interval<V>> predicate) {
        return RangeSet.of(
                intervals.stream().filter(predicate).map(Interval::range).toList());
    }

    public static <V> List<Interval<V>> decode(WireReader reader, Function<WireReader, V> valueDecoder) {
        return reader.readList(_ -> new Interval<>(TokenRange.decode(reader), valueDecoder.apply(reader)));
    }

    public static <V extends Encodable> void encode(WireWriter writer, List<Interval<V>> intervals) {
        writer.writeVarInt(intervals.size());
        for (Interval<V> interval : intervals) {
            interval.range().encode(writer);
            interval.value().encode(writer);
        }
    }
}
