package dev.tessaline.core.runtime;

import org.jspecify.annotations.Nullable;

/** Receives the outcome of an asynchronous operation that has no result, exactly once. */
@FunctionalInterface
public interface Completion {
    /** Reports the outcome: {@code failure} is null if the operation succeeded. */
    void onComplete(@Nullable Exception failure);
}
