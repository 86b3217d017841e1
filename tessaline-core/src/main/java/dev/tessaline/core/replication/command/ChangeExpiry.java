package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * The EXPIRE family, PERSIST and GETEX. The number of the result is 1 if the key has a value and all conditions hold. An
 * expiry that has passed counts as a DEL. Any other keeps the floor and the event time.
 *
 * @param newExpiry {@link Expiry#NONE} removes the expiry
 * @param conditions a set of the flags of this class
 * @param returnsValue whether the result has the value, which must then be a string
 */
public record ChangeExpiry(Expiry newExpiry, int conditions, boolean returnsValue) implements KeyUpdate, Encodable {
    public static final int IF_NO_EXPIRY = 1;
    public static final int IF_EXPIRY = 2;
    public static final int IF_LATER = 4;
    public static final int IF_EARLIER = 8;

    /** No key satisfies both of these conditions. */
    public static final int NEVER = IF_NO_EXPIRY | IF_EXPIRY;

    public static ChangeExpiry decode(WireReader reader) {
        return new ChangeExpiry(Expiry.decode(reader), reader.readVarInt(), reader.readBoolean());
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        return applyAfterReport(state, time, Long.MAX_VALUE);
    }

    /**
     * Applies this update in a block, after a report of {@code eventTimeMillis}. A later expiry is that of the report, so it
     * is no DEL even if it has passed: a late report would otherwise hide the current ones that follow it.
     */
    public UpdateResult applyAfterReport(KeyState state, UpdateTime time, long eventTimeMillis) {
        if (state.isHash() && returnsValue) {
            return UpdateResult.WRONG_TYPE;
        }
        long expiresAtMillis = newExpiry.toUnixTime(time.getMillis());
        UpdateResult result = UpdateResult.ofNoChange(0);
        if (state.hasValue()
                && (conditions & ~getSatisfiedConditions(state.getExpiresAtMillis(), expiresAtMillis)) == 0) {
            boolean deletes = Expiry.isExpired(expiresAtMillis, time.now()) && expiresAtMillis <= eventTimeMillis;
            result = UpdateResult.ofChange(
                    deletes ? state.withoutValue(time) : changeExpiry(state, expiresAtMillis, time), 1);
        }
        return returnsValue ? result.withValue(state.getValue()) : result;
    }

    @Override
    public Expiry getExpiry() {
        return newExpiry;
    }

    /** Another expiry renews the write time, by which a restore selects the key. */
    private static KeyState changeExpiry(KeyState state, long expiresAtMillis, UpdateTime time) {
        return expiresAtMillis == state.getExpiresAtMillis()
                ? state
                : state.withExpiry(expiresAtMillis)
                        .withWriteInfo(
                                state.getWriteInfo().withWriteTime(time.now().latestMicros()));
    }

    /** No expiry counts as later than any. */
    private static int getSatisfiedConditions(long oldMillis, long newMillis) {
        if (oldMillis == VersionedValue.NO_EXPIRY) {
            return IF_NO_EXPIRY | IF_EARLIER;
        }
        return IF_EXPIRY | (newMillis > oldMillis ? IF_LATER : 0) | (newMillis < oldMillis ? IF_EARLIER : 0);
    }

    @Override
    public void encode(WireWriter writer) {
        newExpiry.encode(writer);
        writer.writeVarInt(conditions);
        writer.writeBoolean(returnsValue);
    }
}
