package dev.tessaline.core.time;

import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLog;
import java.util.function.Supplier;

/** Reports the state of this node's clocks in metrics and in the log. Confined to the control loop. */
final class ClockMonitor {
    private final EventLog log;
    private final Supplier<ClockStatus> statusSource;
    private ClockStatus loggedStatus = new ClockStatus(true, 0);

    ClockMonitor(Environment environment, Supplier<ClockStatus> statusSource) {
        this.log = environment.log();
        this.statusSource = statusSource;
        environment
                .metrics()
                .registerGauge(
                        "clock_offset_seconds",
                        "This node's wall clock minus cluster time",
                        () -> statusSource.get().offsetMillis() / 1e3);
        environment
                .metrics()
                .registerGauge(
                        "cluster_time_established",
                        "1 if this node has an exact cluster time",
                        () -> statusSource.get().established() ? 1 : 0);
    }

    /** Logs what a round has changed. The arguments are the offsets of cluster time before and after it. */
    void logChanges(TimeBounds previous, TimeBounds current) {
        long stepMicros = current.earliestMicros() - previous.earliestMicros();
        if (previous.isExact() && current.isExact() && Math.abs(stepMicros) > TimeEstimate.TOLERANCE_MICROS) {
            log.warn("cluster time stepped by %+d ms to follow the racks' wall clocks".formatted(stepMicros / 1000));
        }
        ClockStatus status = statusSource.get();
        if (status.established() != loggedStatus.established() || status.isSkewed() != loggedStatus.isSkewed()) {
            loggedStatus = status;
            logStatus(status);
        }
    }

    private void logStatus(ClockStatus status) {
        String offset = "this node's wall clock is %d ms %s"
                .formatted(Math.abs(status.offsetMillis()), status.offsetMillis() > 0 ? "ahead of" : "behind");
        if (!status.established()) {
            log.warn(offset + " another rack's, and no third rack answers; commands that depend on the time"
                    + " are refused until the wrong clock is corrected or the third rack is back");
        } else if (status.isSkewed()) {
            log.warn(offset + " cluster time, which requests use instead; check the time synchronization of this host");
        } else {
            log.info("this node's wall clock agrees with cluster time again");
        }
    }
}
