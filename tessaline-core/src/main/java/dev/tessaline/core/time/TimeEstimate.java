package dev.tessaline.core.time;

import dev.tessaline.core.ring.Member;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * What a process knows about cluster time, as an offset from its monotonic clock.
 *
 * <p>The samples of each rack give an interval, and a silent rack counts as unbounded. If the wall clocks of at most one rack
 * are wrong, the median of the three intervals contains the true time. The estimate moves only as far as needed to lie in that
 * median, so neither a wrong clock nor a delayed reply moves it away from the true time.
 *
 * <p>The median is wide if two racks disagree and the third is silent. The cluster times that the nodes had before then decide.
 * If there are none, as after a start of all nodes, or if they disagree too, the time is only bounded. If the median is wide
 * although every rack answers, clocks are wrong in several racks and waiting would not help, so the median of all nodes decides.
 *
 * <p>A pause can stop all clocks of a rack, so the time that one rack has kept is only a lower bound until the other corroborates it.
 *
 * @param offsetMicros the last exact offset, or empty if there has been none
 * @param bounds the offsets that are possible now
 */
record TimeEstimate(OptionalLong offsetMicros, TimeBounds bounds) {
    static final TimeEstimate NONE = new TimeEstimate(OptionalLong.empty(), TimeBounds.UNKNOWN);

    private static final long TOLERANCE_MICROS = ClusterClock.TOLERANCE.toNanos() / 1000;

    /**
     * Returns the estimate after one round. Its bounds are unknown unless {@code samples} cover two racks.
     *
     * @param wallOffsetMicros the offset of the local wall clock, from which the first estimate starts
     */
    TimeEstimate applySamples(List<ClockSample> samples, long wallOffsetMicros) {
        List<TimeBounds> racks = findRackOffsets(samples);
        TimeBounds possible = TimeBounds.findMedian(racks);
        boolean allRacksAnswered = racks.stream().allMatch(TimeBounds::isKnown);
        if (possible.isKnown() && possible.getWidthMicros() > TOLERANCE_MICROS) {
            TimeBounds kept = possible.clampBounds(findClusterOffsets(samples));
            possible = allRacksAnswered || isCorroborated(kept, samples)
                    ? kept
                    : new TimeBounds(kept.earliestMicros(), possible.latestMicros());
        }
        if (possible.getWidthMicros() > TOLERANCE_MICROS && !allRacksAnswered) {
            return new TimeEstimate(offsetMicros, possible);
        }
        // Delays alone widen the median of three racks by at most the tolerance on each side.
        long preferredMicros = possible.getWidthMicros() > 2 * TOLERANCE_MICROS
                ? TimeBounds.findMedian(
                                samples.stream().map(ClockSample::getWallOffset).toList())
                        .earliestMicros()
                : offsetMicros.orElse(wallOffsetMicros);
        long newOffsetMicros = possible.clampValue(preferredMicros);
        return new TimeEstimate(OptionalLong.of(newOffsetMicros), TimeBounds.ofExact(newOffsetMicros));
    }

    private static List<TimeBounds> findRackOffsets(List<ClockSample> samples) {
        return IntStream.range(0, Member.RACK_COUNT)
                .mapToObj(rack -> TimeBounds.findMedian(samples.stream()
                        .filter(sample -> sample.rack() == rack)
                        .map(ClockSample::getWallOffset)
                        .toList()))
                .toList();
    }

    /** Returns whether nodes of two racks have a time that agrees with {@code offsets}. */
    private static boolean isCorroborated(TimeBounds offsets, List<ClockSample> samples) {
        return samples.stream()
                        .filter(sample -> sample.getDistanceMicros(offsets) <= TOLERANCE_MICROS)
                        .map(ClockSample::rack)
                        .distinct()
                        .count()
                > 1;
    }

    /** Spans the nodes' cluster times. Nodes whose wall clock confirms theirs take precedence, since a faulty clock may drift. */
    private static TimeBounds findClusterOffsets(List<ClockSample> samples) {
        List<ClockSample> established =
                samples.stream().filter(ClockSample::hasClusterTime).toList();
        List<ClockSample> confirmed = established.stream()
                .filter(sample -> sample.getWallClockErrorMicros() <= TOLERANCE_MICROS)
                .toList();
        return (confirmed.isEmpty() ? established : confirmed)
                .stream()
                        .map(ClockSample::getClusterOffset)
                        .reduce(TimeBounds::extendTo)
                        .orElse(TimeBounds.UNKNOWN);
    }
}
