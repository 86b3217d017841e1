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

/** The command's side of a {@link RestoreRun}: it sends the requests that change the state of a restore. Thread-safe. */
final class RestoreControl {
    private final BackupCluster cluster;
    private final long runId = new SecureRandom().nextLong(1, Long.MAX_VALUE);

    /** The run that controlled each member when this one started, by name. */
    private final Map<String, Long> previousIds = new ConcurrentHashMap<>();

    RestoreControl(BackupCluster cluster) {
        this.cluster = cluster;
    }

    /** The first request to {@code member}. */
    ReplicaSummary inspectMember(MemberList.Row member) throws IOException {
        ReplicaSummary summary = cluster.fetchSummary(member, new BackupRequest(BackupRequest.Kind.INSPECT));
        previousIds.put(member.name(), getRunId(summary));
        return summary;
    }

    /** Sends {@code request}, which the member refuses if a later run has taken control of it. */
    ReplicaSummary sendRequest(MemberList.Row member, BackupRequest request) throws IOException {
        return cluster.fetchSummary(
                member, request.withRun(previousIds.getOrDefault(member.name(), RestoreRun.NONE), runId));
    }

    /**
     * Repeats {@code beginRequest}, or throws a {@link JobException} if the restore has ended. A member that has joined or lost
     * its disk since the start, or that runs release 0.5.0, cannot tell, so the others are asked.
     */
    ReplicaSummary resumeRestore(MemberList.Row member, BackupRequest beginRequest) throws IOException {
        var inspection = new BackupRequest(BackupRequest.Kind.INSPECT);
        ReplicaSummary summary = cluster.fetchSummary(member, inspection);
        checkNotSuperseded(summary);
        if (!isRestoring(summary, beginRequest)) {
            List<ReplicaSummary> summaries = cluster.fetchAvailableSummaries(inspection);
            summaries.forEach(this::checkNotSuperseded);
            if (summaries.stream().noneMatch(other -> isRestoring(other, beginRequest))) {
                throw new IOException(member.name() + ": no member that answers is still running this restore");
            }
        }
        return cluster.fetchSummary(member, beginRequest.withRun(RestoreRun.NONE, runId));
    }

    private boolean isRestoring(ReplicaSummary summary, BackupRequest beginRequest) {
        return Objects.equals(summary.restoringId(), beginRequest.backupId())
                && (summary.restoreRunId() == null || getRunId(summary) == runId);
    }

    private void checkNotSuperseded(ReplicaSummary summary) {
        if (getRunId(summary) != runId && getRunId(summary) != RestoreRun.NONE) {
            throw new JobException("a later restore or abandon-restore has ended this restore");
        }
    }

    private static long getRunId(ReplicaSummary summary) {
        return Objects.requireNonNullElse(summary.restoreRunId(), RestoreRun.NONE);
    }
}
