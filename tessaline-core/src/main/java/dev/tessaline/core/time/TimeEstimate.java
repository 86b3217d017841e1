package dev.tessaline.core.time;

import dev.tessaline.core.ring.Member;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a process knows about cluster time, as an offset from its monotonic clock.
 *
 * <p>The samples of each rack give an interval, and a silent rack counts as unbounded. If the wall clocks of at most one rack
 * are wrong, the median of the three intervals contains the true time. The estimate moves only as far as needed to lie in that
 * median, so neither a wrong clock nor a delayed reply moves it away from the true time.
 *
 * <p>The median is wide if two racks disagree and the third is silent. The cluster times that the nodes had before then decide.
 * If there are none, as after a start of all nodes, those that two racks remember do. If they disagree too, the time is only
 * bounded, unless one rack's clocks show a time before its last known boot. If the median is wide
 * although every rack answers, clocks are wrong in several racks and waiting would not help, so the median of all nodes decides.
 *
 * <p>All clocks of a rack can stop in a pause, or jump ahead together, so the time that one rack has kept counts only if the other corroborates it.
 *
 * @param offsetMicros the last exact offset, or empty if there has been none
 * @param bounds the offsets that are possible now
 * @param remainingRefinementCount the rounds in which a first estimate still moves to the peers' cluster time. The first samples of a
 *     process often have long round trips.
 */
record TimeEstimate(OptionalLong offsetMicros, TimeBounds bounds, int remainingRefinementCount) {
    static final TimeEstimate NONE = new TimeEstimate(OptionalLong.empty(), TimeBounds.UNKNOWN, 0);
    static final long MAX_ROUTINE_STEP_MICROS = 100_000;

    private static final int REFINEMENT_ROUND_COUNT = 5;

    private static final long TOLERANCE_MICROS = ClusterClock.TOLERANCE.toNanos() / 1000;

    /**
     * Returns the estimate after one round. Its bounds are unknown unless {@code samples} cover two racks.
     *
     * @param samples the local sample, and then those of the peers
     * @param silentMembers members whose clocks count as unbounded, so that a rack is known only if most of its nodes have answered
     */
    TimeEstimate applySamples(List<ClockSample> samples, List<Member> silentMembers) {
        List<TimeBounds> racks = findRackOffsets(samples, silentMembers);
        TimeBounds possible = TimeBounds.findMedian(racks);
        boolean allRacksAnswered = racks.stream().allMatch(TimeBounds::isKnown);
        if (possible.isKnown() && possible.getWidthMicros() > TOLERANCE_MICROS) {
            TimeBounds kept = possible.clampBounds(findClusterOffsets(samples));
            if (allRacksAnswered || isCorroborated(kept, samples)) {
                possible = kept;
            }
            if (possible.getWidthMicros() > TOLERANCE_MICROS) {
                possible = possible.clampBounds(findOffsetsBesideResetRack(samples));
            }
        }
        if (possible.getWidthMicros() > TOLERANCE_MICROS && !allRacksAnswered) {
            return new TimeEstimate(offsetMicros, possible, remainingRefinementCount);
        }
        // Delays alone widen the median of three racks by at most the tolerance on each side.
        if (possible.getWidthMicros() > 2 * TOLERANCE_MICROS) {
            TimeBounds median = TimeBounds.findMedian(
                    samples.stream().map(ClockSample::getWallOffset).toList());
            return createExact(possible.clampValue(median.earliestMicros()), 0);
        }
        if (offsetMicros.isEmpty()) {
            return createFirstEstimate(samples, possible);
        }
        TimeBounds peerOffsets = remainingRefinementCount > 0 ? findPeerOffsets(samples) : TimeBounds.UNKNOWN;
        return createExact(
                possible.clampValue(peerOffsets.clampValue(offsetMicros.getAsLong())),
                Math.max(0, remainingRefinementCount - 1));
    }

    /** Returns whether {@code next} is a large step from this estimate or, for a first one, from the cluster time of a sampled node. */
    boolean isLargeStep(TimeEstimate next, List<ClockSample> samples) {
        if (offsetMicros.isPresent()) {
            return next.bounds.extendTo(bounds).getWidthMicros() > MAX_ROUTINE_STEP_MICROS;
        }
        return samples.stream()
                .filter(ClockSample::hasClusterTime)
                .anyMatch(sample -> sample.getClusterOffset().getDistanceMicros(next.bounds) > MAX_ROUTINE_STEP_MICROS);
    }

