package dev.tessaline.core.backup;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;

/** Remembers, for a metric, when the last complete backup of the cluster began. Confined to the control loop. */
public final class LastBackupTime {
    private static final String KEY = "backup/v1/last-start";

    private final MetadataStore metadata;
    private long startSeconds;

    LastBackupTime(MetadataStore metadata, Metrics metrics) {
        this.metadata = metadata;
        byte[] stored = metadata.load(KEY).get(KEY);
        this.startSeconds = stored == null ? 0 : new WireReader(stored).readLong();
        metrics.registerGauge(
                "last_backup_timestamp_seconds",
                "Unix time at which the last complete backup that this node knows of began, or 0",
                () -> (double) startSeconds);
    }

    public void recordBackup(long newStartSeconds, Completion onDurable) {
        startSeconds = newStartSeconds;
        var batch = new MetadataBatch();
        batch.put(KEY, writer -> writer.writeLong(newStartSeconds));
        metadata.write(batch, onDurable);
    }
}
