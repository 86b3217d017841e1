package dev.tessaline.core.update;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link ReadKey#RECORD}, but the result may be a smaller projection of the record, such as the length of its value.
 * A function has no wire format, so a forwarded {@link Transaction} has {@link ReadKey#RECORD} instead.
 */
@FunctionalInterface
public interface ProjectedRead extends KeyUpdate {
    /** The number of a result that has a projection. No time is negative. */
    long PROJECTED = -1;

    /** Returns the projection in {@code result}, or null if that has the record. */
    static byte @Nullable [] findProjection(UpdateResult result) {
        return result.number() == PROJECTED ? result.value() : null;
    }

    /** Returns null if the result should have the record. */
    byte @Nullable [] computeProjection(KeyState state, UpdateTime time);

    @Override
    default UpdateResult apply(KeyState state, UpdateTime time) {
        byte[] projection = computeProjection(state, time);
        return projection == null
                ? ReadKey.RECORD.apply(state, time)
                : UpdateResult.ofNoChange(PROJECTED).withValue(projection);
    }
}
