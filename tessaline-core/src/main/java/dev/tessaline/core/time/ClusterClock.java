package dev.tessaline.core.time;

import java.time.Duration;

/** The Unix time on which the racks agree. Thread-safe. */
@FunctionalInterface
public interface ClusterClock {
    /** Clocks that differ by at most this much agree. */
    Duration TOLERANCE = Duration.ofSeconds(1);

    /** Exceeds the difference between the times of any two coordinators that accept writes. */
    long MAX_WRITER_SKEW_MICROS = 3_000_000;

    /** Stands for the time of a peer that has not sent one. */
    long NO_PEER_TIME = 0;

    /** How long a caller that finds the time unknown waits before it tries again. */
    Duration UNKNOWN_TIME_RETRY_DELAY = Duration.ofMillis(10);

    /**
     * Returns the present time, which is normally exact. It is {@link TimeBounds#UNKNOWN} until a second rack has answered
     * after a start or a possible suspend, and an interval while two racks disagree and nothing shows which is right.
     */
    TimeBounds getTime();

    /**
     * Like {@link #getTime()}, for an answer that no peer's reply checks. The time is also unknown until the racks have been asked again if
     * that was over {@link #TOLERANCE} ago, since all clocks of this machine may have jumped ahead by as much.
     */
    default TimeBounds getRecentlyCheckedTime() {
        return getTime();
    }

    /**
     * Like {@link #getTime()}, after a peer has sent {@code peerTimeMillis} as its {@link #getAdvertisedTimeMillis}. If that is
     * later, this machine may have been paused with all its clocks, and if it is earlier, they may all have jumped ahead. The time then is unknown until the racks have been asked again.
     */
    default TimeBounds getTimeAfter(long peerTimeMillis) {
        return getTime();
    }

    /** Returns a number that changes whenever the time has stepped by over half of {@link #TOLERANCE}. */
    default int getStepCount() {
        return 0;
    }

    /** Returns the time against which peers check theirs. It never sets their time, so it need not be right. */
    default long getAdvertisedTimeMillis() {
        return getTime().getLatestMillis();
    }
}
