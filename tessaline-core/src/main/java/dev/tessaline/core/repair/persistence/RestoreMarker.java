package dev.tessaline.core.repair.persistence;

import dev.tessaline.core.repair.protocol.UnfinishedRestore;
import dev.tessaline.core.replication.context.LoadFence;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Records that the restore of a backup into an empty cluster has begun and not finished. It lets that restore be repeated
 * although the node has records by then, suspends purging, and refuses reads of the ranges that this process has not loaded.
 * Confined to the control loop.
 */
public final class RestoreMarker {
    private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(30);
    private static final String KEY = "repair/v1/restore";

    private final MetadataStore metadata;
    private final Clock clock;
    private final LoadFence fence;
    private final Runnable beginListener;
    private @Nullable UnfinishedRestore restore;
    private boolean durable;
    private long epoch;
    private long writeCount;
    private long lastActivityNanos;

    /** {@code beginListener} runs when this process first records a restore, before any member loads a record of it. */
    public RestoreMarker(MetadataStore metadata, Clock clock, LoadFence fence, Runnable beginListener) {
        this.beginListener = beginListener;
        this.metadata = metadata;
        this.clock = clock;
        this.fence = fence;
        byte[] stored = metadata.load(KEY).get(KEY);
        if (stored != null) {
            this.restore = UnfinishedRestore.decode(new WireReader(stored));
            fence.refuseReads(RangeSet.ALL);
        }
    }

    public @Nullable String getBackupId() {
        return restore == null ? null : restore.backupId();
    }

    /** Returns {@link UnfinishedRestore#initialPurgedRound}, or 0 if no restore is unfinished. */
    public long getInitialPurgedRound() {
        return restore == null ? 0 : restore.initialPurgedRound();
    }

    /** Returns the restore that has yet to load a part of {@code ranges}, if any. */
    public @Nullable UnfinishedRestore findUnfinishedRestore(RangeSet ranges) {
        return fence.refusesReads(ranges) ? restore : null;
    }

    /** Returns a number that changes whenever the marker is cleared. */
    public long getEpoch() {
        return epoch;
    }

    public boolean isDurable(String expectedId) {
        return durable && expectedId.equals(getBackupId());
    }

    /** Returns whether the restore is making progress, rather than interrupted. */
    public boolean isActive() {
        return wasActiveWithin(ACTIVITY_TIMEOUT);
    }

    public boolean wasActiveWithin(Duration duration) {
        return restore != null && clock.getTimeNanos() - lastActivityNanos < duration.toNanos();
    }

    public void recordActivity() {
        lastActivityNanos = clock.getTimeNanos();
    }

    /** Records {@code newRestore}, unless a restore is recorded already. */
    public void set(UnfinishedRestore newRestore, Completion onDurable) {
        if (restore == null) {
            restore = newRestore;
            fence.refuseReads(RangeSet.ALL);
            beginListener.run();
        }
        recordActivity();
        if (durable) {
            onDurable.onComplete(null);
            return;
        }
        writeCount++;
        long writeEpoch = epoch;
        var batch = new MetadataBatch();
        batch.put(KEY, restore);
        metadata.write(batch, failure -> {
            durable |= failure == null && epoch == writeEpoch;
            onDurable.onComplete(failure);
        });
    }

    public void clear(Completion onDurable) {
        durable = false;
        epoch++;
        long writeNumber = ++writeCount;
        var batch = new MetadataBatch();
        batch.delete(KEY);
        metadata.write(batch, failure -> {
            if (failure == null && writeCount == writeNumber) {
                restore = null;
                fence.allowReads(RangeSet.ALL);
            }
            onDurable.onComplete(failure);
        });
    }
}
