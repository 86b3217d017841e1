package dev.tessaline.core.health;

import dev.tessaline.core.ring.Member;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Optional;

/** What a {@link PeerStatusExchange} knows about one process of a peer. Not thread-safe. */
final class PeerStatus {
    static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int SAMPLE_COUNT = 5;

    final Member member;
    boolean voting;

    /** The number of the latest round that the peer has answered over TCP. */
    long lastAnsweredRound = Long.MIN_VALUE;

    /** The successive rounds that the peer has answered while it was DOWN. */
    int downReplyCount;

    /** The latest round trips. An unanswered request counts as {@link #TIMEOUT}. */
    private final Deque<Duration> roundTrips = new ArrayDeque<>();

    PeerStatus(Member member) {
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
