package dev.tessaline.core.time;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.messaging.MemberPoll;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.messaging.RpcMethod;
import dev.tessaline.core.ring.ClusterView;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster time of a proxy. It follows the cluster time of one node per rack, and the local wall clock has no vote.
 *
 * <p>A node's cluster time is wrong only after a pause or a jump of all its clocks, until it notices. So the time is
 * exact if two racks have exact times that agree, and otherwise bounded by the median of the racks. The same nodes are
 * asked for as long as they agree, because each needs a connection.
 */
public final class FollowerClock extends PolledClock {
    public static final RpcMethod<Empty, TimeBounds> GET_TIME =
            new RpcMethod<>(181, Lane.CONTROL, Empty::decode, TimeBounds::decode);

    /** Bounds the polls that thousands of proxies send to a cluster without an exact time. */
    private static final long MAX_RETRY_DELAY_MILLIS = 400;

    /** One failed round may have chosen a node that has just died. */
    private static final int MAX_FAILED_ROUND_COUNT = 5;

    /** TCP loses a request only with its connection, so earlier repetitions would just add to a node's overload. */
    private static final List<Duration> ATTEMPT_TIMEOUTS =
            Stream.of(250, 500, 800).map(Duration::ofMillis).toList();

    private final Environment environment;
    private final ClusterView cluster;
    private final MemberPoll<Empty, TimeBounds> poll;

    /** The nodes whose time has agreed with the last result. */
    private List<NodeId> sourceIds = List.of();

    private Runnable roundListener = () -> {};
    private long retryDelayMillis;
    private int failedRoundCount;

    /** The possible offsets of a node's time from the local monotonic clock. A delay only widens them. */
    private record Sample(NodeId node, boolean exact, TimeBounds offsets) {}

    public FollowerClock(Environment environment, Rpc rpc, ClusterView cluster) {
        super(environment);
        this.environment = environment;
        this.cluster = cluster;
        this.poll = new MemberPoll<>(environment, rpc, GET_TIME, ATTEMPT_TIMEOUTS);
    }

    /** Starts the rounds, and runs {@code listener} after each. */
    public void start(Runnable listener) {
        roundListener = listener;
        startRound();
    }

    /** Returns false once several rounds in a row have had answers from fewer than two racks. */
    public boolean reachesTwoRacks() {
        return failedRoundCount <= MAX_FAILED_ROUND_COUNT;
    }

    /** While the time is unknown, this is the last estimate. */
    @Override
    public long getAdvertisedTimeMillis() {
        TimeBounds offsets = getLastEstimate().bounds();
        return offsets.isKnown() ? offsets.addMicros(getMonotonicMicros()).getLatestMillis() : NO_PEER_TIME;
    }

    @Override
    void runRound(@Nullable TimeBounds checkedPeerOffsets) {
        long startMicros = getMonotonicMicros();
        long wallOffsetMicros = environment.clock().getWallTimeMicros() - startMicros;
        poll.collectResponses(chooseSources(), Empty.INSTANCE, new MemberPoll.Listener<>() {
            @Override
            public boolean isValid(MemberPoll.Response<TimeBounds> response) {
                return response.reply().isKnown() && response.getRoundTrip().compareTo(TOLERANCE) <= 0;
            }

            @Override
            public boolean isSufficient(List<MemberPoll.Response<TimeBounds>> responses) {
                return !findAgreeingOffsets(createSamples(responses)).isEmpty();
            }

            @Override
            public void onComplete(List<MemberPoll.Response<TimeBounds>> responses) {
                List<Sample> samples = createSamples(responses);
                failedRoundCount = samples.size() < 2 ? failedRoundCount + 1 : 0;
                TimeEstimate estimate = computeEstimate(samples);
                publishEstimate(estimate, startMicros, wallOffsetMicros, checkedPeerOffsets);
                scheduleNextRound(samples, estimate.bounds());
                roundListener.run();
            }
        });
    }

