package dev.tessaline.server.backup.job;

import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/** What a job is doing, for another thread to show. Thread-safe. */
public final class JobProgress {
    private static final Activity STARTING = new Activity("checking the cluster and the location", () -> 0, 0);

    private final Consumer<String> warningListener;
    private final AtomicLong processedBytes = new AtomicLong();
    private final Set<String> warnedNodeNames = ConcurrentHashMap.newKeySet();
    private volatile Activity activity = STARTING;
    private volatile long lastProgressNanos;

    private record Activity(String name, DoubleSupplier doneFraction, long startNanos) {}

    public JobProgress(Consumer<String> warningListener) {
        this.warningListener = warningListener;
    }

    public String describeProgress() {
        Activity current = activity;
        if (current.equals(STARTING)) {
            return current.name;
        }
        double megabytes = (double) processedBytes.get() / 1e6;
        return String.format(
                Locale.ROOT,
                "%s: %.0f%%, %,.0f MB at %,.0f MB/s",
                current.name,
                Math.floor(100 * current.doneFraction.getAsDouble()),
                megabytes,
                megabytes * 1e9 / (double) (System.nanoTime() - current.startNanos + 1));
    }

    void startActivity(String name, DoubleSupplier doneFraction) {
        processedBytes.set(0);
        lastProgressNanos = System.nanoTime();
        activity = new Activity(name, doneFraction, lastProgressNanos);
    }

    void addBytes(long byteCount) {
        processedBytes.addAndGet(byteCount);
    }

    void recordFinishedTask() {
        lastProgressNanos = System.nanoTime();
    }

    /** Returns the time since a task last finished. */
    Duration getIdleDuration() {
        return Duration.ofNanos(System.nanoTime() - lastProgressNanos);
    }

    void reportWarning(String message) {
        warningListener.accept(message);
    }

    /** Reports only the first problem of each node. */
    void warnAboutNode(String nodeName, String problem) {
        if (warnedNodeNames.add(nodeName)) {
            warningListener.accept(problem);
        }
    }
}
