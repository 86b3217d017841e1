package dev.tessaline.server.resp.connection;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/** Reuses objects, the most recently released first, since that one is the likeliest to be in the cache. Not thread-safe. */
final class ObjectPool<T> {
    private final ArrayDeque<T> idleObjects = new ArrayDeque<>();
    private final Supplier<T> factory;
    private final int maxIdleCount;

    ObjectPool(Supplier<T> factory, int maxIdleCount) {
        this.factory = factory;
        this.maxIdleCount = maxIdleCount;
    }

    T acquire() {
        T object = idleObjects.pollLast();
        return object == null ? factory.get() : object;
    }

    void release(T object) {
        if (idleObjects.size() < maxIdleCount) {
            idleObjects.addLast(object);
        }
    }
}
