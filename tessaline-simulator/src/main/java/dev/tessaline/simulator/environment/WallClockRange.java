package dev.tessaline.simulator.environment;

import java.util.function.LongSupplier;

/** Spans the times that the hosts' wall clocks would show now, had each kept any error that it has ever had. */
public final class WallClockRange {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final LongSupplier trueTimeMillis;
    private long minSkewMillis;
    private long maxSkewMillis;

    WallClockRange(LongSupplier trueTimeMillis) {
        this.trueTimeMillis = trueTimeMillis;
    }

    public long getTrueMillis() {
        return trueTimeMillis.getAsLong();
    }

    /** Returns the largest lag so far, as a negative number, or 0. */
    public long getMinSkewMillis() {
        return minSkewMillis;
    }

    public long getLatestMillis() {
        return trueTimeMillis.getAsLong() + maxSkewMillis;
    }

    /** Starts the range anew, after errors that have left only timestamps far in the future, and no expiry. */
    public void restartAfterFutureTimestamps() {
        minSkewMillis = 0;
        maxSkewMillis = 0;
    }

    void recordSkew(long skewNanos) {
        minSkewMillis = Math.min(minSkewMillis, Math.floorDiv(skewNanos, NANOS_PER_MILLI));
        maxSkewMillis = Math.max(maxSkewMillis, Math.ceilDiv(skewNanos, NANOS_PER_MILLI));
    }
}
