package dev.tessaline.core.repair.transfer;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.store.StoreFile;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/** What the {@link CloneAttempt}s with one source have achieved, and how often they have failed. */
final class CloneProgress {
    /** A file that fails this often has a bad block, and a snapshot that does will keep failing. */
    private static final int MAX_FAILURE_COUNT = 3;

    private final NodeId source;
    private final Clock clock;
    private final LongConsumer byteListener;
    private final Set<StoreFile> verifiedFiles = new HashSet<>();
    private final Map<StoreFile, Integer> failureCountsByFile = new HashMap<>();
    private long listedBytes;
    private long lastChunkNanos;
    private int failedAttemptCount;
    private int interruptionCount;
    private boolean installing;

    CloneProgress(NodeId source, Clock clock, LongConsumer byteListener) {
        this.clock = clock;
        this.lastChunkNanos = clock.getTimeNanos();
        this.source = source;
        this.byteListener = byteListener;
    }

    NodeId getSource() {
        return source;
    }

    /** Forgets all files but {@code files}, and returns those of them that are not verified. */
    List<StoreFile> selectFiles(List<StoreFile> files) {
        verifiedFiles.retainAll(new HashSet<>(files));
        listedBytes = StoreFile.sumSizeBytes(files);
        return files.stream().filter(file -> !verifiedFiles.contains(file)).toList();
    }

    void addVerifiedFile(StoreFile file) {
        verifiedFiles.add(file);
    }

    /** Returns whether an attempt has begun to copy files. */
    boolean hasStarted() {
        return listedBytes > 0;
    }

    /** Returns the part of the last listed bytes that is verified. */
    double getVerifiedFraction() {
        return (double) StoreFile.sumSizeBytes(verifiedFiles) / Math.max(1, listedBytes);
    }

    long getLastChunkNanos() {
        return lastChunkNanos;
    }

    void addReceivedBytes(int byteCount) {
        lastChunkNanos = clock.getTimeNanos();
        interruptionCount = 0;
        byteListener.accept(byteCount);
    }

    /** Counts a failure of {@code file}, and returns whether to fetch it again. */
    boolean allowRetry(StoreFile file) {
        return failureCountsByFile.merge(file, 1, Integer::sum) < MAX_FAILURE_COUNT;
    }

    /** Counts a failed attempt, and returns whether to start another. That verifies all files again. */
    boolean allowNextAttempt() {
        verifiedFiles.clear();
        return ++failedAttemptCount < MAX_FAILURE_COUNT;
    }

    void countInterruption() {
        interruptionCount++;
    }

    /** Returns the number of interruptions since the last chunk. */
    int getInterruptionCount() {
        return interruptionCount;
    }

    boolean isInstalling() {
        return installing;
    }

    void setInstalling(boolean installing) {
        this.installing = installing;
    }
}
