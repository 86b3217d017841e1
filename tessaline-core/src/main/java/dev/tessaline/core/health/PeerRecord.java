package dev.tessaline.core.health;

import dev.tessaline.core.ring.Member;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The row of one peer process in the {@link PeerTable}. Times are monotonic, and null without an observation. */
final class PeerRecord {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final int SAMPLE_COUNT = 5;

    final Member member;
    boolean voting;
    boolean reachesLocalProcess;
    int missedPollCount;

    /** The successive TCP probes that the peer has answered while it was DOWN. */
    int downReplyCount;

    @Nullable
    Long lastReplyNanos;

    @Nullable
    Long downSinceNanos;

    /** The period, within the present DOWN verdict, in which every TCP probe has timed out. */
    @Nullable
    Outage outage;

    /** The latest round trips. An unanswered request counts as {@link #TIMEOUT}. */
    private final Deque<Duration> roundTrips = new ArrayDeque<>(0);

    record Outage(long startNanos, long lastTimeoutNanos) {}

    PeerRecord(Member member) {
        this.member = member;
    }

    void addRoundTrip(Duration roundTrip) {
        roundTrips.addLast(roundTrip);
        if (roundTrips.size() > SAMPLE_COUNT) {
            roundTrips.removeFirst();
        }
    }

    void clearRoundTrips() {
        roundTrips.clear();
    }

    Optional<Duration> findMedianRoundTrip() {
        return roundTrips.size() > SAMPLE_COUNT / 2
                ? roundTrips.stream().sorted().skip((roundTrips.size() - 1) / 2).findFirst()
                : Optional.empty();
    }

    boolean isSilent() {
        return Collections.frequency(roundTrips, TIMEOUT) == SAMPLE_COUNT;
    }
}
