package dev.tessaline.server.storage;

import dev.tessaline.core.store.KeyedValue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Chooses the loaded records that go to the log although their key is new. A record that was written moments ago is
 * probably in use, and its first read at the new owner should not wait for the disk. A budget keeps a move that follows a bulk
 * import from evicting the whole log. Thread-safe.
 */
final class RecentRecordBudget {
    private static final long WINDOW_MICROS = TimeUnit.MINUTES.toMicros(1);

    private final long bytesPerWindow;
    private long windowStartMicros;
    private long remainingBytes;

    RecentRecordBudget(long logBytes) {
        bytesPerWindow = logBytes / 2;
    }

    /** Returns a test for the records that arrive at {@code nowMicros}, which charges the budget for those it accepts. */
    Predicate<KeyedValue> createFilter(long nowMicros) {
        return record -> record.value().version().timestampMicros() > nowMicros - WINDOW_MICROS
                && tryCharge(record.getSizeBytes(), nowMicros);
    }

    private synchronized boolean tryCharge(int sizeBytes, long nowMicros) {
        if (Math.abs(nowMicros - windowStartMicros) > WINDOW_MICROS) {
            windowStartMicros = nowMicros;
            remainingBytes = bytesPerWindow;
        }
        remainingBytes -= sizeBytes;
        return remainingBytes >= 0;
    }
}
