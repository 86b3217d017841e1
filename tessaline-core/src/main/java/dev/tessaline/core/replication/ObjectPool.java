package dev.tessaline.core.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Reuses objects, the most recently released first, since that one is the likeliest to be in the processor's cache. The others are
 * prefetched in groups, so that their misses overlap. Not thread-safe.
 */
public final class ObjectPool<T> {
    private static final int PREFETCH_COUNT = 32;

    private final List<T> idleObjects = new ArrayList<>();
    private final Supplier<T> factory;
    private final ToLongFunction<T> prefetcher;
    private final int maxIdleCount;

    @SuppressWarnings("UnusedVariable") // Storing what a prefetch has read keeps the compiler from removing the reads.
    private long prefetchSink;

    /** {@code prefetcher} reads what the next use of an object needs, and returns any number that depends on it. */
    public ObjectPool(Supplier<T> factory, ToLongFunction<T> prefetcher, int maxIdleCount) {
        this.factory = factory;
        this.prefetcher = prefetcher;
        this.maxIdleCount = maxIdleCount;
    }

    public T acquire() {
        int idleCount = idleObjects.size();
        if (idleCount == 0) {
            return factory.get();
        }
        if (idleCount % PREFETCH_COUNT == 0) {
            long sum = 0;
            for (int index = idleCount - PREFETCH_COUNT; index < idleCount; index++) {
                sum += prefetcher.applyAsLong(idleObjects.get(index));
            }
            prefetchSink = sum;
        }
        return idleObjects.removeLast();
    }

    public void release(T object) {
        if (idleObjects.size() < maxIdleCount) {
            idleObjects.add(object);
        }
    }
}
