package dev.tessaline.server.backup.task;

import dev.tessaline.core.backup.BackupService;
import dev.tessaline.core.repair.protocol.RestoreStart;
import dev.tessaline.core.ring.TokenRange;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node can do for a backup or restore; {@link LocalRestore} defines the ranges and rounds of a restore.
 *
 * @param fencingWrites always true; without it, the command of release 0.6.0 takes the node for one of 0.5.0
 * @param level5Active whether every member has proposals and record extensions
 * @param taskSlotCount the tasks that it runs at a time
 * @param runningBackupIds the backups whose command has polled it in the last seconds
 * @param restoringId the backup of its unfinished restore
 * @param mergedRanges those in which the restore may be abandoned
 * @param restoreRunId the run that controls its restore
 * @param endedRestoreNumber the latest restore that it knows to have ended, or 0
 * @param restoreOnlyPrepared whether its unfinished restore has yet to allow loads
 * @param lastRestoreStart of the latest restore that it knows of
 * @param writeTimesStartMicros see {@link BackupService#getWriteTimesStartMicros}; null while it is unknown
 */
public record ReplicaSummary(
        String clusterId,
        boolean fencingWrites,
        boolean level5Active,
        int taskSlotCount,
        int coreCount,
        boolean empty,
        List<TokenRange> votingRanges,
        Set<String> runningBackupIds,
        @Nullable String restoringId,
        long initialPurgedRound,
        long purgedRound,
        List<TokenRange> loadedRanges,
        List<TokenRange> restoredRanges,
        List<TokenRange> mergedRanges,
        long restoreRunId,
        long endedRestoreNumber,
        boolean restoreOnlyPrepared,
        @Nullable RestoreStart lastRestoreStart,
        @Nullable Long writeTimesStartMicros) {
    /** A node without ranges may have missed the end of its restore, and holds nothing that a backup reads. */
    public boolean hasUnrestoredRanges() {
        return restoringId != null && !votingRanges.isEmpty();
    }
}
