package dev.tessaline.core.backup;

import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.repair.RepairService;
import dev.tessaline.core.repair.copy.SharedRanges;
import dev.tessaline.core.repair.pacing.Direction;
import dev.tessaline.core.repair.pacing.Throttle;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.repair.source.FingerprintSource;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataStore;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** A node's part in backups and restores. Confined to the control loop. */
public final class BackupService {
    private static final double MAX_CHARGE_SECONDS = 0.05;

    private final PullContext context;
    private final LocalProcess localProcess;
    private final SharedRanges sharedRanges;
    private final Throttle sendThrottle;
    private final LocalRestore restore;
    private final RestoreAbandonment abandonment;
    private final RestoreRun restoreRun;
    private final LastBackupTime lastBackupTime;
    private final List<KeyReplacer> replacers;
    private final List<QuorumRecordReader> quorumReaders;
    private int nextReplacerIndex;
    private int nextReaderIndex;

    /** Takes one of {@code replacers} and of {@code quorumReaders} for each data loop. */
    public BackupService(
            RepairService repair,
            LocalProcess localProcess,
            DataPlaneBarrier barrier,
            MetadataStore metadata,
            List<KeyReplacer> replacers,
            List<QuorumRecordReader> quorumReaders) {
        this.context = repair.getPullContext();
        this.localProcess = localProcess;
        this.sharedRanges = repair.getSharedRanges();
        this.sendThrottle = repair.getSendThrottle();
        this.restore = new LocalRestore(context, context.copy().getRestoreMarker(), barrier);
        this.abandonment = new RestoreAbandonment(context, localProcess, sharedRanges, restore);
        this.restoreRun = new RestoreRun(metadata);
        this.lastBackupTime = new LastBackupTime(metadata, context.environment().metrics());
        this.replacers = replacers;
        this.quorumReaders = quorumReaders;
        new FingerprintSource(context, sendThrottle).registerHandlers();
    }

    public void start() {
        new RestoreStatusPoll(context, sharedRanges).start();
    }

    /** Returns the ranges that this node can read for a backup, and must load in a restore. */
    public RangeSet getVotingRanges() {
        return sharedRanges.getVotingRanges();
    }

    /** Returns a reader that the caller must close. */
    public RangeReader openReader(TokenRange range) {
        nextReaderIndex = (nextReaderIndex + 1) % quorumReaders.size();
        return new RangeReader(
                context, localProcess.getNodeId(), sharedRanges, quorumReaders.get(nextReaderIndex), range);
    }

    public LastBackupTime getLastBackupTime() {
        return lastBackupTime;
    }

    public LocalRestore getRestore() {
        return restore;
    }

    public RestoreRun getRestoreRun() {
        return restoreRun;
    }

    public RestoreAbandonment getAbandonment() {
        return abandonment;
    }

    /**
     * Returns a cluster time from which the times of {@code restore --match} are exact, which is 0 in a cluster that was
     * created at feature level 5. An earlier write counts as made at its timestamp, which a report may have put ahead.
     */
    public OptionalLong getWriteTimesStartMicros() {
        long leadMicros = TimeUnit.MICROSECONDS.convert(replacers.getFirst().getMaxEventTimeLead());
        return localProcess.getLevel5StartMicros().stream()
                .map(startMicros -> startMicros == 0 ? 0 : startMicros + leadMicros)
                .findFirst();
    }

    /** Runs {@link KeyReplacer#replaceKeys} on the next data loop. */
    public void replaceKeys(
            List<KeyedValue> records,
            KeyReplacer.Selection selection,
            WritePermits permits,
            Callback<KeyReplacer.Result> callback) {
        nextReplacerIndex = (nextReplacerIndex + 1) % replacers.size();
        replacers.get(nextReplacerIndex).replaceKeys(records, selection, permits, callback);
    }

    /** Charges {@code byteCount} to the streaming rate, and runs {@code nextStep} when that rate allows. */
    public void pace(Direction direction, long byteCount, Runnable nextStep) {
        Throttle throttle = direction == Direction.RECEIVE ? context.receiveThrottle() : sendThrottle;
        throttle.submit(Priority.BACKGROUND, permit -> {
            context.rate().recordBackupActivity();
            // The rate may be about to rise, as after a quiet period, so a large byteCount is charged in parts.
            long chargedBytes =
                    Math.min(byteCount, 1 + (long) (context.rate().getBytesPerSecond() * MAX_CHARGE_SECONDS));
            permit.release(chargedBytes);
            if (chargedBytes < byteCount) {
                pace(direction, byteCount - chargedBytes, nextStep);
            } else {
                nextStep.run();
            }
        });
    }
}
