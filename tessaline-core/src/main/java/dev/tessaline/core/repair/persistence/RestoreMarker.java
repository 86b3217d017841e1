package dev.tessaline.core.repair.persistence;

import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Records that the restore of a backup into an empty cluster has begun and not finished. It lets that restore be repeated
 * although the node has records by then, and it suspends purging. Confined to the control loop.
 */
public final class RestoreMarker {
    /** A restore that nobody continues for this long is abandoned, so that tombstones do not pile up for ever. */
    public static final Duration ABANDON_TIMEOUT = Duration.ofHours(24);

    private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(30);
    private static final String KEY = "repair/v1/restore";

    private final MetadataStore metadata;
    private final Environment environment;
    private @Nullable String backupId;
    private long initialPurgedRound;
    private Cancellable abandonTimer = () -> {};
    private boolean durable;
    private long epoch;
    private long lastActivityNanos;

    public RestoreMarker(MetadataStore metadata, Environment environment) {
        this.metadata = metadata;
        this.environment = environment;
        byte[] stored = metadata.load(KEY).get(KEY);
        if (stored != null) {
            var reader = new WireReader(stored);
            this.backupId = reader.readString();
            this.initialPurgedRound = reader.readVarLong();
        }
    }

    public @Nullable String getBackupId() {
        return backupId;
    }

    /** Returns the highest purged round of the cluster when the restore began. Valid while there is a backup id. */
    public long getInitialPurgedRound() {
        return initialPurgedRound;
    }

    /** Returns a number that changes whenever the marker is cleared. */
    public long getEpoch() {
        return epoch;
    }

    public boolean isDurable(String expectedId) {
        return durable && expectedId.equals(backupId);
    }

    /** Returns whether the restore is making progress, rather than interrupted. */
    public boolean isActive() {
        return backupId != null && environment.clock().getTimeNanos() - lastActivityNanos < ACTIVITY_TIMEOUT.toNanos();
    }

    /** Restarts both timeouts. */
    public void recordActivity() {
        lastActivityNanos = environment.clock().getTimeNanos();
        abandonTimer.cancel();
        if (backupId != null) {
            abandonTimer = environment.loop().schedule(ABANDON_TIMEOUT, this::abandonRestore);
        }
    }

    public void set(String newBackupId, long newInitialPurgedRound, Completion onDurable) {
        backupId = newBackupId;
        initialPurgedRound = newInitialPurgedRound;
        recordActivity();
        long writeEpoch = epoch;
        var batch = new MetadataBatch();
        batch.put(KEY, writer -> {
            writer.writeString(newBackupId);
            writer.writeVarLong(newInitialPurgedRound);
        });
        metadata.write(batch, failure -> {
            durable |= failure == null && epoch == writeEpoch;
            onDurable.onComplete(failure);
        });
    }

    public void clear(Completion onDurable) {
        durable = false;
        epoch++;
        var batch = new MetadataBatch();
        batch.delete(KEY);
        metadata.write(batch, failure -> {
            if (failure == null) {
                backupId = null;
            }
            recordActivity();
            onDurable.onComplete(failure);
        });
    }

    private void abandonRestore() {
        environment
                .log()
                .warn(
                        "abandoning the restore of backup %s, which has not continued for %d hours; this node may hold only a part of it"
                                .formatted(backupId, ABANDON_TIMEOUT.toHours()));
        clear(_ -> {});
    }
}
