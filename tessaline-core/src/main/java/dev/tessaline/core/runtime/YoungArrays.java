package dev.tessaline.core.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Keeps the arrays that each request stores a reference into in the young generation. With G1, such a store into an old array
 * takes a memory fence and marks a card, which the collector then has to scan. See journal/allocation.md.
 */
public final class YoungArrays {
    private static final int MIN_STORES_PER_COPY = 1024;

    private YoungArrays() {}

    /**
     * Returns {@code array}, whose length is a power of two, or now and then a copy. That costs at most one element per store.
     *
     * @param storeNumber rises by one with each call
     */
    public static <T> @Nullable T[] renewPeriodically(@Nullable T[] array, long storeNumber) {
        return (storeNumber & (Math.max(array.length, MIN_STORES_PER_COPY) - 1)) == 0 ? array.clone() : array;
    }
}
