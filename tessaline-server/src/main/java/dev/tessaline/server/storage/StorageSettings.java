package dev.tessaline.server.storage;

/**
 * The resources of a {@link StorageEngine}.
 *
 * @param memoryBytes the memory that storage may use outside the Java heap
 */
public record StorageSettings(long memoryBytes) {
    public static final long MIN_MEMORY_BYTES = 4L << 20;
    public static final StorageSettings DEFAULT = new StorageSettings(256L << 20);

    public StorageSettings {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "memoryBytes must be at least %d, got %d".formatted(MIN_MEMORY_BYTES, memoryBytes));
        }
    }

    long getBlockCacheBytes() {
        return memoryBytes / 2;
    }

    long getMemtableBytes() {
        return Math.min(memoryBytes / 6, 256L << 20);
    }

    /** Returns the heap size of queued writes above which further writes are refused. */
    long getMaxQueuedBytes() {
        return Math.clamp(memoryBytes / 8, 12L << 20, 256L << 20);
    }
}
