package dev.tessaline.server.storage;

import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.storage.directory.DiskLease;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Finds a disk that has failed or hangs, as opposed to one that is full. It does no I/O, and counts its checks instead of reading a
 * clock, so that a pause of the process is no failure. Confined to one thread, which runs it every {@link #CHECK_INTERVAL}.
 */
final class DiskWatchdog implements Runnable {
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** A small write can succeed between failed ones, so a failure has ended only after this many checks without one. */
    private static final int MIN_RECOVERY_CHECK_COUNT = 10;

    private final Committer committer;
    private final DiskLease lease;
    private final StorageHealth health;
    private final Duration timeout;
    private final Consumer<StorageException> onFailed;
    private long failedCheckCount;
    private long checksSinceFailedCommit = MIN_RECOVERY_CHECK_COUNT;
    private boolean reported;

    DiskWatchdog(
            Committer committer,
            DiskLease lease,
            StorageHealth health,
            Duration timeout,
            Consumer<StorageException> onFailed) {
        this.committer = committer;
        this.lease = lease;
        this.health = health;
        this.timeout = timeout;
        this.onFailed = onFailed;
    }

    @Override
    public void run() {
        boolean stalled = committer.checkStalled();
        checksSinceFailedCommit = committer.checkFailed() ? 0 : checksSinceFailedCommit + 1;
        boolean failing = stalled || checksSinceFailedCommit == 0 || !lease.isValid() || committer.isDiskFailing();
        boolean recovered = !failing && checksSinceFailedCommit >= MIN_RECOVERY_CHECK_COUNT;
        // A restart would take the volume from the process that has revoked the lease.
        failedCheckCount = recovered || lease.isRevoked() ? 0 : failedCheckCount + 1;
        if (failing && !reported && failedCheckCount >= Math.max(1, timeout.dividedBy(CHECK_INTERVAL))) {
            reported = true;
            onFailed.accept(new StorageException(
                    "the disk of %s has failed or hung for %d s, although it is not full; exiting, so that healing can replace this node"
                            .formatted(health.getDirectory().getRoot(), timeout.toSeconds())));
        }
    }
}
