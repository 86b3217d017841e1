package dev.tessaline.core.replication;

import dev.tessaline.core.store.RequestId;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A command that reads and changes one key atomically, as a pure function. A coordinator may apply it any number of
 * times, to different states, and makes exactly one of the results take effect. It needs feature level 5.
 */
public interface KeyUpdate {
    /** {@code state} has no value if that has expired by {@code time}. Neither may be retained beyond the result. */
    UpdateResult apply(KeyState state, UpdateTime time);

    /** Returns false only if {@link #apply} never reads the bytes of the value, and always replaces or deletes it. */
    default boolean needsValue() {
        return true;
    }

    /** Returns the length of a value that the update may create although its arguments and the present value are small. */
    default int getPaddedValueBytes() {
        return 0;
    }

    /** Returns whether another node, on a value of about {@code valueBytes}, would get the same outcome from the wire format. */
    default boolean canForward(int valueBytes) {
        return true;
    }

    /** Returns the expiry that the update may set. While cluster time is only bounded, it decides whether it can run. */
    default Expiry getExpiry() {
        return Expiry.NONE;
    }

    /** Returns the event time that the update stores, which the coordinator checks against its limit. */
    default OptionalLong getEventTimeMillis() {
        return OptionalLong.empty();
    }

    /** Returns whether the result can depend on the floor of the key, which a SET does not reset. */
    default boolean dependsOnFloor() {
        return getEventTimeMillis().isPresent();
    }

    /**
     * Returns an id with which the update takes effect at most once, however often it is sent. It then always counts
     * as a change. A repetition gets the {@link UpdateResult#number} of the first attempt, or UNCERTAIN without any
     * effect if the key's history no longer tells.
     */
    default @Nullable RequestId getRequestId() {
        return null;
    }

    /**
     * Returns whether {@link #apply} looks its request id up itself. The coordinator then only records the id with a
     * change, and a result without a new state is no change.
     */
    default boolean checksRequestId() {
        return false;
    }

    /** Returns whether the update needs a proposal of its own, as it does if it reads or compares a {@link Revision}. */
    default boolean isExclusive() {
        return getRequestId() != null;
    }
}