    private static TimeEstimate createExact(long offsetMicros, int remainingRefinementCount) {
        return new TimeEstimate(
                OptionalLong.of(offsetMicros), TimeBounds.ofExact(offsetMicros), remainingRefinementCount);
    }

    /**
     * With a rack down, {@code possible} spans an error of the local wall clock, so that clock decides last. The time that this machine
     * remembers by its boot clock comes first, unless it is behind the peers', because a pause can delay either but advances neither.
     */
    private static TimeEstimate createFirstEstimate(List<ClockSample> samples, TimeBounds possible) {
        ClockSample local = samples.getFirst();
        TimeBounds peerOffsets = findPeerOffsets(samples);
        long preferredMicros = local.getWallOffset().latestMicros();
        List<TimeBounds> remembered = local.getRememberedOffsets();
        if (!remembered.isEmpty()) {
            TimeBounds byBootClock = remembered.getFirst();
            TimeBounds byWallClock = remembered.getLast();
            if (byBootClock.getDistanceMicros(possible) <= MAX_ROUTINE_STEP_MICROS
                    && byBootClock.latestMicros() >= peerOffsets.earliestMicros()) {
                return createExact(possible.clampValue(byBootClock.latestMicros()), 0);
            }
            if (byWallClock.getDistanceMicros(possible) <= MAX_ROUTINE_STEP_MICROS) {
                preferredMicros = byWallClock.latestMicros();
            }
        }
        return createExact(possible.clampValue(peerOffsets.clampValue(preferredMicros)), REFINEMENT_ROUND_COUNT);
    }

    /** Returns the median of the peers' cluster times, which is unknown if none has one. */
    private static TimeBounds findPeerOffsets(List<ClockSample> samples) {
        return TimeBounds.findMedian(samples.stream()
                .skip(1)
                .filter(ClockSample::hasClusterTime)
                .map(ClockSample::getClusterOffset)
                .toList());
    }

    private static List<TimeBounds> findRackOffsets(List<ClockSample> samples, List<Member> silentMembers) {
        return IntStream.range(0, Member.RACK_COUNT)
                .mapToObj(rack -> TimeBounds.findMedian(Stream.concat(
                                samples.stream()
                                        .filter(sample -> sample.rack() == rack)
                                        .map(ClockSample::getWallOffset),
                                silentMembers.stream()
                                        .filter(member -> member.rack() == rack)
                                        .map(_ -> TimeBounds.UNKNOWN))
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

    /**
     * If all wall clocks of one rack are provably wrong, as after a power loss that resets them, those of the other rack are right. Spans
     * them and the times that their nodes have kept, which must agree.
     */
    private static TimeBounds findOffsetsBesideResetRack(List<ClockSample> samples) {
        List<ClockSample> others =
                samples.stream().filter(sample -> !sample.hasResetWallClock()).toList();
        if (countRacks(others) != 1 || countRacks(samples) != 2) {
            return TimeBounds.UNKNOWN;
        }
        return others.stream()
                .map(sample -> sample.getWallOffset().extendTo(sample.getKeptOffset()))
                .reduce(TimeBounds::extendTo)
                .filter(offsets -> offsets.getWidthMicros() <= TOLERANCE_MICROS)
                .orElse(TimeBounds.UNKNOWN);
    }

    private static long countRacks(List<ClockSample> samples) {
        return samples.stream().map(ClockSample::rack).distinct().count();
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
                        .orElseGet(() -> findRememberedOffsets(samples));
    }

    /** Spans the times that the nodes remember by their wall clocks, if those agree and cover two racks. Each corrects an earlier error. */
    private static TimeBounds findRememberedOffsets(List<ClockSample> samples) {
        List<ClockSample> remembering = samples.stream()
                .filter(sample -> !sample.getRememberedOffsets().isEmpty())
                .toList();
        if (countRacks(remembering) < 2) {
            return TimeBounds.UNKNOWN;
        }
        return remembering.stream()
                .map(sample -> sample.getRememberedOffsets().getLast())
                .reduce(TimeBounds::extendTo)
                .filter(offsets -> offsets.getWidthMicros() <= TOLERANCE_MICROS)
                .orElse(TimeBounds.UNKNOWN);
    }
}
