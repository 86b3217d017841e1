package dev.tessaline.server.process;

import dev.tessaline.core.runtime.Clock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The operating system's clocks. */
final class SystemClock implements Clock {
    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallTimeMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
