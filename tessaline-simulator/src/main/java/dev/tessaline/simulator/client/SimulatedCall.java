package dev.tessaline.simulator.client;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A call whose byte budget grants every reservation. Confined to the coordinator's loop. */
public class SimulatedCall<T extends @Nullable Object> implements ClientCall<T> {
    private final EventLoop loop;
    private final long deadlineNanos;
    private final Callback<T> callback;
    private int maxReadBytes;

    /** The {@code timeout} starts now, on the clock of {@code environment}. */
    public SimulatedCall(Environment environment, Duration timeout, int maxReadBytes, Callback<T> callback) {
        this.loop = environment.loop();
        this.deadlineNanos = environment.clock().getTimeNanos() + timeout.toNanos();
        this.maxReadBytes = maxReadBytes;
        this.callback = callback;
    }

    @Override
    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    @Override
    public int getMaxReadBytes() {
        return maxReadBytes;
    }

    @Override
    public void reserveReadBytes(int valueBytes, Completion completion) {
        maxReadBytes = Math.max(maxReadBytes, valueBytes);
        loop.execute(() -> completion.onComplete(null));
    }

    @Override
    public void onSuccess(T result) {
        callback.onSuccess(result);
    }

    @Override
    public void onFailure(Exception cause) {
        callback.onFailure(cause);
    }
}
