package dev.tessaline.core.repair.persistence;

import dev.tessaline.core.repair.protocol.RestoreStart;
import dev.tessaline.core.repair.protocol.RestoreStatus;
import dev.tessaline.core.repair.protocol.UnfinishedRestore;
import dev.tessaline.core.replication.context.LoadFence;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records that the restore of a backup into an empty cluster has begun and not finished. It lets that restore be repeated
 * although the node has records by then, suspends purging, and refuses reads of the ranges that this node has not loaded.
 * Confined to the control loop.
 *
 * <p>Nodes remember the number of the last restore that has ended, and pass it on. So the marker of an old disk is dropped, and
 * no peer adopts it.
 *
 * <pre>
 * marker: UnfinishedRestore [number:varint complete:1 loadedRanges]
 * </pre>
 *
 * A marker of release 0.5.0 or earlier lacks the second part.
 */
public final class RestoreMarker {
    private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SUSPENSION_TIMEOUT = Duration.ofMinutes(10);
    private static final String KEY = "repair/v1/restore";
    private static final String ENDED_KEY = "repair/v1/ended-restore";
    private static final String START_KEY = "repair/v1/restore-start";

    private final MetadataStore metadata;
    private final Clock clock;
    private final LoadFence fence;
    private final Runnable beginListener;
    private @Nullable UnfinishedRestore restore;

    /** See {@link RestoreStatus}. */
    private long number;

    private long endedNumber;
    private @Nullable RestoreStart lastStart;

    /** Whether the marker stems only from sources that had loaded their ranges. It then refuses no read, and allows no load. */
    private boolean complete;

    private RangeSet loadedRanges = RangeSet.EMPTY;
    private boolean durable;
    private long changeCount;

    /** When each {@code restore --match} last asked to suspend purging, by its id. */
    private final Map<Long, Long> suspensionNanosById = new HashMap<>();

    private long epoch;
    private long writeCount;
    private long lastActivityNanos;

    /** {@code beginListener} runs when this process first records a restore, before any member loads a record of it. */
    public RestoreMarker(MetadataStore metadata, Clock clock, LoadFence fence, Runnable beginListener) {
        this.beginListener = beginListener;
        this.metadata = metadata;
        this.clock = clock;
        this.fence = fence;
        byte[] storedNumber = metadata.load(ENDED_KEY).get(ENDED_KEY);
        this.endedNumber = storedNumber == null ? 0 : new WireReader(storedNumber).readVarLong();
        byte[] storedStart = metadata.load(START_KEY).get(START_KEY);
        this.lastStart = storedStart == null ? null : RestoreStart.decode(new WireReader(storedStart));
        byte[] stored = metadata.load(KEY).get(KEY);
        if (stored != null) {
            var reader = new WireReader(stored);
            this.restore = UnfinishedRestore.decode(reader);
            if (reader.getRemainingBytes() > 0) {
                this.number = reader.readVarLong();
                this.complete = reader.readBoolean();
                this.loadedRanges = RangeSet.decode(reader);
            }
            fence.refuseReads(complete ? RangeSet.EMPTY : loadedRanges.complement());
        }
    }

    /** Returns the number of the latest restore that is known to have ended, or 0. */
    public long getEndedNumber() {
        return endedNumber;
    }

    public @Nullable RestoreStart getLastStart() {
        return lastStart;
    }

    /** Takes the start of a restore from its command or from a peer, unless a later one is recorded. Peers make up for a failed write. */
    public void recordStart(@Nullable RestoreStart start) {
        if (start != null && (lastStart == null || start.timeMicros() > lastStart.timeMicros())) {
            lastStart = start;
            var batch = new MetadataBatch();
            batch.put(START_KEY, start);
            metadata.write(batch, _ -> {});
        }
    }

    /** Refuses purges until {@link #resumePurges}, or until the command {@code id} has been silent for ten minutes. */
    public void suspendPurges(long id) {
        suspensionNanosById.put(id, clock.getTimeNanos());
    }

    public void resumePurges(long id) {
        suspensionNanosById.remove(id);
    }

    public boolean allowsPurges() {
        suspensionNanosById
                .values()
                .removeIf(timeNanos -> clock.getTimeNanos() - timeNanos > SUSPENSION_TIMEOUT.toNanos());
        return restore == null && suspensionNanosById.isEmpty();
    }

    /** Returns null if this node knows of no restore. */
    public @Nullable RestoreStatus findStatus() {
        return restore == null && endedNumber == 0 ? null : new RestoreStatus(endedNumber, restore, number, lastStart);
    }

