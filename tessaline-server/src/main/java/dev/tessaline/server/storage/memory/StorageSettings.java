package dev.tessaline.server.storage.memory;

/**
 * The resources of the storage engine.
 *
 * @param memoryBytes the memory that storage may use outside the Java heap
 * @param shortLapBytes the size down to which the log drops overwritten entries although it has memory for more
 */
public record StorageSettings(long memoryBytes, long shortLapBytes) {
    public static final long MIN_MEMORY_BYTES = 1L << 20;
    public static final StorageSettings DEFAULT = new StorageSettings(256L << 20);

    /** A start reads the whole log, so this bounds the time of a restart. */
    private static final long MAX_LOG_BYTES = 8L << 30;

    private static final long DEFAULT_SHORT_LAP_BYTES = 1L << 30;
    private static final long LOG_ALIGNMENT_BYTES = 4096;
    private static final long MAX_MEMTABLE_BYTES = 64L << 20;
    private static final long MAX_TOKEN_FILTER_BYTES = 512L << 20;

    public StorageSettings {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "memoryBytes must be at least %d, got %d".formatted(MIN_MEMORY_BYTES, memoryBytes));
        }
    }

    public StorageSettings(long memoryBytes) {
        this(memoryBytes, DEFAULT_SHORT_LAP_BYTES);
    }

    /** Returns the size of the log at which all its values are in memory. No live entry leaves a smaller log by choice. */
    public long getLogBytes() {
        return Math.min(Math.ceilDiv(memoryBytes / 10 * 7, LOG_ALIGNMENT_BYTES) * LOG_ALIGNMENT_BYTES, MAX_LOG_BYTES);
    }

    /** Returns the size of a log whose entries are all overwritten soon. */
    public long getMinLogBytes() {
        return Math.clamp(shortLapBytes, getLogBytes() / 4, getLogBytes());
    }

    /** Returns the length of log whose headers stay in memory for the change log, even if the file has dropped their entries. */
    public long getChangeHistoryBytes() {
        return getMinLogBytes() < getLogBytes() ? getLogBytes() : 0;
    }

    public long getMaxLogBytes() {
        return Math.min(6 * getLogBytes(), MAX_LOG_BYTES);
    }

    /** Returns the memory for the headers and values of the log. */
    public long getPoolBytes() {
        return getLogBytes() / 6 * 7;
    }

    /** Returns the size of the log's headers from which writes wait for a checkpoint. It also bounds the index on the heap. */
    public long getMaxHeaderBytes() {
        return getPoolBytes() / 2;
    }

    /** Returns how much of the log a checkpoint frees: 1/32, or more of a small log, since each costs several syncs. */
    public long getCheckpointBytes() {
        return Math.clamp(16L << 20, getLogBytes() / 32, getMinLogBytes() / 8);
    }

    /** Returns the size of one memtable, which a checkpoint does not fill unless the log is very small or very large. */
    public long getMemtableBytes() {
        return Math.clamp(memoryBytes / 36, 1L << 20, MAX_MEMTABLE_BYTES);
    }

    public long getVersionCacheBytes() {
        return getCacheBytes() / 4;
    }

    public long getValueCacheBytes() {
        return getCacheBytes() / 4;
    }

    public long getBlockCacheBytes() {
        return getCacheBytes() / 2;
    }

    /** Returns the heap size of the filters that rule out keys which the tables lack, at 1.25 bytes per key or more. */
    public long getTokenFilterBytes() {
        return Math.min(memoryBytes / 64, MAX_TOKEN_FILTER_BYTES);
    }

    /** Returns the heap size of the filters that rule out keys for which the tables have no promise. */
    public long getPromiseFilterBytes() {
        return getTokenFilterBytes() / 4;
    }

    /** Returns the heap size of queued writes above which further writes are refused. */
    public long getMaxQueuedBytes() {
        return Math.clamp(memoryBytes / 16, 12L << 20, 256L << 20);
    }

    /**
     * Returns the number of queued writes above which further ones are refused. Each keeps some twenty objects alive, and
     * tracing a longer queue would leave a node that has fallen behind no time to catch up. See journal/overload.md.
     */
    public int getMaxQueuedRequestCount() {
        return Math.clamp(memoryBytes / (128L << 10), 8192, 65_536);
    }

    private long getCacheBytes() {
        return Math.max(memoryBytes / 8, memoryBytes - getPoolBytes() - getMemtableBytes());
    }
}
