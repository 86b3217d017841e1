package dev.tessaline.core.time;

import dev.tessaline.core.messaging.MemberPoll;
import dev.tessaline.core.messaging.MemberPoll.Response;
import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.wire.Empty;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Reads the clocks of some peers once. Confined to the control loop.
 *
 * @param isSufficient tests whether the poll may end although some peers have not answered
 */
record ClockPoll(Predicate<List<ClockSample>> isSufficient, Consumer<List<ClockSample>> onComplete)
        implements MemberPoll.Listener<ClockReading> {
    private static final List<Duration> ATTEMPT_TIMEOUTS =
            Stream.of(50, 100, 200, 400, 800).map(Duration::ofMillis).toList();

    void start(Environment environment, Rpc rpc, List<Member> peers) {
        new MemberPoll<>(environment, rpc, ClockReading.READ_CLOCKS, ATTEMPT_TIMEOUTS)
                .collectResponses(peers, Empty.INSTANCE, this);
    }

    @Override
    public boolean isValid(Response<ClockReading> response) {
        return response.getRoundTrip().compareTo(ClusterClock.TOLERANCE) <= 0;
    }

    @Override
    public boolean isSufficient(List<Response<ClockReading>> responses) {
        return isSufficient.test(createSamples(responses));
    }

    @Override
    public void onComplete(List<Response<ClockReading>> responses) {
        onComplete.accept(createSamples(responses));
    }

    private static List<ClockSample> createSamples(List<Response<ClockReading>> responses) {
        return responses.stream()
                .map(response -> new ClockSample(
                        response.member().id(),
                        response.member().rack(),
                        response.requestNanos() / 1000,
                        response.reply(),
                        response.replyNanos() / 1000))
                .toList();
    }
}
