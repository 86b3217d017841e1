package dev.tessaline.core.repair.purge;

import dev.tessaline.core.replication.ClientCall;
import dev.tessaline.core.replication.KeyValueService;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Passes the control loop's reads to {@code coordinator}, which runs in {@code dataEnvironment}. */
public record CoordinatorKeyReader(
        EventLoop controlLoop, Environment dataEnvironment, KeyValueService coordinator, Duration timeout)
        implements PromiseCloser.KeyReader {
    @Override
    public void readKey(Key key, Completion completion) {
        dataEnvironment.loop().execute(() -> coordinator.get(key, new ReadCall(this, completion)));
    }

    private static final class ReadCall implements ClientCall<@Nullable VersionedValue> {
        private final CoordinatorKeyReader reader;
        private final Completion completion;
        private final long deadlineNanos;

        ReadCall(CoordinatorKeyReader reader, Completion completion) {
            this.reader = reader;
            this.completion = completion;
            this.deadlineNanos = reader.dataEnvironment.clock().getTimeNanos() + reader.timeout.toNanos();
        }

        @Override
        public long getDeadlineNanos() {
            return deadlineNanos;
        }

        @Override
        public int getMaxReadBytes() {
            return VersionedValue.MAX_VALUE_BYTES;
        }

        @Override
        public void reserveReadBytes(int valueBytes, Completion onReserved) {
            reader.dataEnvironment.loop().execute(() -> onReserved.onComplete(null));
        }

        @Override
        public void onSuccess(@Nullable VersionedValue result) {
            reader.controlLoop.execute(() -> completion.onComplete(null));
        }

        @Override
        public void onFailure(Exception cause) {
            reader.controlLoop.execute(() -> completion.onComplete(cause));
        }
    }
}
