package dev.tessaline.core.backup;

import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.wire.WireReader;

/**
 * Names the one run of {@code backup restore} or {@code abandon-restore} that may control this node's restore. Confined to the
 * control loop.
 *
 * <p>Each run has a random id, and takes control by a compare-and-set with the id that it read at its start. So a run that was
 * paused, or whose request was delayed, does nothing once a later one has begun. The id is durable before any step of its run. Several
 * commands may share a run.
 */
public final class RestoreRun {
    /** The id of a node that no run has controlled. */
    public static final long NONE = 0;

    private static final String KEY = "backup/v1/restore-run";

    private final MetadataStore metadata;
    private long id;

    RestoreRun(MetadataStore metadata) {
        this.metadata = metadata;
        byte[] stored = metadata.load(KEY).get(KEY);
        this.id = stored == null ? NONE : new WireReader(stored).readLong();
    }

    /** Returns the id of a node on which the run {@code runId}, which is positive, has taken its last step. */
    public static long getFinishedId(long runId) {
        return ~runId;
    }

    public long getId() {
        return id;
    }

    /** Runs {@code step} for the run {@code runId}, or fails {@code outcome} unless that run or {@code previousId} has control. */
    public void runStep(long previousId, long runId, Completion outcome, Runnable step) {
        replaceId(previousId, runId, runId, outcome, step);
    }

    /** Like {@link #runStep}, and refuses every later request of the run other than a repetition of this one. */
    public void runLastStep(long previousId, long runId, Completion outcome, Runnable step) {
        replaceId(previousId, runId, getFinishedId(runId), outcome, step);
    }

    private void replaceId(long previousId, long runId, long newId, Completion outcome, Runnable step) {
        if (id != runId && id != previousId && id != newId) {
            outcome.onComplete(createSupersededError());
            return;
        }
        id = newId;
        var batch = new MetadataBatch();
        batch.put(KEY, writer -> writer.writeLong(newId));
        metadata.write(batch, Completions.continueWith(outcome, () -> {
            if (id == newId) {
                step.run();
            } else {
                outcome.onComplete(createSupersededError());
            }
        }));
    }

    private static RepairException createSupersededError() {
        return new RepairException("another restore or abandon-restore has ended this command");
    }
}
