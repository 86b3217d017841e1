package dev.tessaline.core.replication;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a {@link KeyUpdate}. The update defines what {@code number} and {@code value} mean.
 *
 * @param newState null if the key does not change. Any other state changes the revision, even an equal one.
 * @param error what the caller gets as a failure
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the array.
public record UpdateResult(
        @Nullable KeyState newState,
        long number,
        byte @Nullable [] value,
        @Nullable RequestException error) {
    public static final UpdateResult WRONG_TYPE =
            new UpdateResult(null, 0, null, new RequestException(RequestException.Kind.WRONGTYPE));

    public static UpdateResult ofChange(KeyState newState, long number) {
        return new UpdateResult(newState, number, null, null);
    }

    public static UpdateResult ofNoChange(long number) {
        return new UpdateResult(null, number, null, null);
    }

    /** Returns the result of an ERR reply. */
    public static UpdateResult ofError(String message) {
        return new UpdateResult(null, 0, null, new RequestException(RequestException.Kind.ERR, message));
    }

    public UpdateResult withValue(byte @Nullable [] newValue) {
        return new UpdateResult(newState, number, newValue, error);
    }

    public UpdateResult withState(KeyState state) {
        return new UpdateResult(state, number, value, error);
    }
}
