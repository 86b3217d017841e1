package dev.tessaline.bench.load;

import dev.tessaline.checker.OperationType;
import dev.tessaline.checker.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Applies one operation to every key of an interval, and retries failures until none has succeeded for a timeout. */
final class KeySweepSource implements RequestSource {
    static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

    private final OperationType type;
    private final int endKey;
    private final Queue<Integer> failedKeys = new ArrayDeque<>();
    private int nextKey;
    private int remainingKeyCount;
    private long lastSuccessNanos = System.nanoTime();

    KeySweepSource(OperationType type, int firstKey, int endKey) {
        this.type = type;
        this.nextKey = firstKey;
        this.endKey = endKey;
        this.remainingKeyCount = endKey - firstKey;
    }

    int getRemainingKeyCount() {
        return remainingKeyCount;
    }

    @Override
    public @Nullable Request createRequest(LoadWorker worker, long intendedNanos) {
        if ((failedKeys.isEmpty() && nextKey == endKey)
                || intendedNanos - lastSuccessNanos > PROGRESS_TIMEOUT.toNanos()) {
            return null;
        }
        int key = failedKeys.isEmpty() ? nextKey++ : failedKeys.remove();
        return new Request(worker, type, new int[] {key}, intendedNanos);
    }

    @Override
    public void recordResult(Request request, Outcome outcome) {
        if (outcome == Outcome.OK) {
            remainingKeyCount--;
            lastSuccessNanos = System.nanoTime();
        } else {
            failedKeys.add(request.getFirstKey());
        }
    }
}
