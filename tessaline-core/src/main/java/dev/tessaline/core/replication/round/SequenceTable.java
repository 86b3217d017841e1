package dev.tessaline.core.replication.round;

import dev.tessaline.core.runtime.YoungArrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps consecutive ids to values that are mostly short-lived, and iterates in id order. Recent values are in a circular
 * array. One that outlives a full cycle moves to a hash map, so a slow value does not make the array grow.
 */
final class SequenceTable<V> implements Iterable<V> {
    private static final int CAPACITY = 8192;

    @SuppressWarnings("unchecked") // The array is never passed on as one of V.
    private @Nullable V[] recentValues = (V[]) new Object[CAPACITY];

    private final Map<Long, V> olderValues = new LinkedHashMap<>();
    /** The id of the oldest value in the array, or {@code nextId} if it is empty. Ids may wrap around. */
    private long firstRecentId;

    private long nextId;

    SequenceTable(long firstId) {
        this.firstRecentId = firstId;
        this.nextId = firstId;
    }

    /** Adds {@code value} and returns its id. */
    long add(V value) {
        if (nextId - firstRecentId == CAPACITY) {
            olderValues.put(firstRecentId, Objects.requireNonNull(get(firstRecentId)));
            remove(firstRecentId);
        }
        recentValues = YoungArrays.renewPeriodically(recentValues, nextId);
        recentValues[getIndex(nextId)] = value;
        return nextId++;
    }

    @Nullable
    V get(long id) {
        if (isRecent(id)) {
            return recentValues[getIndex(id)];
        }
        return olderValues.isEmpty() ? null : olderValues.get(id);
    }

    void remove(long id) {
        if (!isRecent(id)) {
            olderValues.remove(id);
            return;
        }
        recentValues[getIndex(id)] = null;
        while (firstRecentId != nextId && recentValues[getIndex(firstRecentId)] == null) {
            firstRecentId++;
        }
    }

    boolean isEmpty() {
        return firstRecentId == nextId && olderValues.isEmpty();
    }

    @Override
    public Iterator<V> iterator() {
        Stream<V> recent = LongStream.range(0, nextId - firstRecentId)
                .mapToObj(offset -> get(firstRecentId + offset))
                .filter(Objects::nonNull);
        return Stream.concat(olderValues.values().stream(), recent).iterator();
    }

    private boolean isRecent(long id) {
        return Long.compareUnsigned(id - firstRecentId, nextId - firstRecentId) < 0;
    }

    private static int getIndex(long id) {
        return (int) id & (CAPACITY - 1);
    }
}
