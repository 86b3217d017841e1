package dev.tessaline.server.storage;

import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.storage.directory.BadBlockCheck;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DirectoryReplacedException;
import dev.tessaline.server.storage.directory.DiskLease;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.ReadFailureException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks storage failures. After the first corruption, no operation may run. Thread-safe. */
final class StorageHealth {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageHealth.class);

    private final DataDirectory directory;
    private final @Nullable DiskLease lease;
    private final Consumer<CorruptionException> onCorruption;
    private final Consumer<DirectoryReplacedException> onReplaced;
    private final AtomicBoolean replaced = new AtomicBoolean();
    private final AtomicReference<@Nullable StorageException> permanentFailure = new AtomicReference<>();

    /** The first failed read that has not succeeded since. */
    private final AtomicReference<@Nullable BadBlockCheck> failedRead = new AtomicReference<>();

    StorageHealth(DataDirectory directory, Consumer<CorruptionException> onCorruption) {
        this(directory, null, onCorruption, _ -> {});
    }

    /** @param lease null if no read of this directory answers a peer or a client */
    StorageHealth(
            DataDirectory directory,
            @Nullable DiskLease lease,
            Consumer<CorruptionException> onCorruption,
            Consumer<DirectoryReplacedException> onReplaced) {
        this.directory = directory;
        this.lease = lease;
        this.onReplaced = onReplaced;
        this.onCorruption = onCorruption;
    }

    DataDirectory getDirectory() {
        return directory;
    }

    DiskSpace getSpace() {
        return directory.getSpace();
    }

    /** Returns why no operation may run, or null if storage is usable. */
    @Nullable
    StorageException getPermanentFailure() {
        return lease != null && lease.isRevoked() ? lease.createLapseError() : permanentFailure.get();
    }

    /** Returns whether a read may be answered at once. */
    boolean isReadable() {
        return permanentFailure.get() == null && (lease == null || lease.isValid());
    }

    /** Like {@link #isReadable}, for a request that arrived before that method last returned true. */
    boolean isStillReadable() {
        return permanentFailure.get() == null && (lease == null || !lease.hasEndedEarly());
    }

    void expireLease() {
        if (lease != null) {
            lease.expire();
        }
    }

    /** Throws unless a read may be answered. It may wait briefly for a renewal of the lease. */
    void awaitReadable() throws StorageException {
        StorageException failure = getPermanentFailure();
        if (failure != null) {
            throw failure;
        }
        if (lease != null) {
            lease.awaitValid();
        }
    }

    /** Notes that an operation failed, and returns the exception for its caller. May block. */
    StorageException reportFailure(IOException cause) {
        IOException classified = getSpace().classifyFailure(cause);
        var failure = new StorageException(String.valueOf(classified.getMessage()), classified);
        if (cause instanceof ReadFailureException readFailure
                && failedRead.compareAndSet(null, new BadBlockCheck(readFailure))) {
            LOGGER.error("A read failed, and is retried: {}", cause.getMessage());
        }
        if (cause instanceof CorruptionException corruption
                && verifyDirectory()
                && permanentFailure.compareAndSet(null, failure)) {
            try {
                if (!corruption.isMissingFile()) {
                    directory.writeDamageReport(corruption);
                }
            } catch (IOException e) {
                // Safe without the report: the checksum fails again whenever the damaged data is read.
                LOGGER.warn("Cannot write the damage report in {}: {}", directory.getRoot(), e.toString());
            }
            onCorruption.accept(corruption);
        }
        return failure;
    }

    /**
     * Returns whether the paths are known to lead to the directory that was opened, which must precede a write by path. Once they
     * have led elsewhere, no operation may run. May block.
     */
    boolean verifyDirectory() {
        try {
            directory.checkNotReplaced();
            return !replaced.get();
        } catch (DirectoryReplacedException e) {
            if (!replaced.getAndSet(true)) {
                onReplaced.accept(e);
                permanentFailure.set(new StorageException(String.valueOf(e.getMessage()), e));
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot examine {}", directory.getRoot(), e);
        }
        return false;
    }

    /** Returns whether a failed read has failed again, so that this node may lack a record. */
    boolean hasUnreadableBlock() {
        BadBlockCheck check = failedRead.get();
        return check != null && check.hasFailedAgain();
    }

    /** Repeats the failed read, if any. One thread calls it every {@link BadBlockCheck#ATTEMPT_INTERVAL}. */
    void retryFailedRead() throws CorruptionException {
        BadBlockCheck check = failedRead.get();
        if (check != null && check.retryRead()) {
            failedRead.set(null);
            LOGGER.info("The failed read has succeeded");
        }
    }
}
