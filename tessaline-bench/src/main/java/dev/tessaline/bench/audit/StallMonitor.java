package dev.tessaline.bench.audit;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/** Records the periods in which the machine did not run a thread of this process that was ready. Thread-safe. */
final class StallMonitor implements AutoCloseable {
    private static final int SLEEP_MILLIS = 5;
    private static final long MIN_STALL_MICROS = 10_000;

    private record Stall(long startMicros, long endMicros) {}

    private final List<Stall> stalls = new CopyOnWriteArrayList<>();
    private final Thread thread;

    StallMonitor(LongSupplier clockMicros) {
        thread = Thread.ofPlatform().daemon().name("stall-monitor").start(() -> recordStalls(clockMicros));
    }

    /** Returns the total length of the stalls between {@code startMicros} and {@code endMicros}. */
    long getStalledMicros(long startMicros, long endMicros) {
        return stalls.stream()
                .mapToLong(stall ->
                        Math.max(0, Math.min(endMicros, stall.endMicros) - Math.max(startMicros, stall.startMicros)))
                .sum();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void recordStalls(LongSupplier clockMicros) {
        long nowMicros = clockMicros.getAsLong();
        try {
            while (true) {
                long dueMicros = nowMicros + SLEEP_MILLIS * 1000;
                Thread.sleep(SLEEP_MILLIS);
                nowMicros = clockMicros.getAsLong();
                if (nowMicros - dueMicros >= MIN_STALL_MICROS) {
                    stalls.add(new Stall(dueMicros, nowMicros));
                }
            }
        } catch (InterruptedException _) {
            // close() ends the thread.
        }
    }
}
