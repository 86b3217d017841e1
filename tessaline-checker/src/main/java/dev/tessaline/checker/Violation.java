package dev.tessaline.checker;

/**
 * Proof that the history of one key is not linearizable.
 *
 * @param timeNanos the checker's clock when the violation was detected
 */
public record Violation(Kind kind, int key, long timeNanos, String description) {
    /** The most specific promise that the history breaks. */
    public enum Kind {
        /** An acknowledged or observed value disappeared without a delete, or was missing in the final read. */
        LOST_WRITE,
        /** A read returned a value that had been overwritten before the read began. */
        STALE_READ,
        /** A read returned a value that had been deleted before the read began. */
        REVIVED_KEY,
        /** A read returned the value of a refused write. */
        REFUSED_WRITE_APPLIED,
        /** A read returned a value that no client had written to that key. */
        UNKNOWN_VALUE,
        /** Reads disagree about the order of concurrent writes. */
        NOT_LINEARIZABLE
    }

    @Override
    public String toString() {
        return "%s on key %d at %.6f s: %s".formatted(kind, key, timeNanos / 1e9, description);
    }
}