    private List<Member> chooseSources() {
        Map<Integer, List<Member>> membersByRack = cluster.getMembers().stream()
                .filter(member ->
                        !member.state().isDeparted() && !member.state().isStandby())
                .collect(Collectors.groupingBy(Member::rack, TreeMap::new, Collectors.toList()));
        return membersByRack.values().stream().map(this::chooseSource).toList();
    }

    /** A rack without a node that is UP is asked too, because that state can be outdated. */
    private Member chooseSource(List<Member> rackMembers) {
        List<Member> upMembers =
                rackMembers.stream().filter(member -> cluster.isUp(member.id())).toList();
        List<Member> candidates = upMembers.isEmpty() ? rackMembers : upMembers;
        return candidates.stream()
                .filter(member -> sourceIds.contains(member.id()))
                .findFirst()
                .orElseGet(() -> candidates.get(environment.random().nextInt(candidates.size())));
    }

    private static List<Sample> createSamples(List<MemberPoll.Response<TimeBounds>> responses) {
        return responses.stream()
                .map(response -> new Sample(
                        response.member().id(),
                        response.reply().isExact(),
                        new TimeBounds(
                                response.reply().earliestMicros() - response.replyNanos() / 1000,
                                response.reply().latestMicros() - response.requestNanos() / 1000)))
                .toList();
    }

    /** Returns the offsets of the exact samples that agree with an exact sample of another rack. */
    private static List<TimeBounds> findAgreeingOffsets(List<Sample> samples) {
        List<TimeBounds> exact =
                samples.stream().filter(Sample::exact).map(Sample::offsets).toList();
        return exact.stream()
                .filter(offsets -> exact.stream()
                                .filter(other -> other.getDistanceMicros(offsets) <= TOLERANCE_MICROS)
                                .count()
                        > 1)
                .toList();
    }

    /** An offset moves only as far as needed, so a delayed reply does not move it away from the true one. */
    private TimeEstimate computeEstimate(List<Sample> samples) {
        if (samples.size() < 2) {
            return TimeEstimate.NONE;
        }
        List<TimeBounds> agreeing = findAgreeingOffsets(samples);
        if (agreeing.isEmpty()) {
            List<TimeBounds> racks =
                    new ArrayList<>(samples.stream().map(Sample::offsets).toList());
            racks.addAll(Collections.nCopies(Member.RACK_COUNT - samples.size(), TimeBounds.UNKNOWN));
            return new TimeEstimate(OptionalLong.empty(), TimeBounds.findMedian(racks), 0);
        }
        TimeBounds possible = TimeBounds.findMedian(agreeing);
        TimeBounds last = getLastEstimate().bounds();
        // A request often waits for a connection, so after a step the lower bound, which the reply gives, is closer.
        long offsetMicros = possible.clampValue(
                last.isExact() && last.getDistanceMicros(possible) <= TimeEstimate.MAX_ROUTINE_STEP_MICROS
                        ? last.earliestMicros()
                        : agreeing.stream()
                                .mapToLong(TimeBounds::earliestMicros)
                                .max()
                                .orElseThrow());
        return new TimeEstimate(OptionalLong.of(offsetMicros), TimeBounds.ofExact(offsetMicros), 0);
    }

    private void scheduleNextRound(List<Sample> samples, TimeBounds offsets) {
        sourceIds = samples.stream()
                .filter(sample -> offsets.isExact() && sample.offsets.getDistanceMicros(offsets) <= TOLERANCE_MICROS)
                .map(Sample::node)
                .toList();
        if (offsets.isExact()) {
            retryDelayMillis = 0;
            finishRound();
        } else {
            retryDelayMillis =
                    Math.clamp(2 * retryDelayMillis, UNKNOWN_TIME_RETRY_DELAY.toMillis(), MAX_RETRY_DELAY_MILLIS);
            environment.loop().schedule(Duration.ofMillis(retryDelayMillis), this::finishRound);
        }
    }
}
