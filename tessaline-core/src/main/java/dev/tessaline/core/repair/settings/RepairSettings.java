package dev.tessaline.core.repair.settings;

import dev.tessaline.core.runtime.Arguments;
import java.time.Duration;

/** The settings of streaming, continuous repair and tombstone purging. */
public record RepairSettings(Streaming streaming, Polling polling, Purging purging, PacingSettings pacing) {
    public static final RepairSettings DEFAULT = new RepairSettings(
            new Streaming(1 << 20, 64 << 20, 64 << 20, 4096, 8, 1_250_000_000, Duration.ofSeconds(3)),
            new Polling(Duration.ofMillis(200), 64 << 20),
            new Purging(Duration.ofSeconds(15), Duration.ofSeconds(60), Duration.ofMillis(250), 8192));

    private static final int MIN_PURGE_PAGE_WEIGHT = 2048;

    public RepairSettings(Streaming streaming, Polling polling, Purging purging) {
        this(streaming, polling, purging, PacingSettings.DEFAULT);
    }

    public RepairSettings withPacing(PacingSettings newPacing) {
        return new RepairSettings(streaming, polling, purging, newPacing);
    }

    /** Returns these settings with buffers that suit a node with {@code memoryBytes} of memory in all. */
    public RepairSettings fitToMemory(long memoryBytes) {
        return new RepairSettings(
                new Streaming(
                        (int) Math.min(streaming.chunkBytes, memoryBytes / 1024),
                        streaming.loadBytes,
                        streaming.minCloneBytes,
                        streaming.pageHeaderCount,
                        streaming.maxConcurrentChunks,
                        streaming.bytesPerSecond,
                        streaming.requestTimeout),
                new Polling(polling.interval, (int) Math.min(polling.recentChangeBytes, memoryBytes / 128)),
                new Purging(purging.sweepInterval, purging.minimumAge, purging.purgeDelay, (int)
                        Math.min(purging.pageWeight, Math.max(MIN_PURGE_PAGE_WEIGHT, memoryBytes / (128 << 10)))),
                pacing);
    }

    public RepairSettings withStreamingRate(long bytesPerSecond) {
        return new RepairSettings(
                new Streaming(
                        streaming.chunkBytes,
                        streaming.loadBytes,
                        streaming.minCloneBytes,
                        streaming.pageHeaderCount,
                        streaming.maxConcurrentChunks,
                        bytesPerSecond,
                        streaming.requestTimeout),
                polling,
                purging,
                pacing);
    }

    /**
     * How records are copied.
     *
     * @param chunkBytes a chunk ends with the record that reaches this size
     * @param loadBytes a new copy makes the chunks of a range durable together, up to this size
     * @param minCloneBytes a store with fewer bytes of table files is streamed, which keeps its hot keys in the log. The
     *     highest value also disables exports
     * @param pageHeaderCount the number of keys that one request compares, or reads from the change log
     * @param maxConcurrentChunks the chunks that a node receives at a time, and the chunks that it reads for others
     * @param bytesPerSecond the rate at which a node receives chunks, and the rate at which it sends them
     */
    public record Streaming(
            int chunkBytes,
            int loadBytes,
            long minCloneBytes,
            int pageHeaderCount,
            int maxConcurrentChunks,
            long bytesPerSecond,
            Duration requestTimeout) {
        /** Bounds the work that an interruption repeats, and the time in which the store's log could wrap. */
        private static final Duration MAX_LOAD_DURATION = Duration.ofSeconds(3);

        public Streaming {
            Arguments.checkRange("chunkBytes", chunkBytes, 1, 4 << 20);
            Arguments.checkRange("loadBytes", loadBytes, 1, 1 << 30);
            Arguments.checkRange("pageHeaderCount", pageHeaderCount, 1, 1 << 16);
            Arguments.checkRange("maxConcurrentChunks", maxConcurrentChunks, 1, 256);
            Arguments.checkRange("bytesPerSecond", bytesPerSecond, 1L, Long.MAX_VALUE);
        }

        /** Returns the size of files below which a range is streamed, since an export costs some ten syncs. */
        public long getMinExportBytes() {
            return minCloneBytes / 16;
        }

        public long getTargetExportBytes() {
            return 2L * loadBytes;
        }

        /** Returns whether a load that has this size and age should be committed. */
        public boolean isLoadComplete(long sizeBytes, long elapsedNanos) {
            return sizeBytes >= loadBytes || elapsedNanos >= MAX_LOAD_DURATION.toNanos();
        }
    }

    /**
     * How continuous repair follows peers.
     *
     * @param interval the shortest delay between two ticks, each of which polls one peer or more
     * @param recentChangeBytes the size of the in-memory list of recent writes
     */
    public record Polling(Duration interval, int recentChangeBytes) {
        public Polling {
            Arguments.checkRange("recentChangeBytes", recentChangeBytes, 1, 1 << 30);
        }
    }

    /**
     * When tombstones are erased. Safety depends on none of these values.
     *
     * @param sweepInterval the mean delay between two searches for tombstones
     * @param minimumAge the age at which a tombstone or an expired value is purged, and an open promise is closed
     * @param purgeDelay the time that requests in progress get to finish before the purged round refuses them
     * @param pageWeight the total scan weight of the keys in one round. A round mostly waits for its turns in the replicas' write
     *     queues, so this must exceed what clients can queue there.
     */
    public record Purging(Duration sweepInterval, Duration minimumAge, Duration purgeDelay, int pageWeight) {
        public Purging {
            Arguments.checkRange("pageWeight", pageWeight, 1, 16_384);
        }

        /** Returns the latest due time of the records that are old enough at {@code clusterTimeMicros}. */
        public long getDueByMillis(long clusterTimeMicros) {
            return Math.max(0, clusterTimeMicros / 1000 - minimumAge.toMillis());
        }
    }
}
