package dev.tessaline.core.ownership.state;

/** The number of aborted handoffs of a range since it was last idle, and the uptimes at the first and the last. */
public record AbortHistory(int count, long firstNanos, long lastNanos) {
    static final AbortHistory EMPTY = new AbortHistory(0, 0, 0);

    AbortHistory withAbort(long uptimeNanos) {
        return new AbortHistory(count + 1, count == 0 ? uptimeNanos : firstNanos, uptimeNanos);
    }
}
