package dev.tessaline.server.backup.job;

import dev.tessaline.core.backup.RestoreRun;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.MemberList;
import dev.tessaline.server.backup.task.ReplicaSummary;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The command's side of a {@link RestoreRun}: it sends the requests that change the state of a restore. Thread-safe.
 *
 * <p>A command that repeats a restore joins its run, so it does not disturb an earlier one that is still working. Only such runs have
 * an even id, and their last step proves that the restore is complete.
 */
final class RestoreControl {
    private final BackupCluster cluster;
    private volatile long runId = new SecureRandom().nextLong(2, Long.MAX_VALUE) | 1;
    private volatile boolean finished;

    /** The run that controlled each member when this one started, by name. */
    private final Map<String, Long> previousIds = new ConcurrentHashMap<>();

    RestoreControl(BackupCluster cluster) {
        this.cluster = cluster;
    }

    /** The first request to {@code member}. */
    ReplicaSummary inspectMember(MemberList.Row member) throws IOException {
        ReplicaSummary summary = cluster.fetchSummary(member, new BackupRequest(BackupRequest.Kind.INSPECT));
        previousIds.put(member.name(), summary.restoreRunId());
        return summary;
    }

    /**
     * Makes this the run of a restore, after all members have been inspected.
     *
     * @param mayJoin false if the unfinished restore has another backup, so that its command must end
     */
    void selectRestoreRun(boolean mayJoin) {
        List<Long> ids = previousIds.values().stream()
                .filter(id -> id != RestoreRun.NONE)
                .distinct()
                .toList();
        runId = mayJoin && ids.size() == 1 && ids.getFirst() > 0 && ids.getFirst() % 2 == 0
                ? ids.getFirst()
                : runId - 1;
    }

    /** Returns whether {@link #resumeRestore} has found that another command of this run has completed the restore. */
    boolean isFinished() {
        return finished;
    }

    /** Sends {@code request}, which the member refuses if a later run has taken control of it. */
    ReplicaSummary sendRequest(MemberList.Row member, BackupRequest request) throws IOException {
        return cluster.fetchSummary(
                member, request.withRun(previousIds.getOrDefault(member.name(), RestoreRun.NONE), runId));
    }

    /**
     * Repeats {@code beginRequest}, unless the restore is complete, or throws a {@link JobException} if another run has ended it. A member that has joined or lost
     * its disk since the start cannot tell, so the others are asked.
     */
    ReplicaSummary resumeRestore(MemberList.Row member, BackupRequest beginRequest) throws IOException {
        var inspection = new BackupRequest(BackupRequest.Kind.INSPECT);
        ReplicaSummary summary = cluster.fetchSummary(member, inspection);
        checkRun(summary);
        if (!finished && !isRestoring(summary, beginRequest)) {
            List<ReplicaSummary> summaries = cluster.fetchAvailableSummaries(inspection);
            summaries.forEach(this::checkRun);
            if (!finished && summaries.stream().noneMatch(other -> isRestoring(other, beginRequest))) {
                throw new IOException(member.name() + ": no member that answers is still running this restore");
            }
        }
        return finished ? summary : cluster.fetchSummary(member, beginRequest.withRun(RestoreRun.NONE, runId));
    }

    private boolean isRestoring(ReplicaSummary summary, BackupRequest beginRequest) {
        return Objects.equals(summary.restoringId(), beginRequest.backupId()) && summary.restoreRunId() == runId;
    }

    private void checkRun(ReplicaSummary summary) {
        if (summary.restoreRunId() == RestoreRun.getFinishedId(runId)) {
            finished = true;
        } else if (summary.restoreRunId() != runId && summary.restoreRunId() != RestoreRun.NONE) {
            throw new JobException("a later restore or abandon-restore has ended this restore");
        }
    }
}
