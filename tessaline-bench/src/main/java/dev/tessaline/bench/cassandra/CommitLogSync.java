package dev.tessaline.bench.cassandra;

import java.util.List;
import java.util.Locale;

/** Cassandra's commit log modes, with thread pools that suit each on four cores. */
public enum CommitLogSync {
    /** Syncs once per millisecond, before the acknowledgement. Writers block meanwhile, so it needs many threads. */
    GROUP(128, 128, "commitlog_sync_group_window: 1ms"),
    /** Syncs at once, before the acknowledgement. */
    BATCH(32, 32, ""),
    /** Cassandra's default, which acknowledges writes up to 10 s before it syncs them. */
    PERIODIC(32, 8, "commitlog_sync_period: 10000ms");

    private final int requestThreadCount;
    private final int writeThreadCount;
    private final String intervalSetting;

    CommitLogSync(int requestThreadCount, int writeThreadCount, String intervalSetting) {
        this.requestThreadCount = requestThreadCount;
        this.writeThreadCount = writeThreadCount;
        this.intervalSetting = intervalSetting;
    }

    List<String> getYamlLines() {
        return List.of(
                "commitlog_sync: " + name().toLowerCase(Locale.ROOT),
                "native_transport_max_threads: " + requestThreadCount,
                "concurrent_writes: " + writeThreadCount,
                intervalSetting);
    }
}
