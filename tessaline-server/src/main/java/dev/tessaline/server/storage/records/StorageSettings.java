package dev.tessaline.server.storage.records;

/**
 * The resources of the storage engine.
 *
 * @param memoryBytes the memory that storage may use outside the Java heap
 */
public record StorageSettings(long memoryBytes) {
    public static final long MIN_MEMORY_BYTES = 1L << 20;
    public static final StorageSettings DEFAULT = new StorageSettings(256L << 20);

    /** A start reads the whole log, so this bounds the time of a restart. */
    private static final long MAX_LOG_BYTES = 8L << 30;

    private static final long MAX_MEMTABLE_BYTES = 64L << 20;

    public StorageSettings {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "memoryBytes must be at least %d, got %d".formatted(MIN_MEMORY_BYTES, memoryBytes));
        }
    }

    long getLogBytes() {
        return Math.min(memoryBytes / 8 * 7, MAX_LOG_BYTES);
    }

    /** Returns the size of one memtable. Up to four are full at a time. */
    long getMemtableBytes() {
        return Math.clamp(memoryBytes / 64, 1L << 20, MAX_MEMTABLE_BYTES);
    }

    long getBlockCacheBytes() {
        return Math.max(memoryBytes / 16, memoryBytes - getLogBytes() - 4 * getMemtableBytes());
    }

    /** Returns the heap size of queued writes above which further writes are refused. */
    public long getMaxQueuedBytes() {
        return Math.clamp(memoryBytes / 8, 12L << 20, 256L << 20);
    }
}
