package dev.tessaline.core.repair.purge;

import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.Key;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Closes abandoned promises by reading their keys: a read that finds an open promise proposes no change. Until then
 * such a key cannot be purged. Confined to the control loop.
 */
public final class PromiseCloser {
    private static final int MAX_QUEUED_KEY_COUNT = 1024;

    /** Each read may hold a value of the maximum size. */
    private static final int MAX_CONCURRENT_READS = 4;

    /** A read keeps its slot for this long after its end, which limits a node to 400 reads per second. */
    private static final Duration READ_DELAY = Duration.ofMillis(10);

    private final EventLoop loop;
    private final KeyReader reader;
    private final Metrics.Counter finishedReads;
    private final SequencedSet<Key> queuedKeys = new LinkedHashSet<>();
    private int runningReadCount;

    /** Reads a key as a client does, and discards the result. It is called, and completes, on the control loop. */
    @FunctionalInterface
    public interface KeyReader {
        void readKey(Key key, Completion completion);
    }

    public PromiseCloser(Environment environment, KeyReader reader) {
        this.loop = environment.loop();
        this.reader = reader;
        this.finishedReads = environment
                .metrics()
                .registerCounter("purge_promise_reads", "Successful reads of keys with an abandoned promise");
    }

    /** Queues a read of {@code key}. If the queue is full or the read fails, the next sweep finds the key again. */
    void closePromise(Key key) {
        if (queuedKeys.size() < MAX_QUEUED_KEY_COUNT) {
            queuedKeys.add(key);
            startNextRead();
        }
    }

    private void startNextRead() {
        if (runningReadCount == MAX_CONCURRENT_READS || queuedKeys.isEmpty()) {
            return;
        }
        runningReadCount++;
        reader.readKey(queuedKeys.removeFirst(), failure -> {
            if (failure == null) {
                finishedReads.increment();
            }
            loop.schedule(READ_DELAY, () -> {
                runningReadCount--;
                startNextRead();
            });
        });
    }
}
