package dev.tessaline.server.process;

import dev.tessaline.core.runtime.Clock;
import dev.tessaline.server.storage.directory.ProofTime;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallTimeMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public long getBootTimeMicros() {
        try {
            return ProofTime.readSystemTime().bootMillis() * 1000;
        } catch (IOException e) {
            // On Linux the monotonic clock is the boot clock less the time spent in suspends.
            return getTimeNanos() / 1000;
        }
    }
}
