package dev.tessaline.core.replication;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a {@link KeyUpdate}. The update defines what {@code number} and {@code value} mean.
 *
 * @param newState null if the key does not change. Any other state changes the revision, even an equal one.
 * @param error the message of an ERR reply, which the caller gets as a failure
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the array.
public record UpdateResult(
        @Nullable KeyState newState,
        long number,
        byte @Nullable [] value,
        @Nullable String error) {
    public static UpdateResult ofChange(KeyState newState, long number) {
        return new UpdateResult(newState, number, null, null);
    }

    public static UpdateResult ofNoChange(long number) {
        return new UpdateResult(null, number, null, null);
    }

    public static UpdateResult ofError(String message) {
        return new UpdateResult(null, 0, null, message);
    }

    public UpdateResult withValue(byte @Nullable [] newValue) {
        return new UpdateResult(newState, number, newValue, error);
    }
}
