package dev.tessaline.checker.hash;

import static dev.tessaline.checker.hash.HashCommand.MAX_PAST_MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key. Immutable. A floor is the event time up to which reports are ignored. The history does not have
 * the cluster time of a write, so these floors are lower bounds: a write raises them to {@link HashCommand#MAX_PAST_MILLIS}.
 *
 * @param fields those with a value, and those that HDEL has named since the key was last replaced
 * @param otherFloorMillis the floor of the names that {@code fields} lacks
 * @param permanent whether the key has held a report, so that its floor is never forgotten
 * @param validWatchIds the WATCH commands since the last change
 */
record HashState(
        boolean isString,
        Map<String, Field> fields,
        long otherFloorMillis,
        long expiresAtMillis,
        boolean permanent,
        Set<Integer> validWatchIds) {
    static final long NO_TIME = -1;
    static final HashState INITIAL = new HashState(false, Map.of(), NO_TIME, NO_TIME, false, Set.of());

    /** If {@code isReport}, the floor is the event time of the value. */
    record Field(@Nullable String value, long floorMillis, boolean isReport) {}

    boolean hasValue() {
        return isString || fields.values().stream().anyMatch(field -> field.value != null);
    }

    Field getField(String name) {
        return fields.getOrDefault(name, new Field(null, otherFloorMillis, false));
    }

    Map<String, String> getValues() {
        Map<String, String> values = new HashMap<>();
        fields.forEach((name, field) -> {
            if (field.value != null) {
                values.put(name, field.value);
            }
        });
        return values;
    }

    /** Sets a field, or deletes it if {@code value} is null. Deleting the last one ends the expiry. */
    HashState writeField(String name, @Nullable String value) {
        Field old = getField(name);
        HashState state = withField(name, new Field(value, Math.max(old.floorMillis, MAX_PAST_MILLIS), false));
        return (state.hasValue() ? state : state.withExpiry(NO_TIME))
                .withWatchIds(value == null && old.value == null ? validWatchIds : Set.of());
    }

    HashState withField(String name, Field field) {
        Map<String, Field> newFields = new HashMap<>(fields);
        newFields.put(name, field);
        return new HashState(
                false, newFields, otherFloorMillis, expiresAtMillis, permanent || field.isReport, Set.of());
    }

    /** Returns the state after a SET if {@code string}, and otherwise after a DEL. */
    HashState replaceKey(boolean string) {
        return clearFields(string, MAX_PAST_MILLIS);
    }

    /** Returns the state after an expiry, which raises no floor above the highest one of the key. */
    HashState expireKey() {
        return clearFields(false, NO_TIME);
    }

    HashState withExpiry(long newExpiresAtMillis) {
        return new HashState(isString, fields, otherFloorMillis, newExpiresAtMillis, permanent, Set.of());
    }

    HashState addWatch(int watchId) {
        Set<Integer> watchIds = new HashSet<>(validWatchIds);
        watchIds.add(watchId);
        return withWatchIds(watchIds);
    }

    /** Returns the states that follow without a command: by an expiry, or by the purge of a tombstone. */
    List<HashState> listSpontaneousSuccessors() {
        List<HashState> successors = new ArrayList<>();
        if (expiresAtMillis != NO_TIME && expiresAtMillis < HashCommand.MIN_FUTURE_MILLIS) {
            successors.add(expireKey());
        }
        if (!hasValue() && !permanent) {
            successors.add(INITIAL.withWatchIds(validWatchIds));
        }
        return successors;
    }

    private HashState clearFields(boolean string, long minFloorMillis) {
        long floorMillis = fields.values().stream()
                .mapToLong(Field::floorMillis)
                .reduce(Math.max(otherFloorMillis, minFloorMillis), Math::max);
        return new HashState(
                string, Map.of(), floorMillis, NO_TIME, permanent, string || hasValue() ? Set.of() : validWatchIds);
    }

    private HashState withWatchIds(Set<Integer> watchIds) {
        return new HashState(isString, fields, otherFloorMillis, expiresAtMillis, permanent, watchIds);
    }
}
