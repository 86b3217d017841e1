package dev.tessaline.server.backup.task;

import dev.tessaline.core.repair.protocol.RestoreStart;
import dev.tessaline.core.ring.TokenRange;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node can do for a backup or restore; {@link LocalRestore} defines the ranges and rounds of a restore.
 *
 * @param fencingWrites whether every member orders the writes of clients after those of an ended job
 * @param taskSlotCount the tasks that it runs at a time
 * @param runningBackupIds the backups whose command has polled it in the last seconds; null from release 0.4.0
 * @param restoringId the backup of its unfinished restore
 * @param mergedRanges those in which the restore may be abandoned; null from release 0.4.0
 * @param restoreRunId the run that controls its restore; null from release 0.5.0 or earlier
 * @param endedRestoreNumber the latest restore that it knows to have ended, or 0
 * @param restoreOnlyPrepared whether its unfinished restore has yet to allow loads
 * @param lastRestoreStart of the latest restore that it knows of
 */
public record ReplicaSummary(
        String clusterId,
        boolean fencingWrites,
        int taskSlotCount,
        int coreCount,
        boolean empty,
        List<TokenRange> votingRanges,
        @Nullable Set<String> runningBackupIds,
        @Nullable String restoringId,
        long initialPurgedRound,
        long purgedRound,
        List<TokenRange> loadedRanges,
        List<TokenRange> restoredRanges,
        @Nullable List<TokenRange> mergedRanges,
        @Nullable Long restoreRunId,
        long endedRestoreNumber,
        boolean restoreOnlyPrepared,
        @Nullable RestoreStart lastRestoreStart) {}
