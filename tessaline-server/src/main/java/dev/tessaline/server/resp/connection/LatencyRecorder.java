package dev.tessaline.server.resp.connection;

import dev.tessaline.core.replication.context.RequestHealth;
import dev.tessaline.core.runtime.Metrics;
import java.util.concurrent.atomic.LongAdder;

/**
 * Passes the latencies of commands to their histograms in batches. Commands that arrive together and are answered together have
 * equal latencies. Confined to one data loop.
 */
public final class LatencyRecorder {
    private static final int MAX_TIMER_COUNT = 4;

    private final Metrics.Timer[] timers = new Metrics.Timer[MAX_TIMER_COUNT];
    private final int[] commandCounts = new int[MAX_TIMER_COUNT];
    private final LongAdder totalCount = new LongAdder();
    private final LongAdder totalNanos = new LongAdder();
    private int timerCount;
    private long batchNanos;
    private long sliceCount;
    private long sliceNanos;

    void recordLatency(Metrics.Timer timer, long durationNanos) {
        if (durationNanos != batchNanos || timerCount == MAX_TIMER_COUNT) {
            flush();
            batchNanos = durationNanos;
        }
        for (int index = 0; index < timerCount; index++) {
            if (timer.equals(timers[index])) {
                commandCounts[index]++;
                return;
            }
        }
        timers[timerCount] = timer;
        commandCounts[timerCount++] = 1;
    }

    private void flush() {
        long commandCount = 0;
        for (int index = 0; index < timerCount; index++) {
            timers[index].recordNanos(batchNanos, commandCounts[index]);
            commandCount += commandCounts[index];
        }
        timerCount = 0;
        sliceCount += commandCount;
        sliceNanos += commandCount * batchNanos;
    }

    /** Ends the work for one connection. The total omits the commands of a client that is slow to read their replies. */
    void finishSlice(boolean hasUnreadReplies) {
        flush();
        if (sliceCount > 0 && !hasUnreadReplies) {
            totalCount.add(sliceCount);
            totalNanos.add(sliceNanos);
        }
        sliceCount = 0;
        sliceNanos = 0;
    }

    /** Any thread may call this method. */
    public RequestHealth.Total getTotal() {
        return new RequestHealth.Total(totalCount.sum(), totalNanos.sum());
    }
}
