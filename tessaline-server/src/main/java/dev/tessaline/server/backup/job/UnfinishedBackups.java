package dev.tessaline.server.backup.job;

import dev.tessaline.server.backup.repository.Pruner;
import dev.tessaline.server.backup.repository.Repository;
import dev.tessaline.server.backup.store.ConcurrentIo;
import dev.tessaline.server.backup.store.ObjectStore;
import dev.tessaline.server.backup.task.BackupRequest;
import dev.tessaline.server.backup.task.ReplicaSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Deletes the files of a cluster's backups that will never complete. It only warns of a failure, which must not stop a backup. */
record UnfinishedBackups(ObjectStore store, BackupCluster cluster, JobProgress progress) {
    /** Longer than a node remembers the last poll of a command, and than a new command needs for its first. */
    private static final Duration OBSERVATION_DELAY = Duration.ofSeconds(6);

    /** Discards the started backups that no node works on. A mistake would only make such a backup fail. Returns their ids. */
    List<String> discardInterruptedBackups() throws IOException, InterruptedException {
        List<String> ids = new Repository(store).findStartedIds(cluster.getClusterId());
        if (ids.isEmpty()) {
            return ids;
        }
        List<String> discardedIds = new ArrayList<>();
        Thread.sleep(OBSERVATION_DELAY);
        List<ReplicaSummary> summaries = cluster.fetchAvailableSummaries(new BackupRequest(BackupRequest.Kind.INSPECT));
        for (String id : ids) {
            if (!summaries.isEmpty()
                    && summaries.stream()
                            .allMatch(summary -> !summary.runningBackupIds().contains(id))) {
                progress.reportWarning("discarding backup %s, which was interrupted".formatted(id));
                discardBackup(id);
                discardedIds.add(id);
            }
        }
        return discardedIds;
    }

    /** Completes the discarding of {@code id} if it had begun to commit. A later backup must be complete. */
    void discardOvertakenBackup(String id) {
        warnOfFailure(id, new Pruner(store)::discardCommittingBackup);
    }

    void discardBackup(String id) {
        warnOfFailure(id, new Pruner(store)::discardStartedBackup);
    }

    private void warnOfFailure(String id, ConcurrentIo.Action<String> deletion) {
        try {
            deletion.run(id);
        } catch (IOException failure) {
            progress.reportWarning("the files of backup %s remain: %s".formatted(id, failure.getMessage()));
        }
    }
}
