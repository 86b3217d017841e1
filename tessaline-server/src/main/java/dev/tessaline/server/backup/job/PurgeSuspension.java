package dev.tessaline.server.backup.job;

import dev.tessaline.server.backup.task.BackupRequest;
import java.security.SecureRandom;
import java.time.Duration;

/** Keeps the members from purging until it is closed, so that a key which a client deletes meanwhile keeps its time. */
final class PurgeSuspension implements AutoCloseable {
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(20);

    private final BackupCluster cluster;
    private final long id = new SecureRandom().nextLong();
    private final Thread renewer;

    PurgeSuspension(BackupCluster cluster) {
        this.cluster = cluster;
        // Only tombstones that are a minute old are purged, so the job need not wait for the first request.
        renewer = Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    sendRequest(BackupRequest.Kind.SUSPEND_PURGES);
                    Thread.sleep(RENEWAL_INTERVAL);
                }
            } catch (InterruptedException _) {
                // The suspension was closed.
            }
        });
    }

    @Override
    public void close() {
        renewer.interrupt();
        sendRequest(BackupRequest.Kind.RESUME_PURGES);
    }

    private void sendRequest(BackupRequest.Kind kind) {
        var _ = cluster.fetchAvailableSummaries(new BackupRequest(kind).withRun(0, id));
    }
}
