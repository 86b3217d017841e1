package dev.tessaline.simulator.scale;

import dev.tessaline.simulator.time.Scheduler;
import java.time.Duration;

/** Passes time in which no request is open with {@link Scheduler#skipTime}: all clocks advance, and no node runs. */
final class IdleTimeSkipper {
    /** Exceeds every periodic timer and timeout but those of removals and of the compaction of intervals. */
    static final Duration HORIZON = Duration.ofSeconds(15);

    /** In this time the nodes confirm their cluster time after a skip. */
    private static final Duration RESUME_TIME = Duration.ofSeconds(2);

    /** A witness discards its evidence of an outage after a gap of 10 s, and a node its cluster time after 6 s. */
    private static final Duration SAMPLE_GAP = Duration.ofSeconds(4);

    private static final Duration SAMPLE_HORIZON = Duration.ofSeconds(1);
    private static final Duration SAMPLE_TIME = SAMPLE_HORIZON.plusMillis(100);

    private final Scheduler scheduler;
    private Duration skippedTime = Duration.ZERO;

    IdleTimeSkipper(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Skips to {@code time} at once, unless that has passed. A healing delay then starts anew. */
    void skipUntil(Duration time) {
        Duration duration = time.minus(scheduler.getTime());
        if (duration.isPositive()) {
            skipTime(duration, HORIZON);
            scheduler.runFor(RESUME_TIME);
        }
    }

    /** Alternates short skips with one run of every due timer until {@code time}, so that a healing delay goes on. */
    void sampleUntil(Duration time) {
        while (scheduler.getTime().plus(SAMPLE_GAP).plus(SAMPLE_TIME).compareTo(time) <= 0) {
            skipTime(SAMPLE_GAP, SAMPLE_HORIZON);
            scheduler.runFor(SAMPLE_TIME);
        }
    }

    /** Returns the virtual time in which the nodes have run. */
    Duration getSimulatedTime() {
        return scheduler.getTime().minus(skippedTime);
    }

    private void skipTime(Duration duration, Duration horizon) {
        scheduler.skipTime(duration, horizon);
        skippedTime = skippedTime.plus(duration);
    }
}
