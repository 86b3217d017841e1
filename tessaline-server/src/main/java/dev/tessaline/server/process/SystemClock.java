package dev.tessaline.server.process;

import dev.tessaline.core.runtime.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** The operating system's clocks. Fault tests shift the wall clock by {@code wallOffset}. */
record SystemClock(Duration wallOffset) implements Clock {
    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallTimeMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) + TimeUnit.MICROSECONDS.convert(wallOffset);
    }
}
