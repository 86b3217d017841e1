package dev.tessaline.server.backup.task;

import dev.tessaline.core.backup.RestoreRun;
import dev.tessaline.server.backup.format.BackupFormat;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The argument of {@code TESSALINE BACKUP}. It may hold S3 credentials, so it is never logged.
 *
 * @param backupId for BEGIN_RESTORE and FINISH_RESTORE
 * @param initialPurgedRound for BEGIN_RESTORE
 * @param restoreNumber for BEGIN_RESTORE
 * @param restoreStartMicros for BEGIN_RESTORE, the cluster time at which the command started
 * @param task for RUN_TASK
 * @param answeredChallenge for RUN_TASK, the {@link TaskStatus#permitChallenge} of the last reply, or 0
 * @param startSeconds for RECORD_BACKUP, the Unix time at which a backup began that is now complete
 * @param runId for the requests that begin, abandon or finish a restore, the {@link RestoreRun} of the command.
 *     For those that suspend or resume purges, any id of the command.
 * @param previousRunId the run that {@code runId} may take over from
 * @param maxFormatVersion for RUN_TASK, the latest backup format that the command knows; 0 from release 0.6.0
 */
public record BackupRequest(
        Kind kind,
        @Nullable String backupId,
        long initialPurgedRound,
        long restoreNumber,
        long restoreStartMicros,
        @Nullable Task task,
        long answeredChallenge,
        long startSeconds,
        long runId,
        long previousRunId,
        int maxFormatVersion) {
    public BackupRequest(Kind kind) {
        this(kind, null, 0, 0, 0, null, 0, 0, 0, 0, 0);
    }

    public BackupRequest(
            Kind kind, String backupId, long initialPurgedRound, long restoreNumber, long restoreStartMicros) {
        this(kind, backupId, initialPurgedRound, restoreNumber, restoreStartMicros, null, 0, 0, 0, 0, 0);
    }

    public BackupRequest(Task task, long answeredChallenge) {
        this(Kind.RUN_TASK, null, 0, 0, 0, task, answeredChallenge, 0, 0, 0, BackupFormat.LATEST);
    }

    public BackupRequest(Instant backupStartTime) {
        this(Kind.RECORD_BACKUP, null, 0, 0, 0, null, 0, backupStartTime.getEpochSecond(), 0, 0, 0);
    }

    public BackupRequest withRun(long newPreviousRunId, long newRunId) {
        return new BackupRequest(
                kind,
                backupId,
                initialPurgedRound,
                restoreNumber,
                restoreStartMicros,
                task,
                answeredChallenge,
                startSeconds,
                newRunId,
                newPreviousRunId,
                maxFormatVersion);
    }

    /** What to do, and what the reply is. */
    public enum Kind {
        /** Replies with a {@link MemberList}. */
        LIST_MEMBERS,
        /** Replies with a {@link ReplicaSummary}, as the next eight do. */
        INSPECT,
        /** Takes the arguments of BEGIN_RESTORE. */
        PREPARE_RESTORE,
        BEGIN_RESTORE,
        STOP_LOADS,
        MERGE_LOADS,
        FINISH_RESTORE,
        RECORD_BACKUP,
        SUSPEND_PURGES,
        RESUME_PURGES,
        /** Starts the task unless it is running. Replies with a {@link TaskStatus} when it ends or needs a permit, or after a second. */
        RUN_TASK
    }
}