    public @Nullable String getBackupId() {
        return restore == null ? null : restore.backupId();
    }

    public boolean isOnlyPrepared() {
        return restore != null && restore.isOnlyPrepared();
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
        return durable && !complete && expectedId.equals(getBackupId());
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

    /**
     * Records {@code newRestore}, unless it has ended or a restore is recorded already. A prepared restore yields to one that has begun,
     * since a transfer from that source may bring loaded records.
     *
     * @param sourceLoaded whether it comes from the source of a transfer that has loaded the transferred ranges
     */
    public void set(UnfinishedRestore newRestore, long newNumber, boolean sourceLoaded, Completion onDurable) {
        if (hasEnded(newNumber)) {
            onDurable.onComplete(null);
            return;
        }
        boolean first = restore == null || hasEnded(number);
        if (first || (complete && !sourceLoaded)) {
            restore = first ? newRestore : restore;
            number = first ? 0 : number;
            complete = sourceLoaded;
            fence.refuseReads(complete ? RangeSet.EMPTY : RangeSet.ALL);
            beginListener.run();
            recordChange();
        }
        if (isOnlyPrepared() && !newRestore.isOnlyPrepared() && newNumber >= number) {
            replaceBackupId(newRestore.backupId());
        }
        if (newNumber > number) {
            number = newNumber;
            recordChange();
        }
        recordActivity();
        if (durable) {
            onDurable.onComplete(null);
            return;
        }
        long writtenChangeCount = changeCount;
        writeMarker(failure -> {
            durable |= failure == null && changeCount == writtenChangeCount;
            onDurable.onComplete(failure);
        });
    }

    /** Gives the recorded restore, of which nothing was loaded, another backup. The next {@link #set} makes that durable. */
    public void replaceBackupId(String backupId) {
        restore = new UnfinishedRestore(backupId, getInitialPurgedRound());
        recordChange();
    }

    /** Allows reads of {@code ranges}, whose records of the backup are durable, in later processes too. */
    public void addLoadedRanges(RangeSet ranges, Completion onDurable) {
        fence.allowReads(ranges);
        loadedRanges = loadedRanges.union(ranges);
        writeMarker(onDurable);
    }

    /** Must precede the erasure of {@code ranges}, which storage then applies after this write. */
    public void forgetLoadedRanges(RangeSet ranges) {
        RangeSet forgotten = loadedRanges.intersect(ranges);
        if (!forgotten.isEmpty()) {
            fence.refuseReads(forgotten);
            loadedRanges = loadedRanges.subtract(forgotten);
            writeMarker(_ -> {});
        }
    }

    /**
     * Takes a peer's {@link RestoreStatus#endedNumber}, and drops the marker of such a restore. A restore ends only when every replica
     * is complete, so this one is too, or is an old disk that does not vote before it has merged the others.
     */
    public void recordEndedRestore(long peerEndedNumber) {
        boolean raised = peerEndedNumber > endedNumber;
        endedNumber = Math.max(endedNumber, peerEndedNumber);
        if (restore != null && hasEnded(number)) {
            clear(_ -> {});
        } else if (raised) {
            metadata.write(createEndedBatch(), _ -> {});
        }
    }

    /** Ends the recorded restore. */
    public void clear(Completion onDurable) {
        recordChange();
        epoch++;
        endedNumber = Math.max(endedNumber, number);
        loadedRanges = RangeSet.EMPTY;
        long writeNumber = ++writeCount;
        MetadataBatch batch = createEndedBatch();
        batch.delete(KEY);
        metadata.write(batch, failure -> {
            if (failure == null && writeCount == writeNumber) {
                restore = null;
                number = 0;
                fence.allowReads(RangeSet.ALL);
            }
            onDurable.onComplete(failure);
        });
    }

    private boolean hasEnded(long restoreNumber) {
        return restoreNumber != 0 && restoreNumber <= endedNumber;
    }

    private void recordChange() {
        durable = false;
        changeCount++;
    }

    private void writeMarker(Completion onDurable) {
        writeCount++;
        UnfinishedRestore recorded = Objects.requireNonNull(restore);
        var batch = new MetadataBatch();
        batch.put(KEY, writer -> {
            recorded.encode(writer);
            writer.writeVarLong(number);
            writer.writeBoolean(complete);
            loadedRanges.encode(writer);
        });
        metadata.write(batch, onDurable);
    }

    private MetadataBatch createEndedBatch() {
        var batch = new MetadataBatch();
        batch.put(ENDED_KEY, writer -> writer.writeVarLong(endedNumber));
        return batch;
    }
}
