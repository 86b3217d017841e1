package dev.tessaline.core.replication;

import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import org.jspecify.annotations.Nullable;

/**
 * The caller's side of one {@link KeyValueService} operation: its deadline, its share of the caller's byte budget, and the
 * receiver of its result. The coordinator has no limits of its own, so the caller bounds how many calls run at once.
 */
public interface ClientCall<T extends @Nullable Object> extends Callback<T> {
    /** Returns the time, on the loop's monotonic clock, by which the call must have its result. */
    long getDeadlineNanos();

    /** Returns whether the deadline of a read or a report moves by the time that the call waits behind requests on its key that succeed, or through a pause. */
    default boolean canPostponeDeadline() {
        return false;
    }

    /** See {@link KeyRequest#getClient}. */
    default @Nullable Object getClient() {
        return null;
    }

    /** See {@link KeyRequest#isCancelled}. */
    default boolean isCancelled(long nowNanos) {
        return false;
    }

    /** See {@link KeyRequest#isProbingClient}. */
    default boolean isProbingClient(long nowNanos) {
        return false;
    }

    /** Returns the size of the largest value that the call has room to read. It is positive. */
    int getMaxReadBytes();

    /**
     * Raises {@link #getMaxReadBytes} to at least {@code valueBytes}, or fails with a {@link RequestException}. {@code
     * completion} runs in a later task of the loop, before the deadline. At most one reservation may be pending.
     */
    void reserveReadBytes(int valueBytes, Completion completion);
}
