package dev.tessaline.core.replication;

import dev.tessaline.core.replication.round.RoundTable;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One step of a {@link JobWriter}. It has its own timer, because it may wait in its key's queue behind a request with a later
 * deadline. Confined to one data loop.
 */
final class JobCall<T> implements ClientCall<T> {
    private final RoundTable rounds;
    private final long deadlineNanos;
    private final @Nullable ClientCall<?> readBudget;
    private final Callback<T> callback;
    private final Cancellable timer;
    private boolean finished;

    /** Takes a {@code readBudget} only if the step needs the value of a client's key. */
    JobCall(RoundTable rounds, long deadlineNanos, @Nullable ClientCall<?> readBudget, Callback<T> callback) {
        this.rounds = rounds;
        this.deadlineNanos = deadlineNanos;
        this.readBudget = readBudget;
        this.callback = callback;
        this.timer = rounds.getLoop()
                .schedule(Duration.ofNanos(Math.max(0, deadlineNanos - rounds.getTimeNanos())), this::reportTimeout);
    }

    @Override
    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    @Override
    public int getMaxReadBytes() {
        return readBudget == null || finished ? JobTimes.MAX_VALUE_BYTES : readBudget.getMaxReadBytes();
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        if (readBudget == null || finished) {
            var refusal = new RequestException(
                    RequestException.Kind.ERR,
                    "a hidden record must have at most %d bytes, got %d"
                            .formatted(JobTimes.MAX_VALUE_BYTES, valueBytes));
            rounds.getLoop().execute(() -> completion.onComplete(refusal));
        } else {
            readBudget.reserveReadBytes(valueBytes, completion);
        }
    }

    @Override
    public void onSuccess(T result) {
        if (tryFinish()) {
            callback.onSuccess(result);
        }
    }

    @Override
    public void onFailure(Exception cause) {
        if (tryFinish()) {
            callback.onFailure(cause);
        }
    }

    private void reportTimeout() {
        onFailure(new RequestException(RequestException.Kind.NOQUORUM));
    }

    private boolean tryFinish() {
        boolean running = !finished;
        finished = true;
        timer.cancel();
        return running;
    }
}
