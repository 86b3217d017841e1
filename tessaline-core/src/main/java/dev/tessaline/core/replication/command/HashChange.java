package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.HashFields;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The steps that the updates of a hash share. They keep the expiry. */
final class HashChange {
    private HashChange() {}

    /** Returns {@code result} with the state that holds {@code hash}, or an error if that exceeds a limit. */
    static UpdateResult storeHash(KeyState state, HashFields hash, UpdateResult result, UpdateTime time) {
        String violation = hash.findLimitViolation();
        return violation != null
                ? UpdateResult.ofError(violation)
                : result.withState(state.withHash(hash, state.getExpiresAtMillis(), time));
    }

    /** Sets a field to the value of the result of {@code function}, which gets the present one, unless that is an error. */
    static UpdateResult computeField(
            KeyState state, byte[] name, Function<byte @Nullable [], UpdateResult> function, UpdateTime time) {
        if (state.isString()) {
            return UpdateResult.WRONG_TYPE;
        }
        HashFields hash = state.readHash();
        UpdateResult result = function.apply(hash.findValue(name));
        byte[] value = result.value();
        if (value == null) {
            return result;
        }
        hash.setField(name, value, time.getMillis());
        return storeHash(state, hash, result, time);
    }
}
