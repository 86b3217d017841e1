package dev.tessaline.core.replication;

import java.util.List;

/**
 * When the record of a key counts as written, for the times of {@code restore --match}.
 *
 * @param timesMicros the record counts as written at each of them. For a job's write they are the time of the write that a restore
 *     replaced, the time in the version, and the time at which the job ran.
 * @param known false if the only time is an upper bound
 */
public record WriteTimes(List<Long> timesMicros, boolean known) {
    public static WriteTimes of(long timeMicros) {
        return new WriteTimes(List.of(timeMicros), true);
    }

    static WriteTimes ofUpperBound(long maxTimeMicros) {
        return new WriteTimes(List.of(maxTimeMicros), false);
    }
}
